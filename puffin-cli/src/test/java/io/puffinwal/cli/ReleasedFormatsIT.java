package io.puffinwal.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.PuffinClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

/**
 * Restores the checked-in export and backup that release 0.4.0 wrote of one cluster. Never
 * regenerate them. {@code ReleasedBackupTest} describes that cluster.
 */
class ReleasedFormatsIT extends CommandClusterFixture {
  private static final String SNAPSHOT_LOG = "_snapshots/accounts/ledger/held";
  private static final Path EXPORT = Path.of("src/test/resources/export-0.4.0.jsonl");
  private static final String BACKUP = "../puffin-backup/src/test/resources/backup-0.4.0.zip";

  @Test
  void importsAnExportOfRelease040() throws Exception {
    try (PuffinClient client = startCluster()) {
      assertThat(runner.runSuccessfully("log import " + EXPORT.toAbsolutePath()).stderr())
          .contains("does not state the options");

      assertSourceState(client);
    }
  }

  @Test
  void restoresABackupOfRelease040() throws Exception {
    try (var archive = new ZipFile(BACKUP)) {
      for (ZipEntry entry : Collections.list(archive.entries())) {
        Path file = directory.resolve("store").resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive.getInputStream(entry), file);
      }
    }
    try (PuffinClient client = startCluster()) {
      runner.runSuccessfully("backup restore --yes --store file://store");

      assertSourceState(client);
    }
  }

  private PuffinClient startCluster() throws Exception {
    return PuffinClient.createBuilder(runner.startCluster("").get("endpoints").asText())
        .setOperationTimeout(Duration.ofMinutes(1))
        .build();
  }

  private void assertSourceState(PuffinClient client) throws Exception {
    assertThat(client.listLogs("ledger/").join())
        .containsExactly("ledger/batch", "ledger/held", "ledger/truncated");
    assertThat(runner.runSuccessfully("log read ledger/held").stdout())
        .isEqualTo("ledger/held@8\nledger/held@9\n");
    assertThat(client.listLogCursors("ledger/held").join())
        .contains(
            new ConsumerCursor("all", "ledger/held", 10, 8, 10),
            new ConsumerCursor("archive", "ledger/held", 10, 8, 10),
            new ConsumerCursor("audit", "ledger/held", 3, 8, 10),
            new ConsumerCursor("warehouse", "ledger/held", 5, 8, 10));
    assertThat(client.listLogCursors(SNAPSHOT_LOG).join())
        .filteredOn(cursor -> !cursor.consumerName().startsWith("backup-"))
        .containsExactly(new ConsumerCursor("archive", SNAPSHOT_LOG, 1, 2, 3));
    assertThat(client.openWriter("ledger/deleted").join().getSettledEndSequence()).isEqualTo(3);
  }
}

package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.cli.admin.AdminConnection;
import io.puffinwal.cli.admin.HealthSummary;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.LogWriter;
import io.puffinwal.console.Polling;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's data files are unreadable or missing. */
class FileFaultIT extends ClusterFixture {
  private static final String LOG = "payments";

  @Test
  void keepsEveryLogAfterOneStartWithReadErrors() throws Exception {
    startCluster(1);
    List<String> logs = IntStream.range(0, 20).mapToObj(index -> "log-" + index).toList();
    for (int start = 0; start < 15; start += 3) {
      for (String log : logs) {
        try (LogWriter writer = client.openWriter(log).join()) {
          appendRecords(writer, start, start + 3).getLast().join();
          writer.truncateLog(start).join();
        }
      }
    }
    LocalNode node = cluster.getNodes().getFirst();
    cluster.stopNode(node);
    Files.writeString(node.configFile(), "warmUpDuration: 0s\n", StandardOpenOption.APPEND);

    for (Path file : listJournalFiles(node)) {
      cluster.getReadErrorAgent().injectReadErrors(file);
    }
    cluster.superviseNode(node);
    cluster.startNodes(List.of(node));
    assertThat(
            Polling.waitUntil(() -> !node.process().isRunning() || isHealthy(), OPERATION_TIMEOUT))
        .as("the node exits or rejoins")
        .isTrue();
    cluster.stopNode(node);
    cluster.getReadErrorAgent().clearReadErrors();
    cluster.startNodes(List.of(node));
    cluster.waitUntilHealthy();

    // Every quorum now includes the node that had the read errors.
    cluster.killNodes(cluster.getZoneNodes(2));
    for (String log : logs) {
      assertThat(client.openReader(log).readRecords(12, 15, 4 << 20).join())
          .isEqualTo(createRecords(log, 5, 12, 15));
      assertThat(client.openWriter(log).join().getSettledEndSequence()).isEqualTo(15);
      assertThat(client.resolveAppend(log, 5, 14).join()).isEqualTo(AppendOutcome.COMMITTED);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repairsDeletedOrModifiedJournalFileBeforeHealthSucceeds(boolean isDeleted) throws Exception {
    startCluster(createSpec(1).withNodeCapacityBytes(128L << 20));
    LogWriter writer = client.openWriter(LOG).join();
    appendRecords(writer, 0, 10).getLast().join();
    // A lagging node would copy these records later, into another file than its oldest.
    cluster.waitUntilHealthy();
    for (int end = 1_000; end <= 9_000; end += 1_000) {
      appendRecords(writer, Math.max(10, end - 1_000), end).getLast().join();
    }
    // A checkpoint starts after an eighth of the capacity, so no restart replays the oldest file.
    LogWriter paddingWriter = client.openWriter("padding").join();
    for (int recordIndex = 0; recordIndex < 40; recordIndex++) {
      paddingWriter.appendRecord(new byte[1 << 20]).join();
    }

    for (LocalNode node : cluster.getNodes()) {
      cluster.waitUntilHealthy();
      cluster.killNodes(List.of(node));
      damagePayload(
          node, createRecords(LOG, writer.getEpoch(), 5, 6).getFirst().payload(), isDeleted);
      cluster.startNodes(List.of(node));
    }
    cluster.waitUntilHealthy();

    assertLogEquals(client, LOG, writer.getEpoch(), 9_000);
  }

  @Test
  void failsHealthWhenFilesOfRunningNodeAreUnlinked() throws Exception {
    startCluster(1);
    LogWriter writer = client.openWriter(LOG).join();
    appendRecords(writer, 0, 100).getLast().join();
    cluster.waitUntilHealthy();
    LocalNode node = cluster.getNodes().getFirst();

    cluster.superviseNode(node);
    DataDirectories.deleteContents(node.dataDirectory());

    assertThat(Polling.waitUntil(() -> !isHealthy(), OPERATION_TIMEOUT))
        .as("health fails")
        .isTrue();
    cluster.waitUntilHealthy();
    cluster.killNodes(cluster.getZoneNodes(1));
    assertLogEquals(client, LOG, writer.getEpoch(), 100);
  }

  /** Searches all files, because compaction may have copied or moved {@code payload}. */
  private static void damagePayload(LocalNode node, byte[] payload, boolean deletesFile)
      throws IOException {
    int copyCount = 0;
    for (Path path : DataDirectories.listFiles(node.dataDirectory(), "")) {
      int offset =
          Files.readString(path, StandardCharsets.ISO_8859_1)
              .indexOf(new String(payload, StandardCharsets.ISO_8859_1));
      if (offset < 0) {
        continue;
      }
      copyCount++;
      if (deletesFile) {
        Files.delete(path);
      } else {
        try (var file = new RandomAccessFile(path.toFile(), "rwd")) {
          file.seek(offset);
          file.write(payload[0] ^ 1);
        }
      }
    }
    assertThat(copyCount).as("copies of the payload on node=%s", node.id()).isPositive();
  }

  private boolean isHealthy() {
    try (AdminConnection connection = cluster.getCluster().connectAdmin()) {
      return HealthSummary.waitUntilHealthy(connection.getAdmin(), Duration.ZERO).healthy();
    }
  }

  private static List<Path> listJournalFiles(LocalNode node) throws IOException {
    return DataDirectories.listFiles(node.dataDirectory(), DataDirectories.JOURNAL_PREFIX);
  }
}

package io.puffinwal.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.backup.read.ManifestCache;
import io.puffinwal.backup.read.ShardReader;
import io.puffinwal.restore.SourceConsumer;
import io.puffinwal.restore.SourceLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A checked-in shard of format 1 with a base, a run with a part, two uploads and a receipt. Never
 * regenerate it. Record 9 is 2 MiB of zeros, and upload n has the truncation point n / 2.
 */
class StoredFormatTest extends ShardFixture {
  private static final Path DIRECTORY = Path.of("src/test/resources/format-1");
  private static final HeadHash HEAD =
      HeadHash.parseHead(
          "1-143400-f91b8034265f5c4663c2500af03f1622c093b1cad8aaacfe5417b713d5a6aa32");

  @Test
  void verifiesReadsAndRestoresFormat1() throws IOException {
    try (var files = Files.walk(DIRECTORY)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        store.objects.put(DIRECTORY.relativize(file).toString(), Files.readAllBytes(file));
      }
    }

    RestorePoint point =
        RestorePlanner.planRestore(List.of(new ShardReader(shard, new ManifestCache())), null, "");

    assertThat(verifyShard(Duration.ofSeconds(1), HEAD).problems()).isEmpty();
    assertThat(readRecords())
        .hasSize(12)
        .containsAll(createRecords(2, 9))
        .containsAll(createRecords(10, 14));
    assertThat(point.listLogs())
        .containsExactly(new SourceLog(LOG_NAME, 2, 6, 14, false, 1, 0, getTimestampMillis(13)));
    assertThat(point.listConsumers())
        .containsExactly(
            new SourceConsumer("warehouse", "ledger/", "owner", false, Map.of(LOG_NAME, 2L)));
  }
}

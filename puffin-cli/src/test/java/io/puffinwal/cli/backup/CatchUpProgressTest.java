package io.puffinwal.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.backup.BackupMetrics;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CatchUpProgressTest {
  private static final long NOW_MILLIS = 100_000;

  private final CatchUpProgress progress = new CatchUpProgress(Duration.ofSeconds(1));

  @Test
  void reportsEachCatchUpAndItsEnd() {
    assertThat(formatLine(0, 0)).isEmpty();
    assertThat(formatLine(64, 0)).startsWith("Catching up: shards=64").endsWith("watermark=none");
    assertThat(formatLine(64, NOW_MILLIS - 3000)).startsWith("Caught up");
    assertThat(formatLine(64, NOW_MILLIS - 3000)).isEmpty();
    assertThat(formatLine(64, NOW_MILLIS - 60_000))
        .startsWith("Catching up")
        .endsWith("watermark=1970-01-01T00:00:40Z");
  }

  private String formatLine(int shardCount, long watermarkMillis) {
    return progress.formatLine(
        new BackupMetrics(shardCount, watermarkMillis, 1, 1, 0, 0), NOW_MILLIS);
  }
}

package io.puffinwal.cli.backup;

import io.puffinwal.backup.BackupMetrics;
import io.puffinwal.protocol.text.Units;
import java.time.Duration;
import java.time.Instant;

/** Describes an instance while its shards are behind, and once more when they are current. */
final class CatchUpProgress {
  /** A current watermark is at most this much older than two intervals. */
  private static final Duration MAX_EXTRA_AGE = Duration.ofSeconds(10);

  private final long maxAgeMillis;
  private boolean wasBehind = true;

  CatchUpProgress(Duration interval) {
    maxAgeMillis = interval.multipliedBy(2).plus(MAX_EXTRA_AGE).toMillis();
  }

  /** Returns an empty string if the instance has no shards, or is still current. */
  String formatLine(BackupMetrics metrics, long nowMillis) {
    boolean isBehind = nowMillis - metrics.watermarkMillis() > maxAgeMillis;
    if (metrics.shardCount() == 0 || !(isBehind || wasBehind)) {
      return "";
    }
    wasBehind = isBehind;
    return "%s: shards=%d uploaded=%s watermark=%s"
        .formatted(
            isBehind ? "Catching up" : "Caught up",
            metrics.shardCount(),
            Units.formatByteSize(metrics.payloadBytes()),
            metrics.watermarkMillis() == 0
                ? "none"
                : Instant.ofEpochMilli(metrics.watermarkMillis()));
  }
}

package io.puffinwal.backup;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link BackupInstance}.
 *
 * @param snapshotPrefix the backup includes the snapshots of its logs that are under this prefix
 * @param timeline null for the store's last timeline; the following number starts a new one
 * @param interval between the uploads of each shard
 * @param retention how far before the watermark a restore stays possible; null for no limit
 */
public record BackupSettings(
    String logPrefix,
    String snapshotPrefix,
    @Nullable Integer timeline,
    Duration interval,
    @Nullable Duration retention) {
  public static final String DEFAULT_SNAPSHOT_PREFIX = LogSelection.SNAPSHOT_ROOT;
  private static final Duration MIN_INTERVAL = Duration.ofMillis(100);

  /** A deletion of a log waits for the next upload, and fails after its operation timeout. */
  private static final Duration MAX_INTERVAL = Duration.ofMinutes(1);

  /** Throws {@link IllegalArgumentException} for an invalid value. */
  public BackupSettings {
    if (LogSelection.includesInternalLogs(logPrefix)) {
      throw new IllegalArgumentException(
          "The prefix must not select _groups/ or _snapshots/. A backup includes the snapshots of its logs by itself: prefix="
              + logPrefix);
    }
    if (!LogSelection.isSnapshotLog(snapshotPrefix)) {
      throw new IllegalArgumentException(
          "The snapshot prefix must start with _snapshots/: snapshotPrefix=" + snapshotPrefix);
    }
    if (interval.compareTo(MIN_INTERVAL) < 0 || interval.compareTo(MAX_INTERVAL) > 0) {
      throw new IllegalArgumentException(
          "The interval must be from 100 ms to 1 minute: intervalMillis=" + interval.toMillis());
    }
    if (retention != null && !retention.isPositive()) {
      throw new IllegalArgumentException(
          "The retention must be positive: retentionMillis=" + retention.toMillis());
    }
  }

  public static BackupSettings createDefault(String logPrefix) {
    return new BackupSettings(
        logPrefix, DEFAULT_SNAPSHOT_PREFIX, null, Duration.ofSeconds(1), null);
  }
}

package io.puffinwal.storage.engine;

import java.util.function.LongSupplier;

/**
 * Predicts from a log's trims whether its records are short-lived. Sorting those would double their
 * disk traffic, although most are never read. Only speed depends on a prediction.
 */
final class RetentionEstimator {
  /** The longest lifetime of a short-lived record. */
  static final long MAX_LIFETIME_NANOS = 30_000_000_000L;

  /** The trimmed bytes that the mean lifetime covers. */
  private static final long MAX_SAMPLE_BYTES = 64 << 20;

  /** What a log's last trim showed. */
  enum Retention {
    UNKNOWN,
    SHORT,
    LONG,
    /** A page of deleted logs. A trim only replaces its record, and predicts nothing. */
    PERMANENT
  }

  private final LongSupplier clock;

  /** Of the oldest records of the recent trims, weighted by the trimmed bytes. */
  private double meanLifetimeNanos;

  private long sampleBytes;
  private long lastTrimNanos;

  RetentionEstimator(LongSupplier clock) {
    this.clock = clock;
  }

  void addLog(IndexedLog log) {
    log.lastTrimNanos = clock.getAsLong();
    if (log.getId().isDeletedLogPage()) {
      log.retention = Retention.PERMANENT;
    }
  }

  /** Records a trim that removed {@code trimmedCount} of {@code storedCount} records. */
  void recordTrim(IndexedLog log, long storedCount, long trimmedCount, long trimmedBytes) {
    if (log.retention == Retention.PERMANENT) {
      return;
    }
    lastTrimNanos = clock.getAsLong();
    // Little's law: the lifetime is the stored records divided by the rate at which they leave.
    // No record is older than its log.
    long oldCount = log.retention == Retention.UNKNOWN ? trimmedCount : storedCount;
    double intervalNanos = (double) (lastTrimNanos - log.lastTrimNanos);
    double lifetimeNanos = intervalNanos * oldCount / trimmedCount;
    // The added records damp the noise of a slow log, but would bias the mean.
    double dampedNanos = intervalNanos * (oldCount + 3) / (trimmedCount + 3);
    log.lastTrimNanos = lastTrimNanos;
    log.retention = dampedNanos < MAX_LIFETIME_NANOS ? Retention.SHORT : Retention.LONG;

    sampleBytes = Math.min(sampleBytes, MAX_SAMPLE_BYTES) + trimmedBytes;
    meanLifetimeNanos +=
        (lifetimeNanos - meanLifetimeNanos) * trimmedBytes / Math.max(1, sampleBytes);
  }

  /**
   * A new log is assumed to resemble those that have just been trimmed, until it is twice as old as
   * their records were.
   */
  boolean isShortLived(IndexedLog log, long nowNanos) {
    if (nowNanos - log.lastTrimNanos >= MAX_LIFETIME_NANOS) {
      return false;
    }
    return log.retention == Retention.UNKNOWN
        ? meanLifetimeNanos < MAX_LIFETIME_NANOS
            && nowNanos - log.lastTrimNanos < 2 * meanLifetimeNanos
            && nowNanos - lastTrimNanos < MAX_LIFETIME_NANOS / 10
        : log.retention == Retention.SHORT;
  }
}

package io.puffinwal.server.session;

/**
 * Estimates how many bytes the journal can take at once without delaying other appends much. It
 * uses about the 90th percentile of the disk's recent rates, so that a varying latency does not
 * shrink the window, and an outlier does not inflate it. Not thread-safe.
 */
final class WriteWindowEstimator {
  /** A full frame of 128 KiB and a quarter more, for headers and for frames that are not full. */
  static final int MIN_WINDOW_BYTES = 160 << 10;

  static final int MAX_WINDOW_BYTES = 4 << 20;

  /** A group commit below this size takes the disk's fixed latency. */
  static final int SMALL_COMMIT_BYTES = 64 << 10;

  /** The least that a window may add to the fixed latency. On a slower disk it may double that. */
  private static final long MIN_ADDED_NANOS = 1_000_000;

  /** About what an event loop can read, so that a fast disk does not permit long iterations. */
  private static final double MAX_BYTES_PER_NANO = 1;

  private static final double MIN_BYTES_PER_NANO = 0.01;

  // The limits of one commit's effect. Their ratio determines the percentile.
  private static final double RATE_DECAY = 1 - 1.0 / 128;
  private static final double RATE_GROWTH = 1 + 1.0 / 16;

  private long fixedLatencyNanos;
  private double peakBytesPerNano = MIN_BYTES_PER_NANO;

  void recordCommit(long sizeBytes, long durationNanos) {
    if (sizeBytes < SMALL_COMMIT_BYTES) {
      // A stall raises the mean by little.
      long sampleNanos = Math.min(durationNanos, 2 * Math.max(fixedLatencyNanos, MIN_ADDED_NANOS));
      fixedLatencyNanos += (sampleNanos - fixedLatencyNanos) / 16;
    } else {
      double bytesPerNano =
          Math.clamp(
              (double) sizeBytes / Math.max(1, durationNanos),
              MIN_BYTES_PER_NANO,
              MAX_BYTES_PER_NANO);
      peakBytesPerNano =
          Math.clamp(bytesPerNano, RATE_DECAY * peakBytesPerNano, RATE_GROWTH * peakBytesPerNano);
    }
  }

  long getWindowBytes() {
    long targetNanos = fixedLatencyNanos + Math.max(MIN_ADDED_NANOS, fixedLatencyNanos);
    return Math.clamp((long) (peakBytesPerNano * targetNanos), MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }
}

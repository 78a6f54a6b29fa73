package io.puffinwal.server.session;

/**
 * Estimates how many bytes the journal can take at once without delaying other appends much. It
 * uses the disk's best recent rate, so that a varying latency does not shrink the window. Not
 * thread-safe.
 */
final class WriteWindowEstimator {
  static final int MIN_WINDOW_BYTES = 128 << 10;
  static final int MAX_WINDOW_BYTES = 4 << 20;

  /** A group commit below this size takes the disk's fixed latency. */
  static final int SMALL_COMMIT_BYTES = MIN_WINDOW_BYTES / 2;

  /** The least that a window may add to the fixed latency. On a slower disk it may double that. */
  private static final long MIN_ADDED_NANOS = 1_000_000;

  /** About what an event loop can read, so that a fast disk does not permit long iterations. */
  private static final double MAX_BYTES_PER_NANO = 1;

  private static final double RATE_DECAY = 1 - 1.0 / 256;

  private long fixedLatencyNanos;
  private double peakBytesPerNano;

  void recordCommit(long sizeBytes, long durationNanos) {
    if (sizeBytes < SMALL_COMMIT_BYTES) {
      // A stall raises the mean by little.
      long sampleNanos = Math.min(durationNanos, 2 * Math.max(fixedLatencyNanos, MIN_ADDED_NANOS));
      fixedLatencyNanos += (sampleNanos - fixedLatencyNanos) / 16;
    } else {
      double bytesPerNano = (double) sizeBytes / Math.max(1, durationNanos);
      peakBytesPerNano =
          Math.clamp(bytesPerNano, RATE_DECAY * peakBytesPerNano, MAX_BYTES_PER_NANO);
    }
  }

  long getWindowBytes() {
    long targetNanos = fixedLatencyNanos + Math.max(MIN_ADDED_NANOS, fixedLatencyNanos);
    return Math.clamp((long) (peakBytesPerNano * targetNanos), MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }
}

package io.puffinwal.protocol.transport;

/**
 * Limits the rate of socket writes by delaying flushes. Not thread-safe.
 *
 * <p>A token bucket admits a burst of writes without delay, so an idle loop never waits. Once it is
 * empty, each write postpones the next flush, by at most {@link #MAX_DELAY_NANOS} per flush. A
 * delay during which no frame was added means that the senders are waiting for responses, and
 * delaying them saves nothing; the bucket is then refilled with a doubled burst.
 */
final class FlushPacer {
  static final long WRITE_COST_NANOS = Long.getLong("puffin.writeCost", 200_000);
  static final long MAX_DELAY_NANOS = Long.getLong("puffin.maxDelay", 1_000_000);
  static final int MIN_BURST_WRITES = 32;
  private static final int MAX_BURST_WRITES = 2048;

  private long nextFlushNanos;
  private int burstWrites = MIN_BURST_WRITES;
  private boolean isDelaying;
  private long frameCountAtDelay;

  FlushPacer(long nowNanos) {
    nextFlushNanos = nowNanos - burstWrites * WRITE_COST_NANOS;
  }

  /**
   * Returns how long pending frames must wait, or 0.
   *
   * @param frameCount the number of frames queued since the start
   */
  long getDelayNanos(long nowNanos, long frameCount) {
    long delayNanos = Math.max(0, nextFlushNanos - nowNanos);
    if (delayNanos > 0 && !isDelaying) {
      isDelaying = true;
      frameCountAtDelay = frameCount;
    }
    return delayNanos;
  }

  /** Charges a flush of {@code writeCount} connections. */
  void recordFlush(long nowNanos, int writeCount, long frameCount) {
    boolean wasDelayUseless = isDelaying && frameCount == frameCountAtDelay;
    if (isDelaying) {
      burstWrites =
          wasDelayUseless ? Math.min(MAX_BURST_WRITES, burstWrites * 2) : MIN_BURST_WRITES;
      isDelaying = false;
    }
    long fullBucketNanos = nowNanos - burstWrites * WRITE_COST_NANOS;
    if (wasDelayUseless || nextFlushNanos - fullBucketNanos < 0) {
      nextFlushNanos = fullBucketNanos;
    }
    nextFlushNanos += Math.min(MAX_DELAY_NANOS, writeCount * WRITE_COST_NANOS);
  }
}

package io.puffinwal.runtime.transport;

/**
 * Limits the rate of socket writes by delaying flushes. Not thread-safe. The measurements are in
 * journal/transport-batching.md.
 *
 * <p>A token bucket admits a burst of flushes without delay, so an idle loop never waits. Once it
 * is empty, flushes are one {@link #computeIntervalNanos interval} apart. A delay during which no
 * frame was added means that the senders are waiting for responses, and delaying them saves
 * nothing; the bucket is then refilled with a doubled burst.
 */
final class FlushPacer {
  static final int MIN_BURST_FLUSHES = 10;
  private static final int MAX_BURST_FLUSHES = 640;
  private static final long INTERVAL_PER_WRITE_NANOS = 350_000;
  private static final long MAX_WRITE_INTERVAL_NANOS = 1_000_000;
  private static final long MAX_ROUND_TRIP_INTERVAL_NANOS = 2_500_000;

  private long nextFlushNanos;
  private int burstFlushes = MIN_BURST_FLUSHES;
  private boolean isDelaying;
  private long frameCountAtDelay;

  FlushPacer(long nowNanos) {
    nextFlushNanos = nowNanos - burstFlushes * MAX_ROUND_TRIP_INTERVAL_NANOS;
  }

  /**
   * Returns the time that a flush of {@code writeCount} connections is charged. It grows with the
   * round trip, so that the mean wait stays near the network's own delay, and with {@code
   * writeCount}, because each write costs a packet.
   */
  static long computeIntervalNanos(int writeCount, long roundTripNanos) {
    long networkNanos = Math.min(2 * roundTripNanos, MAX_ROUND_TRIP_INTERVAL_NANOS);
    long maxWriteNanos = Math.max(MAX_WRITE_INTERVAL_NANOS, 2 * networkNanos);
    return Math.max(Math.min(writeCount * INTERVAL_PER_WRITE_NANOS, maxWriteNanos), networkNanos);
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

  /** Charges a flush for which {@link #getDelayNanos} has returned 0. */
  void recordFlush(long nowNanos, long intervalNanos, long frameCount) {
    boolean wasDelayUseless = isDelaying && frameCount == frameCountAtDelay;
    if (isDelaying) {
      burstFlushes =
          wasDelayUseless ? Math.min(MAX_BURST_FLUSHES, burstFlushes * 2) : MIN_BURST_FLUSHES;
      isDelaying = false;
    }
    long fullBucketNanos = nowNanos - burstFlushes * intervalNanos;
    if (wasDelayUseless || nextFlushNanos - fullBucketNanos < 0) {
      nextFlushNanos = fullBucketNanos;
    }
    nextFlushNanos += intervalNanos;
  }
}

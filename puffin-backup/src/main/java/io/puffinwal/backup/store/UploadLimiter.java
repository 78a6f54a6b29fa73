package io.puffinwal.backup.store;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Adapts the bytes of concurrent uploads to the link, so that they complete one after another
 * instead of timing out together. Uploads start in the order of their calls. Thread-safe.
 */
final class UploadLimiter {
  static final long INITIAL_LIMIT_BYTES = 16 << 20;
  private static final long MIN_LIMIT_BYTES = 256 << 10;

  /** The maximum of {@link #minConcurrency}. */
  static final int MAX_MIN_CONCURRENCY = 8;

  /**
   * A faster upload raises the limit by its size, if the limit delays another one. A faster
   * failure, such as a connection reset, does not indicate congestion.
   */
  private static final Duration FAST_DURATION = Duration.ofSeconds(5);

  /** A slower upload halves the limit, as a timeout does. */
  private static final Duration SLOW_DURATION = Duration.ofSeconds(30);

  /** A started upload, and the limits that admitted it. */
  record Permit(long sizeBytes, long limitBytes, int minConcurrency) {}

  // Guarded by this.
  private final Queue<Thread> waitingThreads = new ArrayDeque<>();
  private long limitBytes = INITIAL_LIMIT_BYTES;
  private long inFlightBytes;
  private int inFlightCount;

  /**
   * The number of uploads that may run whatever their size. Each response raises it while an upload
   * waits, and only a timeout halves it, because a store can be slow per connection on a fast link.
   */
  private int minConcurrency = 1;

  /** Waits until {@code sizeBytes} fit, or fewer than {@link #minConcurrency} uploads run. */
  synchronized Permit acquirePermit(long sizeBytes) throws InterruptedException {
    Thread caller = Thread.currentThread();
    waitingThreads.add(caller);
    try {
      while (!caller.equals(waitingThreads.peek())
          || (inFlightCount >= minConcurrency && inFlightBytes + sizeBytes > limitBytes)) {
        wait();
      }
    } finally {
      waitingThreads.remove(caller);
      notifyAll();
    }
    inFlightBytes += sizeBytes;
    inFlightCount++;
    return new Permit(sizeBytes, limitBytes, minConcurrency);
  }

  /** The uploads that one limit has admitted halve it only once. */
  synchronized void releasePermit(Permit permit, Duration duration, boolean hasResponse) {
    inFlightBytes -= permit.sizeBytes;
    inFlightCount--;
    boolean isFast = duration.compareTo(FAST_DURATION) < 0;
    boolean isTimeout = !hasResponse && !isFast;
    boolean isGrowthAllowed = hasResponse && !waitingThreads.isEmpty();
    if (isTimeout) {
      minConcurrency = Math.clamp(permit.minConcurrency / 2, 1, minConcurrency);
    } else if (isGrowthAllowed) {
      minConcurrency = Math.min(minConcurrency + 1, MAX_MIN_CONCURRENCY);
    }
    if (isTimeout || duration.compareTo(SLOW_DURATION) > 0) {
      limitBytes = Math.clamp(permit.limitBytes / 2, MIN_LIMIT_BYTES, limitBytes);
    } else if (isFast && isGrowthAllowed) {
      limitBytes += permit.sizeBytes;
    }
    notifyAll();
  }

  synchronized long getLimitBytes() {
    return limitBytes;
  }
}

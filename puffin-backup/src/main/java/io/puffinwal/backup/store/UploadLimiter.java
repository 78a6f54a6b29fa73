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

  /** A faster upload raises the limit by its size, if the limit delays another one. */
  private static final Duration FAST_DURATION = Duration.ofSeconds(5);

  /** A slower upload halves the limit, as a timeout does. */
  private static final Duration SLOW_DURATION = Duration.ofSeconds(30);

  /** A started upload, and the limit that admitted it. */
  record Permit(long sizeBytes, long limitBytes) {}

  // Guarded by this.
  private final Queue<Thread> waitingThreads = new ArrayDeque<>();
  private long limitBytes = INITIAL_LIMIT_BYTES;
  private long inFlightBytes;

  /** Waits until {@code sizeBytes} fit. An upload above the limit runs alone. */
  synchronized Permit acquirePermit(long sizeBytes) throws InterruptedException {
    Thread caller = Thread.currentThread();
    waitingThreads.add(caller);
    try {
      while (!caller.equals(waitingThreads.peek())
          || (inFlightBytes > 0 && inFlightBytes + sizeBytes > limitBytes)) {
        wait();
      }
    } finally {
      waitingThreads.remove(caller);
      notifyAll();
    }
    inFlightBytes += sizeBytes;
    return new Permit(sizeBytes, limitBytes);
  }

  /** The uploads that one limit has admitted halve it only once. */
  synchronized void releasePermit(Permit permit, Duration duration, boolean hasResponse) {
    inFlightBytes -= permit.sizeBytes;
    if (!hasResponse || duration.compareTo(SLOW_DURATION) > 0) {
      limitBytes = Math.clamp(permit.limitBytes / 2, MIN_LIMIT_BYTES, limitBytes);
    } else if (duration.compareTo(FAST_DURATION) < 0 && !waitingThreads.isEmpty()) {
      limitBytes += permit.sizeBytes;
    }
    notifyAll();
  }

  synchronized long getLimitBytes() {
    return limitBytes;
  }
}

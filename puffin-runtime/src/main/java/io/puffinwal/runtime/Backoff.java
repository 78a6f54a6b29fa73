package io.puffinwal.runtime;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The delays between the attempts of one operation: exponential, with full jitter. Not thread-safe.
 */
public final class Backoff {
  private final long initialDelayNanos;
  private final long maxDelayNanos;
  private long limitNanos;

  public Backoff(Duration initialDelay, Duration maxDelay) {
    initialDelayNanos = initialDelay.toNanos();
    maxDelayNanos = maxDelay.toNanos();
    if (initialDelayNanos <= 0 || maxDelayNanos < initialDelayNanos) {
      throw new IllegalArgumentException(
          "Expected 0 < initialDelay <= maxDelay: initialDelay=%s maxDelay=%s"
              .formatted(initialDelay, maxDelay));
    }
    limitNanos = initialDelayNanos;
  }

  /** Returns a random delay below the current limit, and doubles the limit. */
  public long computeNextDelayNanos(RandomGenerator random) {
    long delayNanos = random.nextLong(limitNanos);
    limitNanos = limitNanos > maxDelayNanos / 2 ? maxDelayNanos : limitNanos * 2;
    return delayNanos;
  }

  /** Runs {@code retry} after the next delay. */
  public EventLoop.Timer scheduleRetry(EventLoop loop, Runnable retry) {
    return loop.schedule(computeNextDelayNanos(loop.getRandom()), retry);
  }

  /** Returns to the initial delay, after a success. */
  public void resetDelay() {
    limitNanos = initialDelayNanos;
  }
}

package io.puffinwal.server.metadata;

import io.puffinwal.runtime.EventLoop;
import java.time.Duration;

/** Schedules retries with exponential backoff and full jitter. Not thread-safe. */
public final class RetryTimer {
  private static final long MIN_BOUND_NANOS = Duration.ofMillis(4).toNanos();
  private static final long MAX_BOUND_NANOS = Duration.ofMillis(250).toNanos();

  private final EventLoop loop;
  private long boundNanos = MIN_BOUND_NANOS;

  public RetryTimer(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code task} after a random delay and doubles the bound of the next delay. */
  public void scheduleRetry(Runnable task) {
    loop.schedule(loop.getRandom().nextLong(boundNanos), task);
    boundNanos = Math.min(MAX_BOUND_NANOS, 2 * boundNanos);
  }

  public void resetBackoff() {
    boundNanos = MIN_BOUND_NANOS;
  }
}

package io.puffinwal.server.metadata;

import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;

/** Schedules retries with exponential backoff and full jitter. Not thread-safe. */
public final class RetryTimer {
  private final EventLoop loop;
  private final Backoff backoff = new Backoff(Duration.ofMillis(4), Duration.ofMillis(250));

  public RetryTimer(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code task} after a random delay and doubles the bound of the next delay. */
  public void scheduleRetry(Runnable task) {
    backoff.scheduleRetry(loop, task);
  }

  public void resetBackoff() {
    backoff.resetDelay();
  }
}

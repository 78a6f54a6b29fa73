package io.puffinwal.gateway;

import java.util.concurrent.Semaphore;

/** A count that all callers share. Thread-safe. */
final class Budget {
  private final String limitName;
  private final int limit;
  private final Semaphore permits;

  Budget(String limitName, int limit) {
    this.limitName = limitName;
    this.limit = limit;
    permits = new Semaphore(limit);
  }

  /** Throws {@link Failures.LimitException} if less than {@code amount} remains. */
  void acquireAmount(int amount) {
    if (!permits.tryAcquire(amount)) {
      throw new Failures.LimitException(
          "The gateway has reached a limit: %s=%d".formatted(limitName, limit));
    }
  }

  void releaseAmount(int amount) {
    permits.release(amount);
  }

  int getUsedAmount() {
    return limit - permits.availablePermits();
  }
}

package io.puffinwal.console;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for a state change of another process. */
public final class Polling {
  public static final Duration UNBOUNDED = Duration.ofNanos(Long.MAX_VALUE);

  private static final Duration DEFAULT_INTERVAL = Duration.ofMillis(25);

  private Polling() {}

  /** Returns whether {@code condition}, evaluated at least once, held within {@code timeout}. */
  public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    return waitUntil(condition, timeout, DEFAULT_INTERVAL);
  }

  /** Like {@link #waitUntil(BooleanSupplier, Duration)}, with {@code interval} between attempts. */
  public static boolean waitUntil(BooleanSupplier condition, Duration timeout, Duration interval) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos >= timeout.toNanos()
          || Thread.currentThread().isInterrupted()) {
        return false;
      }
      LockSupport.parkNanos(interval.toNanos());
    }
    return true;
  }
}

package io.puffinwal.ownership.internal.io;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The single thread, the clock and the randomness of a group member. The client's own event loop is
 * not part of its public API, and has another name in its shaded jar. Thread-safe, except for
 * {@link #getRandom}.
 */
public interface GroupLoop extends Executor {
  /** A scheduled task. */
  interface Timer {
    void cancel();
  }

  Timer schedule(long delayNanos, Runnable task);

  /** Returns monotonic time. Only liveness may depend on it. */
  long getNanoTime();

  RandomGenerator getRandom();
}

package io.puffinwal.client.internal.quorum;

import io.puffinwal.runtime.Backoff;
import java.time.Duration;

/** The delays of every operation that waits for another client's quorum calls to finish. */
public final class QuorumBackoff {
  private static final Duration INITIAL_DELAY = Duration.ofMillis(2);

  private QuorumBackoff() {}

  /** Returns a backoff whose first delay is about one round trip. */
  public static Backoff createBackoff() {
    return new Backoff(INITIAL_DELAY, Duration.ofMillis(256));
  }

  /** Like {@link #createBackoff}, but soon outlasts all round trips of the concurrent opens. */
  public static Backoff createOpenBackoff() {
    return new Backoff(INITIAL_DELAY.multipliedBy(4), Duration.ofMillis(2048));
  }
}

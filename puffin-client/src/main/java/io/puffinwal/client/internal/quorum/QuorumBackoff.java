package io.puffinwal.client.internal.quorum;

import io.puffinwal.runtime.Backoff;
import java.time.Duration;

/** The delays of every operation that waits for another client's quorum calls to finish. */
public final class QuorumBackoff {
  private QuorumBackoff() {}

  /** Returns a backoff whose first delay is about one round trip. */
  public static Backoff createBackoff() {
    return new Backoff(Duration.ofMillis(2), Duration.ofMillis(256));
  }
}

package io.puffinwal.examples.ledger;

import io.puffinwal.client.UnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Lets a process start during an outage. A running member or consumer waits by itself. */
final class StartRetry {
  private StartRetry() {}

  /** Repeats {@code start} after each timeout, which it prints. Other failures are thrown. */
  static <T> T retryUntilAvailable(Supplier<CompletableFuture<T>> start) {
    while (true) {
      try {
        return start.get().join();
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof UnavailableException timeout)) {
          throw e;
        }
        System.err.println("Waiting for the cluster: " + timeout.getMessage());
      }
    }
  }
}

package io.puffinwal.bench.history.record;

import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;

/** Throws from callbacks and subscribers as faulty application code does. No outcome may change. */
final class ApplicationFailures {
  private static final String MESSAGE = "Injected by the history recorder";

  private ApplicationFailures() {}

  /** Throws an unchecked exception, an error or a checked exception. */
  static void throwRandomFailure() {
    throwUnchecked(
        switch (ThreadLocalRandom.current().nextInt(3)) {
          case 0 -> new IllegalStateException(MESSAGE);
          case 1 -> new StackOverflowError(MESSAGE);
          default -> new IOException(MESSAGE);
        });
  }

  static boolean isInjected(Throwable failure) {
    return MESSAGE.equals(failure.getMessage());
  }

  @SuppressWarnings("unchecked") // Other JVM languages throw checked exceptions undeclared.
  private static <T extends Throwable> void throwUnchecked(Throwable failure) throws T {
    throw (T) failure;
  }
}

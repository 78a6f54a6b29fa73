package io.puffinwal.client.internal.core;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports an I/O thread that waits for a future which the client did not create, such as the result
 * of {@link CompletableFuture#allOf}. The client can neither intercept nor interrupt that wait. Not
 * thread-safe.
 */
final class BlockedThreadDetector {
  private final Thread thread;
  private final Consumer<Throwable> reporter;
  private @Nullable Object lastBlocker;
  private int repetitionCount;

  BlockedThreadDetector(Thread thread, Consumer<Throwable> reporter) {
    this.thread = thread;
    this.reporter = reporter;
  }

  /** Reports a wait once, if the previous call saw it too. Runs on another thread. */
  void checkThread() {
    Object blocker = LockSupport.getBlocker(thread);
    repetitionCount = Objects.equals(blocker, lastBlocker) ? repetitionCount + 1 : 0;
    lastBlocker = blocker;
    if (repetitionCount == 1
        && blocker != null
        && blocker.getClass().getNestHost() == CompletableFuture.class) {
      IllegalStateException report =
          new IllegalStateException(
              "A callback waits for a future on the I/O thread, so no log of that thread progresses."
                  + " Compose the future, or wait on another thread.");
      report.setStackTrace(thread.getStackTrace());
      reporter.accept(report);
    }
  }
}

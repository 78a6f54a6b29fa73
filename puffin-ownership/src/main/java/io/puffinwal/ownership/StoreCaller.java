package io.puffinwal.ownership;

import io.puffinwal.ownership.internal.io.GroupLoop;
import io.puffinwal.ownership.internal.io.TaskScope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls the snapshot store, which is application code and may block. It has its own executor, so
 * that an outage of the store delays no callback. Thread-safe.
 */
final class StoreCaller {
  static final Duration TIMEOUT = Duration.ofMinutes(5);

  private final TaskScope scope;
  private final Executor executor;
  private final BlockedCalls blockedCalls;

  StoreCaller(TaskScope scope, Executor executor) {
    this.scope = scope;
    this.executor = executor;
    blockedCalls = new BlockedCalls(scope.getLoop());
  }

  /** Returns the result of {@code call}, which fails if it is incomplete after {@link #TIMEOUT}. */
  <T extends @Nullable Object> CompletableFuture<T> callStore(
      String logName, Supplier<CompletableFuture<T>> call) {
    CompletableFuture<Boolean> hasReturned = new CompletableFuture<>();
    CompletableFuture<T> result =
        CompletableFuture.completedFuture(logName)
            .thenAccept(blockedCalls::checkLog)
            .thenComposeAsync(checked -> invokeCall(call, hasReturned), executor)
            // A timeout completes only the copy, so that a queued call still runs and returns.
            .copy();
    GroupLoop.Timer timer =
        scope.schedule(
            TIMEOUT.toNanos(),
            () -> {
              blockedCalls.addCall(logName);
              var unused = hasReturned.thenRun(() -> blockedCalls.removeCall(logName));
              result.completeExceptionally(
                  new TimeoutException(
                      "Snapshot store timed out: log=%s timeout=%s".formatted(logName, TIMEOUT)));
            });
    return result.whenComplete((value, failure) -> timer.cancel());
  }

  private static <T extends @Nullable Object> CompletableFuture<T> invokeCall(
      Supplier<CompletableFuture<T>> call, CompletableFuture<Boolean> hasReturned) {
    try {
      return call.get();
    } finally {
      hasReturned.complete(true);
    }
  }
}

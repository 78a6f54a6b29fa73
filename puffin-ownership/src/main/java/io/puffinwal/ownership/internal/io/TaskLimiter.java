package io.puffinwal.ownership.internal.io;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Starts asynchronous tasks in order, and limits how many are unfinished. Thread-safe; its state is
 * confined to the loop.
 */
@SuppressWarnings("CollectionUndefinedEquality") // Futures are keys by identity.
public final class TaskLimiter {
  private final TaskScope scope;
  private final long timeoutNanos;
  private final Map<CompletableFuture<?>, Runnable> waitingTasks = new LinkedHashMap<>();
  private int permitCount;

  /** A task that is unfinished after {@code timeout} no longer counts. */
  public TaskLimiter(GroupLoop loop, int permitCount, Duration timeout) {
    scope = new TaskScope(loop, loop);
    this.permitCount = permitCount;
    timeoutNanos = timeout.toNanos();
  }

  /**
   * Runs {@code start} on the loop in its turn. The caller completes the returned future when the
   * task has finished, or to withdraw it.
   */
  public CompletableFuture<Boolean> submitTask(Runnable start) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    scope.execute(
        () -> {
          waitingTasks.put(end, start);
          scope.handleResult(end, result -> finishTask(end), failure -> finishTask(end));
          startTasks();
        });
    return end;
  }

  private void finishTask(CompletableFuture<?> end) {
    if (waitingTasks.remove(end) == null) {
      permitCount++;
      startTasks();
    }
  }

  private void startTasks() {
    while (permitCount > 0 && !waitingTasks.isEmpty()) {
      CompletableFuture<?> end = waitingTasks.keySet().iterator().next();
      permitCount--;
      GroupLoop.Timer timer = scope.schedule(timeoutNanos, () -> end.cancel(false));
      scope.handleResult(end, result -> timer.cancel(), failure -> timer.cancel());
      requireNonNull(waitingTasks.remove(end)).run();
    }
  }
}

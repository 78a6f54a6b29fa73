package io.puffinwal.client.internal.handover;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks that request releases after one has failed, in order. They may block, so only one
 * starts at a time while the latest release has failed, and otherwise {@code maxRunningCount}.
 * Thread-safe.
 */
final class LateReleaseQueue implements Executor {
  private final Executor executor;
  private final int maxRunningCount;

  /** The thread that raises it from 0 dispatches, so a direct executor causes no recursion. */
  private final AtomicInteger dispatchRequestCount = new AtomicInteger();

  private final AtomicBoolean hasExtraPermit = new AtomicBoolean();

  // Guarded by this.
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int runningCount;
  private int consecutiveFailureCount;

  LateReleaseQueue(Executor executor, int maxRunningCount) {
    this.executor = executor;
    this.maxRunningCount = maxRunningCount;
  }

  /** Returns the number of failed releases since the last successful one. Starts no task. */
  synchronized int recordResult(boolean isReleased) {
    consecutiveFailureCount = isReleased ? 0 : consecutiveFailureCount + 1;
    return consecutiveFailureCount;
  }

  /**
   * Lets one more task run until {@code end} completes, in place of one that may be blocked, but no
   * more than {@code maxRunningCount}. Returns false if that permit is in use.
   */
  boolean tryAddPermitUntil(CompletionStage<?> end) {
    if (hasExtraPermit.getAndSet(true)) {
      return false;
    }
    end.whenComplete((result, failure) -> hasExtraPermit.set(false));
    dispatchTasks();
    return true;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      tasks.add(task);
    }
    dispatchTasks();
  }

  private void dispatchTasks() {
    if (dispatchRequestCount.getAndIncrement() > 0) {
      return;
    }
    do {
      for (Runnable task = pollTask(); task != null; task = pollTask()) {
        submitTask(task);
      }
    } while (dispatchRequestCount.decrementAndGet() > 0);
  }

  private synchronized @Nullable Runnable pollTask() {
    int permitCount = consecutiveFailureCount == 0 ? maxRunningCount : hasExtraPermit.get() ? 2 : 1;
    if (tasks.isEmpty() || runningCount >= permitCount) {
      return null;
    }
    runningCount++;
    return tasks.remove();
  }

  private void submitTask(Runnable task) {
    executor.execute(
        () -> {
          try {
            task.run();
          } finally {
            synchronized (this) {
              runningCount--;
            }
            dispatchTasks();
          }
        });
  }
}

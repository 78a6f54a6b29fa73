package io.puffinwal.client.internal.handover;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks that request releases, in order. They may block, so at most {@code
 * maxRunningCount} run at a time. While the latest release has failed, only one of them may be
 * late. Thread-safe.
 */
final class ReleaseQueue {
  /** One request of a release. Its queue guards the fields. */
  static final class Task {
    private final Runnable action;
    private boolean isLate;
    private boolean isOverdue;

    /** {@code isLate} is true if a release had failed before this task's turn. */
    Task(Runnable action, boolean isLate) {
      this.action = action;
      this.isLate = isLate;
    }
  }

  private final Executor executor;
  private final int maxRunningCount;

  /** The thread that raises it from 0 dispatches, so a direct executor causes no recursion. */
  private final AtomicInteger dispatchRequestCount = new AtomicInteger();

  // Guarded by this.
  private final Queue<Task> queuedTasks = new ArrayDeque<>();
  private final Set<Task> runningTasks = new HashSet<>();
  private int consecutiveFailureCount;

  ReleaseQueue(Executor executor, int maxRunningCount) {
    this.executor = executor;
    this.maxRunningCount = maxRunningCount;
  }

  /** Returns the number of failed releases since the last successful one. Starts no task. */
  synchronized int recordResult(boolean isReleased) {
    consecutiveFailureCount = isReleased ? 0 : consecutiveFailureCount + 1;
    return consecutiveFailureCount;
  }

  /**
   * Records that no timeout covers {@code task} any more. Returns true if that holds for all {@code
   * maxRunningCount} running tasks, so that the queued ones could wait for ever.
   */
  synchronized boolean markOverdue(Task task) {
    task.isOverdue = true;
    return runningTasks.stream().filter(running -> running.isOverdue).count() == maxRunningCount;
  }

  /** Lets another late task run beside {@code task}, which still counts toward the maximum. */
  void exemptFromLateLimit(Task task) {
    synchronized (this) {
      task.isLate = false;
    }
    dispatchTasks();
  }

  void addTask(Task task) {
    synchronized (this) {
      queuedTasks.add(task);
    }
    dispatchTasks();
  }

  private void dispatchTasks() {
    if (dispatchRequestCount.getAndIncrement() > 0) {
      return;
    }
    do {
      for (Task task = pollTask(); task != null; task = pollTask()) {
        submitTask(task);
      }
    } while (dispatchRequestCount.decrementAndGet() > 0);
  }

  private synchronized @Nullable Task pollTask() {
    Task task = queuedTasks.peek();
    if (task == null
        || runningTasks.size() == maxRunningCount
        || (consecutiveFailureCount > 0
            && runningTasks.stream().anyMatch(running -> running.isLate))) {
      return null;
    }
    runningTasks.add(queuedTasks.remove());
    return task;
  }

  private void submitTask(Task task) {
    executor.execute(
        () -> {
          try {
            task.action.run();
          } finally {
            synchronized (this) {
              runningTasks.remove(task);
            }
            dispatchTasks();
          }
        });
  }
}

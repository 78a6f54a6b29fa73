package io.puffinwal.ownership.internal.io;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on as few threads as keep them from waiting. Waking a thread for each task would cost
 * more than most callbacks (journal/owner-group-measurements.md). The tasks must not throw, and
 * their submitters limit their number. Thread-safe.
 */
public final class CallbackPool implements Executor {
  /** A task that has waited this long gets a further thread. */
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(1).toNanos() / 2;

  private record Task(Runnable body, long submitNanos) {}

  private final GroupLoop loop;
  private final Executor threads;
  private final int maxThreadCount;

  // Guarded by this.
  private final Queue<Task> tasks = new ArrayDeque<>();
  private int threadCount;
  private boolean isCheckScheduled;

  /** {@code threads} must start each task at once, and {@code loop} provides the timer. */
  public CallbackPool(GroupLoop loop, Executor threads, int maxThreadCount) {
    this.loop = loop;
    this.threads = threads;
    this.maxThreadCount = maxThreadCount;
  }

  @Override
  public void execute(Runnable body) {
    Task task = new Task(body, loop.getNanoTime());
    synchronized (this) {
      tasks.add(task);
      if (threadCount > 0) {
        scheduleCheck();
        return;
      }
      threadCount = 1;
    }
    threads.execute(this::runTasks);
  }

  private synchronized void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      loop.schedule(MAX_WAIT_NANOS, this::checkWaitTime);
    }
  }

  private void checkWaitTime() {
    synchronized (this) {
      isCheckScheduled = false;
      Task oldest = tasks.peek();
      if (oldest == null || threadCount == maxThreadCount) {
        return;
      }
      scheduleCheck();
      if (loop.getNanoTime() - oldest.submitNanos() < MAX_WAIT_NANOS) {
        return;
      }
      threadCount++;
    }
    threads.execute(this::runTasks);
  }

  private void runTasks() {
    for (Task task = takeTask(); task != null; task = takeTask()) {
      task.body().run();
    }
  }

  /** Returns null after giving up the calling thread. */
  private synchronized @Nullable Task takeTask() {
    Task task = tasks.poll();
    threadCount -= task == null ? 1 : 0;
    return task;
  }
}

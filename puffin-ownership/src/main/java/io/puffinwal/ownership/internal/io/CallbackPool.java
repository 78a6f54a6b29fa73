package io.puffinwal.ownership.internal.io;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on as few threads as keep them from waiting. Waking a thread for each task would cost
 * more than most callbacks (journal/owner-group-measurements.md). A thread whose task blocks is
 * replaced, and exits when that task returns. The tasks must not throw, and their submitters limit
 * their number. Thread-safe.
 */
public final class CallbackPool implements Executor {
  /** A task that has waited this long gets a further thread. */
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(1).toNanos() / 2;

  /**
   * Each submission checks the oldest task, so the timer only covers the time after the last one.
   * At {@link #MAX_WAIT_NANOS} it would wake the loop 2,000 times per second
   * (journal/member-cpu.md).
   */
  private static final long IDLE_CHECK_NANOS = Duration.ofMillis(4).toNanos();

  /** A task that has run this long counts as blocked if its thread waits. */
  private static final long MAX_RUN_NANOS = Duration.ofMillis(250).toNanos();

  /** The same for a runnable thread, which reads a socket or would only compete for the CPU. */
  private static final long MAX_RUNNABLE_NANOS = Duration.ofSeconds(5).toNanos();

  private record Task(Runnable body, long submitNanos) {}

  /** One thread. Guarded by the pool. */
  private static final class Runner {
    @Nullable Thread thread;
    long taskStartNanos;
    boolean isBlocked;
  }

  private final GroupLoop loop;
  private final Executor threads;
  private final int maxThreadCount;
  private final int maxBlockedCount;

  // Guarded by this.
  private final Queue<Task> tasks = new ArrayDeque<>();
  private final List<Runner> activeRunners = new ArrayList<>();
  private int blockedCount;
  private long lastRunnerNanos;
  private boolean isCheckScheduled;

  /** True if a task has been submitted to a busy pool since the last check. */
  private boolean hasQueuedTask;

  /**
   * {@code threads} must start each task at once, and {@code loop} provides the timer. Up to {@code
   * maxBlockedCount} blocked threads do not count towards {@code maxThreadCount}.
   */
  public CallbackPool(GroupLoop loop, Executor threads, int maxThreadCount, int maxBlockedCount) {
    this.loop = loop;
    this.threads = threads;
    this.maxThreadCount = maxThreadCount;
    this.maxBlockedCount = maxBlockedCount;
  }

  @Override
  public void execute(Runnable body) {
    Task task = new Task(body, loop.getNanoTime());
    Runner runner;
    synchronized (this) {
      tasks.add(task);
      if (!activeRunners.isEmpty()) {
        hasQueuedTask = true;
        scheduleCheck(IDLE_CHECK_NANOS);
        if (!needsRunner(task.submitNanos())) {
          return;
        }
      }
      runner = addRunner(task.submitNanos());
    }
    threads.execute(() -> runTasks(runner));
  }

  private synchronized void scheduleCheck(long delayNanos) {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      loop.schedule(delayNanos, this::checkWaitTime);
    }
  }

  private void checkWaitTime() {
    Runner runner;
    synchronized (this) {
      isCheckScheduled = false;
      boolean wasBusy = hasQueuedTask;
      hasQueuedTask = false;
      if (tasks.isEmpty()) {
        // A submitter that restarted the timer would wake the loop once more.
        if (wasBusy) {
          scheduleCheck(IDLE_CHECK_NANOS);
        }
        return;
      }
      long nowNanos = loop.getNanoTime();
      activeRunners.removeIf(active -> tryMarkBlocked(active, nowNanos));
      boolean isFull = activeRunners.size() == maxThreadCount;
      scheduleCheck(isFull ? MAX_RUN_NANOS / 16 : MAX_WAIT_NANOS);
      if (!needsRunner(nowNanos)) {
        return;
      }
      runner = addRunner(nowNanos);
    }
    threads.execute(() -> runTasks(runner));
  }

  /**
   * The queue must not be empty. The latest thread gets {@link #MAX_WAIT_NANOS} to shorten it, even
   * if it has not started: it may wait for a whole time slice while another CPU is idle.
   */
  private boolean needsRunner(long nowNanos) {
    return activeRunners.size() < maxThreadCount
        && nowNanos - tasks.element().submitNanos() >= MAX_WAIT_NANOS
        && nowNanos - lastRunnerNanos >= MAX_WAIT_NANOS;
  }

  private boolean tryMarkBlocked(Runner runner, long nowNanos) {
    boolean isRunnable = runner.thread == null || runner.thread.getState() == Thread.State.RUNNABLE;
    if (nowNanos - runner.taskStartNanos >= (isRunnable ? MAX_RUNNABLE_NANOS : MAX_RUN_NANOS)
        && blockedCount < maxBlockedCount) {
      runner.isBlocked = true;
      blockedCount++;
    }
    return runner.isBlocked;
  }

  private Runner addRunner(long nowNanos) {
    Runner runner = new Runner();
    runner.taskStartNanos = nowNanos;
    lastRunnerNanos = nowNanos;
    activeRunners.add(runner);
    return runner;
  }

  private void runTasks(Runner runner) {
    for (Task task = takeTask(runner); task != null; task = takeTask(runner)) {
      task.body().run();
      // An interrupt status that one task leaves must not reach the next.
      Thread.interrupted();
    }
  }

  /** Returns null after giving up the calling thread. */
  private synchronized @Nullable Task takeTask(Runner runner) {
    if (runner.isBlocked) {
      blockedCount--;
      return null;
    }
    Task task = tasks.poll();
    if (task == null) {
      activeRunners.remove(runner);
    } else {
      runner.thread = Thread.currentThread();
      runner.taskStartNanos = loop.getNanoTime();
    }
    return task;
  }
}

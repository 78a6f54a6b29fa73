package io.puffinwal.ownership.internal.io;

import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The production loop. Its thread exits when it has no tasks, so it needs no shutdown, and a writer
 * whose open completes after the group has stopped is still closed.
 */
public final class ThreadedLoop implements GroupLoop {
  private final ScheduledThreadPoolExecutor executor;
  private final RandomGenerator random = new SecureRandom();
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();

  public ThreadedLoop(String threadName) {
    executor = new ScheduledThreadPoolExecutor(1, createThreadFactory(threadName));
    executor.setRemoveOnCancelPolicy(true);
    executor.setKeepAliveTime(1, TimeUnit.SECONDS);
    executor.allowCoreThreadTimeOut(true);
  }

  /** Returns a factory of daemon threads. */
  public static ThreadFactory createThreadFactory(String threadName) {
    return task -> {
      Thread thread = new Thread(task, threadName);
      thread.setDaemon(true);
      return thread;
    };
  }

  /** Returns a future with the first exception that escapes a task. It completes on the loop. */
  public CompletableFuture<Throwable> getFatalError() {
    return fatalError;
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(() -> runTask(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> future = executor.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable thrown) {
      fatalError.complete(thrown);
    }
  }
}

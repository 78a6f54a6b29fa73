package io.puffinwal.bench.load.generator;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The inbox and timers of one generator thread. Driver threads only enqueue tasks here, so the
 * state of the logs needs no locks. Only {@link #wakeThread} is thread-safe.
 */
final class GeneratorLoop {
  private static final int INBOX_CHUNK_SIZE = 4096;

  private final Queue<Runnable> inbox = new MpscUnboundedArrayQueue<>(INBOX_CHUNK_SIZE);

  /** By due time. The thousands of tasks of a mass takeover share one queue. */
  private final TreeMap<Long, Queue<Runnable>> timers = new TreeMap<>();

  private final Queue<Runnable> bulkTasks = new ArrayDeque<>();
  private volatile @Nullable Thread thread;

  void attachCurrentThread() {
    thread = Thread.currentThread();
  }

  void wakeThread() {
    LockSupport.unpark(thread);
  }

  private void submitTask(Runnable task) {
    inbox.add(task);
    wakeThread();
  }

  /** Runs one of the handlers on this loop when {@code future} completes. */
  <T> void handleCompletion(
      CompletableFuture<T> future, Consumer<T> successHandler, Consumer<Throwable> failureHandler) {
    var _ =
        future.whenComplete(
            (value, failure) ->
                submitTask(
                    failure == null
                        ? () -> successHandler.accept(value)
                        : () -> failureHandler.accept(failure)));
  }

  /** Timers with equal times run in the order in which they were scheduled. */
  void scheduleTask(long dueNanos, Runnable task) {
    timers.computeIfAbsent(dueNanos, _ -> new ArrayDeque<>(1)).add(task);
  }

  /**
   * Like {@link #scheduleTask}, for calls that thousands of logs make at the same time. They are
   * interleaved with later arrivals, which would otherwise wait for all of them.
   */
  void scheduleBulkTask(long dueNanos, Runnable task) {
    scheduleTask(dueNanos, () -> bulkTasks.add(task));
  }

  /** Runs at most {@code maxCount} due bulk tasks and returns true if none is left. */
  boolean runBulkTasks(int maxCount) {
    for (int count = 0; count < maxCount && !bulkTasks.isEmpty(); count++) {
      bulkTasks.remove().run();
    }
    return bulkTasks.isEmpty();
  }

  long getNextTimerNanos() {
    return timers.isEmpty() ? Long.MAX_VALUE : timers.firstKey();
  }

  void runNextTimer() {
    Queue<Runnable> tasks = timers.firstEntry().getValue();
    Runnable task = tasks.remove();
    if (tasks.isEmpty()) {
      timers.pollFirstEntry();
    }
    task.run();
  }

  /** Runs at most {@code maxCount} submitted tasks and returns true if none is left. */
  boolean runSubmittedTasks(int maxCount) {
    for (int count = 0; count < maxCount; count++) {
      Runnable task = inbox.poll();
      if (task == null) {
        return true;
      }
      task.run();
    }
    return false;
  }
}

package io.puffinwal.runtime;

import io.puffinwal.protocol.cluster.Release;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Spliterator;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The single thread of a state machine. Only tasks may be submitted from other threads. An
 * exception that escapes a task is a fatal error of the node or client.
 */
public interface EventLoop extends Executor {
  /** A scheduled task. */
  interface Timer {
    void cancel();
  }

  /**
   * Runs {@code task} in a time slice of {@code group}, after the group's earlier tasks. Call it on
   * the loop. A loop without a {@link TaskScheduler} runs all groups in submission order.
   */
  default void executeInGroup(SchedulingGroup group, Runnable task) {
    execute(task);
  }

  /**
   * Returns true if the caller must submit its remaining work with {@link #executeInGroup}: its
   * time slice has ended, or it does not run in one.
   */
  default boolean shouldYield() {
    return true;
  }

  /**
   * Repeats {@code step} in time slices of {@code group} until it returns false, and then runs
   * {@code onComplete}. The first step runs in a later task.
   */
  default void runInSlices(SchedulingGroup group, BooleanSupplier step, Runnable onComplete) {
    executeInGroup(
        group,
        () -> {
          for (int count = 1; step.getAsBoolean(); count++) {
            if (count % TaskScheduler.STEPS_PER_YIELD_CHECK == 0 && shouldYield()) {
              runInSlices(group, step, onComplete);
              return;
            }
          }
          onComplete.run();
        });
  }

  /** Like {@link #runInSlices}, with one step per element. {@code elements} must not change. */
  default <T> void visitInSlices(
      SchedulingGroup group, Collection<T> elements, Consumer<T> visitor, Runnable onComplete) {
    Spliterator<T> remaining = elements.spliterator();
    runInSlices(group, () -> remaining.tryAdvance(visitor), onComplete);
  }

  /**
   * Runs {@code task}, which must use no state of the loop, on another thread if there is one, and
   * passes its result to {@code onResult} in a later task of the loop. Call it on the loop.
   */
  default <T> void offloadTask(Supplier<T> task, Consumer<T> onResult) {
    execute(() -> onResult.accept(task.get()));
  }

  /**
   * Like {@link #offloadTask}, for the planning and the codec of cluster states. Commits may wait
   * for such a task, so it does not queue behind bulk work. Tasks may finish in any order. The
   * caller bounds their number.
   */
  default <T> void offloadControlTask(Supplier<T> task, Consumer<T> onResult) {
    execute(() -> onResult.accept(task.get()));
  }

  /**
   * A hint that requests gain nothing from being read before {@code deadlineNanos}, which is at
   * most a few milliseconds away. Until then an idle loop may wake up only for tasks. Call it on
   * the loop.
   */
  default void deferSocketReads(long deadlineNanos) {}

  /** Returns monotonic time. Only liveness may depend on it. */
  long getNanoTime();

  /**
   * Returns the calendar time, which may be wrong and may step back. Only retention and timestamps
   * may depend on it.
   */
  default Instant getWallClockTime() {
    return Instant.now();
  }

  /** Returns {@link #getWallClockTime} as Unix time. Every append calls it. */
  default long getWallClockMillis() {
    return getWallClockTime().toEpochMilli();
  }

  /**
   * Returns the CPU time that the loop's thread has used, or 0 if it is not measured. Call it on
   * the loop.
   */
  default long getCpuNanos() {
    return 0;
  }

  /** Returns the release of this process. The simulator runs several. */
  default Release getRelease() {
    return Release.CURRENT;
  }

  /** Returns the source of all randomness. It differs in processes cloned from one snapshot. */
  RandomGenerator getRandom();

  Timer schedule(long delayNanos, Runnable task);

  /** Runs {@code task} after every {@code period}; after a pause it runs once, not in a burst. */
  default Timer schedulePeriodically(Duration period, Runnable task) {
    return new PeriodicTimer(this, period.toNanos(), task);
  }
}

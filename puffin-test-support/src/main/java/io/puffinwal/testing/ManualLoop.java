package io.puffinwal.testing;

import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.TaskScheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** An event loop in simulated time that the test drives. Not thread-safe. */
public final class ManualLoop implements EventLoop {
  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private final TaskScheduler taskScheduler = TaskScheduler.createSimulated(this);
  private final RandomGenerator random;
  private long nowNanos;
  private long nextSequence;

  public ManualLoop(RandomGenerator random) {
    this.random = random;
  }

  @Override
  public void executeInGroup(SchedulingGroup group, Runnable task) {
    taskScheduler.submitTask(group, task);
  }

  @Override
  public boolean shouldYield() {
    return taskScheduler.shouldYield();
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable action) {
    Task task = new Task(nowNanos + delayNanos, nextSequence++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
      runNextTask();
    }
    nowNanos = endNanos;
  }

  public void runUntil(BooleanSupplier condition) {
    long deadlineNanos = nowNanos + Duration.ofMinutes(5).toNanos();
    while (!condition.getAsBoolean()) {
      if (tasks.isEmpty() || nowNanos > deadlineNanos) {
        throw new AssertionError("Condition not met within 5 simulated minutes");
      }
      runNextTask();
    }
  }

  private void runNextTask() {
    Task task = tasks.remove();
    nowNanos = Math.max(nowNanos, task.dueNanos());
    task.action().run();
  }
}

package io.puffinwal.runtime;

/** Repeats a task with a fixed delay until it is cancelled. */
final class PeriodicTimer implements EventLoop.Timer {
  private final EventLoop loop;
  private final long periodNanos;
  private final Runnable task;
  private EventLoop.Timer nextRun;

  PeriodicTimer(EventLoop loop, long periodNanos, Runnable task) {
    this.loop = loop;
    this.periodNanos = periodNanos;
    this.task = task;
    nextRun = loop.schedule(periodNanos, this::runTask);
  }

  private void runTask() {
    nextRun = loop.schedule(periodNanos, this::runTask);
    task.run();
  }

  @Override
  public void cancel() {
    nextRun.cancel();
  }
}

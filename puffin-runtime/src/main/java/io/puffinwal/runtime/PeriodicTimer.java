package io.puffinwal.runtime;

/**
 * Repeats a task until it is cancelled. The delay starts when a run ends, so a run that takes
 * longer than the period still leaves time for other work.
 */
final class PeriodicTimer implements EventLoop.Timer {
  private final EventLoop loop;
  private final long periodNanos;
  private final Runnable task;
  private EventLoop.Timer nextRun;
  private boolean isCancelled;

  PeriodicTimer(EventLoop loop, long periodNanos, Runnable task) {
    this.loop = loop;
    this.periodNanos = periodNanos;
    this.task = task;
    nextRun = loop.schedule(periodNanos, this::runTask);
  }

  private void runTask() {
    task.run();
    if (!isCancelled) {
      nextRun = loop.schedule(periodNanos, this::runTask);
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
    nextRun.cancel();
  }
}

package io.puffinwal.client.internal.consumer;

/** Runs a task when all steps have finished. Not thread-safe. */
final class Countdown {
  private final Runnable onFinished;
  private int remainingCount;

  /** Runs {@code onFinished} at once if {@code stepCount} is 0. */
  Countdown(int stepCount, Runnable onFinished) {
    this.onFinished = onFinished;
    remainingCount = stepCount + 1;
    finishStep();
  }

  /** Adds a step while another is unfinished. */
  void addStep() {
    remainingCount++;
  }

  void finishStep() {
    if (--remainingCount == 0) {
      onFinished.run();
    }
  }
}

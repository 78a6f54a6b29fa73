package io.puffinwal.storage.engine;

import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.TaskScheduler;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.journal.JournalWriter;
import io.puffinwal.storage.stream.FailureLatch;
import io.puffinwal.storage.stream.Streams;
import java.util.List;
import java.util.Spliterator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The parts of an open store that its background tasks share. */
record StoreContext(
    EventLoop loop,
    StoreSettings settings,
    FailureLatch latch,
    LogTable table,
    Streams streams,
    JournalWriter journal,
    LogUpdater writer,
    DamageHandler damageHandler,
    ExtentReader reader,
    TaskRunner tasks) {
  /** Runs {@code task} in the group of {@link #tasks}, unless the store has stopped by then. */
  void executeStep(Runnable task) {
    loop.executeInGroup(
        tasks.getGroup(),
        () -> {
          if (!latch.isStopped()) {
            task.run();
          }
        });
  }

  /**
   * Repeats {@code step} in the group of {@link #tasks} until it returns false, then runs {@code
   * onComplete}.
   */
  void runSteps(BooleanSupplier step, Runnable onComplete) {
    executeStep(
        () -> {
          for (int count = 1; step.getAsBoolean(); count++) {
            if (count % TaskScheduler.STEPS_PER_YIELD_CHECK == 0 && loop.shouldYield()) {
              runSteps(step, onComplete);
              return;
            }
          }
          onComplete.run();
        });
  }

  /** Like {@link #runSteps}, with one step per element. */
  <T> void visitInSteps(List<T> elements, Consumer<T> visitor, Runnable onComplete) {
    Spliterator<T> remaining = elements.spliterator();
    runSteps(() -> remaining.tryAdvance(visitor), onComplete);
  }

  /** Runs {@code task} after {@code delayNanos}, unless the store has stopped by then. */
  void scheduleStep(long delayNanos, Runnable task) {
    loop.schedule(
        delayNanos,
        () -> {
          if (!latch.isStopped()) {
            task.run();
          }
        });
  }
}

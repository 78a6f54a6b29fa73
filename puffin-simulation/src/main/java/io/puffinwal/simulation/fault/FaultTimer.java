package io.puffinwal.simulation.fault;

import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.Scheduler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Runs the delayed steps of faults, and ends those that are still active when faults stop. */
final class FaultTimer {
  private final Scheduler scheduler;
  private final RandomSource random;
  private final double maxDurationMillis;
  private final Set<Runnable> cancellations = new LinkedHashSet<>();

  FaultTimer(Scheduler scheduler, RandomSource random) {
    this.scheduler = scheduler;
    this.random = random;
    maxDurationMillis = random.pickInt(100, 500, 2000, 6000);
  }

  long drawDurationNanos() {
    return random.drawNanos(2, maxDurationMillis);
  }

  /** Runs {@code task} after a random duration, or when faults stop. */
  void scheduleRecovery(Runnable task) {
    scheduleEnd(drawDurationNanos(), task, true);
  }

  /** Runs {@code task} after the delay. If faults stop first, it runs then or not at all. */
  void scheduleEnd(long delayNanos, Runnable task, boolean runsOnStop) {
    class Step implements Runnable {
      private boolean isDone;

      @Override
      public void run() {
        finish(runsOnStop);
      }

      void finish(boolean runsTask) {
        cancellations.remove(this);
        if (!isDone && runsTask) {
          task.run();
        }
        isDone = true;
      }
    }
    Step step = new Step();
    cancellations.add(step);
    scheduler.schedule(delayNanos, () -> step.finish(true));
  }

  void endAllFaults() {
    List.copyOf(cancellations).forEach(Runnable::run);
  }
}

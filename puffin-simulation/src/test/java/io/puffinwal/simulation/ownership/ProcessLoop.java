package io.puffinwal.simulation.ownership;

import io.puffinwal.ownership.internal.io.GroupLoop;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.util.random.RandomGenerator;

/** Runs a group on the loop of a simulated process. */
public record ProcessLoop(SimulatedProcess process) implements GroupLoop {
  @Override
  public void execute(Runnable task) {
    process.execute(task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return process.schedule(delayNanos, task)::cancel;
  }

  @Override
  public long getNanoTime() {
    return process.getNanoTime();
  }

  @Override
  public RandomGenerator getRandom() {
    return process.getRandom();
  }
}

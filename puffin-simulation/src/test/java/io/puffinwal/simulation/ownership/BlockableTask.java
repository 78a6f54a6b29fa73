package io.puffinwal.simulation.ownership;

import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Runs a task on a thread that can block in simulated time, and ignores interrupts. Either that
 * thread or the simulator's runs, never both, so the run stays deterministic.
 */
final class BlockableTask {
  private static final ThreadLocal<BlockableTask> CURRENT_TASK = new ThreadLocal<>();

  private final SimulatedProcess process;
  private final Semaphore taskTurn = new Semaphore(0);
  private final Semaphore simulatorTurn = new Semaphore(0);

  private BlockableTask(SimulatedProcess process) {
    this.process = process;
  }

  /** Returns when {@code body} has ended or blocks. */
  static void runTask(SimulatedProcess process, Runnable body) {
    BlockableTask task = new BlockableTask(process);
    Thread.startVirtualThread(
        () -> {
          CURRENT_TASK.set(task);
          try {
            body.run();
          } finally {
            task.simulatorTurn.release();
          }
        });
    task.simulatorTurn.acquireUninterruptibly();
  }

  /** Blocks the calling task for the simulated {@code duration}. */
  static void blockCurrentTask(Duration duration) {
    BlockableTask task = CURRENT_TASK.get();
    task.process.deliverAfter(duration.toNanos(), task::resumeTask);
    task.simulatorTurn.release();
    task.taskTurn.acquireUninterruptibly();
  }

  private void resumeTask() {
    taskTurn.release();
    simulatorTurn.acquireUninterruptibly();
  }
}

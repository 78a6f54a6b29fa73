package io.puffinwal.simulation.scenario;

import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;

/** Keeps {@code windowCount} appends pending in each log, and truncates what has committed. */
final class Flood {
  private static final long ROUND_NANOS = 1_000_000;
  private static final int ROUNDS_PER_TRUNCATION = 200;

  private final Scheduler scheduler;
  private final List<SimulatedWriter> writers;
  private final int windowCount;
  private final int payloadBytes;
  private int roundCount;

  Flood(Scheduler scheduler, List<SimulatedWriter> writers, int windowCount, int payloadBytes) {
    this.scheduler = scheduler;
    this.writers = writers;
    this.windowCount = windowCount;
    this.payloadBytes = payloadBytes;
  }

  /** Repeats itself until the simulation ends. */
  void refillWindows() {
    roundCount++;
    for (SimulatedWriter writer : writers) {
      for (int count = writer.getPendingCount(); count < windowCount; count++) {
        writer.appendRecord(payloadBytes);
      }
      if (roundCount % ROUNDS_PER_TRUNCATION == 0) {
        writer.truncateLog(writer.getCommittedEndSequence());
      }
    }
    scheduler.schedule(ROUND_NANOS, this::refillWindows);
  }

  long sumCommittedBytes() {
    return payloadBytes
        * writers.stream().mapToLong(SimulatedWriter::getCommittedEndSequence).sum();
  }
}

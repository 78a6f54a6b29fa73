package io.puffinwal.simulation.ownership;

import io.puffinwal.client.AppendNotAcceptedException;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Creates, appends to, truncates, reopens and deletes the logs of a consumer group. */
final class ConsumerWorkload {
  private static final Duration STEP_INTERVAL = Duration.ofMillis(20);

  private final ConsumerOracle oracle;
  private final ChangeOracle changes;
  private final SimulatedProcess process;
  private final PuffinClient client;
  private final RandomSource random;
  private final List<WrittenLog> logs;
  private boolean isStopped;

  ConsumerWorkload(
      GroupSimulation base, ConsumerOracle oracle, ChangeOracle changes, int logCount) {
    this.changes = changes;
    this.oracle = oracle;
    random = base.scheduler.getRandom();
    process = base.cluster.createProcess(base.createHost(1));
    client = base.createClient(process);
    logs =
        IntStream.range(0, logCount)
            .mapToObj(index -> new WrittenLog(ConsumerSimulation.LOG_PREFIX + index))
            .toList();
  }

  void start() {
    if (!isStopped) {
      random.pickElement(logs).runStep();
      process.schedule(STEP_INTERVAL.toNanos(), this::start);
    }
  }

  void stop() {
    isStopped = true;
  }

  boolean isIdle() {
    return logs.stream().allMatch(log -> log.operation.isDone());
  }

  /** It has one operation at a time, and opens the log again after any failure. */
  private final class WrittenLog {
    final String name;
    CompletableFuture<?> operation = CompletableFuture.completedFuture(null);
    LogWriter writer;
    long epoch;
    long truncationPoint;

    WrittenLog(String name) {
      this.name = name;
    }

    void runStep() {
      if (!operation.isDone()) {
        return;
      }
      if (writer == null || operation.isCompletedExceptionally() || random.drawChance(0.02)) {
        operation = client.openWriter(name).thenAccept(this::handleOpen);
      } else if (random.drawChance(0.02)) {
        operation = discardRecords(true);
        writer = null;
      } else if (random.drawChance(0.2)) {
        operation = discardRecords(false);
      } else {
        appendRecord();
      }
    }

    private void handleOpen(LogWriter opened) {
      writer = opened;
      epoch = opened.getEpoch();
      truncationPoint = opened.getStartSequence();
      changes.recordState(name, epoch, truncationPoint, opened.getCommittedEndSequence(), false);
    }

    private CompletableFuture<?> discardRecords(boolean isDeletion) {
      long endSequence = writer.getCommittedEndSequence();
      changes.recordRequest(name, epoch, endSequence, isDeletion);
      return (isDeletion ? writer.deleteLog() : writer.truncateLog(endSequence))
          .thenRun(
              () -> {
                truncationPoint = endSequence;
                changes.recordState(name, epoch, endSequence, endSequence, isDeletion);
              });
    }

    private void handleAppend(long sequence) {
      oracle.recordAppend(name, sequence);
      changes.recordState(name, epoch, truncationPoint, sequence + 1, false);
    }

    private void appendRecord() {
      try {
        operation =
            writer
                .appendRecord(ConsumerOracle.createPayload(name, writer.getCommittedEndSequence()))
                .thenAccept(this::handleAppend);
      } catch (AppendNotAcceptedException e) {
        operation = CompletableFuture.failedFuture(e);
      }
    }
  }
}

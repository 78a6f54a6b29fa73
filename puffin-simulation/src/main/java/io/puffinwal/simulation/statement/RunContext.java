package io.puffinwal.simulation.statement;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** The state that the applications of one {@link FalseStatementRun} share. */
final class RunContext {
  /** One application process. */
  record Application(SimulatedProcess process, PuffinClient client) {}

  /** A sequence has one record between two rollbacks. */
  record RecordKey(String logName, long sequence, int rollbackCount) {}

  final SimulatedCluster cluster;
  final Scheduler scheduler;
  final RandomSource random;
  final List<Application> applications = new ArrayList<>();

  /** The number of disks that were rolled back. While it is 0, every statement is true. */
  int rollbackCount;

  /** The number of calls and streams that have failed with a lost record as the cause. */
  int reportedLossCount;

  /** While it is true, applications start no open, takeover, truncation or append of their own. */
  boolean isQuiescent;

  /** The index of a record is its id minus 1. */
  private final List<ChainedRecord> records = new ArrayList<>();

  /** Gives the next owner of a deleted log the id of the last record, which it cannot read. */
  final Map<RecordKey, Long> acknowledgedIds = new HashMap<>();

  private final List<Map.Entry<Application, String>> failedReads = new ArrayList<>();

  RunContext(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    random = scheduler.getRandom().split();
  }

  Application startApplication() {
    var host = new Host("client" + applications.size(), random.nextInt(3), false);
    SimulatedProcess process = cluster.createProcess(host);
    List<String> endpoints = cluster.listNodes().stream().map(SimulatedNode::getAddress).toList();
    PuffinClient client =
        PuffinClient.createBuilder(String.join(",", endpoints))
            .setClusterId(cluster.getState().clusterId())
            .setOperationTimeout(Duration.ofSeconds(random.pickInt(1, 3, 10)))
            .setMaxEntryItemCount(random.pickInt(8, 64))
            .build(process, cluster.getNetwork().createEndpoint(process));
    applications.add(new Application(process, client));
    return applications.getLast();
  }

  ChainedRecord createRecord(long predecessorId) {
    records.add(new ChainedRecord(records.size() + 1, predecessorId));
    return records.getLast();
  }

  /** Returns the record after {@code id} in the chain that ends at {@code lastId}, or NO_ID. */
  long findSuccessorId(long id, long lastId) {
    long current = lastId;
    while (current != ChainedRecord.NO_ID && records.get((int) current - 1).predecessorId() != id) {
      current = records.get((int) current - 1).predecessorId();
    }
    return current;
  }

  /** Runs {@code task} in {@code application} after a random delay of up to {@code maxMillis}. */
  void scheduleTask(Application application, double maxMillis, Runnable task) {
    application.process.schedule(random.drawNanos(1, maxMillis), task);
  }

  /** Runs one of the callbacks when {@code future} completes. */
  <T> void handleResult(
      CompletableFuture<T> future, Consumer<T> onResult, Consumer<Throwable> onFailure) {
    var _ =
        future.whenComplete(
            (result, failure) -> {
              try {
                if (failure == null) {
                  onResult.accept(result);
                } else {
                  Throwable cause = failure.getCause();
                  onFailure.accept(
                      failure instanceof CompletionException && cause != null ? cause : failure);
                }
              } catch (RuntimeException e) {
                scheduler.reportViolation(Invariant.NO_UNEXPECTED_ERROR, e.toString(), e);
              }
            });
  }

  /** Checks that {@code failure} reports a loss only after a rollback. */
  void checkFailure(String source, Throwable failure) {
    scheduler.writeTrace(source, "fails:", failure);
    if (failure instanceof ClosedException && failure.toString().contains(" lost ")) {
      reportedLossCount++;
      require(
          rollbackCount > 0,
          Invariant.HARMLESS_TRUE_STATEMENT,
          source + " reports a loss after true statements: " + failure);
    }
  }

  /** The same, for a read. Its client then accepts a bare sequence of a replacement again. */
  void checkReadFailure(Application application, String logName, Throwable failure) {
    checkFailure("read of " + logName, failure);
    if (failure instanceof ClosedException) {
      failedReads.add(Map.entry(application, logName));
    }
  }

  boolean hasFailedRead(Application application, String logName) {
    return failedReads.contains(Map.entry(application, logName));
  }

  void require(boolean isValid, Invariant invariant, String message) {
    if (!isValid) {
      scheduler.reportViolation(invariant, message);
    }
  }
}

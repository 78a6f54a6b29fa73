package io.puffinwal.simulation;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.BackpressureException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.StorageFullException;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.ConsumerHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.oracle.Oracle;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.Violation;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedConsumer;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks that the clients and the cluster finish all their work once faults have stopped. */
public final class ProgressChecker {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A running node must notice within this time that its files were unlinked. */
  private static final Duration FILE_CHECK_TIMEOUT = Duration.ofSeconds(3);

  private static final int MAX_RESOLVES_PER_LOG = 12;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Oracle oracle;
  private final boolean mayBeFull;

  /** If {@code mayBeFull}, appends and repair need to progress only after a full truncation. */
  public ProgressChecker(SimulatedCluster cluster, boolean mayBeFull) {
    this.cluster = cluster;
    this.mayBeFull = mayBeFull;
    scheduler = cluster.getScheduler();
    oracle = cluster.getOracle();
  }

  /**
   * Runs the cluster until everything is complete.
   *
   * @throws Violation if a step does not complete, or if a safety check fails meanwhile
   */
  public void checkProgress() {
    // No seal from the time of the faults may arrive after the final takeover.
    scheduler.runFor(cluster.getNetwork().getRemainingDelay().plus(POLL_INTERVAL.multipliedBy(2)));
    if (cluster.listNodes().stream().anyMatch(node -> node.getDiskCondition().hasChangedFiles())) {
      scheduler.runFor(FILE_CHECK_TIMEOUT);
    }
    if (oracle.isResettingCursors() || !cluster.isMetadataVerified()) {
      waitUntilResolved(this::findUnresolvedFork);
      oracle.finishCursorResets();
    }
    waitUntilResolved(this::findPendingCall);
    SimulatedClient client =
        cluster.startClient(0, builder -> builder.setOperationTimeout(TIMEOUT.dividedBy(2)));
    cluster.listClients().forEach(ProgressChecker::checkIdleWriters);
    if (!mayBeFull) {
      waitForAllVoters();
      checkSurvivingWriters(client);
    }
    List<SimulatedWriter> owners =
        oracle.listLogs().stream().map(log -> takeOverLog(client, log)).toList();
    oracle.listConsumers().forEach(consumer -> resumeOrDropConsumer(client, consumer));
    for (SimulatedWriter owner : owners) {
      waitUntilResolved(() -> owner.appendRecord(8) != null ? null : owner + " refuses appends");
    }
    appendWithAllWriters();
    for (SimulatedWriter owner : owners) {
      if (owner.isTerminated()) {
        throw new Violation(Invariant.PROGRESS, "The last owner has stopped: " + owner, null);
      }
    }
    waitUntilResolved(this::findLaggingStream);
    waitUntilResolved(this::findLaggingConsumer);
    waitUntilResolved(this::findStartingNode);
    ConvergenceChecker convergence = new ConvergenceChecker(cluster);
    waitUntilResolved(convergence::findIncompleteRepair);
    waitUntilResolved(cluster.getOperator()::findHealthProblem);
    convergence.checkRecordsAreReadable();
    oracle.listLogs().forEach(log -> checkReplay(client, log));
    client.close();
  }

  private @Nullable String findUnresolvedFork() {
    return cluster.isMetadataVerified()
            && cluster.getState().partitions().stream().noneMatch(Membership::hasConflict)
        ? null
        : "The metadata is not rebuilt, or has a conflict: " + cluster.getState();
  }

  void waitForAllVoters() {
    waitUntilResolved(
        () -> cluster.hasAllVoters() ? null : "A partition lacks voters: " + cluster.getState());
  }

  /** A clone that starts after the health check would be a disk fault of the next phase. */
  private @Nullable String findStartingNode() {
    return cluster.listNodes().stream()
        .filter(node -> !node.isRetired() && node.getGauges() == null)
        .map(node -> node + " does not serve")
        .findFirst()
        .orElse(null);
  }

  /** Either way, the owners must then release every truncated record, also on full disks. */
  private void resumeOrDropConsumer(SimulatedClient client, ConsumerHistory history) {
    if (history.mayBeExpired()) {
      scheduler.runUntil(client.dropConsumer(history)::isDone, TIMEOUT);
    }
    Operation<SimulatedConsumer> open = client.openConsumer(history, consumer -> {});
    SimulatedConsumer consumer = waitForValue(open);
    if (scheduler.getRandom().drawChance(0.25)) {
      waitForValue(client.dropConsumer(history));
    } else {
      consumer.pollContinuously(10, 1);
    }
  }

  private @Nullable String findLaggingConsumer() {
    for (SimulatedClient client : cluster.listClients()) {
      for (SimulatedConsumer consumer : client.listConsumers()) {
        for (LogHistory log : oracle.listLogs()) {
          if (consumer.getHistory().isLagging(log)) {
            return client.getProcess() + " has a lagging " + consumer + " in " + log.getName();
          }
        }
      }
    }
    return null;
  }

  /** A writer learns of space from a commit, so it may report a lack only of a pending append. */
  private static void checkIdleWriters(SimulatedClient client) {
    for (SimulatedWriter writer : List.copyOf(client.listWriters())) {
      BackpressureException previousRefusal = writer.getLastRefusal();
      if (writer.getPendingCount() == 0
          && writer.appendRecord(8) == null
          && writer.getLastRefusal() instanceof StorageFullException refusal
          && !refusal.equals(previousRefusal)) {
        throw new Violation(Invariant.PROGRESS, writer + " is full without an append", refusal);
      }
    }
  }

  private void appendWithAllWriters() {
    for (SimulatedClient client : cluster.listClients()) {
      List.copyOf(client.listWriters()).forEach(writer -> writer.appendRecord(8));
    }
    waitUntilResolved(this::findPendingAppend);
    // Only a commit ends backpressure, so a writer that refuses now would refuse for good.
    for (SimulatedClient client : cluster.listClients()) {
      for (SimulatedWriter writer : List.copyOf(client.listWriters())) {
        writer.waitForCapacity(8);
      }
    }
    waitUntilResolved(this::findPendingAppend);
  }

  /** No reader needs a takeover to catch up. Without a later seal, the writer commits too. */
  private void checkSurvivingWriters(SimulatedClient reader) {
    appendWithAllWriters();
    oracle.listLogs().forEach(log -> checkQueries(reader, log));
    waitUntilResolved(this::findLaggingStream);
  }

  /** Every query gets an answer, whatever the earlier opens of {@code log} have left undone. */
  private void checkQueries(SimulatedClient reader, LogHistory log) {
    long startSequence = log.getBounds().startSequence();
    List<Operation<?>> queries = new ArrayList<>();
    queries.add(reader.getRange(log));
    queries.add(reader.describeLog(log));
    queries.add(reader.readRecords(log, Math.max(0, startSequence - 1), Long.MAX_VALUE, 1));
    queries.add(reader.readRecords(log, startSequence, Long.MAX_VALUE, 1));
    selectAppendsToResolve(log).forEach(append -> queries.add(reader.resolveAppend(append)));
    for (Operation<?> query : queries) {
      scheduler.runUntil(query::isDone, TIMEOUT);
      // The oracle has checked every other failure.
      if (!query.isDone() || query.getFailure() instanceof UnavailableException) {
        query.getValue();
      }
    }
  }

  private SimulatedWriter takeOverLog(SimulatedClient client, LogHistory log) {
    SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
    checkReplay(client, log);
    List<Operation<AppendOutcome>> resolves = new ArrayList<>();
    for (AppendHistory append : selectAppendsToResolve(log)) {
      resolves.add(client.resolveAppend(append));
    }
    resolves.forEach(this::waitForValue);
    if (mayBeFull) {
      waitForValue(writer.truncateLog(writer.getCommittedEndSequence()));
    }
    return writer;
  }

  private List<AppendHistory> selectAppendsToResolve(LogHistory log) {
    List<AppendHistory> appends = new ArrayList<>(log.listAcceptedAppends());
    appends.removeIf(log::mayHaveExpired);
    Collections.shuffle(appends, scheduler.getRandom());
    appends.sort(Comparator.comparing(AppendHistory::isAcknowledged));
    return appends.subList(0, Math.min(appends.size(), MAX_RESOLVES_PER_LOG));
  }

  private void checkReplay(SimulatedClient client, LogHistory log) {
    LogRange range = waitForValue(client.getRange(log));
    RecordStream replay = client.replayRecords(log, range.startSequenceInclusive(), Long.MAX_VALUE);
    if (!scheduler.runUntil(replay::isDone, TIMEOUT) || replay.getFailure() != null) {
      throw new Violation(
          Invariant.PROGRESS, replay + " did not complete: " + replay.getFailure(), null);
    }
  }

  private @Nullable String findPendingCall() {
    for (SimulatedClient client : cluster.listClients()) {
      if (!client.listPendingOperations().isEmpty()) {
        return client.getProcess() + " has pending calls: " + client.listPendingOperations();
      }
    }
    return null;
  }

  private @Nullable String findPendingAppend() {
    for (SimulatedClient client : cluster.listClients()) {
      for (SimulatedWriter writer : client.listWriters()) {
        if (writer.getPendingCount() + writer.getPendingWaitCount() > 0) {
          return client.getProcess() + " has pending appends or waits: " + writer;
        }
      }
    }
    return null;
  }

  private @Nullable String findLaggingStream() {
    for (SimulatedClient client : cluster.listClients()) {
      for (RecordStream stream : client.listStreams()) {
        LogHistory log = stream.getLog();
        if (stream.mustTerminate() || stream.getNextSequence() < log.getBounds().endSequence()) {
          return client.getProcess() + " has a lagging " + stream + " " + log.getBounds();
        }
      }
    }
    return null;
  }

  private <T> T waitForValue(Operation<T> operation) {
    scheduler.runUntil(operation::isDone, TIMEOUT);
    return operation.getValue();
  }

  /** Runs until {@code findProblem} returns null. */
  private void waitUntilResolved(Supplier<@Nullable String> findProblem) {
    scheduler.pollUntilResolved(findProblem, POLL_INTERVAL, TIMEOUT);
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.server.replica.ReplicaLimit;
import io.puffinwal.server.session.SessionLimits;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R29: a writer without a clone recovers after the loss of all its connections. */
class WriterRecoveryScenarioTest extends Scenario {
  /** A heap of at least 384 MiB has 3/2 of its replica limit for joins and repair. */
  private static final int MAX_COPY_COUNT = 150;

  private SimulatedClient client;
  private SimulatedWriter writer;
  private int damagedEntryCount;

  @RepeatedTest(SEED_COUNT)
  void truncationOfASuccessorDoesNotIndicateAClone() {
    startWriter(0);
    resetConnections();
    HeldMessages seals =
        holdMessages(matchSender(client).and(matchSegmentRequests(MessageType.SEAL)));
    AppendHistory append = sendRecords(writer, 1).getFirst();
    waitUntil(() -> seals.getCount() >= 3);
    waitForValue(openWriter().truncateLog(1));
    runMillis(100);

    seals.release();

    waitUntil(writer::isFenced);
    assertThat(waitForValue(client.resolveAppend(append))).isEqualTo(AppendOutcome.ABSENT);
  }

  @RepeatedTest(SEED_COUNT)
  void writerAtTheGreatestRequestedEpochContinues() {
    startWriter(1L << 62);
    resetConnections();

    commitRecords(writer, 1);
  }

  @RepeatedTest(SEED_COUNT)
  void damagedCopyOfAnUncommittedEntryDoesNotIndicateAClone() {
    startWriter(0);
    Runnable allowCommit =
        dropMessages(matchReceiver(client).and(matchType(MessageType.APPEND_RESPONSE)));
    writer.rollSegment(0);
    runMillis(100);
    // Without new tombstone generations, the writer periodically queries its metadata log.
    cluster.getMetadata().addOutage(host -> true);
    Runnable stopDamage = dropMessages(matchReceiver(client).and(this::damageEntry));
    waitUntil(() -> damagedEntryCount >= 3);
    runMillis(100);
    stopDamage.run();
    allowCommit.run();

    assertThat(writer.isTerminated()).isFalse();
    commitRecords(writer, 1);
  }

  @RepeatedTest(SEED_COUNT)
  void appendCompletesIfASuccessorTruncatesTheRecoveredTail() {
    startWriter(0);
    Runnable allowResponses = dropMessages(matchReceiver(client));
    AppendHistory append = sendRecords(writer, 1).getFirst();
    runMillis(10);
    HeldMessages reads = holdMessages(matchSender(client).and(matchType(MessageType.READ)));
    resetConnections();
    allowResponses.run();
    waitUntil(() -> reads.getCount() > 0);
    waitForValue(openWriter().truncateLog(3));
    waitUntil(() -> cluster.listNodes().stream().noneMatch(node -> storesRecord(node, append)));

    reads.release();

    runMillis(1000);
    assertThat(append.isAcknowledged()).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void successorKeepsItsEpochIfTheRecoveryEntryReachedOnlyAMinority() {
    startWriter(1);
    suspendRepair();
    resetConnections();
    HeldMessages entries =
        holdMessages(
            matchSender(client)
                .and(matchType(MessageType.APPEND))
                .and(delivery -> !delivery.isSegmentRequest())
                .and(matchReceiverZones(ZONE_B, ZONE_C)));
    sendRecords(writer, 1);
    waitUntil(() -> entries.getCount() >= 2);
    runMillis(20);
    SimulatedClient successor = startClient();
    // Only the successor's reservation, which follows its seal, sees the entry in zone A.
    Predicate<Delivery> isReservation =
        delivery -> delivery.message() instanceof Seal seal && seal.reservedEnd() != 0;
    dropMessages(
        matchSender(successor)
            .and(matchType(MessageType.SEAL))
            .and(delivery -> !delivery.isSegmentRequest())
            .and(
                isReservation
                    .and(matchReceiverZones(ZONE_C))
                    .or(isReservation.negate().and(matchReceiverZones(ZONE_A)))));

    assertThat(waitForValue(successor.openWriter(log, 2)).getSettledEndSequence()).isEqualTo(2);
  }

  @RepeatedTest(2)
  void writersWithinTheReplicaLimitContinue() {
    List<SimulatedWriter> writers = startWritersNearTheReplicaLimit();
    resetConnections();

    writers.forEach(each -> commitRecords(each, 1));
  }

  @RepeatedTest(2)
  void logsThatAreTruncatedBetweenLossesAlwaysContinue() {
    List<SimulatedWriter> writers = startWritersNearTheReplicaLimit();

    for (int count = 0; count < 4; count++) {
      resetConnections();
      writers.forEach(each -> commitRecords(each, 2));
      writers.forEach(each -> waitForValue(each.truncateLog(each.getCommittedEndSequence() - 1)));
      runMillis(3000);
      assertThat(getVoter(ZONE_A).getGauges().replicaLimitUsedRatio()).isLessThan(1);
      waitUntil(() -> getVoter(ZONE_A).getGauges().replicaCount() == 2L * writers.size());
    }
  }

  /** Tombstones expire after about 20 s, and those of the logs that this admits 15 s later. */
  @Test
  @ExtendWith(FirstSeedResolver.class)
  void repeatedLossesKeepTheHeapBoundAndTruncationsEndEveryWait() {
    for (long seed = 1; seed <= 30; seed++) {
      scheduler = new Scheduler(seed, null);
      List<AppendHistory> appends = truncateLogsAfterRepeatedLosses();

      scheduler.runUntil(
          () -> appends.stream().allMatch(AppendHistory::isAcknowledged), Duration.ofSeconds(40));
      assertThat(appends).as("seed=%d", seed).allMatch(AppendHistory::isAcknowledged);
    }
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value =
          "R15: a truncated segment counts toward the replica limit until its tombstone expires",
      withExceptions = AssertionError.class)
  void truncationsEndEveryWaitWithinTheOperationTimeout() {
    List<AppendHistory> appends = truncateLogsAfterRepeatedLosses();

    runMillis(10_000);

    assertThat(appends).allMatch(AppendHistory::isAcknowledged);
  }

  /** Returns the appends that are pending at the replica limit. */
  private List<AppendHistory> truncateLogsAfterRepeatedLosses() {
    List<SimulatedWriter> writers = startWritersNearTheReplicaLimit();
    List<AppendHistory> appends = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      resetConnections();
      writers.forEach(each -> appends.add(each.appendRecord(100)));
      runMillis(3000);
      assertThat(getVoter(ZONE_A).getGauges().replicaCount()).isLessThan(MAX_COPY_COUNT);
    }
    appends.removeIf(append -> append == null || append.isAcknowledged());
    assertThat(appends).isNotEmpty();

    writers.forEach(each -> each.truncateLog(each.getCommittedEndSequence()));
    return appends;
  }

  @RepeatedTest(2)
  void recoveredSegmentsLeaveTheWorkingMemoryOfASmallHeap() {
    // The proportions of a heap of 128 MiB.
    startCluster(createLimitedSettings(100, 208));
    client = startClient();
    expectsProgress = false;
    List<SimulatedWriter> writers = openWriters(38);

    for (int count = 0; count < 4; count++) {
      resetConnections();
      writers.forEach(each -> each.appendRecord(100));
      runMillis(3000);
    }

    assertThat(getVoter(ZONE_A).getGauges().replicaCount()).isLessThan(MAX_COPY_COUNT);
  }

  @RepeatedTest(1)
  void newOwnerContinuesAfterItsTruncationOnASmallHeap() {
    List<SimulatedWriter> successors =
        openLogsAfterRepeatedLosses().stream()
            .filter(Operation::isSuccessful)
            .map(Operation::getValue)
            .toList();
    List<AppendHistory> appends = successors.stream().map(each -> each.appendRecord(100)).toList();
    runMillis(1000);

    successors.forEach(each -> each.truncateLog(each.getCommittedEndSequence()));
    runMillis(40_000);

    assertThat(appends).isNotEmpty().allMatch(AppendHistory::isAcknowledged);
  }

  /** A capacity limit: the segments of repeated recoveries fill the takeover reserve. */
  @RepeatedTest(1)
  void opensThatTimeOutFarAboveTheReplicaLimitSucceedAfterTruncations() {
    List<Operation<SimulatedWriter>> opens = openLogsAfterRepeatedLosses();
    assertThat(opens).anyMatch(open -> !open.isSuccessful());
    List<LogHistory> unopenedLogs =
        new ArrayList<>(
            IntStream.range(0, opens.size())
                .mapToObj(index -> cluster.getOracle().getLog("log" + index))
                .toList());
    SimulatedClient successor = startClient();

    for (int count = 0; count < 4; count++) {
      for (Operation<SimulatedWriter> open : opens) {
        if (open.isSuccessful()) {
          unopenedLogs.remove(open.getValue().getLog());
          open.getValue().truncateLog(open.getValue().getCommittedEndSequence());
        } else {
          assertThat(open.getFailure()).isInstanceOf(UnavailableException.class);
        }
      }
      var retries = unopenedLogs.stream().map(each -> successor.openWriter(each, 0)).toList();
      waitUntil(() -> retries.stream().allMatch(Operation::isDone));
      opens = retries;
    }

    assertThat(opens).allMatch(Operation::isSuccessful);
  }

  @RepeatedTest(2)
  void truncationFreesReplicasIfTheNodesRefuseTheOpenSegment() {
    startCluster(createLimitedSettings(40, 45));
    client = startClient();
    expectsProgress = false;
    List<SimulatedWriter> writers = openWriters(17);
    resetConnections();
    writers.forEach(each -> sendRecords(each, 1));
    runMillis(3000);
    assertThat(getVoter(ZONE_A).getGauges().replicaLimitUsedRatio()).isGreaterThanOrEqualTo(1.125);
    List<SimulatedWriter> refusedWriters =
        writers.stream().filter(each -> countSegments(each) == 1).toList();
    assertThat(refusedWriters).isNotEmpty();

    refusedWriters.forEach(each -> each.truncateLog(1));

    waitUntil(() -> refusedWriters.stream().anyMatch(each -> each.getPendingCount() == 0));
  }

  /** A capacity limit: each recovery adds a segment, and the heap bounds their number. */
  @RepeatedTest(1)
  void writersThatNeverTruncateWaitAfterASecondLoss() {
    List<SimulatedWriter> writers = startWritersNearTheReplicaLimit();
    resetConnections();
    writers.forEach(each -> commitRecords(each, 1));

    resetConnections();
    writers.forEach(each -> each.appendRecord(100));
    runMillis(10_000);

    assertThat(writers).anyMatch(each -> each.getPendingCount() > 0);
    assertThat(writers).noneMatch(SimulatedWriter::isTerminated);
  }

  private List<SimulatedWriter> startWritersNearTheReplicaLimit() {
    startCluster(createLimitedSettings(100, MAX_COPY_COUNT));
    client = startClient();
    // The final check would add a segment to every log, which exceeds the replica limit.
    expectsProgress = false;
    return openWriters(38);
  }

  /** Returns the completed opens of a new owner. The limits are those of 128 MiB, scaled down. */
  private List<Operation<SimulatedWriter>> openLogsAfterRepeatedLosses() {
    startCluster(
        createLargeSettings(1)
            .withSessionLimits(
                SessionLimits.EMBEDDED
                    .withMaxReplicaCount(100)
                    .withTakeoverReserveCount(67)
                    .withMaxReplicaBytes(208L * ReplicaLimit.HEAP_BYTES_PER_REPLICA)));
    client = startClient();
    expectsProgress = false;
    List<SimulatedWriter> writers = openWriters(42);
    for (int count = 0; count < 3; count++) {
      if (count == 2) {
        writers.forEach(each -> each.truncateLog(each.getCommittedEndSequence() - 1));
        runMillis(1000);
      }
      resetConnections();
      writers.forEach(each -> each.appendRecord(100));
      runMillis(1000);
    }
    client.getProcess().kill();

    SimulatedClient successor = startClient();
    var opens = writers.stream().map(each -> successor.openWriter(each.getLog(), 0)).toList();
    waitUntil(() -> opens.stream().allMatch(Operation::isDone));
    return opens;
  }

  private static ClusterSettings createLimitedSettings(int maxReplicaCount, int maxCopyCount) {
    return createLargeSettings(1)
        .withSessionLimits(
            SessionLimits.EMBEDDED
                .withMaxReplicaCount(maxReplicaCount)
                .withMaxReplicaBytes((long) maxCopyCount * ReplicaLimit.HEAP_BYTES_PER_REPLICA));
  }

  /** Each log has one committed record. */
  private List<SimulatedWriter> openWriters(int logCount) {
    List<SimulatedWriter> writers =
        openAll(
            client,
            IntStream.range(0, logCount)
                .mapToObj(index -> cluster.getOracle().getLog("log" + index))
                .toList());
    writers.forEach(each -> commitRecords(each, 1));
    return writers;
  }

  private long countSegments(SimulatedWriter logWriter) {
    return getVoter(ZONE_A).getStore().listLogs().stream()
        .map(StoredLog::getId)
        .filter(
            id -> !id.isMetadataLog() && id.name().toString().equals(logWriter.getLog().getName()))
        .count();
  }

  private void startWriter(long epoch) {
    startCluster(1);
    client = startClient();
    writer = waitForValue(client.openWriter(log, epoch));
    commitRecords(writer, 2);
    runMillis(200);
  }

  private void resetConnections() {
    network.resetConnections(end -> end.getProcess() == client.getProcess());
    runMillis(10);
  }

  /** Returns true after delivering a copy of the response with one bit of its entry inverted. */
  private boolean damageEntry(Delivery delivery) {
    if (!(delivery.message() instanceof StatusResponse response)
        || response.state().entry().length == 0) {
      return false;
    }
    byte[] entry = response.state().entry().clone();
    entry[entry.length - 1] ^= 1;
    damagedEntryCount++;
    delivery
        .receiver()
        .execute(
            delivery.captureReplay(
                new StatusResponse(
                    response.result(),
                    response.memberId(),
                    response.generation(),
                    response.tombstoneGeneration(),
                    response.state().withEntry(entry),
                    response.acknowledged(),
                    response.missingRecordCount(),
                    response.wallClockSeconds(),
                    response.principal())));
    return true;
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.StorageFullException;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;

/**
 * Zone A has space, and one or both other zones are full. Relays must not bypass their refusals.
 */
@Tag("slow")
class FullMajorityScenarioTest extends Scenario {
  @AfterEach
  void addSpace() {
    cluster.listNodes().forEach(node -> node.getDisk().setVolumeBytes(1L << 40));
  }

  @RepeatedTest(SEED_COUNT)
  void fullNodesStoreNoRelayedRecordThatNoReaderNeeds() {
    SimulatedWriter writer = fillZonesBAndC();
    AppendHistory append = sendRecords(writer, 1).getFirst();

    runMillis(10_000);

    assertThat(cluster.listNodes())
        .filteredOn(node -> storesRecord(node, append))
        .containsExactly(getVoter(ZONE_A));
  }

  @RepeatedTest(SEED_COUNT)
  void relayForAReaderDoesNotLetTheWriterContinue() {
    SimulatedWriter writer = fillZonesBAndC();
    SimulatedClient reader = startClient();
    disconnect(reader, ZONE_C);
    long endSequence = sendRecords(writer, 1).getFirst().getSequence() + 1;
    runMillis(100);

    for (int round = 0; round < 20; round++) {
      assertThat(waitForValue(reader.getRange(log)).endSequenceExclusive()).isEqualTo(endSequence);
      runMillis(500);
      writer.appendRecord(100);
    }

    assertThat(writer.getLastRefusal()).isInstanceOf(StorageFullException.class);
    addSpace();
    waitUntil(() -> writer.getPendingCount() == 0);
  }

  @RepeatedTest(SEED_COUNT)
  void writerCanTruncateRecordsThatARelayHasCommitted() {
    SimulatedWriter writer = fillZonesBAndC();
    RecordStream tail = cluster.startClient(ZONE_B, _ -> {}).tailRecords(log, 0);
    waitUntil(() -> tail.getNextSequence() == 1);
    runMillis(1000);

    sendRecords(writer, 3);

    waitUntil(() -> tail.getNextSequence() == 4);
    waitUntil(() -> writer.getCommittedEndSequence() == 4);
    waitForValue(writer.truncateLog(4));
  }

  /** Zone A stores the first records, so the deletion must either include them or discard them. */
  @RepeatedTest(SEED_COUNT)
  void deletionSettlesTheRecordsThatAQuorumRefuses() {
    SimulatedWriter writer = fillZonesBAndC();
    List<AppendHistory> appends = sendRecords(writer, 3);
    runMillis(100);

    waitForValue(writer.deleteLog());

    long acknowledgedCount = appends.stream().filter(AppendHistory::isAcknowledged).count();
    assertThat(writer.getPendingCount()).isZero();
    addSpace();
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(1 + acknowledgedCount);
  }

  /** The recovery does not reach zone A, which stores the first record and serves a later tail. */
  @RepeatedTest(SEED_COUNT)
  void recordThatADeletionRejectsStaysUnreadableAtItsOnlyHolder() {
    SimulatedWriter writer = fillZonesBAndC();
    List<AppendHistory> appends = sendRecords(writer, 3);
    waitUntil(() -> storesRecord(getVoter(ZONE_A), appends.getFirst()));
    Runnable reconnectZone = isolateZone(ZONE_A);

    waitForValue(writer.deleteLog());

    assertThat(appends).allMatch(append -> append.getOutcome() == AppendOutcome.ABSENT);
    assertThat(storesRecord(getVoter(ZONE_A), appends.getFirst())).isTrue();
    addSpace();
    reconnectZone.run();
    SimulatedClient reader = startClient();
    disconnect(reader, ZONE_C);
    RecordStream tail = reader.tailRecords(log, 1);
    runMillis(5000);
    assertThat(tail.getNextSequence()).isEqualTo(1);
    assertThat(waitForValue(startClient().resolveAppend(appends.getFirst())))
        .isEqualTo(AppendOutcome.ABSENT);
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(1);
  }

  /** A consumer delays the deletion beyond its recovery, and the nodes then have space again. */
  @RepeatedTest(SEED_COUNT)
  void deletionThatFailsAfterItsRecoverySendsNoRefusedRecord() {
    SimulatedWriter writer = fillZonesBAndC();
    waitForValue(
        startClient().openConsumer(cluster.getOracle().getConsumer("feed", "ledger"), _ -> {}));
    disconnect(writer.getClient(), ZONE_A);
    List<AppendHistory> appends = sendRecords(writer, 3);
    Operation<Long> deletion = writer.deleteLog();
    // More than half of the default operation timeout.
    runMillis(6000);

    addSpace();
    waitUntil(deletion::isDone);

    assertThat(deletion.isSuccessful()).isFalse();
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(1);
    assertThat(waitForValue(startClient().resolveAppend(appends.getLast())))
        .isEqualTo(AppendOutcome.ABSENT);
  }

  /** The oracle compares each outcome with the log that the successor settles. */
  @RepeatedTest(20)
  void successorThatRacesADeletionSettlesNoRejectedRecord(RepetitionInfo repetition) {
    SimulatedWriter writer = fillZonesBAndC();
    List<AppendHistory> appends = sendRecords(writer, 3);
    SimulatedClient successor = startClient();
    waitForValue(successor.describeLog(cluster.getOracle().getLog("filler")));
    disconnect(writer.getClient(), ZONE_A);
    Operation<Long> deletion = writer.deleteLog();
    // The recovery starts after half of the default operation timeout.
    runMillis(4990 + 2L * repetition.getCurrentRepetition());

    Operation<SimulatedWriter> open = successor.openWriter(log, 0);
    addSpace();
    long settledEnd = waitForValue(open).getSettledEndSequence();

    waitUntil(() -> deletion.isDone() && writer.getPendingCount() == 0);
    assertThat(appends)
        .allMatch(
            append ->
                append.getOutcome()
                    == (append.getSequence() < settledEnd
                        ? AppendOutcome.COMMITTED
                        : AppendOutcome.ABSENT));
  }

  @RepeatedTest(SEED_COUNT)
  void deletionWaitsForRecordsThatAreRefusedOnlyBriefly() {
    SimulatedWriter writer = fillZonesBAndC();
    List<AppendHistory> appends = sendRecords(writer, 3);
    runMillis(100);
    Operation<Long> deletion = writer.deleteLog();
    runMillis(500);

    addSpace();

    waitForValue(deletion);
    assertThat(appends).allMatch(AppendHistory::isAcknowledged);
  }

  /** The oracle lets a deletion omit appends of any epoch that has had a refusal. */
  @RepeatedTest(SEED_COUNT)
  void deletionWaitsForDelayedRecordsAfterAnEarlierRefusalHasEnded() {
    SimulatedWriter writer = fillZonesBAndC();
    AppendHistory refusedAppend = sendRecords(writer, 1).getFirst();
    runMillis(100);
    assertThat(refusedAppend.isAcknowledged()).isFalse();
    addSpace();
    waitUntil(refusedAppend::isAcknowledged);
    Runnable stopDropping = dropMessages(delivery -> delivery.message() instanceof AppendFrame);
    List<AppendHistory> appends = sendRecords(writer, 3);
    Operation<Long> deletion = writer.deleteLog();
    // More than half of the default operation timeout.
    runMillis(6000);
    assertThat(appends).noneMatch(AppendHistory::isAcknowledged);

    stopDropping.run();

    waitForValue(deletion);
    assertThat(appends).allMatch(AppendHistory::isAcknowledged);
  }

  @RepeatedTest(SEED_COUNT)
  void writerStopsAfterARelayToAFullNodeWhileAZoneIsDown() {
    SimulatedWriter writer = fillZonesBAndC();
    RecordStream tail = cluster.startClient(ZONE_A, _ -> {}).tailRecords(log, 0);
    waitUntil(() -> tail.getNextSequence() == 1);
    Runnable reconnectZone = isolateZone(ZONE_C);
    runMillis(20_000);
    sendRecords(writer, 1);
    waitUntil(() -> writer.getCommittedEndSequence() == 2);
    runMillis(1000);

    sendRecords(writer, 1);
    runMillis(20_000);

    assertThat(tail.getNextSequence()).isEqualTo(2);
    assertThat(writer.appendRecord(100)).isNull();
    assertThat(writer.getLastRefusal()).isInstanceOf(StorageFullException.class);
    getVoter(ZONE_B).getDisk().setVolumeBytes(1L << 40);
    waitUntil(() -> writer.getPendingCount() == 0);
    reconnectZone.run();
  }

  /** The first vote of a poll finds the other voters' earlier votes, which are still full. */
  @RepeatedTest(SEED_COUNT)
  void writerAcceptsAppendsIfAPollFindsSpaceBetweenAnAppendAndItsFlush() {
    SimulatedWriter writer = fillZonesBAndC();
    startTail();
    commitRecords(writer, 1);
    runMillis(1000);
    writer.getClient().getProcess().pause();
    addSpace();
    waitUntil(() -> cluster.listNodes().stream().noneMatch(node -> node.getStore().isFull()));
    HeldMessages votes =
        holdMessages(matchType(MessageType.APPEND_RESPONSE).and(matchReceiver(writer.getClient())));
    writer.getClient().getProcess().resume();
    waitUntil(() -> votes.getCount() == 3);

    // Zone A would refuse the record for its peers, and that retry would hide the race.
    dropMessages(matchSender(writer.getClient()).and(matchReceiverZones(ZONE_A)));
    // The append precedes the votes, and its flush follows them.
    scheduler.schedule(0, () -> sendRecords(writer, 1));
    votes.release();
    waitUntil(() -> writer.getPendingCount() == 0);

    commitRecords(writer, 1);
  }

  @RepeatedTest(SEED_COUNT)
  void tailAtTheHolderReceivesARecordThatNeedsARelay() {
    assertTailReceivesRelayedRecord(ZONE_A);
  }

  @RepeatedTest(SEED_COUNT)
  void tailAtAFullNodeReceivesARecordThatNeedsARelay() {
    assertTailReceivesRelayedRecord(ZONE_B);
  }

  @RepeatedTest(SEED_COUNT)
  void fullNodeStoresNothingOfAPartitionedWriterWithoutAReader() {
    SimulatedWriter writer = fillZones(ZONE_B);
    disconnect(writer.getClient(), ZONE_C);

    assertThat(countWindowsStoredInZoneB(writer)).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void fullNodeStoresOneWindowOfAPartitionedWriter() {
    SimulatedWriter writer = fillZones(ZONE_B);
    startTail();
    disconnect(writer.getClient(), ZONE_C);

    assertThat(countWindowsStoredInZoneB(writer)).isLessThanOrEqualTo(1);
  }

  @RepeatedTest(SEED_COUNT)
  void fullNodeStoresOneWindowWhileTheOtherZonesArePartitioned() {
    SimulatedWriter writer = fillZones(ZONE_B);
    startTail();
    network.addPartition(
        (source, destination) ->
            (source.zoneIndex() == ZONE_A && destination.equals(getVoter(ZONE_C).getHost()))
                || (destination.zoneIndex() == ZONE_A
                    && source.equals(getVoter(ZONE_C).getHost())));

    assertThat(countWindowsStoredInZoneB(writer)).isLessThanOrEqualTo(1);
  }

  @RepeatedTest(SEED_COUNT)
  void fullNodeStoresOneWindowIfRelayResponsesAreDelayed() {
    SimulatedWriter writer = fillZonesBAndC();
    startTail();
    HeldMessages responses =
        holdMessages(matchType(MessageType.APPEND_RESPONSE).and(matchReceiverZones(ZONE_A)));
    commitRecords(writer, 1);
    writer.appendRecord(100);
    runMillis(10);

    responses.release();
    runMillis(10_000);

    assertThat(replayLog()).isEqualTo(2);
  }

  @RepeatedTest(SEED_COUNT)
  void fullNodeStoresOneWindowIfTheRelaySenderRestarts() {
    SimulatedWriter writer = fillZonesBAndC();
    startTail();
    commitRecords(writer, 1);
    runMillis(1000);

    getVoter(ZONE_A).crash();
    getVoter(ZONE_A).start();

    assertThat(countWindowsStoredInZoneB(writer)).isZero();
  }

  @RepeatedTest(2)
  void queryCompletesAfterRelaysOfRecordsThatAQuorumWithSpaceHasCommitted() {
    startCluster(createLargeSettings(1));
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 2);
    getVoter(ZONE_B).setRetentionLimits(new RetentionLimits(Map.of("", 1L), 0));
    runMillis(5000);
    SimulatedClient reader = startClient();
    disconnect(reader, ZONE_C);
    for (int count = 0; count < 5; count++) {
      Runnable allowFrames =
          dropMessages(
              matchSender(writer.getClient())
                  .and(matchType(MessageType.APPEND))
                  .and(matchReceiverZones(ZONE_C)));
      writer.appendRecord(1 << 20);
      runMillis(200);
      waitForValue(reader.getRange(log));
      allowFrames.run();
      waitUntil(() -> writer.getPendingCount() == 0);
    }
    isolateZone(ZONE_C);
    runMillis(20_000);
    sendRecords(writer, 1);
    runMillis(100);

    boolean isDone = scheduler.runUntil(reader.getRange(log)::isDone, Duration.ofSeconds(9));
    cluster.setRetentionLimits(RetentionLimits.NONE);

    assertThat(isDone).isTrue();
  }

  /** R7. Each writer's window is one record when the nodes refuse it. */
  @RepeatedTest(1)
  void relaysForReadersExceedTheCapacityByOneWindowPerLog() {
    int recordBytes = 100_000;
    startCluster(1);
    expectsProgress = false;
    List<SimulatedWriter> writers =
        openAll(
            startClient(),
            IntStream.range(0, 40)
                .mapToObj(index -> cluster.getOracle().getLog("shard-" + index))
                .toList());
    writers.forEach(writer -> commitRecords(writer, 1));
    SimulatedClient reader = startClient();
    writers.forEach(writer -> reader.tailRecords(writer.getLog(), 0));
    fillCapacityOfZonesBAndC();

    for (int round = 0; round < 2; round++) {
      writers.forEach(writer -> writer.appendRecord(recordBytes));
      runMillis(20_000);
    }

    long capacityBytes = cluster.getSettings().store().capacityBytes();
    assertThat(List.of(getVoter(ZONE_B), getVoter(ZONE_C)))
        .map(node -> node.getDisk().getTotalBytes() - capacityBytes)
        .anyMatch(excessBytes -> excessBytes > 0)
        .allMatch(excessBytes -> excessBytes <= (long) writers.size() * recordBytes);
  }

  /** Zone A keeps its space, because it neither receives nor copies the filler's records. */
  private void fillCapacityOfZonesBAndC() {
    SimulatedWriter filler = openWriter();
    disconnect(filler.getClient(), ZONE_A);
    dropMessages(
        matchType(MessageType.RELAY)
            .or(matchType(MessageType.RECORDS))
            .and(matchReceiverZones(ZONE_A)));
    while (!getVoter(ZONE_B).getStore().isFull() || !getVoter(ZONE_C).getStore().isFull()) {
      filler.appendRecord(50_000);
      runMillis(50);
    }
    killClient(filler.getClient());
  }

  private void startTail() {
    RecordStream tail = startClient().tailRecords(log, 0);
    waitUntil(() -> tail.getNextSequence() == 1);
  }

  /** Attempts 10 windows of one record each, and returns how many of them zone B stores. */
  private long countWindowsStoredInZoneB(SimulatedWriter writer) {
    List<AppendHistory> appends = new ArrayList<>();
    for (int round = 0; round < 10; round++) {
      AppendHistory append = writer.getPendingCount() == 0 ? writer.appendRecord(100) : null;
      if (append != null) {
        appends.add(append);
      }
      runMillis(3000);
    }
    return appends.stream().filter(append -> storesRecord(getVoter(ZONE_B), append)).count();
  }

  private void assertTailReceivesRelayedRecord(int zoneIndex) {
    SimulatedWriter writer = fillZonesBAndC();
    RecordStream tail = cluster.startClient(zoneIndex, _ -> {}).tailRecords(log, 0);
    waitUntil(() -> tail.getNextSequence() == 1);
    runMillis(1000);

    sendRecords(writer, 1);
    runMillis(10);
    killClient(writer.getClient());

    waitUntil(() -> tail.getNextSequence() == 2);
  }

  private SimulatedWriter fillZonesBAndC() {
    return fillZones(ZONE_B, ZONE_C);
  }

  private SimulatedWriter fillZones(int... zoneIndexes) {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    List<SimulatedNode> nodes = IntStream.of(zoneIndexes).mapToObj(this::getVoter).toList();
    SimulatedWriter filler =
        openAll(startClient(), List.of(cluster.getOracle().getLog("filler"))).getFirst();
    commitRecords(writer, 1);
    nodes.forEach(node -> node.getDisk().setVolumeBytes(0));
    while (!nodes.stream().allMatch(node -> node.getStore().isFull())) {
      filler.appendRecord(10_000);
      runMillis(100);
    }
    killClient(filler.getClient());
    assertThat(nodes).noneMatch(node -> node.getStore().isVolumeExhausted());
    return writer;
  }
}

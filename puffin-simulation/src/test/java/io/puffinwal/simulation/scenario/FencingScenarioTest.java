package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Takeovers that race the previous owner. */
@Tag("slow")
class FencingScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void appendsDelayedPastRecoveryAreRejectedAlthoughOneSealIsLost() {
    startCluster(1);
    SimulatedWriter oldWriter = openWriter();
    commitRecords(oldWriter, 3);
    HeldMessages oldAppends =
        holdMessages(matchSender(oldWriter.getClient()).and(matchType(MessageType.APPEND)));
    List<AppendHistory> delayed = sendRecords(oldWriter, 5);
    SimulatedClient successor = startClient();
    dropMessages(matchSender(successor).and(matchReceiverZones(ZONE_C)));

    SimulatedWriter newWriter = waitForValue(successor.openWriter(log, 0));
    oldAppends.release();
    waitUntil(oldWriter::isFenced);

    assertThat(newWriter.getSettledEndSequence()).isEqualTo(3);
    assertThat(delayed).allMatch(append -> append.getOutcome() == AppendOutcome.ABSENT);
  }

  @RepeatedTest(SEED_COUNT)
  void firstAppendThatRacesTheSealIsCommittedExactlyIfRecoverySeesIt() {
    startCluster(1);
    SimulatedClient successor = startClient();
    Set<AppendOutcome> outcomes = EnumSet.noneOf(AppendOutcome.class);
    for (int delayMicros = 0; delayMicros < 15_000; delayMicros += 250) {
      SimulatedWriter oldWriter = openWriter();
      Operation<SimulatedWriter> open = successor.openWriter(log, 0);
      scheduler.runFor(Duration.ofNanos(delayMicros * 1000L));
      AppendHistory append = sendRecords(oldWriter, 1).getFirst();
      boolean isRecovered = waitForValue(open).getSettledEndSequence() > append.getSequence();
      waitUntil(() -> oldWriter.getPendingCount() == 0);

      assertThat(append.isAcknowledged()).isEqualTo(isRecovered);
      outcomes.add(append.getOutcome());
      oldWriter.getClient().close();
    }
    assertThat(outcomes).containsExactly(AppendOutcome.COMMITTED, AppendOutcome.ABSENT);
  }

  @RepeatedTest(SEED_COUNT)
  void openRetriesAboveAPromiseThatOnlyTheRefusalOfItsEntryReports() {
    startCluster(1);
    commitRecords(openWriter(), 1);
    leavePromiseInZoneC(9);
    SimulatedClient successor = startClient();
    dropMessages(
        matchSender(successor).and(matchType(MessageType.SEAL)).and(matchReceiverZones(ZONE_C)));
    HeldMessages slowEntries =
        holdMessages(
            matchSender(successor)
                .and(matchType(MessageType.APPEND))
                .and(delivery -> !delivery.isSegmentRequest())
                .and(matchReceiverZones(ZONE_B)));
    Operation<SimulatedWriter> open = successor.openWriter(log, 0);
    waitUntil(() -> slowEntries.getCount() > 0);
    runMillis(50);

    slowEntries.release();

    assertThat(waitForValue(open).getEpoch()).isEqualTo(10);
  }

  @RepeatedTest(SEED_COUNT)
  void openRetriesAboveAPromiseThatTheSlowestReplicaReportsAfterTheQuorum() {
    startCluster(1);
    commitRecords(openWriter(), 1);
    leavePromiseInZoneC(9);

    SimulatedClient successor = startClient();
    HeldMessages slowSeals =
        holdMessages(
            matchSender(successor)
                .and(matchType(MessageType.SEAL))
                .and(matchReceiverZones(ZONE_C)));
    HeldMessages markers =
        holdMessages(matchSender(successor).and(matchSegmentRequests(MessageType.APPEND)));
    Operation<SimulatedWriter> open = successor.openWriter(log, 0);
    waitUntil(() -> markers.getCount() > 0);

    slowSeals.release();
    markers.release();

    assertThat(waitForValue(open).getEpoch()).isEqualTo(10);
  }

  @RepeatedTest(SEED_COUNT)
  void sealSurvivesPowerLossOfAllNodes() {
    startCluster(1);
    SimulatedWriter oldWriter = openWriter();
    commitRecords(oldWriter, 2);
    oldWriter.getClient().getProcess().pause();
    openWriter();
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);
    waitUntil(cluster::hasAllVoters);

    oldWriter.getClient().getProcess().resume();
    AppendHistory append = sendRecords(oldWriter, 1).getFirst();
    waitUntil(oldWriter::isFenced);

    assertThat(append.getOutcome()).isEqualTo(AppendOutcome.ABSENT);
  }

  @RepeatedTest(SEED_COUNT)
  void takeoverDoesNotWaitForAFrozenReplica() {
    startCluster(1);
    SimulatedWriter oldWriter = openWriter();
    commitRecords(oldWriter, 10);
    SimulatedClient successor = startClient();
    waitForValue(successor.getRange(log));
    getVoter(ZONE_A).getProcess().pause();
    sendRecords(oldWriter, 10);

    // Twenty round trips, and less than any timeout.
    assertThat(measureDuration(() -> commitRecords(waitForValue(successor.openWriter(log, 0)), 1)))
        .isLessThan(Duration.ofMillis(45));
  }

  @RepeatedTest(SEED_COUNT)
  void readerAndSuccessorSeeTheLastAcknowledgedRecordOfADeadWriter() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    disconnect(writer.getClient(), ZONE_C);
    dropMessages(matchType(MessageType.COMMIT));
    commitRecords(writer, 7);
    killClient(writer.getClient());
    getVoter(ZONE_A).losePower();

    assertThat(replayLog()).isEqualTo(7);
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(7);
  }

  @RepeatedTest(SEED_COUNT)
  void sealBehindUnsyncedAppendsReportsATailThatSurvivesPowerLoss() {
    startCluster(1);
    SimulatedWriter oldWriter = openWriter();
    cluster.listNodes().forEach(node -> node.setDiskLatency(Duration.ofMillis(40)));
    Operation<SimulatedWriter> open = startClient().openWriter(log, 0);
    while (!open.isDone() && oldWriter.appendRecord(100) != null) {
      runMillis(5);
    }
    long settledEnd = waitForValue(open).getSettledEndSequence();
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);

    assertThat(settledEnd).isPositive();
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(settledEnd);
  }

  @RepeatedTest(SEED_COUNT)
  void replayedSealsMarkersAndFirstAppendsRemoveNothing() {
    startCluster(1);
    commitRecords(openWriter(), 3);
    SimulatedClient client = startClient();
    HeldMessages earlyMessages =
        recordMessages(
            matchSender(client).and(matchType(MessageType.SEAL).or(matchType(MessageType.APPEND))));
    SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
    commitRecords(writer, 1);
    waitForValue(writer.truncateLog(1));
    commitRecords(writer, 5);

    earlyMessages.release();
    killClient(client);

    assertThat(openWriter().getSettledEndSequence()).isEqualTo(9);
    assertThat(replayLog()).isEqualTo(9);
  }

  @RepeatedTest(SEED_COUNT)
  void openersThatCrashAfterEveryStepOnChangingMajoritiesAgree() {
    startCluster(1);
    suspendRepair();
    for (int stepCount = 1; stepCount <= 12; stepCount++) {
      SimulatedWriter writer = openWriter();
      commitRecords(writer, 1);
      disconnect(writer.getClient(), ZONE_B, ZONE_C);
      List<AppendHistory> ambiguous = sendRecords(writer, 2);
      runMillis(10);
      killClient(writer.getClient());
      for (int excludedZone : List.of(ZONE_C, ZONE_A, ZONE_B)) {
        crashOpenerAfter(stepCount, excludedZone);
        SimulatedClient observer = startClient();
        ambiguous.forEach(observer::resolveAppend);
        runMillis(30);
        killClient(observer);
      }
      SimulatedWriter successor = openWriter();

      for (AppendHistory append : ambiguous) {
        assertThat(
                waitForValue(successor.getClient().resolveAppend(append))
                    == AppendOutcome.COMMITTED)
            .isEqualTo(append.getSequence() < successor.getSettledEndSequence());
      }
      killClient(successor.getClient());
    }
  }

  @RepeatedTest(SEED_COUNT)
  void pausedWriterLearnsTheOutcomeOfAllItsHalfSentAppends() {
    startCluster(1);
    SimulatedWriter oldWriter = openWriter();
    Runnable reconnectC = disconnect(oldWriter.getClient(), ZONE_C);
    List<AppendHistory> stored = sendRecords(oldWriter, 32);
    Runnable stopDropping =
        dropMessages(
            matchReceiver(oldWriter.getClient()).and(matchType(MessageType.APPEND_RESPONSE)));
    runMillis(10);
    Runnable reconnect = disconnect(oldWriter.getClient(), ZONE_A, ZONE_B);
    List<AppendHistory> delayed = sendRecords(oldWriter, 32);
    runMillis(1);
    oldWriter.getClient().getProcess().pause();
    stopDropping.run();
    commitRecords(openWriter(), 5);
    runMillis(20_000);

    reconnect.run();
    reconnectC.run();
    oldWriter.getClient().getProcess().resume();
    waitUntil(oldWriter::isFenced);

    assertThat(stored).allMatch(AppendHistory::isAcknowledged);
    assertThat(delayed).allMatch(append -> append.getOutcome() == AppendOutcome.ABSENT);
    assertThat(oldWriter.listUnknownAppends()).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void nothingIsAcknowledgedWithoutAMajority() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    Runnable healB = isolateZone(ZONE_B);
    isolateZone(ZONE_C);
    sendRecords(writer, 4);
    runMillis(30_000);
    assertThat(writer.getPendingCount()).isEqualTo(4);

    healB.run();
    commitRecords(writer, 1);
  }

  /**
   * R4: epoch 1 sends two records. Epoch 2 is granted by B and C and chooses the empty tail, but
   * its marker is delayed. Epoch 3 commits both records without C, which then learns that commit
   * position from a peer. The stale marker must not shorten C's log.
   */
  @RepeatedTest(SEED_COUNT)
  void staleMarkerDoesNotOverwriteACommittedPrefixThatArrivedByRepair() {
    startCluster(1);
    Runnable resumeRepair = suspendRepair();
    SimulatedWriter first = openWriter();
    disconnect(first.getClient(), ZONE_B, ZONE_C);
    AppendHistory last = sendRecords(first, 2).getLast();
    runMillis(10);
    killClient(first.getClient());
    SimulatedClient second = startClient();
    disconnect(second, ZONE_A);
    HeldMessages staleMarkers =
        holdMessages(matchSender(second).and(matchSegmentRequests(MessageType.APPEND)));
    second.openWriter(log, 0);
    waitUntil(() -> staleMarkers.getCount() >= 2);
    second.getProcess().pause();
    SimulatedClient third = startClient();
    disconnect(third, ZONE_C);
    assertThat(waitForValue(third.openWriter(log, 0)).getSettledEndSequence()).isEqualTo(2);
    resumeRepair.run();
    waitUntil(() -> storesRecord(getVoter(ZONE_C), last));

    staleMarkers.release();

    assertThat(storesRecord(getVoter(ZONE_C), last)).isTrue();
    assertThat(findReplica(getVoter(ZONE_C), last).getState().position().end()).isEqualTo(2);
  }

  /**
   * Starts an opener that cannot reach one zone, and kills it after {@code stepCount} responses.
   */
  private void crashOpenerAfter(int stepCount, int excludedZone) {
    SimulatedClient opener = startClient();
    disconnect(opener, excludedZone);
    HeldMessages responses =
        recordMessages(
            matchReceiver(opener)
                .and(
                    matchType(MessageType.STATUS_RESPONSE)
                        .or(matchType(MessageType.APPEND_RESPONSE))));
    Operation<SimulatedWriter> open = opener.openWriter(log, 0);
    waitUntil(() -> open.isDone() || responses.getCount() >= stepCount);
    killClient(opener);
  }

  /** Crashes an opener after its seal has reached only zone C. */
  private void leavePromiseInZoneC(long epoch) {
    SimulatedClient failedOpener = startClient();
    dropMessages(
        matchSender(failedOpener)
            .and(matchType(MessageType.SEAL))
            .and(matchReceiverZones(ZONE_A, ZONE_B)));
    failedOpener.openWriter(log, epoch);
    runMillis(50);
    killClient(failedOpener);
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.Commit;
import io.puffinwal.protocol.message.FrameAck;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** What each voter is sent while it is late, refuses or returns. Durations are simulated time. */
@Tag("slow")
class SendPolicyScenarioTest extends Scenario {
  private final List<FrameAck.Refusal> refusals = new ArrayList<>();
  private SimulatedClient client;
  private SimulatedWriter writer;

  @BeforeEach
  void startWriter() {
    startCluster(createLargeSettings(1));
    client = startClient();
    writer = waitForValue(client.openWriter(log, 0));
    appendForMillis(100);
    commitRecords(writer, 1);
    dropMessages(
        delivery -> {
          if (delivery.message() instanceof FrameAck ack) {
            refusals.addAll(ack.refusals());
          }
          return false;
        });
  }

  @RepeatedTest(SEED_COUNT)
  void commitsEverythingWithoutRefusalAfterAConnectionStalledWhileAZoneIsDown() {
    isolateZone(ZONE_C);
    appendForMillis(2000);
    HeldMessages stalled =
        holdMessages(
            matchSender(client)
                .and(matchReceiverZones(ZONE_B))
                .and(delivery -> delivery.message() instanceof AppendFrame));

    List<AppendHistory> appends = appendForMillis(100);

    assertThat(appends).noneMatch(AppendHistory::isAcknowledged);
    stalled.release();
    appendForMillis(20);
    assertThat(appends).allMatch(AppendHistory::isAcknowledged);
    assertThat(refusals).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void duplicatesNoFrameForAVoterThatIsAlwaysLate() {
    isolateZone(ZONE_C);
    appendForMillis(2000);
    network.setSendDelay(getVoter(ZONE_B).getHost(), Duration.ofMillis(20));
    List<Long> timelySequences = recordFrames(matchReceiverZones(ZONE_A));
    List<Long> lateSequences = recordFrames(matchReceiverZones(ZONE_B));

    appendForMillis(5000);

    // The timely voter may have received further frames that are still on their way to the other.
    assertThat(lateSequences)
        .doesNotHaveDuplicates()
        .containsAll(timelySequences.subList(0, timelySequences.size() - 20));
  }

  /** No later frame reveals the gap, because the stream holds its further records. */
  @RepeatedTest(SEED_COUNT)
  void sendsHeldRecordsAfterAMajorityHasLostTheStalledFrame() {
    assertHeldRecordsCommitAfterDropping(
        matchSender(client)
            .and(matchType(MessageType.APPEND))
            .and(matchReceiverZones(ZONE_B, ZONE_C)));
  }

  @RepeatedTest(SEED_COUNT)
  void sendsHeldRecordsAfterAMajorityOfAcknowledgementsWasLost() {
    assertHeldRecordsCommitAfterDropping(
        delivery ->
            delivery.message() instanceof FrameAck
                && delivery.sender().getHost().zoneIndex() != ZONE_A);
  }

  @RepeatedTest(SEED_COUNT)
  void sendsHeldRecordsAfterTheOnlyAcknowledgingVoterHasFailed() {
    Runnable stopDropping =
        dropMessages(matchType(MessageType.APPEND).and(matchReceiverZones(ZONE_B, ZONE_C)));
    Runnable resumeRepair = suspendRepair();
    sendRecords(writer, 1);
    runMillis(500);
    List<AppendHistory> appends = sendRecords(writer, 10);
    writer.rollSegment(0);
    getVoter(ZONE_A).losePower();
    runMillis(5000);

    stopDropping.run();
    resumeRepair.run();

    runMillis(3000);
    assertThat(appends).allMatch(AppendHistory::isAcknowledged);
  }

  private void assertHeldRecordsCommitAfterDropping(Predicate<Delivery> filter) {
    Runnable stopDropping = dropMessages(filter);
    sendRecords(writer, 1);
    runMillis(500);
    List<AppendHistory> appends = sendRecords(writer, 10);
    runMillis(20_000);
    assertThat(appends).noneMatch(append -> storesRecord(getVoter(ZONE_A), append));

    stopDropping.run();

    runMillis(3000);
    assertThat(appends).allMatch(AppendHistory::isAcknowledged);
  }

  @RepeatedTest(SEED_COUNT)
  void flushesOncePerTickWhileNoVoterAnswers() {
    List<SimulatedNode> pausedNodes = List.of(getVoter(ZONE_B), getVoter(ZONE_C));
    pausedNodes.forEach(node -> node.getProcess().pause());
    HeldMessages acknowledgements =
        holdMessages(delivery -> delivery.message() instanceof FrameAck);
    sendRecords(writer, 1);
    runMillis(300);
    List<Long> sequences = recordFrames(matchReceiverZones(ZONE_A));

    List<AppendHistory> appends = appendForMillis(100);
    runMillis(100);

    // The 50 records span up to three ticks, and a flush of their size has up to two frames.
    assertThat(sequences).hasSizeBetween(2, 7);
    assertThat(appends).allMatch(append -> storesRecord(getVoter(ZONE_A), append));
    acknowledgements.release();
    pausedNodes.forEach(node -> node.getProcess().resume());
    commitRecords(writer, 1);
  }

  /** Zone c's acknowledgement is no vote after its removal, and zone b refuses the old frame. */
  @RepeatedTest(SEED_COUNT)
  void retriesRefusedRecordThatARemovedVoterHasAcknowledged() {
    suspendRepair();
    Predicate<Delivery> isFrame = delivery -> delivery.message() instanceof AppendFrame;
    Runnable stopDroppingForZoneA = dropMessages(isFrame.and(matchReceiverZones(ZONE_A)));
    Runnable stopDroppingForZoneB = dropMessages(isFrame.and(matchReceiverZones(ZONE_B)));
    AppendHistory append = sendRecords(writer, 1).getFirst();
    runMillis(50);
    assertThat(storesRecord(getVoter(ZONE_C), append)).isTrue();
    getVoter(ZONE_C).getProcess().pause();
    waitForCommitSet(ZONE_A, ZONE_B);
    runMillis(2000);
    stopDroppingForZoneA.run();
    // The frame's tombstone generation expires.
    runMillis(35_000);
    assertThat(storesRecord(getVoter(ZONE_A), append)).isTrue();
    assertThat(append.isAcknowledged()).isFalse();

    stopDroppingForZoneB.run();
    runMillis(3000);

    assertThat(refusals)
        .anyMatch(refusal -> refusal.response().result() == Result.EXPIRED_GENERATION);
    assertThat(append.isAcknowledged()).isTrue();
  }

  /** The lost frame commits after later ones, so its log announces its own commit position. */
  @RepeatedTest(SEED_COUNT)
  void lostFrameDelaysNoOtherLogAndIsAnnouncedAfterItsRecords() {
    SimulatedWriter other = waitForValue(client.openWriter(cluster.getOracle().getLog("other"), 0));
    commitRecords(other, 1);
    runMillis(100);
    suspendRepair();
    Runnable stopDropping =
        dropMessages(
            matchSender(client)
                .and(matchReceiverZones(ZONE_B, ZONE_C))
                .and(
                    delivery ->
                        delivery.message() instanceof AppendFrame frame
                            && frame.getEntryCount() > 0
                            && frame.getSlot(0) == 0));
    AppendHistory lost = sendRecords(writer, 1).getFirst();
    runMillis(5);
    commitRecords(other, 1);
    assertThat(lost.isAcknowledged()).isFalse();

    stopDropping.run();
    waitUntil(lost::isAcknowledged);
    runMillis(20);
    assertThat(findReplica(getVoter(ZONE_A), lost).getState().commit().end())
        .isEqualTo(lost.getIndex() + 1);
    assertThat(countPath(RarePath.REPLICA_SKIPPED)).isZero();
  }

  @RepeatedTest(1)
  void stalledVoterReceivesEveryFrameThatFitsItsSendQueue() {
    appendLargeRecordsDuringPause(75);

    assertThat(countPath(RarePath.REPLICA_SKIPPED)).isZero();
  }

  @RepeatedTest(1)
  void stalledVoterSkipsOnceWithoutARefusalBeyondItsSendQueue() {
    appendLargeRecordsDuringPause(150);

    assertThat(countPath(RarePath.REPLICA_SKIPPED)).isOne();
  }

  private void appendLargeRecordsDuringPause(int recordCount) {
    getVoter(ZONE_C).getProcess().pause();
    for (int count = 0; count < recordCount; count++) {
      writer.appendRecord(100_000);
      runMillis(3);
    }
    getVoter(ZONE_C).getProcess().resume();
    appendForMillis(1000);

    assertThat(writer.getPendingCount()).isLessThan(5);
    assertThat(refusals).isEmpty();
  }

  @RepeatedTest(SEED_COUNT)
  void sendsTheThirdCopyBeforeThePeersRepairIt() {
    appendWithFluctuatingDelay(12_000);

    assertThat(countPath(RarePath.REPLICA_SKIPPED)).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void restartedVoterCatchesUpWithABusyLog() {
    SimulatedNode voter = getVoter(ZONE_B);
    voter.crash();
    appendWithFluctuatingDelay(1000);
    voter.start();
    appendWithFluctuatingDelay(4000);
    refusals.clear();
    long skipCount = countPath(RarePath.REPLICA_SKIPPED);

    appendWithFluctuatingDelay(6000);

    assertThat(refusals).isEmpty();
    assertThat(countPath(RarePath.REPLICA_SKIPPED)).isEqualTo(skipCount);
  }

  @RepeatedTest(SEED_COUNT)
  void stalledQuorumCausesNoMessagePerLog() {
    HeldMessages perLogMessages =
        recordMessages(
            matchSender(client)
                .and(
                    delivery ->
                        delivery.message() instanceof Append
                            || delivery.message() instanceof Commit));
    getVoter(ZONE_B).getProcess().pause();
    getVoter(ZONE_C).getProcess().pause();
    sendRecords(writer, 10);
    runMillis(300);
    getVoter(ZONE_B).getProcess().resume();
    getVoter(ZONE_C).getProcess().resume();
    commitRecords(writer, 1);

    assertThat(perLogMessages.getCount()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void frameWithAFencedLogCommitsOnlyItsOtherLogs() {
    SimulatedWriter other = waitForValue(client.openWriter(cluster.getOracle().getLog("other"), 0));
    commitRecords(other, 1);
    suspendRepair();
    SimulatedClient successor = startClient();
    disconnect(successor, ZONE_A);
    waitForValue(successor.openWriter(log, 0));

    AppendHistory fenced = sendRecords(writer, 1).getFirst();
    AppendHistory committed = commitRecords(other, 1).getFirst();
    runMillis(200);

    assertThat(fenced.isAcknowledged()).isFalse();
    assertThat(findReplica(getVoter(ZONE_A), fenced).getState().commit().end())
        .isLessThanOrEqualTo(fenced.getIndex());
    assertThat(findReplica(getVoter(ZONE_A), committed).getState().commit().end())
        .isEqualTo(committed.getIndex() + 1);
  }

  @RepeatedTest(SEED_COUNT)
  void busyWriterSendsAwaitedWatermarksWithItsFrames() {
    startClient().tailRecords(log, 0);
    appendForMillis(300);
    commitRecords(writer, 1);
    runMillis(10);
    HeldMessages watermarks =
        recordMessages(
            delivery ->
                delivery.message() instanceof AppendFrame frame && frame.getEntryCount() == 0);

    for (int index = 0; index < 400; index++) {
      sendRecords(writer, 1);
      scheduler.runFor(Duration.ofNanos(100_000));
    }
    commitRecords(writer, 1);
    runMillis(5);

    // At least the last commit has no next frame.
    assertThat(watermarks.getCount()).isBetween(1, 20);
  }

  private void appendWithFluctuatingDelay(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += 5) {
      network.setSendDelay(
          client.getProcess().getHost(), Duration.ofMillis(millis % 1000 < 100 ? 20 : 90));
      sendRecords(writer, 1);
      runMillis(5);
    }
  }

  private List<AppendHistory> appendForMillis(int durationMillis) {
    List<AppendHistory> appends = new ArrayList<>();
    for (int millis = 0; millis < durationMillis; millis += 2) {
      appends.addAll(sendRecords(writer, 1));
      runMillis(2);
    }
    return appends;
  }

  /** Returns a list that receives the sequence of each matching frame that has records. */
  private List<Long> recordFrames(Predicate<Delivery> filter) {
    List<Long> sequences = new ArrayList<>();
    dropMessages(
        delivery -> {
          if (filter.and(matchType(MessageType.APPEND)).test(delivery)
              && delivery.message() instanceof AppendFrame frame) {
            sequences.add(frame.getHeader().sequence());
          }
          return false;
        });
    return sequences;
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogDescription;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** R28. */
class TimestampScenarioTest extends Scenario {
  private static final long LEAD_MILLIS = Duration.ofHours(1).toMillis();

  private SimulatedWriter owner;

  @RepeatedTest(SEED_COUNT)
  void successorContinuesAfterATruncationOfAllRecordsAndAPowerLoss() {
    long leadingMillis = commitLeadingRecord();
    waitForValue(owner.truncateLog(owner.getCommittedEndSequence()));
    killClient(owner.getClient());
    runMillis(5_000);
    restartAllNodes();
    assertSuccessorContinuesAt(leadingMillis);
  }

  @RepeatedTest(SEED_COUNT)
  void successorContinuesAfterAReplayOfLiveAppends() {
    long leadingMillis = commitLeadingRecord();
    killClient(owner.getClient());
    restartAllNodes();
    assertSuccessorContinuesAt(leadingMillis);
  }

  @RepeatedTest(SEED_COUNT)
  void successorContinuesAfterEveryVoterIsReplaced() {
    long leadingMillis = commitLeadingRecord();
    waitForValue(owner.truncateLog(owner.getCommittedEndSequence()));
    killClient(owner.getClient());
    Runnable resumeRepair = suspendRepair();
    for (int zoneIndex : new int[] {ZONE_A, ZONE_B, ZONE_C}) {
      SimulatedNode spare = getSpare(zoneIndex);
      cluster.moveVoter(0, spare);
      waitUntil(() -> getVoter(zoneIndex) == spare && cluster.hasAllVoters());
    }
    assertSuccessorContinuesAt(leadingMillis);
    resumeRepair.run();
  }

  @RepeatedTest(SEED_COUNT)
  void successorContinuesAfterARoll() {
    long leadingMillis = commitLeadingRecord();
    owner.rollSegment(0);
    runMillis(500);
    assertSuccessorContinuesAt(leadingMillis);
  }

  @RepeatedTest(SEED_COUNT)
  void recreatedLogContinuesAfterItsDeletion() {
    long leadingMillis = commitLeadingRecord();
    waitForValue(owner.deleteLog());
    assertSuccessorContinuesAt(leadingMillis);
  }

  @RepeatedTest(1)
  void oneWrongWallClockShiftsNoTimestampByMoreThanASecond() {
    startCluster(1);
    scheduler.skipWallClockTime(Duration.ofDays(7300));
    for (int days : new int[] {3650, -3650}) {
      SimulatedClient client = startClient();
      client.getProcess().shiftWallClock(Duration.ofDays(days));
      SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
      client.getProcess().shiftWallClock(Duration.ofDays(days));
      assertIsCurrent(commitRecords(writer, 1).getFirst().getTimestampMillis(), 1_100);
    }
    runMillis(2_000);
    getVoter(ZONE_A).getProcess().shiftWallClock(Duration.ofDays(3650));
    assertIsCurrent(commitRecords(openWriter(), 1).getFirst().getTimestampMillis(), 50);
  }

  @RepeatedTest(1)
  void searchReadsOneRecordPerStepAndDescriptionListsTheEpochs() {
    startCluster(1);
    List<AppendHistory> appends = new ArrayList<>();
    for (int epoch = 0; epoch < 4; epoch++) {
      owner = openWriter();
      for (int count = 0; count < 32; count++) {
        appends.addAll(commitRecords(owner, 8));
        runMillis(5);
      }
    }
    SimulatedClient reader = startClient();
    HeldMessages reads = recordMessages(matchType(MessageType.READ).and(matchSender(reader)));
    long timeMillis = appends.get(404).getTimestampMillis();
    assertThat(waitForValue(reader.findSequence(log, timeMillis))).isEqualTo(400);
    assertThat(reads.getCount()).isBetween(1, 11);
    assertThat(waitForValue(reader.findSequence(log, timeMillis + 1))).isEqualTo(408);
    assertThat(waitForValue(reader.findSequence(log, Long.MAX_VALUE))).isEqualTo(1024);
    waitForValue(owner.truncateLog(500));
    assertThat(waitForValue(reader.findSequence(log, timeMillis))).isEqualTo(500);

    List<LogDescription.Epoch> epochs = waitForValue(reader.describeLog(log)).epochs();
    assertThat(epochs)
        .extracting(LogDescription.Epoch::startSequenceInclusive)
        .containsExactly(0L, 256L, 512L, 768L);
    for (LogDescription.Epoch epoch : epochs) {
      long firstMillis = appends.get((int) epoch.startSequenceInclusive()).getTimestampMillis();
      assertThat(epoch.openTimeMillis()).isBetween(firstMillis - 100, firstMillis);
    }
  }

  @RepeatedTest(1)
  void recordOfTheMaximumSizeHasATimestamp() {
    startCluster(createLargeSettings(1));
    owner = openWriter();
    AppendHistory append = owner.appendRecord(Limits.MAX_RECORD_BYTES);
    waitUntil(append::isAcknowledged);
    assertIsCurrent(append.getTimestampMillis(), 1_000);
    assertThat(replayLog()).isEqualTo(1);
  }

  /** All wall clocks step forward and back, so the last timestamps are ahead of them. */
  private long commitLeadingRecord() {
    startCluster(2);
    owner = openWriter();
    commitRecords(owner, 2);
    scheduler.skipWallClockTime(Duration.ofMillis(LEAD_MILLIS));
    runMillis(1_000);
    commitRecords(owner, 1);
    runMillis(5);
    long timestampMillis = commitRecords(owner, 1).getFirst().getTimestampMillis();
    assertThat(timestampMillis).isGreaterThan(LEAD_MILLIS);
    scheduler.skipWallClockTime(Duration.ofMillis(-LEAD_MILLIS));
    return timestampMillis;
  }

  private void restartAllNodes() {
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);
    waitUntil(cluster::hasAllVoters);
  }

  /** The first successor appends nothing, so the second one depends on the metadata entry. */
  private void assertSuccessorContinuesAt(long expectedMillis) {
    openWriter();
    assertThat(commitRecords(openWriter(), 1).getFirst().getTimestampMillis())
        .isEqualTo(expectedMillis);
  }

  private void assertIsCurrent(long timestampMillis, long toleranceMillis) {
    long nowMillis = scheduler.getWallClockNanos() / 1_000_000;
    assertThat(timestampMillis).isBetween(nowMillis - toleranceMillis, nowMillis + toleranceMillis);
  }
}

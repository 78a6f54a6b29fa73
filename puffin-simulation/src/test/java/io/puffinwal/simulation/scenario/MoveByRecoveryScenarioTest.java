package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.KnownIssue;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * R11: a writer reaches its segment's quorum only through a forwarder. The log's metadata log is in
 * the same partition as that segment.
 */
class MoveByRecoveryScenarioTest extends Scenario {
  private static final Duration MAX_STALL = Duration.ofSeconds(1);

  /** A slow link needs one second for it. */
  private static final int LARGE_RECORD_BYTES = 100_000;

  private SimulatedClient client;
  private SimulatedWriter writer;
  private int oldPartition;

  @RepeatedTest(SEED_COUNT)
  void recordsInFlightAndLaterOnesReachATail() {
    assertMoveContinuesTheLog(PlacementPolicy.AFFINITY);
  }

  @RepeatedTest(SEED_COUNT)
  void logMovesWithHashPlacement() {
    assertMoveContinuesTheLog(PlacementPolicy.HASH);
  }

  @RepeatedTest(SEED_COUNT)
  void batchThatOnlyTheIsolatedZoneStoresIsSentAgain() {
    startWriter(/* nodesPerZone= */ 2, PlacementPolicy.AFFINITY);
    suspendRepair();
    disconnectVoter(ZONE_A);
    Runnable allowFrames =
        dropMessages(matchSegmentRequests(MessageType.APPEND).and(matchReceiverZones(ZONE_B)));
    List<AppendHistory> batch = writer.appendBatch(List.of(10, 20, 30));
    waitUntil(() -> storesRecord(getOldVoter(ZONE_C), batch.getLast()));
    isolateZone(ZONE_C);
    HeldMessages seals = recordMessages(matchSegmentRequests(MessageType.SEAL));
    waitUntil(() -> seals.getCount() > 0);

    allowFrames.run();

    waitUntil(() -> batch.stream().allMatch(AppendHistory::isAcknowledged));
    assertThat(batch).allMatch(append -> append.getSegmentId().partition() != oldPartition);
    assertThat(replayLog()).isEqualTo(batch.getLast().getSequence() + 1);
  }

  @RepeatedTest(SEED_COUNT)
  void truncationOfAnEmptySegmentCommits() {
    startWriter(/* nodesPerZone= */ 2, PlacementPolicy.AFFINITY);
    writer.rollSegment(oldPartition);
    runMillis(100);
    startZoneOutage();
    disconnectVoter(ZONE_A);

    Duration stall = measureDuration(() -> waitForValue(writer.truncateLog(2)));

    assertThat(stall).isLessThan(MAX_STALL);
    assertThat(waitForValue(startClient().getRange(log)).startSequenceInclusive()).isEqualTo(2);
    runMillis(1000);
    HeldMessages probes = recordMessages(matchSender(client).and(matchType(MessageType.GET_TIME)));
    runMillis(2000);
    assertThat(probes.getCount()).as("probes of the stream that the log has left").isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void drainThatHasStartedIsAbandoned() {
    startWriter(/* nodesPerZone= */ 2, PlacementPolicy.AFFINITY);
    startZoneOutage();
    disconnectVoter(ZONE_A);
    sendRecords(writer, 3);
    runMillis(10);
    writer.rollSegment(oldPartition);

    assertThat(measureDuration(() -> commitRecords(writer, 1))).isLessThan(MAX_STALL);
  }

  @RepeatedTest(SEED_COUNT)
  void successorDuringTheRecoveryDecidesTheOutcomes() {
    startWriter(/* nodesPerZone= */ 2, PlacementPolicy.AFFINITY);
    startZoneOutage();
    disconnectVoter(ZONE_A);
    HeldMessages seals =
        holdMessages(matchSender(client).and(matchSegmentRequests(MessageType.SEAL)));
    List<AppendHistory> sentAppends = sendRecords(writer, 3);
    waitUntil(() -> seals.getCount() > 0);
    AppendHistory unsentAppend = sendRecords(writer, 1).getFirst();
    SimulatedWriter successor = openWriter();
    commitRecords(successor, 1);

    seals.release();

    waitUntil(writer::isFenced);
    assertThat(sentAppends).allMatch(AppendHistory::isAcknowledged);
    assertThat(waitForValue(client.resolveAppend(unsentAppend))).isEqualTo(AppendOutcome.ABSENT);
    commitRecords(successor, 1);
  }

  @RepeatedTest(SEED_COUNT)
  void voterThatIsSlowOnEveryPathCausesNoRecovery() {
    startWriter(/* nodesPerZone= */ 2, PlacementPolicy.AFFINITY);
    startZoneOutage();
    network.setSendDelay(getOldVoter(ZONE_A).getHost(), Duration.ofMillis(700));

    assertCommitNeedsNoRecovery();
    network.setSendDelay(getOldVoter(ZONE_A).getHost(), Duration.ZERO);
  }

  @RepeatedTest(SEED_COUNT)
  void pausedVoterCausesNoRecovery() {
    startWriter(/* nodesPerZone= */ 2, PlacementPolicy.AFFINITY);
    startZoneOutage();
    getOldVoter(ZONE_A).getProcess().pause();

    assertCommitNeedsNoRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void logWithoutADestinationStartsNoRecovery() {
    startWriter(/* nodesPerZone= */ 1, PlacementPolicy.AFFINITY);
    isolateZone(ZONE_C);
    Runnable allowFrames =
        dropMessages(
            matchReceiverZones(ZONE_A)
                .and(delivery -> delivery.connection().getTrafficClass().isAppend()));
    scheduler.schedule(Duration.ofSeconds(3).toNanos(), allowFrames);

    assertCommitNeedsNoRecovery();
  }

  @RepeatedTest(SEED_COUNT)
  void appendThatWaitsForTheClusterTimeCommits() {
    startWriter(/* nodesPerZone= */ 2, PlacementPolicy.HASH);
    startZoneOutage();
    disconnectVoter(ZONE_A);
    client.getProcess().stepClock(Duration.ofHours(1).toNanos());
    runMillis(100);

    commitRecords(writer, 1);
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "KI-560: the recovery reads a stored record only from the old voters directly",
      withExceptions = KnownIssue.Reproduced.class)
  void storedRecordCommitsAlthoughNoOldVoterAnswers() {
    startWriter(/* nodesPerZone= */ 2, PlacementPolicy.AFFINITY);
    startZoneOutage();
    Host clientHost = client.getProcess().getHost();
    List<Host> voterHosts = List.of(getOldVoter(ZONE_A).getHost(), getOldVoter(ZONE_B).getHost());
    network.addPartition(
        (source, destination) -> voterHosts.contains(source) && destination.equals(clientHost));

    AppendHistory append = writer.appendRecord(10);
    scheduler.runUntil(append::isAcknowledged, Duration.ofSeconds(30));

    assertThat(storesRecord(getOldVoter(ZONE_A), append)).isTrue();
    KnownIssue.assertFixed(() -> assertThat(append.isAcknowledged()).isTrue());
  }

  @RepeatedTest(2)
  void recordsOnSlowLinksCauseNoRecovery() {
    appendThroughSlowLinks(/* earlierRecordBytes= */ 100);

    assertThat(countPath(RarePath.END_RESERVED_BY_CLIENT)).isZero();
  }

  /** One reservation reaches three voters. */
  @RepeatedTest(2)
  void linksThatBecomeSlowCauseOneRecovery() {
    appendThroughSlowLinks(/* earlierRecordBytes= */ LARGE_RECORD_BYTES);

    assertThat(countPath(RarePath.END_RESERVED_BY_CLIENT)).isEqualTo(3);
  }

  private void assertMoveContinuesTheLog(PlacementPolicy policy) {
    startWriter(/* nodesPerZone= */ 2, policy);
    RecordStream tail = cluster.startClient(ZONE_B, builder -> {}).tailRecords(log, 0);
    runMillis(100);
    startZoneOutage();
    disconnectVoter(ZONE_A);
    writer.appendBatch(List.of(10, 20, 30));

    assertThat(measureDuration(() -> commitRecords(writer, 5))).isLessThan(MAX_STALL);

    AppendHistory lastAppend = commitRecords(writer, 1).getFirst();
    assertThat(lastAppend.getSegmentId().partition()).isNotEqualTo(oldPartition);
    assertThat(countPath(RarePath.LOG_MOVED_BY_RECOVERY)).isPositive();
    waitUntil(() -> tail.getNextSequence() == lastAppend.getSequence() + 1);
  }

  private void assertCommitNeedsNoRecovery() {
    commitRecords(writer, 3);
    assertThat(countPath(RarePath.END_RESERVED_BY_CLIENT)).isZero();
  }

  private void startWriter(int nodesPerZone, PlacementPolicy policy) {
    startCluster(createSettings(nodesPerZone).withPartitionCount(4));
    client = cluster.startClient(ZONE_B, builder -> builder.setPlacementPolicy(policy));
    writer = waitForValue(client.openWriter(log, 0));
    writer.appendBatch(List.of(10, 20));
    QuorumLogId segmentId = commitRecords(writer, 1).getFirst().getSegmentId();
    oldPartition = segmentId.partition();
    assertThat(oldPartition)
        .isEqualTo(cluster.getState().getMetadataLogId(segmentId.name()).partition());
  }

  private void startZoneOutage() {
    isolateZone(ZONE_C);
    runMillis(10_000);
  }

  private void appendThroughSlowLinks(int earlierRecordBytes) {
    startCluster(createLargeSettings(2).withPartitionCount(8));
    writer = openWriter();
    waitUntil(writer.appendRecord(earlierRecordBytes)::isAcknowledged);
    cluster
        .listNodes()
        .forEach(node -> network.limitAppendIngress(node.getHost(), LARGE_RECORD_BYTES));
    for (int count = 0; count < 4; count++) {
      waitUntil(writer.appendRecord(LARGE_RECORD_BYTES)::isAcknowledged);
    }
    cluster.listNodes().forEach(node -> network.limitAppendIngress(node.getHost(), 1L << 30));
  }

  private SimulatedNode getOldVoter(int zoneIndex) {
    return cluster.getNode(
        cluster.getState().getMembership(oldPartition).members().get(zoneIndex).nodeId());
  }

  private void disconnectVoter(int zoneIndex) {
    Host clientHost = client.getProcess().getHost();
    Host voterHost = getOldVoter(zoneIndex).getHost();
    network.addPartition(
        (source, destination) -> source.equals(clientHost) && destination.equals(voterHost));
  }
}

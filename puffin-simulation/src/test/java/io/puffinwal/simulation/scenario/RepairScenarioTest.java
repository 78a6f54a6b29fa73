package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.QuorumLogRequest;
import io.puffinwal.protocol.message.Synchronize;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** When a new voter copies history, and that it finishes. */
@Tag("slow")
class RepairScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void voterCopiesHistoryAtOnceIfItsPredecessorIsHealthy() {
    startCluster(2);
    AppendHistory first = commitRecords(openWriter(), 10).getFirst();
    runMillis(3000);
    SimulatedNode spare = getSpare(ZONE_B);

    cluster.moveVoter(0, spare);

    assertThat(measureDuration(() -> waitUntil(() -> storesRecord(spare, first))))
        .isLessThan(Duration.ofSeconds(2));
  }

  @RepeatedTest(SEED_COUNT)
  void substituteLeavesHistoryOnItsFailedPredecessorForTheGracePeriod() {
    startCluster(2);
    AppendHistory first = commitRecords(openWriter(), 10).getFirst();
    runMillis(3000);
    SimulatedNode spare = getSpare(ZONE_B);

    getVoter(ZONE_B).getProcess().pause();

    assertThat(measureDuration(() -> waitUntil(() -> storesRecord(spare, first))))
        .isBetween(Duration.ofSeconds(10), Duration.ofSeconds(13));
  }

  @RepeatedTest(2)
  void repairLeavesSpaceForAppendsAndContinuesOnceThereIsMore() {
    repairOntoSmallVolume(() -> {});
  }

  @RepeatedTest(2)
  void repairOfRecordsWithOneCopyLeavesSpaceForAppends() {
    repairOntoSmallVolume(
        () -> {
          runMillis(10_000);
          getVoter(ZONE_C).crash();
        });
  }

  private void repairOntoSmallVolume(Runnable afterStart) {
    startCluster(
        createSettings(1).withStore(StoreSettings.createDefault(32 << 20).withFileBytes(64 << 10)));
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 1);
    SimulatedNode node = getVoter(ZONE_B);
    node.crash();
    for (int count = 0; count < 200; count++) {
      writer.appendRecord(100_000);
      runMillis(20);
    }
    node.getDisk().setVolumeBytes(16 << 20);

    node.start();
    afterStart.run();
    runMillis(20_000);

    assertThat(node.getStore().getStatistics().liveBytes()).isGreaterThan(10 << 20);
    assertThat(node.getStore().isFull()).isFalse();
    // The progress check expects a complete repair.
    node.getDisk().setVolumeBytes(1L << 40);
  }

  @RepeatedTest(SEED_COUNT)
  void tombstoneThatExpiresWithinOneScanStillReachesThePeers() {
    startCluster(createSettings(1).withTombstoneGenerationInterval(Duration.ofMillis(150)));
    SimulatedWriter writer = openWriter();
    AppendHistory first = commitRecords(writer, 1).getFirst();
    runMillis(5000);
    // Without the metadata log's last entry, zone C cannot identify the segment as an orphan.
    disconnect(writer.getClient(), ZONE_C);
    dropMessages(
        matchType(MessageType.GET_STATUS)
            .and(delivery -> !delivery.isSegmentRequest())
            .and(matchSender(writer.getClient()).negate()));

    waitForValue(writer.deleteLog());
    waitUntil(() -> findReplica(getVoter(ZONE_A), first) == null);
    runMillis(10);

    StoredLog replica = findReplica(getVoter(ZONE_C), first);
    assertThat(replica == null || replica.getState().isDeleted()).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void voterThatTheWriterCannotReachCopiesALogThatIsNeverQuiet() {
    startCluster(1);
    SimulatedClient client = startClient();
    runMillis(3000);
    disconnect(client, ZONE_C);
    SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
    AppendHistory first = commitRecords(writer, 1).getFirst();

    for (int round = 0; round < 100; round++) {
      commitRecords(writer, 1);
      runMillis(100);
    }

    assertThat(storesRecord(getVoter(ZONE_C), first)).isTrue();
    assertThat(getVoter(ZONE_A).getGauges().repair().unsynchronizedCount()).isPositive();
  }

  /** Each writer crashes before its last record has reached zone C. */
  @RepeatedTest(SEED_COUNT)
  void occasionalMissedRecordsDoNotKeepVotersUnsynchronized() {
    startCluster(createSettings(1).withPartitionCount(8));
    runMillis(4000);
    int synchronizedSampleCount = 0;

    for (int index = 0; index < 16; index++) {
      SimulatedClient client =
          cluster.startClient(ZONE_A, builder -> builder.setPlacementPolicy(PlacementPolicy.HASH));
      SimulatedWriter writer =
          waitForValue(client.openWriter(cluster.getOracle().getLog("shard" + index), 0));
      writer.rollSegment(index % 8);
      runMillis(100);
      disconnect(client, ZONE_C);
      AppendHistory append = commitRecords(writer, 1).getFirst();
      runMillis(20);
      killClient(client);
      waitUntil(() -> storesRecord(getVoter(ZONE_C), append));
      runMillis(600);
      synchronizedSampleCount += areNodesSynchronized() ? 1 : 0;
    }

    assertThat(synchronizedSampleCount).isGreaterThan(8);
  }

  @RepeatedTest(SEED_COUNT)
  void voterThatKeepsMissingRecordsIsNeverSynchronized() {
    startCluster(1);
    runMillis(4000);
    SimulatedWriter writer = openWriter();
    disconnect(writer.getClient(), ZONE_C);

    boolean hasFoundMissingRecord = false;
    for (int round = 0; round < 200; round++) {
      commitRecords(writer, 1);
      runMillis(50);
      boolean isSynchronized = areNodesSynchronized();
      assertThat(hasFoundMissingRecord && isSynchronized).isFalse();
      hasFoundMissingRecord |= !isSynchronized;
    }

    assertThat(hasFoundMissingRecord).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void healthyLogsCauseNoSummariesAndIdleLogsNoDigests() {
    startCluster(1);
    List<SimulatedWriter> writers = openShards(200);
    HeldMessages summaries = recordMessages(matchType(MessageType.SYNCHRONIZE));
    for (SimulatedWriter writer : writers) {
      commitRecords(writer, 2);
      waitForValue(writer.truncateLog(1));
      runMillis(20);
    }
    runMillis(2000);
    HeldMessages digests = recordMessages(matchType(MessageType.COMPARE_DIGESTS));

    runMillis(5000);

    assertThat(summaries.getCount()).isZero();
    assertThat(digests.getCount()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void missedRecordCausesSummariesOfOneBucketOnly() {
    startCluster(1);
    SimulatedWriter writer = openShards(200).getFirst();
    runMillis(2000);
    dropMessages(matchSender(writer.getClient()).and(matchReceiverZones(ZONE_C)));
    Set<QuorumLogId> sentIds = new HashSet<>();
    dropMessages(
        delivery -> {
          if (delivery.message() instanceof Synchronize request) {
            request.replicas().forEach(summary -> sentIds.add(summary.id()));
          }
          return false;
        });

    AppendHistory append = commitRecords(writer, 1).getFirst();
    runMillis(1500);

    assertThat(storesRecord(getVoter(ZONE_C), append)).isTrue();
    assertThat(sentIds).contains(append.getSegmentId()).hasSizeLessThan(20);
  }

  @RepeatedTest(SEED_COUNT)
  void openWithoutAMarkerSendsTheCommitPositionToVotersThatLackIt() {
    startCluster(1);
    suspendRepair();
    dropMessages(matchType(MessageType.GET_STATUS));
    AppendHistory append = commitRecordWithNoticeToZoneBOnly();

    openWithoutMarker();

    waitUntil(() -> findReplica(getVoter(ZONE_A), append).getState().commit().end() == 1);
  }

  @RepeatedTest(SEED_COUNT)
  void closedSegmentIsRepairedAfterEveryVoterHasLostItsCommitPosition() {
    startCluster(1);
    Runnable resumeRepair = suspendRepair();
    Runnable allowEntryQueries = dropMessages(matchType(MessageType.GET_STATUS));
    AppendHistory append = commitRecordWithNoticeToZoneBOnly();
    dropMessages(matchSegmentRequests(MessageType.COMMIT));
    openWithoutMarker();
    long oldMemberId = getMember(ZONE_B).memberId();
    getVoter(ZONE_B).wipeDisk();
    getVoter(ZONE_B).start();
    waitUntil(() -> getMember(ZONE_B).memberId() > oldMemberId && cluster.hasAllVoters());
    assertThat(cluster.listNodes())
        .allMatch(node -> findReplica(node, append).getState().commit().end() == 0);

    resumeRepair.run();
    allowEntryQueries.run();

    waitUntil(() -> storesRecord(getVoter(ZONE_C), append));
  }

  /** Zones A and B store the record, and its writer is killed. */
  private AppendHistory commitRecordWithNoticeToZoneBOnly() {
    SimulatedWriter writer = openWriter();
    disconnect(writer.getClient(), ZONE_C);
    dropMessages(
        matchSender(writer.getClient())
            .and(matchSegmentRequests(MessageType.COMMIT))
            .and(matchReceiverZones(ZONE_A)));
    AppendHistory append = commitRecords(writer, 1).getFirst();
    waitUntil(() -> findReplica(getVoter(ZONE_B), append).getState().commit().end() == 1);
    killClient(writer.getClient());
    return append;
  }

  /** Zone B grants the seal first, so that every quorum of grants includes the commit position. */
  private void openWithoutMarker() {
    SimulatedClient successor = startClient();
    HeldMessages markers =
        recordMessages(matchSender(successor).and(matchSegmentRequests(MessageType.APPEND)));
    HeldMessages seals =
        holdMessages(
            matchSegmentRequests(MessageType.SEAL).and(matchReceiverZones(ZONE_A, ZONE_C)));
    Operation<SimulatedWriter> open = successor.openWriter(log, 0);
    waitUntil(() -> seals.getCount() == 2);
    runMillis(50);
    seals.release();
    waitForValue(open);
    assertThat(markers.getCount()).isZero();
  }

  private List<SimulatedWriter> openShards(int logCount) {
    return openAll(
        startClient(),
        IntStream.range(0, logCount)
            .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
            .toList());
  }

  @RepeatedTest(SEED_COUNT)
  void lateResponseForAnEmptyPartitionDoesNotVerifyLaterChanges() {
    startCluster(1);
    SimulatedNode node = getVoter(ZONE_C);
    HeldMessages responses =
        holdMessages(
            matchType(MessageType.COMPARE_DIGESTS_RESPONSE)
                .and(matchReceiverZones(ZONE_A, ZONE_B))
                .and(delivery -> delivery.sender().getHost().equals(node.getHost())));
    cluster.moveVoter(0, node);
    waitUntil(() -> responses.getCount() == 2);
    dropMessages(
        matchReceiverZones(ZONE_C)
            .and(
                delivery ->
                    delivery.message() instanceof QuorumLogRequest || delivery.isSegmentRequest()));
    AppendHistory append = commitRecords(openWriter(), 1).getFirst();
    node.getProcess().pause();
    runMillis(2800);

    node.getProcess().resume();
    responses.release();
    runMillis(10_000);

    assertThat(storesRecord(node, append)).isTrue();
  }

  @RepeatedTest(1)
  void partitionOfManyLogsMovesAwayAndBackWhileAllOfThemAreWritten() {
    startCluster(createLargeSettings(2));
    List<SimulatedWriter> writers = openShards(1500);

    for (SimulatedNode target : List.of(getSpare(ZONE_B), getVoter(ZONE_B))) {
      List<AppendHistory> appends =
          writers.stream().map(writer -> Objects.requireNonNull(writer.appendRecord(100))).toList();
      cluster.moveVoter(0, target);
      waitUntil(() -> getVoter(ZONE_B) == target);
      runMillis(5000);

      assertThat(appends)
          .allMatch(append -> append.isAcknowledged() && storesRecord(target, append));
    }
    assertThat(countPath(RarePath.JOIN_READ_SEVERAL_PAGES)).isPositive();
  }

  @RepeatedTest(1)
  void backfillFinishesWhileLiveAppendsKeepTheJournalBehind() {
    startCluster(createLargeSettings(1));
    SimulatedWriter writer = openWriter();
    SimulatedNode node = getVoter(ZONE_B);
    node.crash();
    List<AppendHistory> missedAppends = commitRecords(writer, 100);
    node.start();
    waitUntil(node::isReady);
    node.setDiskLatency(Duration.ofMillis(200));

    for (int round = 0; round < 300; round++) {
      assertThat(writer.appendRecord(300_000)).isNotNull();
      runMillis(10);
    }

    assertThat(missedAppends).allMatch(append -> storesRecord(node, append));
  }

  private boolean areNodesSynchronized() {
    return cluster.listNodes().stream()
        .allMatch(node -> node.getGauges().repair().unsynchronizedCount() == 0);
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.QuorumLogRequest;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** When a new voter copies history, and that it finishes. */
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

  @RepeatedTest(SEED_COUNT)
  void tombstoneThatExpiresWithinOneScanStillReachesThePeers() {
    startCluster(createSettings(1).withTombstoneGenerationInterval(Duration.ofMillis(150)));
    SimulatedWriter writer = openWriter();
    AppendHistory first = commitRecords(writer, 1).getFirst();
    runMillis(5000);
    // Without the metadata log's last entry, zone C cannot identify the segment as an orphan.
    disconnect(writer.getClient(), ZONE_C);
    dropMessages(matchType(MessageType.GET_STATUS).and(matchSender(writer.getClient()).negate()));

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

  /** An empty page leaves the cursor at the start, where a restart of the pass also puts it. */
  @RepeatedTest(SEED_COUNT)
  void lateResponseToAnEmptyPageDoesNotCompleteARestartedSynchronization() {
    startCluster(1);
    SimulatedNode node = getVoter(ZONE_C);
    HeldMessages responses =
        holdMessages(
            matchType(MessageType.SYNCHRONIZE_RESPONSE)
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
    List<SimulatedWriter> writers =
        openAll(
            startClient(),
            IntStream.range(0, 1500)
                .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
                .toList());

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
}

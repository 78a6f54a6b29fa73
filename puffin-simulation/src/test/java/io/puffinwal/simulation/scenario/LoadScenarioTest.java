package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.protocol.message.Hello;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.SimulatedConnection;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoreSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Overload and slow nodes. The benchmarks measure the same cases in real time. */
@Tag("slow")
class LoadScenarioTest extends Scenario {
  @RepeatedTest(1)
  void massTakeoverAndLiveAppendsBothProgressOnSaturatedDisks() {
    expectsProgress = false;
    startCluster(createLargeSettings(1).withPartitionCount(16));
    SimulatedClient oldOwner = startClient();
    List<LogHistory> logs =
        IntStream.range(0, 13_000)
            .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
            .toList();
    List<SimulatedWriter> oldWriters = openAll(oldOwner, logs);
    SimulatedWriter liveWriter = openWriter();
    cluster.listNodes().forEach(node -> node.setDiskLatency(Duration.ofMillis(100)));
    oldWriters.forEach(writer -> writer.appendRecord(1000));
    runMillis(20);
    killClient(oldOwner);

    SimulatedClient successor = startClient();
    List<Operation<SimulatedWriter>> opens =
        logs.stream().map(shard -> successor.openWriter(shard, 0)).toList();
    int liveCommitCount = 0;
    for (; !successor.listPendingOperations().isEmpty(); liveCommitCount++) {
      commitRecords(liveWriter, 1);
    }

    assertThat(opens).allMatch(Operation::isSuccessful);
    assertThat(liveCommitCount).isGreaterThan(1);
    assertThat(waitForValue(successor.listLogs())).hasSize(13_001);
  }

  /** Probes repair an unsent batch after 200 ms, so no invariant of the random runs detects one. */
  @RepeatedTest(SEED_COUNT)
  void batchedAppendsCommitWithoutAProbe() {
    startCluster(createSettings(1).withPartitionCount(1));
    List<SimulatedWriter> writers =
        openAll(
            startClient(),
            IntStream.range(0, 5)
                .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
                .toList());

    // A log's first append is a full message. In every second round, one follows the batch.
    for (int round = 0; round < 2 * writers.size(); round++) {
      runMillis(500);
      writers.subList(0, round / 2 + 1).forEach(writer -> writer.appendRecord(100));
      runMillis(100);
      assertThat(writers).allMatch(writer -> writer.getPendingCount() == 0);
    }

    assertThat(countPath(RarePath.BATCH_WITH_SEVERAL_ENTRIES)).isPositive();
  }

  @RepeatedTest(1)
  void stalledReplicaDelaysNoAppendAndItsQueueIsBounded() {
    startCluster(createLargeSettings(1));
    SimulatedWriter writer = openWriter();
    List<SimulatedConnection> connections = new ArrayList<>();
    network.addObserver(
        new SimulatedNetwork.Observer() {
          @Override
          public void observeSend(SimulatedConnection connection, long requestId, Message message) {
            if (message instanceof Hello
                && connection.getProcess() == writer.getClient().getProcess()) {
              connections.add(connection);
            }
          }
        });
    network.resetConnections(end -> end.getProcess() == writer.getClient().getProcess());
    runMillis(1000);
    getVoter(ZONE_C).getProcess().pause();

    for (int round = 0; round < 400; round++) {
      writer.appendRecord(100_000);
      assertThat(measureDuration(() -> commitRecords(writer, 1))).isLessThan(Duration.ofMillis(15));
    }

    assertThat(writer.getClient().getMetrics().pendingBytes()).isLessThan(1 << 20);
    assertThat(connections)
        .isNotEmpty()
        .allMatch(end -> end.getQueuedBytes() < NodeChannel.MAX_QUEUED_BYTES + (1 << 20));
  }

  @RepeatedTest(1)
  void sendQueueOfASilentVoterStaysSmallBesideAResponsiveQuorum() {
    startCluster(createLargeSettings(1));
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 1);
    getVoter(ZONE_C).getProcess().pause();
    runMillis(10);
    commitRecords(writer, 1);
    runMillis(500);

    for (int round = 0; round < 50; round++) {
      writer.appendRecord(100_000);
      commitRecords(writer, 1);
    }
    AppendHistory skippedAppend = commitRecords(writer, 1).getFirst();

    assertThat(network.listConnections(writer.getClient().getProcess()))
        .anyMatch(end -> end.getQueuedBytes() > 0)
        .allMatch(end -> end.getQueuedBytes() < 512 << 10);
    getVoter(ZONE_C).getProcess().resume();
    waitUntil(() -> storesRecord(getVoter(ZONE_C), skippedAppend));
  }

  @RepeatedTest(1)
  void overloadCausesBackpressureAndBoundsTheJournalBacklog() {
    startCluster(createLargeSettings(1));
    SimulatedClient client =
        cluster.startClient(ZONE_A, builder -> builder.setMaxPendingBytes(32 << 20));
    List<SimulatedWriter> writers =
        openAll(
            client,
            IntStream.range(0, 16)
                .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
                .toList());
    cluster.listNodes().forEach(node -> node.setDiskLatency(Duration.ofMillis(400)));

    for (int round = 0; round < 200; round++) {
      writers.forEach(writer -> writer.appendRecord(20_000));
      runMillis(1);
      assertThat(cluster.listNodes())
          .allMatch(node -> node.getGauges().journalBacklogBytes() < 16 << 20);
    }

    assertThat(countPath(RarePath.APPEND_BACKPRESSURE)).isPositive();
    assertThat(client.getMetrics().pendingBytes()).isLessThanOrEqualTo(32 << 20);
    waitUntil(() -> writers.stream().allMatch(writer -> writer.getPendingCount() == 0));
    assertThat(writers).noneMatch(SimulatedWriter::isTerminated);
  }

  @RepeatedTest(1)
  void logsOfAllPartitionsShareCongestedConnections() {
    startCluster(createLargeSettings(1).withPartitionCount(2));
    SimulatedClient client =
        cluster.startClient(ZONE_A, builder -> builder.setPlacementPolicy(PlacementPolicy.HASH));
    List<SimulatedWriter> writers =
        openAll(
            client,
            IntStream.range(0, 512)
                .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
                .toList());
    cluster.listNodes().forEach(node -> node.setDiskLatency(Duration.ofMillis(100)));

    for (int round = 0; round < 500; round++) {
      writers.forEach(writer -> writer.appendRecord(2000));
      runMillis(10);
    }

    LongSummaryStatistics commitCounts =
        writers.stream().mapToLong(SimulatedWriter::getCommittedEndSequence).summaryStatistics();
    assertThat(countPath(RarePath.APPEND_BACKPRESSURE)).isPositive();
    assertThat(commitCounts.getMin()).isGreaterThan(commitCounts.getMax() / 3);
    // The pending records exceed the nodes' remaining capacity.
    killClient(client);
  }

  @RepeatedTest(SEED_COUNT)
  void destroyedNodeIsReplacedAndRepairedWithoutDelayingAnAppend() {
    startCluster(createLargeSettings(2));
    SimulatedWriter writer = openWriter();
    AppendHistory first = commitRecords(writer, 2000).getFirst();
    SimulatedNode spare = getSpare(ZONE_B);
    getVoter(ZONE_B).retire();
    getVoter(ZONE_B).losePower();

    for (int round = 0; round < 3000 && !storesRecord(spare, first); round++) {
      assertThat(measureDuration(() -> commitRecords(writer, 1))).isLessThan(Duration.ofMillis(15));
      runMillis(10);
    }

    assertThat(storesRecord(spare, first)).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void fullClusterRecoversATailThatIsLargerThanItsReserve() {
    startCluster(createSettings(1).withStore(StoreSettings.createDefault(256 << 10)));
    SimulatedWriter writer = openWriter();
    SimulatedClient fillingClient = startClient();
    SimulatedWriter fillingWriter =
        openAll(fillingClient, List.of(cluster.getOracle().getLog("filler"))).getFirst();
    // Only zone 0 stores the tail, and only zones 1 and 2 are full.
    Runnable resumeRepair = suspendRepair();
    var _ = disconnect(writer.getClient(), 1, 2);
    var _ = disconnect(fillingClient, 0);
    Runnable resumeRelays = dropMessages(matchType(MessageType.RELAY));
    for (int count = 0; count < 2; count++) {
      writer.appendRecord(40_000);
    }
    while (!getVoter(1).getStore().isReserveExhausted()) {
      fillingWriter.appendRecord(110_000);
      runMillis(100);
    }
    killClient(writer.getClient());
    Runnable reconnectZone = isolateZone(2);

    SimulatedWriter successor = openWriter();

    assertThat(successor.getSettledEndSequence()).isEqualTo(2);
    List.of(resumeRepair, resumeRelays, reconnectZone).forEach(Runnable::run);
    waitForValue(successor.truncateLog(2));
    waitForValue(fillingWriter.truncateLog(2));
    commitRecords(successor, 10);
  }

  @RepeatedTest(SEED_COUNT)
  void fullClusterRestartsTakesOverTruncatesAndResumes() {
    startCluster(createSettings(1).withStore(StoreSettings.createDefault(256 << 10)));
    SimulatedWriter writer = openWriter();
    for (int round = 0; round < 2000 && countPath(RarePath.APPEND_STORAGE_FULL) == 0; round++) {
      writer.appendRecord(500);
      runMillis(10);
    }
    assertThat(countPath(RarePath.APPEND_STORAGE_FULL)).isPositive();
    killClient(writer.getClient());
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);

    SimulatedWriter successor = openWriter();
    waitForValue(successor.truncateLog(successor.getSettledEndSequence() - 10));

    commitRecords(successor, 10);
  }
}

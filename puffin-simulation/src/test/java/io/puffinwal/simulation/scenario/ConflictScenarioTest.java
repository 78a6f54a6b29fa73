package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.JoinRead;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.ReplicaSummary;
import io.puffinwal.protocol.message.Synchronize;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;

/**
 * Replicas that contradict each other (R22). No tolerated fault produces them, so the tests replace
 * the content of a peer's message.
 */
class ConflictScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void secondOwnerOfAnEpochStopsThePartitionUntilAnOperatorDecides() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    QuorumLogId id =
        cluster
            .getState()
            .getMetadataLogId(commitRecords(writer, 3).getFirst().getSegmentId().name());
    byte[] payload =
        MetadataEntryCodec.encode(MetadataEntry.NONE.startEpoch(1, /* ownerId= */ 2, 0, 0));
    byte[] entry = ByteBufUtil.getBytes(RecordBatch.create(id, 0, List.of(payload)).data());

    deliverPeerStates(id, createCommittedState(new Position(1, 1), entry));
    waitUntil(() -> getMembership().hasConflict());
    cluster.listNodes().forEach(SimulatedNode::crash);
    cluster.listNodes().forEach(SimulatedNode::start);
    sendRecords(writer, 1);
    runMillis(10_000);

    assertThat(writer.getPendingCount()).isEqualTo(1);
    assertThat(cluster.getOperator().findHealthProblem()).contains("CONFLICT");

    trustDisks("a0");
    assertThat(getMembership().hasConflict()).isTrue();
    assertThat(cluster.listNodes()).allMatch(node -> node.listKeptCopies().isEmpty());
    trustDisks("a0", "b0");
    waitUntil(() -> writer.getPendingCount() == 0 && cluster.hasAllVoters());
    assertThat(cluster.listNodes()).allMatch(node -> node.listKeptCopies().size() == 1);
    assertThat(replayLog()).isEqualTo(4);
  }

  @RepeatedTest(SEED_COUNT)
  void recoveryThatOmitsCommittedRecordsStopsThePartition() {
    expectsProgress = false;
    startCluster(1);
    QuorumLogId id = commitRecords(openWriter(), 3).getFirst().getSegmentId();
    runMillis(300);

    deliverPeerStates(id, createCommittedState(new Position(2, 2), new byte[0]));

    waitUntil(() -> getMembership().hasConflict());
    assertThat(getMembership().countVoters()).isZero();
  }

  /** R15: one history leaves a stale entry beside committed records that the later one omits. */
  @RepeatedTest(SEED_COUNT)
  void committedRemainsOfADeletedSegmentAreNoConflict() {
    // No voter of the segment has the metadata log, in which it would find the segment deleted.
    startCluster(createSettings(2).withPartitionCount(2));
    int metadataPartition = 1;
    log =
        IntStream.range(0, 100)
            .mapToObj(index -> "ledger" + index)
            .filter(
                name ->
                    cluster.getState().getMetadataLogId(LogName.of(name)).partition()
                        == metadataPartition)
            .findFirst()
            .map(cluster.getOracle()::getLog)
            .orElseThrow();
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 1);
    writer.rollSegment(0);
    runMillis(300);
    disconnect(writer.getClient(), ZONE_A, ZONE_B);
    Runnable resumeRepair = suspendRepair();
    AppendHistory append = sendRecords(writer, 1).getFirst();
    waitUntil(() -> storesRecord(getVoter(ZONE_C), append));
    runMillis(50);
    killClient(writer.getClient());
    Runnable reconnectZone = isolateZone(ZONE_C);
    resumeRepair.run();
    openWriter();
    openWriter();
    runMillis(1000);
    List<SimulatedNode> others = List.of(getVoter(ZONE_A), getVoter(ZONE_B));
    waitUntil(() -> others.stream().allMatch(node -> findReplica(node, append) == null));

    // Zone C first joins the segment's partition, and no node finds the orphan in its metadata log.
    Runnable allowJoin =
        dropMessages(
            delivery ->
                delivery.message() instanceof JoinRead read
                    && read.partition() == metadataPartition);
    Runnable allowCollection =
        dropMessages(
            matchType(MessageType.GET_STATUS)
                .and(delivery -> !delivery.isSegmentRequest())
                .and(delivery -> delivery.sender().getHost().isStorageNode()));
    reconnectZone.run();
    waitUntil(() -> findReplica(getVoter(ZONE_C), append).getState().commit().end() == 1);
    allowJoin.run();
    runMillis(15_000);
    allowCollection.run();

    assertThat(cluster.getState().partitions()).noneMatch(Membership::hasConflict);
    assertThat(replayLog()).isEqualTo(1);
  }

  private Membership getMembership() {
    return cluster.getState().getMembership(0);
  }

  private static ReplicaState createCommittedState(Position position, byte[] entry) {
    return new ReplicaState(
        position.epoch(), ReplicaState.NO_OWNER, position, position, 0, false, entry);
  }

  private void deliverPeerStates(QuorumLogId id, ReplicaState... states) {
    Synchronize message =
        new Synchronize(
            0, 0, Stream.of(states).map(state -> new ReplicaSummary(id, state)).toList());
    List<Runnable> replays = new ArrayList<>();
    Runnable stopDropping =
        dropMessages(
            matchType(MessageType.COMPARE_DIGESTS)
                .and(delivery -> replays.add(delivery.captureReplay(message))));
    // Idle voters send each other nothing.
    startClient().openWriter(cluster.getOracle().getLog("other"), 0);
    waitUntil(() -> !replays.isEmpty());
    stopDropping.run();
    replays.getFirst().run();
  }

  private void trustDisks(String... nodeIds) {
    SimulatedProcess process = cluster.createProcess(new Host("admin", ZONE_A, false));
    AdminClient admin =
        new AdminClient(
            process,
            network.createEndpoint(process),
            cluster.getState().nodes().values().stream().map(NodeInfo::address).toList());
    // Like the command, it repeats a request whose node has restarted before its response.
    List<Boolean> results = new ArrayList<>();
    while (!results.contains(true)) {
      int attemptCount = results.size();
      assertThat(attemptCount).isLessThan(20);
      admin.trustDisks(
          new TrustDisks(List.of(nodeIds), List.of(), List.of(), false),
          _ -> results.add(true),
          _ -> results.add(false));
      waitUntil(() -> results.size() > attemptCount);
      runMillis(500);
    }
    admin.close();
  }
}

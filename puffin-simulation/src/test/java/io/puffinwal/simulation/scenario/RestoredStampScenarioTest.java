package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.TombstoneStamps;
import io.puffinwal.protocol.cluster.TombstoneGenerations;
import io.puffinwal.protocol.message.BindSlots;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Synchronize;
import io.puffinwal.protocol.message.SynchronizeResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/**
 * R15: a lagging node reads an old backup of the metadata store after a deletion, and no rebuild
 * replaces its stamp in time.
 */
class RestoredStampScenarioTest extends Scenario {
  private static final Duration GENERATION_INTERVAL = Duration.ofSeconds(20);

  @RepeatedTest(SEED_COUNT)
  void tombstoneOutlastsALeaseFromTheOtherVoters() {
    startCluster(createSettings(1).withTombstoneGenerationInterval(GENERATION_INTERVAL));

    checkTombstonesAcrossRestores(List.of(getVoter(ZONE_B)));
  }

  /** All voters of the segment lag, and none of them votes on the metadata log. */
  @RepeatedTest(SEED_COUNT)
  void tombstoneOutlastsALeaseFromTheMetadataLog() {
    startCluster(
        createSettings(3)
            .withPartitionCount(2)
            .withTombstoneGenerationInterval(GENERATION_INTERVAL));
    log =
        IntStream.range(0, 100)
            .mapToObj(index -> "ledger" + index)
            .filter(name -> cluster.getState().getMetadataLogId(LogName.of(name)).partition() == 1)
            .findFirst()
            .map(cluster.getOracle()::getLog)
            .orElseThrow();

    checkTombstonesAcrossRestores(List.of(getVoter(ZONE_A), getVoter(ZONE_B), getVoter(ZONE_C)));
  }

  /** The voters know the latest generation only from a peer's message, and then restart. */
  @RepeatedTest(SEED_COUNT)
  void restartedVotersHaveConfirmedNoGenerationThatTheyHaveLost() {
    startCluster(createSettings(2).withTombstoneGenerationInterval(GENERATION_INTERVAL));
    List<SimulatedNode> voters = List.of(getVoter(ZONE_A), getVoter(ZONE_B), getVoter(ZONE_C));
    List<Host> voterHosts = voters.stream().map(SimulatedNode::getHost).toList();
    Predicate<Host> isSpare = host -> host.isStorageNode() && !voterHosts.contains(host);
    Runnable endVoterOutage = cluster.getMetadata().addOutage(voterHosts::contains);
    Runnable allowPeerStates = dropMessages(matchType(MessageType.NODE_METADATA));
    var backup = cluster.getMetadata().copyValues();
    raiseTombstoneGeneration(1);
    long lostGeneration = cluster.getState().tombstoneGeneration();
    cluster.getMetadata().addOutage(isSpare);
    voters.forEach(voter -> sendPeerGeneration(voter, lostGeneration));
    // The client obtains that generation from a spare.
    Runnable connectClient =
        network.addPartition(
            (source, destination) -> !source.isStorageNode() && voterHosts.contains(destination));
    Operation<SimulatedWriter> open = startClient().openWriter(log, 0);
    runMillis(3000);
    connectClient.run();
    SimulatedWriter pausedWriter = waitForValue(open);
    List<Long> leaseGenerations = new ArrayList<>();
    Runnable stopRecording =
        dropMessages(
            delivery -> {
              if (delivery.message() instanceof BindSlots request) {
                leaseGenerations.add(request.bindings().getFirst().confirmedTombstoneGeneration());
              }
              return false;
            });
    AppendHistory append = commitRecords(pausedWriter, 1).getFirst();
    stopRecording.run();
    pausedWriter.getClient().getProcess().pause();
    SimulatedWriter successor = openWriter();
    commitRecords(successor, 1);
    waitForValue(successor.truncateLog(successor.getCommittedEndSequence()));
    waitUntil(
        () -> voters.stream().allMatch(node -> findReplica(node, append).getState().isDeleted()));

    network.addPartition(
        (source, destination) -> isSpare.test(source) != isSpare.test(destination));
    voters.forEach(SimulatedNode::crash);
    cluster.replaceMetadata(backup);
    endVoterOutage.run();
    voters.forEach(SimulatedNode::start);
    // R21: the spares are the zone witnesses of this restart.
    runMillis(1000);
    List<String> voterIds = voters.stream().map(SimulatedNode::getId).toList();
    List<String> spareIds =
        cluster.getState().nodes().keySet().stream().filter(id -> !voterIds.contains(id)).toList();
    var statement = new TrustDisks(voterIds, spareIds, List.of(), false);
    cluster.getOperator().createAdminClient().trustDisks(statement, _ -> {}, _ -> {});
    waitUntil(() -> cluster.getState().tombstoneGeneration() > lostGeneration);
    waitUntil(() -> voters.stream().anyMatch(node -> findReplica(node, append) == null));

    // The oracle checks no expiry while the history is forked.
    long expiryGeneration = cluster.getState().tombstoneGeneration();
    assertThat(leaseGenerations)
        .isNotEmpty()
        .allMatch(lease -> TombstoneGenerations.isExpired(lease, expiryGeneration));
    allowPeerStates.run();
    cluster.startMetadataRebuilds();
  }

  /** After a restart on a restored store, the joiner decodes stamps with its stored generation. */
  @RepeatedTest(SEED_COUNT)
  void joinerStoresNoStampThatItWouldDecodeAsALowerOne() {
    startCluster(createSettings(1).withTombstoneGenerationInterval(GENERATION_INTERVAL));
    SimulatedNode joiner = getVoter(ZONE_C);
    joiner.crash();
    waitForCommitSet(ZONE_A, ZONE_B);
    Runnable allowJoin =
        dropMessages(
            matchType(MessageType.JOIN_READ)
                .and(delivery -> delivery.sender().getHost().equals(joiner.getHost())));
    joiner.start();
    runMillis(2000);
    cluster.getMetadata().addOutage(joiner.getHost()::equals);
    dropMessages(matchType(MessageType.NODE_METADATA));
    raiseTombstoneGeneration(70);
    long deletionGeneration = cluster.getState().tombstoneGeneration();
    SimulatedWriter writer = openWriter();
    AppendHistory append = commitRecords(writer, 1).getFirst();
    waitForValue(writer.deleteLog());
    runMillis(100);
    raiseTombstoneGeneration(1);
    runMillis(1000);
    assertThat(findReplica(getVoter(ZONE_A), append).getState())
        .isEqualTo(TombstoneStamps.createTombstone(deletionGeneration + 1));

    allowJoin.run();
    waitUntil(() -> findReplica(joiner, append) != null);

    long storedGeneration = joiner.getGauges().clusterState().tombstoneGeneration();
    assertThat(storedGeneration).isLessThanOrEqualTo(deletionGeneration - 70);
    ReplicaState tombstone = findReplica(joiner, append).getState();
    assertThat(TombstoneStamps.findStamp(tombstone, storedGeneration).orElse(Long.MAX_VALUE))
        .isGreaterThanOrEqualTo(deletionGeneration);
  }

  /** Sends the message by which a voter of a shared partition reports its generation. */
  private void sendPeerGeneration(SimulatedNode node, long tombstoneGeneration) {
    SimulatedProcess process = cluster.createProcess(new Host("peer", ZONE_A, false));
    var nodes =
        new NodePool(
            process, network.createEndpoint(process), cluster.getState(), new ChannelListener() {});
    var response = new AtomicReference<Message>();
    nodes
        .getChannel(node.getId(), TrafficClass.BULK)
        .request(new Synchronize(0, tombstoneGeneration, List.of()), TIMEOUT, response::set);
    waitUntil(() -> response.get() instanceof SynchronizeResponse);
    nodes.close();
  }

  /** Deletes a segment in partition 0, of which {@code laggingNodes} are voters. */
  private void checkTombstonesAcrossRestores(List<SimulatedNode> laggingNodes) {
    SimulatedWriter pausedWriter = openWriter();
    List<Host> laggingHosts = laggingNodes.stream().map(SimulatedNode::getHost).toList();
    commitRecords(pausedWriter, 1);
    Runnable endNodeOutage = cluster.getMetadata().addOutage(laggingHosts::contains);
    Runnable allowPeerStates = dropMessages(matchType(MessageType.NODE_METADATA));
    Runnable resumeRepair = suspendRepair();
    raiseTombstoneGeneration(1);
    var oldBackup = cluster.getMetadata().copyValues();
    raiseTombstoneGeneration(2);
    Runnable endPeerOutage = cluster.getMetadata().addOutage(host -> !laggingHosts.contains(host));
    var latestBackup = cluster.getMetadata().copyValues();
    pausedWriter.rollSegment(0);
    runMillis(100);
    AppendHistory append = commitRecords(pausedWriter, 1).getFirst();
    assertThat(append.getSegmentId().partition()).isZero();
    pausedWriter.getClient().getProcess().pause();
    // A client's deletion carries no tombstone generation.
    SimulatedWriter successor = openWriter();
    commitRecords(successor, 1);
    waitForValue(successor.truncateLog(successor.getCommittedEndSequence()));
    Predicate<SimulatedNode> hasTombstone =
        node -> findReplica(node, append).getState().isDeleted();
    waitUntil(() -> laggingNodes.stream().allMatch(hasTombstone));

    cluster.replaceMetadata(oldBackup);
    endNodeOutage.run();
    runMillis(2500);
    cluster.replaceMetadata(latestBackup);
    allowPeerStates.run();
    resumeRepair.run();
    runMillis(12_000);

    assertThat(cluster.getOracle().getRebuiltVersion()).isZero();
    assertThat(laggingNodes).allMatch(hasTombstone);
    endPeerOutage.run();
    pausedWriter.getClient().getProcess().resume();
    AppendHistory lateAppend = pausedWriter.appendRecord(100);
    waitUntil(() -> pausedWriter.getPendingCount() == 0);
    assertThat(lateAppend == null || !lateAppend.isAcknowledged()).isTrue();
  }

  /** Does not wait for the controller, which would first remove a voter that has no session. */
  private void raiseTombstoneGeneration(int count) {
    cluster.changeState(
        state -> state.withTombstoneGeneration(state.tombstoneGeneration() + count));
    runMillis(100);
  }
}

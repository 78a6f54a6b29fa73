package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** The metadata store is restored to before a state that one isolated node has stored (R23). */
@Tag("slow")
class MetadataRestoreScenarioTest extends Scenario {
  private static final int RECORD_COUNT = 3;

  @RepeatedTest(SEED_COUNT)
  void joinKnownOnlyToTheJoinerLosesNoRecord() {
    startCluster(2);
    suspendRepair();
    SimulatedNode formerVoter = getVoter(ZONE_C);
    SimulatedNode joiner = getSpare(ZONE_C);
    Host zoneAHost = getVoter(ZONE_A).getHost();
    HeldMessages pages = holdMessages(matchType(MessageType.REPLICA_PAGE));
    cluster.moveVoter(0, joiner);
    waitUntil(() -> pages.getCount() == 3);
    Runnable restoreMetadata = restrictNewStatesTo(joiner);
    pages.release();
    assertThat(getVoter(ZONE_C)).isSameAs(joiner);
    SimulatedWriter writer = openWriterThrough(joiner);
    long acknowledgedCount = appendWithoutZone(writer, ZONE_B);

    Runnable allowZoneAPages =
        dropMessages(
            matchType(MessageType.REPLICA_PAGE)
                .and(delivery -> delivery.sender().getHost().equals(zoneAHost)));
    restoreMetadata.run();
    // The joiner's pending set may have been installed, so zones B and C are not sufficient.
    runMillis(10_000);
    assertThat(cluster.getOracle().listHeadStates().getFirst().getMembership(0).countVoters())
        .isEqualTo(2);
    allowZoneAPages.run();
    waitForStoredVoter(formerVoter);

    assertThat(openWithoutZone(ZONE_A).getSettledEndSequence())
        .isGreaterThanOrEqualTo(acknowledgedCount);
  }

  /** The lost generation would admit a replaced voter together with a source of its successor. */
  @RepeatedTest(SEED_COUNT)
  void generationKnownOnlyToANonMemberLosesNoRecord() {
    startCluster(2);
    replaceVoterAfterLostGeneration(getSpare(ZONE_C));
  }

  /** Nodes of two zones confirm the lost generation, so the client receives it. */
  @RepeatedTest(SEED_COUNT)
  void generationConfirmedByNonMembersLosesNoRecord() {
    startCluster(2);
    replaceVoterAfterLostGeneration(getSpare(ZONE_B), getSpare(ZONE_C));
  }

  private void replaceVoterAfterLostGeneration(SimulatedNode... nonMembers) {
    suspendRepair();
    SimulatedNode replacedVoter = getVoter(ZONE_A);
    SimulatedNode substitute = getSpare(ZONE_A);
    Runnable restoreMetadata = restrictNewStatesTo(nonMembers);
    cluster.changeState(
        state -> state.withPartitions(List.of(state.getMembership(0).withGeneration(100))));
    SimulatedWriter writer = openWriterThrough(nonMembers[0]);
    dropMessages(matchReceiver(writer.getClient()).and(matchType(MessageType.STATE_NOTICE)));

    restoreMetadata.run();
    isolateFromPeers(replacedVoter);
    cluster.getMetadata().addOutage(replacedVoter.getHost()::equals);
    waitForStoredVoter(substitute);
    long acknowledgedCount = appendWithoutZone(writer, ZONE_C);

    assertThat(openWithoutZone(ZONE_B).getSettledEndSequence())
        .isGreaterThanOrEqualTo(acknowledgedCount);
  }

  /**
   * A lagging node accepts the restored store, whose tombstone generation precedes the deletion.
   */
  @RepeatedTest(SEED_COUNT)
  void tombstoneStampedFromARestoredStoreDoesNotExpire() {
    startCluster(1);
    SimulatedNode node = getVoter(ZONE_B);
    SimulatedWriter writer = openWriter();
    AppendHistory append = commitRecords(writer, 1).getFirst();
    Runnable endNodeOutage = cluster.getMetadata().addOutage(node.getHost()::equals);
    dropMessages(matchType(MessageType.NODE_METADATA));
    raiseTombstoneGeneration(1);
    var backup = cluster.getMetadata().copyValues();
    raiseTombstoneGeneration(2);
    cluster.getMetadata().addOutage(host -> !host.equals(node.getHost()));
    // Anti-entropy delivers the tombstone, together with the peers' tombstone generation.
    disconnect(writer.getClient(), ZONE_B);
    waitForValue(writer.deleteLog());
    waitUntil(() -> findReplica(node, append).getState().isDeleted());

    cluster.restoreMetadata(backup);
    endNodeOutage.run();
    runMillis(10_000);

    assertThat(findReplica(node, append).getState().isDeleted()).isTrue();
  }

  /** Does not wait for the controller, which would first remove a voter that has no session. */
  private void raiseTombstoneGeneration(int count) {
    cluster.changeState(
        state -> state.withTombstoneGeneration(state.tombstoneGeneration() + count));
    runMillis(100);
  }

  /** Returns a task that restores the present content, which {@code nodes} then cannot read. */
  private Runnable restrictNewStatesTo(SimulatedNode... nodes) {
    List<Host> hosts = Stream.of(nodes).map(SimulatedNode::getHost).toList();
    var backup = cluster.getMetadata().copyValues();
    Runnable endOutage = cluster.getMetadata().addOutage(host -> !hosts.contains(host));
    isolateFromPeers(nodes);
    return () -> {
      cluster.getMetadata().addOutage(hosts::contains);
      cluster.restoreMetadata(backup);
      endOutage.run();
    };
  }

  /** Only clients still reach {@code nodes}, which also reach each other. */
  private void isolateFromPeers(SimulatedNode... nodes) {
    List<Host> hosts = Stream.of(nodes).map(SimulatedNode::getHost).toList();
    network.addPartition(
        (source, destination) ->
            hosts.contains(source) != hosts.contains(destination)
                && !isClient(source)
                && !isClient(destination));
  }

  private boolean isClient(Host host) {
    return cluster.listClients().stream()
        .anyMatch(client -> client.getProcess().getHost().equals(host));
  }

  /** Opens the log from a new client that prefers the cluster state of {@code node}. */
  private SimulatedWriter openWriterThrough(SimulatedNode node) {
    runMillis(20);
    SimulatedClient client = startClient();
    Runnable allowOtherNodes =
        dropMessages(
            matchType(MessageType.CLUSTER_STATE_RESPONSE)
                .and(matchReceiver(client))
                .and(delivery -> delivery.sender() != node.getProcess()));
    Operation<SimulatedWriter> open = client.openWriter(log, 0);
    runMillis(50);
    allowOtherNodes.run();
    return waitForValue(open);
  }

  /** Returns the number of records that were acknowledged before the writer was killed. */
  private long appendWithoutZone(SimulatedWriter writer, int zoneIndex) {
    disconnect(writer.getClient(), zoneIndex);
    List<AppendHistory> appends = sendRecords(writer, RECORD_COUNT);
    runMillis(50);
    killClient(writer.getClient());
    return appends.stream().filter(AppendHistory::isAcknowledged).count();
  }

  private SimulatedWriter openWithoutZone(int zoneIndex) {
    SimulatedClient client = startClient();
    disconnect(client, zoneIndex);
    return waitForValue(client.openWriter(log, 0));
  }

  private void waitForStoredVoter(SimulatedNode node) {
    waitUntil(
        () ->
            cluster.getOracle().listHeadStates().getFirst().getMembership(0).members().stream()
                .anyMatch(member -> member.isVoter() && member.nodeId().equals(node.getId())));
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.NetworkProfile;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Where writers place their segments, and when they move them. */
@Tag("slow")
class AffinityScenarioTest extends AffinityScenario {
  @RepeatedTest(1)
  void hundredWritersUseOneNodePerZoneAndSpreadOver36Nodes() {
    startWriters(12, 100, 1024, PlacementPolicy.AFFINITY);
    runMillis(4000);

    assertThat(countRolls()).isLessThan(200 * LOGS_PER_CLIENT);
    assertThat(observeNodesByClient().values()).allMatch(nodeIds -> nodeIds.size() == 3);
    assertThat(countClientsByNode().values()).hasSize(36).allMatch(count -> count <= 10);
  }

  @RepeatedTest(1)
  void hundredWritersSettleAlthoughTheirPollsOverlap() {
    networkProfile = new NetworkProfile(25_000_000, 100_000, 1 << 20, 0, 0, 0, 0, 0, 0);
    startWriters(12, 100, 1024, PlacementPolicy.AFFINITY);
    runMillis(20_000);
    long rollCount = countRolls();
    runMillis(10_000);

    assertThat(countRolls() - rollCount).isLessThan(10 * LOGS_PER_CLIENT);
    assertThat(countClientsByNode().values()).hasSize(36).allMatch(count -> count <= 10);
  }

  @RepeatedTest(SEED_COUNT)
  void fourWritersUseAll9NodesAndThenStay() {
    long rollCount = startAndWarmUpWriters(3, 4, 256);
    runMillis(20_000);

    assertThat(countClientsByNode().values()).hasSize(9).allMatch(count -> count <= 2);
    assertThat(countRolls()).isEqualTo(rollCount);
  }

  /** A client that opens thousands of logs does not read the responses to its polls in time. */
  @RepeatedTest(SEED_COUNT)
  void missedPollsAreNoOutageThatPostponesBalancing() {
    startWriters(3, 0, 256, PlacementPolicy.AFFINITY);
    Runnable allowLoads = dropMessages(matchType(MessageType.NODE_LOAD));
    addWriters(9, PlacementPolicy.AFFINITY);
    runMillis(1000);

    allowLoads.run();
    runMillis(15_000);

    assertThat(countClientsByNode().values()).hasSize(9).allMatch(count -> count == 3);
  }

  @RepeatedTest(1)
  void hashPlacementUsesManyNodesAndNeverRolls() {
    startWriters(3, 4, 256, PlacementPolicy.HASH);
    runMillis(5000);

    assertThat(observeNodesByClient().values()).allMatch(nodeIds -> nodeIds.size() > 3);
    assertThat(countRolls()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void writerLeavesANodeThatOnlyItSeesAsSlow() {
    startWriters(3, 1, 64, PlacementPolicy.AFFINITY);
    SimulatedNode node = findUsedNode();
    dropMessages(
        matchType(MessageType.APPEND_RESPONSE)
            .and(delivery -> delivery.sender() == node.getProcess()));

    waitUntil(() -> countRolls() == LOGS_PER_CLIENT);

    assertThat(countClientsByNode()).hasSize(3).doesNotContainKey(node.getId());
  }

  @RepeatedTest(SEED_COUNT)
  void shortStallsMoveNothing() {
    startWriters(3, 1, 64, PlacementPolicy.AFFINITY);
    SimulatedNode node = findUsedNode();

    for (int round = 0; round < 10; round++) {
      node.getProcess().pause();
      runMillis(300);
      node.getProcess().resume();
      runMillis(1000);
    }

    assertThat(countRolls()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void zoneOutageMovesNothing() {
    long rollCount = startAndWarmUpWriters(3, 4, 256);

    isolateZone(ZONE_C);
    runMillis(20_000);

    assertThat(countRolls()).isEqualTo(rollCount);
    assertThat(clients).allMatch(client -> client.getMetrics().pendingBytes() < 1000);
  }

  @RepeatedTest(SEED_COUNT)
  void zoneThatReturnsNodeByNodeMovesNothing() {
    startWriters(3, 1, 64, PlacementPolicy.AFFINITY);
    SimulatedNode usedNode = findUsedNode();
    List<SimulatedNode> zoneNodes =
        cluster.listNodes().stream().filter(node -> node.getHost().zoneIndex() == ZONE_C).toList();
    zoneNodes.forEach(SimulatedNode::crash);
    runMillis(15_000);

    zoneNodes.stream().filter(node -> node != usedNode).forEach(SimulatedNode::start);
    runMillis(3000);
    usedNode.start();
    runMillis(30_000);

    assertThat(countRolls()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void nodeRestartMovesNothing() {
    startWriters(3, 1, 64, PlacementPolicy.AFFINITY);
    SimulatedNode node = findUsedNode();

    node.shutDown(() -> {});
    runMillis(6000);
    node.start();
    runMillis(30_000);

    assertThat(countRolls()).isZero();
    assertThat(countClientsByNode()).hasSize(3).containsKey(node.getId());
  }

  /**
   * A real node needs CPU time for the barriers and joins of another node's restart. That makes its
   * acknowledgements 12 to 75 ms late for a moment, while no voter is spare.
   */
  @RepeatedTest(SEED_COUNT)
  void rollingRestartThatDelaysOtherVotersMovesNothing() {
    long rollCount = startAndWarmUpWriters(2, 6, 64);

    for (SimulatedNode node : cluster.listNodes()) {
      AtomicLong delayMillis = new AtomicLong(40);
      delayAppendResponses(getVoter((node.getHost().zoneIndex() + 1) % 3), delayMillis::get);
      node.shutDown(() -> {});
      runMillis(1500);
      delayMillis.set(0);
      runMillis(4000);
      node.start();
      waitUntil(cluster::hasAllVoters);
      runMillis(25_000);
    }

    assertThat(countRolls()).isEqualTo(rollCount);
  }

  @RepeatedTest(SEED_COUNT)
  void writerLeavesAStalledVoterWhileAnotherOneRestarts() {
    startAndWarmUpWriters(2, 1, 64);
    List<SimulatedNode> nodes =
        countClientsByNode().keySet().stream().sorted().map(cluster::getNode).toList();
    nodes.getFirst().shutDown(() -> {});
    runMillis(1000);

    delayAppendResponses(nodes.getLast(), () -> 400);
    runMillis(3000);

    assertThat(countClientsByNode()).doesNotContainKey(nodes.getLast().getId());
  }

  @RepeatedTest(SEED_COUNT)
  void writerRegainsThreeVotersIfAStoppedNodeStaysDown() {
    startWriters(3, 1, 64, PlacementPolicy.AFFINITY);
    SimulatedNode node = findUsedNode();

    node.shutDown(() -> {});
    runMillis(13_000);

    assertThat(countClientsByNode()).hasSize(3).doesNotContainKey(node.getId());
  }

  @RepeatedTest(1)
  void loneWriterLeavesNodesBeforeTheyAreFull() {
    startWriters(3, 1, 64, PlacementPolicy.AFFINITY);
    SimulatedWriter writer = clients.getFirst().listWriters().getFirst();

    // 80 MB exceeds one node's capacity.
    for (int count = 0; count < 800; count++) {
      assertThat(writer.appendRecord(100_000)).isNotNull();
      runMillis(25);
    }

    assertThat(cluster.listNodes()).noneMatch(node -> node.getStore().isFull());
    assertThat(cluster.getState().partitions())
        .allMatch(membership -> membership.formerNodeIds().isEmpty());
  }
}

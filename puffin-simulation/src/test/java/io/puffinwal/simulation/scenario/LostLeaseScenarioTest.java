package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** R15: voters that know a writer's lease are rolled back with the metadata store. */
class LostLeaseScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void leaseOfALostHistoryLetsNoPausedWriterCommit() {
    startCluster(createSettings(1).withTombstoneGenerationInterval(Duration.ofSeconds(1)));
    SimulatedNode nodeA = getVoter(ZONE_A);
    SimulatedNode nodeB = getVoter(ZONE_B);
    SimulatedNode nodeC = getVoter(ZONE_C);
    nodeC.losePower();
    waitUntil(() -> !cluster.getState().getMembership(0).isInCommitSet(ZONE_C));
    runMillis(50);
    Runnable endOutage = cluster.getMetadata().addOutage(nodeA.getHost()::equals);
    Runnable reconnectZoneA =
        dropMessages(
            delivery ->
                delivery.sender().getHost().isStorageNode()
                    && delivery.receiver().getHost().isStorageNode()
                    && delivery.sender().getHost().equals(nodeA.getHost())
                        != delivery.receiver().getHost().equals(nodeA.getHost()));
    var snapshot = nodeB.getDisk().createSnapshot();
    var backup = cluster.getMetadata().copyValues();
    nodeC.start();
    long lastGeneration = cluster.getState().tombstoneGeneration() + 50;
    waitUntil(() -> cluster.getState().tombstoneGeneration() >= lastGeneration);
    SimulatedClient client =
        cluster.startClient(ZONE_B, builder -> builder.setOperationTimeout(TIMEOUT));
    SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
    AppendHistory deleted = sendRecords(writer, 1).getFirst();
    runMillis(200);
    client.getProcess().pause();
    long lostVersion = cluster.getState().version();
    nodeC.losePower();
    nodeB.losePower();
    network.resetConnections(end -> end.getProcess() == nodeA.getProcess());
    nodeB.rollBackDisk(snapshot);
    cluster.restoreMetadata(backup);
    reconnectZoneA.run();
    endOutage.run();
    nodeB.start();
    waitUntil(() -> getMember(ZONE_B).isVoter() && getVoter(ZONE_B).isReady());

    SimulatedWriter successor = openWriter();
    commitRecords(successor, 2);
    waitForValue(successor.truncateLog(successor.getCommittedEndSequence()));
    waitUntil(() -> findReplica(nodeA, deleted) == null && findReplica(nodeB, deleted) == null);
    // The client counts votes only once the new history has reached its version.
    while (cluster.getState().version() <= lostVersion) {
      nodeB.losePower();
      nodeB.start();
      waitUntil(nodeB::isReady);
    }
    client.getProcess().resume();
    AppendHistory stale = sendRecords(writer, 1).getFirst();
    runMillis(60_000);

    assertThat(stale.isAcknowledged()).isFalse();
    nodeC.start();
  }

  @RepeatedTest(SEED_COUNT)
  void writerCommitsAfterARollbackToTheFirstGeneration() {
    startCluster(createSettings(1).withTombstoneGenerationInterval(Duration.ofSeconds(20)));
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 1);
    runMillis(1_000);
    List<SimulatedNode> nodes = List.of(getVoter(ZONE_A), getVoter(ZONE_B), getVoter(ZONE_C));
    var snapshots = nodes.stream().map(node -> node.getDisk().createSnapshot()).toList();
    var backup = cluster.getMetadata().copyValues();
    assertThat(cluster.getState().tombstoneGeneration()).isZero();
    waitUntil(() -> cluster.getState().tombstoneGeneration() == 1);
    runMillis(2_000);
    long lostVersion = cluster.getState().version();
    nodes.forEach(SimulatedNode::losePower);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).rollBackDisk(snapshots.get(index));
    }
    cluster.restoreMetadata(backup);
    nodes.forEach(SimulatedNode::start);
    waitUntil(() -> nodes.stream().allMatch(SimulatedNode::isReady));
    while (cluster.getState().version() <= lostVersion) {
      nodes.getFirst().losePower();
      nodes.getFirst().start();
      waitUntil(nodes.getFirst()::isReady);
    }
    runMillis(2_000);

    assertThat(cluster.getState().tombstoneGeneration()).isZero();
    assertThat(commitRecords(writer, 1).getFirst().isAcknowledged()).isTrue();
  }
}

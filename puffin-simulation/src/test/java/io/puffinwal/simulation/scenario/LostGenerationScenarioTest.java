package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;

/** R15: a client may know tombstone generations that the metadata store has lost unnoticed. */
class LostGenerationScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void generationOfALostHistoryLetsNoClientRecreateADeletedSegment() {
    startCluster(createSettings(1).withTombstoneGenerationInterval(Duration.ofSeconds(1)));
    SimulatedClient client =
        cluster.startClient(ZONE_A, builder -> builder.setOperationTimeout(TIMEOUT));
    commitRecords(waitForValue(client.openWriter(log, 0)), 1);
    loseGenerations(12);
    waitUntil(() -> getMember(ZONE_B).isVoter() && getVoter(ZONE_B).isReady());
    runMillis(1000);
    // Its votes count only once the new history has reached the version that the client knows.
    Operation<SimulatedWriter> open = client.openWriter(log, 0);
    runMillis(500);
    SimulatedWriter successor = openWriter();
    commitRecords(successor, 1);
    waitForValue(successor.truncateLog(successor.getCommittedEndSequence()));

    assertThat(waitForValue(open).getSettledEndSequence()).isEqualTo(2);
    assertThat(countPath(RarePath.REQUEST_AFTER_TOMBSTONE_EXPIRY)).isPositive();
  }

  /** Only zones B and C and the clients see them. Then C is cut off, and B is rolled back. */
  private void loseGenerations(int count) {
    SimulatedNode nodeA = getVoter(ZONE_A);
    SimulatedNode nodeB = getVoter(ZONE_B);
    SimulatedNode nodeC = getVoter(ZONE_C);
    nodeC.losePower();
    waitUntil(() -> !cluster.getState().getMembership(0).isInCommitSet(ZONE_C));
    runMillis(50);
    Runnable endOutage = cluster.getMetadata().addOutage(nodeA.getHost()::equals);
    Runnable reconnectZoneA = isolateZone(ZONE_A);
    var snapshot = nodeB.getDisk().createSnapshot();
    var backup = cluster.getMetadata().copyValues();
    nodeC.start();
    long lastGeneration = cluster.getState().tombstoneGeneration() + count;
    waitUntil(() -> cluster.getState().tombstoneGeneration() >= lastGeneration);
    runMillis(500);
    nodeC.losePower();
    nodeB.losePower();
    network.resetConnections(end -> end.getProcess() == nodeA.getProcess());
    nodeB.rollBackDisk(snapshot);
    cluster.restoreMetadata(backup);
    reconnectZoneA.run();
    endOutage.run();
    nodeB.start();
  }
}

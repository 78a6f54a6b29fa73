package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** An event loop of a client that has no connection while the cluster changes. */
class IdleLoopScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void idleReaderLoopFindsReplacedNodesThroughTheWriterLoop() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    // An empty replay starts the reader loop, but opens no connection.
    writer.replayRecords(0);
    commitRecords(writer, 1);

    for (SimulatedNode node : List.copyOf(cluster.listNodes())) {
      waitUntil(cluster::hasAllVoters);
      node.crash();
      cluster.replaceMachine(node);
      runMillis(5000);
      commitRecords(writer, 1);
    }

    assertThat(waitForValue(writer.getClient().getRange(log)).endSequenceExclusive()).isEqualTo(4);
  }
}

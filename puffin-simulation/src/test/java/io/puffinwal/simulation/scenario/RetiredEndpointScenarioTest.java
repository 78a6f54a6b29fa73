package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** PROGRESS: a new client needs the current address of one node only. */
class RetiredEndpointScenarioTest extends DirectClientScenario {
  @RepeatedTest(2)
  void connectsAfterAllOtherEndpointsHaveMoved() {
    startCluster(1);
    List<String> endpoints = cluster.listNodes().stream().map(SimulatedNode::getAddress).toList();
    for (SimulatedNode node : List.of(getVoter(ZONE_A), getVoter(ZONE_B))) {
      node.crash();
      cluster.replaceMachine(node);
      runMillis(5_000);
      waitUntil(cluster::hasAllVoters);
    }
    SimulatedProcess process = startClient().getProcess();
    PuffinClient client =
        PuffinClient.createBuilder(String.join(",", endpoints))
            .setClusterId(cluster.getState().clusterId())
            .build(process, network.createEndpoint(process));

    assertThat(waitForResult(client.openWriter("log")).getEpoch()).isOne();
  }
}

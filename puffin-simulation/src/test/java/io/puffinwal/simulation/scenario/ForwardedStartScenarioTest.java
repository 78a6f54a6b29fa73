package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Delivery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** A node asks a running node to write its start. Durations are simulated time. */
class ForwardedStartScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void writesOwnStartOnceTheRecorderIsMarkedDown() {
    startCluster(4);
    List<Delivery> requests = new ArrayList<>();
    Runnable stopDropping = dropMessages(matchType(MessageType.RECORD_START).and(requests::add));
    SimulatedNode controller = cluster.getNode(cluster.getState().controllerNodeId());
    int zoneIndex = (controller.getHost().zoneIndex() + 1) % 3;
    List<SimulatedNode> restartedNodes = cluster.listZoneNodes(getVoter(zoneIndex));
    restartedNodes.forEach(SimulatedNode::crash);
    restartedNodes.forEach(SimulatedNode::start);
    waitUntil(() -> !requests.isEmpty());
    Delivery request = requests.getFirst();
    SimulatedNode starter =
        restartedNodes.stream()
            .filter(node -> node.getProcess() == request.sender())
            .findFirst()
            .orElseThrow();

    request.receiver().pause();
    stopDropping.run();

    assertThat(measureDuration(() -> waitUntil(() -> starter.getServedVersion() >= 0)))
        .isLessThan(Duration.ofMillis(2500));
  }
}

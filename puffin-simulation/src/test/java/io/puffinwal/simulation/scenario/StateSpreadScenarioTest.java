package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;

/** A new cluster state reaches nodes whose metadata store session is silent. */
class StateSpreadScenarioTest extends Scenario {
  /** One survivor's session is with the lost zone's ZooKeeper server, and has not timed out. */
  @RepeatedTest(5)
  void commitsContinueWhileALostZoneIsRemoved() {
    startCluster(createLargeSettings(1));
    var writer = openWriter();
    commitRecords(writer, 1);
    waitUntil(() -> !cluster.getState().controllerNodeId().isEmpty());
    var otherNodes =
        cluster.listNodes().stream()
            .filter(node -> !node.getId().equals(cluster.getState().controllerNodeId()))
            .toList();
    long initialVersion = cluster.getState().version();

    otherNodes.getFirst().crash();
    cluster.getMetadata().dropNotifications(otherNodes.getLast().getProcess());
    cluster.getMetadata().dropRequests(otherNodes.getLast().getProcess());

    for (int appendIndex = 0; appendIndex < 100; appendIndex++) {
      assertThat(measureDuration(() -> commitRecords(writer, 1))).isLessThan(Duration.ofMillis(50));
      runMillis(20);
    }
    assertThat(cluster.getState().version()).isGreaterThan(initialVersion);
  }
}

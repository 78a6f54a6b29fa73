package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.server.admin.HealthCause;
import io.puffinwal.server.admin.HealthReport;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nodes whose disks are fast, but that lack CPU time. Durations are simulated time. */
@Tag("slow")
class LaggingNodeTest {
  private final ScriptedCluster cluster = ScriptedCluster.startWithBusyDisks(1, 3, 90);

  @Test
  void replacesStarvedNode() {
    starveNode("c1");

    waitUntilReplaced("c1", Duration.ofSeconds(8));
  }

  @Test
  void keepsStarvedNodeThatWritesMoreThanAnyOther() {
    cluster.listNodes().forEach(node -> cluster.startDiskLoad(node.getId(), 4000));
    cluster.startDiskLoad("c1", 16_000);
    ClusterState expectedState = cluster.getState();

    starveNode("c1");
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getState()).isEqualTo(expectedState);
  }

  @Test
  void givesFewerPartitionsToStarvedSubstitute() {
    // Once the write rates have decayed to 0, only partition counts and lag decide the placement.
    cluster.listNodes().forEach(node -> cluster.stopDiskLoad(node.getId()));
    cluster.runFor(Duration.ofSeconds(15));
    starveNode("b0");
    cluster.runFor(Duration.ofSeconds(2));

    cluster.pauseNode("b1");

    waitUntilReplaced("b1", Duration.ofSeconds(2));
    assertThat(cluster.countPartitions("b0")).isLessThan(cluster.countPartitions("b2") - 10);
  }

  @Test
  void passesHealthCheckWhileSlownessMovesBetweenNodes() {
    SimulatedProcess operator = cluster.createProcess("operator");
    var client =
        new AdminClient(operator, cluster.createNetwork(operator), cluster.listEndpoints());
    List<HealthReport> reports = new ArrayList<>();
    cluster.runFor(Duration.ofSeconds(5));

    for (String nodeId : cluster.getState().nodes().keySet()) {
      cluster.setSyncLatency(nodeId, Duration.ofMillis(15));
      cluster.runFor(Duration.ofSeconds(2));
      client.checkHealth(reports::add, _ -> {});
      cluster.runFor(Duration.ofSeconds(1));
      cluster.setSyncLatency(nodeId, Duration.ofMillis(1));
    }

    assertThat(reports).hasSize(9).allSatisfy(report -> assertThat(report.causes()).isEmpty());
  }

  @Test
  void failsHealthCheckWhileSlowNodesKeepTheirPartitions() {
    SimulatedProcess operator = cluster.createProcess("operator");
    var client =
        new AdminClient(operator, cluster.createNetwork(operator), cluster.listEndpoints());
    List<HealthCause> causes = new ArrayList<>();
    List.of("b0", "b1", "b2").forEach(id -> cluster.setSyncLatency(id, Duration.ofMillis(50)));
    cluster.runFor(Duration.ofSeconds(5));

    client.checkHealth(report -> causes.addAll(report.causes()), _ -> {});
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(causes).filteredOn(cause -> cause.kind() == HealthCause.Kind.NODE_SLOW).hasSize(3);
  }

  /** Stops the node for 60 ms of every 100. */
  private void starveNode(String nodeId) {
    SimulatedProcess process = cluster.getNode(nodeId).getProcess();
    SimulatedProcess host = cluster.createProcess("hypervisor");
    host.schedulePeriodically(
        Duration.ofMillis(100),
        () -> {
          process.pause();
          host.schedule(Duration.ofMillis(60).toNanos(), process::resume);
        });
  }

  private void waitUntilReplaced(String nodeId, Duration timeout) {
    cluster.waitUntil(
        () -> cluster.countPartitions(nodeId) == 0 && cluster.hasAllVoters(), timeout);
  }
}

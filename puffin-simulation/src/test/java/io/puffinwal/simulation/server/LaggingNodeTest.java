package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.server.admin.HealthCause;
import io.puffinwal.server.admin.HealthReport;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose disks are fast, but that lack CPU time. Durations are simulated time. */
@Tag("slow")
class LaggingNodeTest {
  private ScriptedCluster cluster = ScriptedCluster.startWithBusyDisks(1, 3, 90);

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clearsSlowConditionOfRecoveredNodeThatWritesAsMuchAsTheOthers(boolean isClusterIdle) {
    cluster.listNodes().forEach(node -> cluster.startDiskLoad(node.getId(), 4000));
    EventLoop.Timer starvation = starveNode("c1");
    waitUntilReplaced("c1", Duration.ofSeconds(8));

    starvation.cancel();
    if (isClusterIdle) {
      cluster.listNodes().forEach(node -> cluster.stopDiskLoad(node.getId()));
    }
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getState().getNode("c1").condition()).isEqualTo(NodeInfo.Condition.HEALTHY);
  }

  @Test
  void keepsSlowConditionForTwoMinutesIfOnlyTheOtherNodesHaveLoad() {
    cluster.listNodes().forEach(node -> cluster.startDiskLoad(node.getId(), 4000));
    EventLoop.Timer starvation = starveNode("c1");
    waitUntilReplaced("c1", Duration.ofSeconds(8));

    starvation.cancel();
    cluster.stopDiskLoad("c1");
    cluster.runFor(Duration.ofSeconds(100));
    assertThat(cluster.getState().getNode("c1").condition()).isEqualTo(NodeInfo.Condition.SLOW);
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getState().getNode("c1").condition()).isEqualTo(NodeInfo.Condition.HEALTHY);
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

  @Test
  void causesNoCascadeWhenAllNodesAreNearCapacity() {
    BusyCluster load = new BusyCluster(1);
    cluster.runFor(Duration.ofMinutes(5));

    assertThat(load.laggingNodeSeconds).isPositive();
    assertThat(load.slowMarkingCount).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesSlowDiskOrStalledNodeWhenAllNodesAreNearCapacity(boolean isStalled) {
    BusyCluster load = new BusyCluster(4);
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(load.laggingNodeSeconds).isPositive();

    if (isStalled) {
      load.stalledNodeId = "b4";
      cluster.pauseNode("b4");
    } else {
      cluster.setSyncLatency("b4", Duration.ofMillis(50));
    }

    waitUntilReplaced("b4", Duration.ofSeconds(2));
  }

  /** Stops the node for 60 ms of every 100. */
  private EventLoop.Timer starveNode(String nodeId) {
    SimulatedProcess process = cluster.getNode(nodeId).getProcess();
    SimulatedProcess host = cluster.createProcess("hypervisor");
    return host.schedulePeriodically(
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

  /**
   * 36 nodes, each of which is stopped for 60 ms of every 100 while it has more partitions than its
   * capacity. A capacity is 10% above an even share, and about once a minute it drops by a fifth
   * for 1 to 10 s.
   */
  private final class BusyCluster {
    private static final int NODES_PER_ZONE = 12;
    private static final int EVEN_SHARE = 20;

    private final Random random;
    private final SimulatedProcess host;
    private final Map<String, Integer> remainingDropSecondsByNodeId = new HashMap<>();
    private final List<String> laggingNodeIds = new ArrayList<>();
    private ClusterState previousState;
    String stalledNodeId = "";
    int slowMarkingCount;
    int laggingNodeSeconds;

    BusyCluster(long seed) {
      random = new Random(seed);
      cluster =
          ScriptedCluster.startWithBusyDisks(seed, NODES_PER_ZONE, NODES_PER_ZONE * EVEN_SHARE);
      previousState = cluster.getState();
      host = cluster.createProcess("hypervisor");
      host.schedulePeriodically(Duration.ofSeconds(1), this::advanceSecond);
      host.schedulePeriodically(
          Duration.ofMillis(100), () -> laggingNodeIds.forEach(this::pauseNode));
    }

    private void pauseNode(String nodeId) {
      cluster.pauseNode(nodeId);
      host.schedule(
          Duration.ofMillis(60).toNanos(),
          () -> {
            if (!nodeId.equals(stalledNodeId)) {
              cluster.getNode(nodeId).getProcess().resume();
            }
          });
    }

    private void advanceSecond() {
      ClusterState state = cluster.getState();
      laggingNodeIds.clear();
      for (NodeInfo node : state.nodes().values()) {
        int remainingSeconds =
            random.nextInt(60) == 0
                ? 1 + random.nextInt(10)
                : remainingDropSecondsByNodeId.getOrDefault(node.id(), 0) - 1;
        remainingDropSecondsByNodeId.put(node.id(), remainingSeconds);
        double capacity = 1.1 * EVEN_SHARE * (remainingSeconds > 0 ? 0.8 : 1);
        if (cluster.countPartitions(node.id()) > capacity) {
          laggingNodeIds.add(node.id());
        }
        if (node.condition() == NodeInfo.Condition.SLOW
            && previousState.getNode(node.id()).condition() != NodeInfo.Condition.SLOW) {
          slowMarkingCount++;
        }
      }
      laggingNodeSeconds += laggingNodeIds.size();
      previousState = state;
    }
  }
}

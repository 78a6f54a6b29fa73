package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.ReportSlowNode;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose disks are fast, but that writers report as slow. Durations are simulated time. */
@Tag("slow")
class LaggingNodeTest {
  private static final Duration LAG_REPLACEMENT_TIMEOUT = Duration.ofSeconds(8);

  private ScriptedCluster cluster = ScriptedCluster.startWithBusyDisks(1, 3, 90);

  @Test
  void replacesOnlyNodeThatTwoHostsReport() {
    startTwoWriters(() -> List.of("c1"));

    waitUntilReplaced("c1", LAG_REPLACEMENT_TIMEOUT);
  }

  @Test
  void replacesNodeThatOneHostReportsIfProbesAreSlowToo() {
    String nodeId = cluster.getControllerId().equals("c1") ? "c2" : "c1";
    cluster
        .machines
        .getNetwork()
        .setSendDelay(cluster.getNode(nodeId).getHost(), Duration.ofMillis(80));
    startLagReportingWriter("writer1", () -> List.of(nodeId));

    waitUntilReplaced(nodeId, LAG_REPLACEMENT_TIMEOUT);
  }

  @Test
  void ignoresNetworkPathOfOneHost() {
    startLagReportingWriter("writer1", () -> List.of("c1"));
    startLagReportingWriter("writer1", () -> List.of("c1"));

    assertNoChangeFor(Duration.ofSeconds(20));
  }

  @Test
  void keepsLaggingNodeThatWritesMoreThanAnyOther() {
    cluster.listNodes().forEach(node -> cluster.startDiskLoad(node.getId(), 4000));
    cluster.startDiskLoad("c1", 8000);
    startTwoWriters(() -> List.of("c1"));

    assertNoChangeFor(Duration.ofSeconds(20));
  }

  @Test
  void keepsLaggingNodesIfThereAreSeveral() {
    startTwoWriters(() -> List.of("b0", "c1"));

    assertNoChangeFor(Duration.ofSeconds(20));
  }

  @Test
  void givesFewerPartitionsToLaggingSubstitute() {
    // Once the write rates have decayed to 0, only partition counts and lag decide the placement.
    cluster.listNodes().forEach(node -> cluster.stopDiskLoad(node.getId()));
    cluster.runFor(Duration.ofSeconds(15));
    startTwoWriters(() -> List.of("b0", "c1"));
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNode("b1").getProcess().pause();
    waitUntilReplaced("b1", Duration.ofSeconds(2));

    assertThat(cluster.countPartitions("b0")).isLessThan(cluster.countPartitions("b2") - 10);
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
      cluster.getNode("b4").getProcess().pause();
    } else {
      cluster.setSyncLatency("b4", Duration.ofMillis(50));
    }

    waitUntilReplaced("b4", Duration.ofSeconds(2));
  }

  private void startTwoWriters(Supplier<Collection<String>> laggingNodeIds) {
    startLagReportingWriter("writer1", laggingNodeIds);
    startLagReportingWriter("writer2", laggingNodeIds);
  }

  /**
   * Starts a process on {@code host} that reports a lag of 150 ms for each of {@code
   * laggingNodeIds}.
   */
  private void startLagReportingWriter(String host, Supplier<Collection<String>> laggingNodeIds) {
    SimulatedProcess loop = cluster.createProcess(host);
    NodePool pool =
        new NodePool(
            loop, cluster.createNetwork(loop), cluster.getState(), new ChannelListener() {});
    loop.schedulePeriodically(
        Duration.ofMillis(200),
        () -> {
          for (String nodeId : laggingNodeIds.get()) {
            pool.getChannel(nodeId.equals("a0") ? "a1" : "a0", TrafficClass.CONTROL)
                .send(0, new ReportSlowNode(nodeId, 150));
          }
        });
  }

  private void assertNoChangeFor(Duration duration) {
    ClusterState expectedState = cluster.getState();
    cluster.runFor(duration);
    assertThat(cluster.getState()).isEqualTo(expectedState);
  }

  private void waitUntilReplaced(String nodeId, Duration timeout) {
    cluster.waitUntil(
        () -> cluster.countPartitions(nodeId) == 0 && cluster.hasAllVoters(), timeout);
  }

  /**
   * 36 nodes, each of which lags while it has more partitions than its capacity. A capacity is 10%
   * above an even share, and about once a minute it drops by a fifth for 1 to 10 s.
   */
  private final class BusyCluster {
    private static final int NODES_PER_ZONE = 12;
    private static final int EVEN_SHARE = 20;

    private final Random random;
    private final Map<String, Integer> remainingDropSecondsByNodeId = new HashMap<>();
    private final List<String> laggingNodeIds = new ArrayList<>();
    private ClusterState previousState;
    int slowMarkingCount;
    int laggingNodeSeconds;

    BusyCluster(long seed) {
      random = new Random(seed);
      cluster =
          ScriptedCluster.startWithBusyDisks(seed, NODES_PER_ZONE, NODES_PER_ZONE * EVEN_SHARE);
      previousState = cluster.getState();
      startTwoWriters(() -> laggingNodeIds);
      cluster
          .createProcess("operator")
          .schedulePeriodically(Duration.ofSeconds(1), this::advanceSecond);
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

package io.puffinwal.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.fixture.VirtualCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose disks are fast, but that writers report as slow. Durations are simulated time. */
class LaggingNodeTest {
  private static final Duration LAG_REPLACEMENT_TIMEOUT = Duration.ofSeconds(8);

  private VirtualCluster cluster = VirtualCluster.start(1, 3, 3, 90);

  @Test
  void replacesOnlyNodeThatTwoHostsReport() {
    startTwoWriters(() -> List.of("c2"));

    waitUntilReplaced("c2", LAG_REPLACEMENT_TIMEOUT);
  }

  @Test
  void replacesNodeThatOneHostReportsIfProbesAreSlowToo() {
    String nodeId = cluster.getControllerId().equals("c2") ? "c3" : "c2";
    cluster.setSendDelay(nodeId, Duration.ofMillis(80));
    cluster.startLagReportingWriter("writer1", () -> List.of(nodeId));

    waitUntilReplaced(nodeId, LAG_REPLACEMENT_TIMEOUT);
  }

  @Test
  void ignoresNetworkPathOfOneHost() {
    cluster.startLagReportingWriter("writer1", () -> List.of("c2"));
    cluster.startLagReportingWriter("writer1", () -> List.of("c2"));

    assertNoChangeFor(Duration.ofSeconds(20));
  }

  @Test
  void keepsLaggingNodeThatWritesMoreThanAnyOther() {
    cluster.listNodes().forEach(node -> node.store.bytesPerSync = 1000);
    cluster.getNode("c2").store.bytesPerSync = 2000;
    startTwoWriters(() -> List.of("c2"));

    assertNoChangeFor(Duration.ofSeconds(20));
  }

  @Test
  void keepsLaggingNodesIfThereAreSeveral() {
    startTwoWriters(() -> List.of("b1", "c2"));

    assertNoChangeFor(Duration.ofSeconds(20));
  }

  @Test
  void givesFewerPartitionsToLaggingSubstitute() {
    startTwoWriters(() -> List.of("b1", "c2"));
    cluster.time.runFor(Duration.ofSeconds(2));
    cluster.getNode("b2").loop.pause();
    waitUntilReplaced("b2", Duration.ofSeconds(2));

    assertThat(cluster.countPartitions("b1")).isLessThan(cluster.countPartitions("b3") - 10);
  }

  @Test
  void causesNoCascadeWhenAllNodesAreNearCapacity() {
    BusyCluster load = new BusyCluster(1);
    cluster.time.runFor(Duration.ofMinutes(5));

    assertThat(load.laggingNodeSeconds).isPositive();
    assertThat(load.slowMarkingCount).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesSlowDiskOrStalledNodeWhenAllNodesAreNearCapacity(boolean isStalled) {
    BusyCluster load = new BusyCluster(4);
    cluster.time.runFor(Duration.ofMinutes(1));
    assertThat(load.laggingNodeSeconds).isPositive();

    if (isStalled) {
      cluster.getNode("b5").loop.pause();
    } else {
      cluster.getNode("b5").store.syncLatency = Duration.ofMillis(50);
    }

    waitUntilReplaced("b5", Duration.ofSeconds(2));
  }

  private void startTwoWriters(Supplier<Collection<String>> laggingNodeIds) {
    cluster.startLagReportingWriter("writer1", laggingNodeIds);
    cluster.startLagReportingWriter("writer2", laggingNodeIds);
  }

  private void assertNoChangeFor(Duration duration) {
    ClusterState expectedState = cluster.getState();
    cluster.time.runFor(duration);
    assertThat(cluster.getState()).isEqualTo(expectedState);
  }

  private void waitUntilReplaced(String nodeId, Duration timeout) {
    cluster.time.runUntil(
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
      cluster = VirtualCluster.start(seed, 3, NODES_PER_ZONE, NODES_PER_ZONE * EVEN_SHARE);
      previousState = cluster.getState();
      startTwoWriters(() -> laggingNodeIds);
      cluster.time.createLoop().schedulePeriodically(Duration.ofSeconds(1), this::advanceSecond);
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

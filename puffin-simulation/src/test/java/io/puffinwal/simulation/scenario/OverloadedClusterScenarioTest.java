package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.CpuCost;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Substitutions under overload must not outlast their cause. The processors stay slow. */
@Tag("slow")
class OverloadedClusterScenarioTest extends Scenario {
  private static final CpuCost COST = CpuCost.ONE_CORE.multiplyBy(50);

  @RepeatedTest(1)
  void votersReturnAfterOverloadHasMarkedMostNodesDown() {
    startCluster(createSettings(12).withPartitionCount(256));
    List<SimulatedNode> zoneC = cluster.listZoneNodes(getVoter(ZONE_C));
    cluster.listNodes().forEach(node -> node.getProcess().setCpuCost(COST));
    zoneC.forEach(SimulatedNode::crash);
    long maxDownCount = 0;
    for (int second = 0; second < 20; second++) {
      cluster.listNodes().stream().filter(SimulatedNode::isUp).forEach(this::pauseAtRandom);
      runMillis(1000);
      maxDownCount = Math.max(maxDownCount, countDownNodes());
    }
    assertThat(maxDownCount).isGreaterThan(zoneC.size() + 6);

    zoneC.forEach(SimulatedNode::start);
    zoneC.forEach(node -> node.getProcess().setCpuCost(COST));

    assertThat(
            scheduler.runUntil(
                () -> cluster.hasAllVoters() && countDownNodes() == 0, Duration.ofSeconds(10)))
        .isTrue();
  }

  @RepeatedTest(2)
  void idleNodeIsHealthySoonAfterASlowCommitAndAPause() {
    expectsProgress = false;
    startCluster(createSettings(2).withPartitionCount(1));
    SimulatedWriter writer = openWriter();
    // The voters' commits set the median latency.
    writer
        .getClient()
        .getProcess()
        .schedulePeriodically(Duration.ofMillis(50), () -> writer.appendRecord(16));
    runMillis(10_000);
    SimulatedNode node = getSpare(ZONE_A);
    node.setDiskLatency(Duration.ofMillis(400));
    node.getStore().probeDisk();
    runMillis(450);
    node.getProcess().pause();
    node.restoreDiskLatency();
    runMillis(3000);
    assertThat(countDownNodes()).isOne();

    node.getProcess().resume();

    assertThat(scheduler.runUntil(() -> countDownNodes() == 0, Duration.ofSeconds(2))).isTrue();
  }

  @RepeatedTest(1)
  void backlogDrainsAfterANodeDiesUnderLoadWhileAZoneIsDown() {
    expectsProgress = false;
    startCluster(createLargeSettings(2).withPartitionCount(16));
    List<SimulatedWriter> writers =
        openAll(
            startClient(),
            IntStream.range(0, 2000)
                .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
                .toList());
    cluster.listNodes().forEach(node -> node.getProcess().setCpuCost(COST));
    cluster.listZoneNodes(getVoter(ZONE_C)).forEach(SimulatedNode::losePower);
    List<AppendHistory> appends = appendAtRandom(writers, 5000);

    int loadedPartition = appends.getLast().getSegmentId().partition();
    cluster
        .getNode(cluster.getState().getMembership(loadedPartition).members().get(ZONE_B).nodeId())
        .losePower();
    appends.addAll(appendAtRandom(writers, 10_000));
    appendAtRandom(writers, 200);

    assertThat(appends).allMatch(AppendHistory::isAcknowledged);
  }

  /** Sends one record per millisecond, whether or not the earlier ones have committed. */
  private List<AppendHistory> appendAtRandom(List<SimulatedWriter> writers, int recordCount) {
    List<AppendHistory> appends = new ArrayList<>();
    for (int count = 0; count < recordCount; count++) {
      appends.addAll(sendRecords(scheduler.getRandom().pickElement(writers), 1));
      runMillis(1);
    }
    return appends;
  }

  private void pauseAtRandom(SimulatedNode node) {
    if (scheduler.getRandom().drawChance(0.3)) {
      SimulatedProcess process = node.getProcess();
      process.pause();
      scheduler.schedule(scheduler.getRandom().drawNanos(800, 3000), process::resume);
    }
  }

  private long countDownNodes() {
    return cluster.getState().nodes().values().stream()
        .filter(node -> node.condition() == NodeInfo.Condition.DOWN)
        .count();
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** A disk completes its writes, but no read. */
@Tag("slow")
class StalledReadScenarioTest extends Scenario {
  private SimulatedWriter writer;

  @RepeatedTest(SEED_COUNT)
  void nodeWithStalledReadsIsReplacedAndRepairAvoidsIt() {
    SimulatedNode stalled = stallReadsInZoneA(createSettings(2));

    waitUntil(() -> getVoter(ZONE_A) != stalled);

    assertThat(getCondition(stalled)).isEqualTo(NodeInfo.Condition.SLOW);
    waitUntil(() -> cluster.getState().getMembership(0).formerNodeIds().isEmpty());
    stalled.getDisk().resumeReads();
    waitUntil(() -> getCondition(stalled) == NodeInfo.Condition.HEALTHY);
  }

  @RepeatedTest(SEED_COUNT)
  void nodeWithStalledReadsAndNoSubstituteCompletesQuorum() {
    SimulatedNode stalled = stallReadsInZoneA(createSettings(1));
    waitUntil(() -> getCondition(stalled) == NodeInfo.Condition.SLOW);

    getVoter(ZONE_C).losePower();

    waitForCommitSet(ZONE_A, ZONE_B);
    commitRecords(writer, 3);
    stalled.getDisk().resumeReads();
  }

  @RepeatedTest(1)
  void readOfASaturatedDiskHasALongerTimeout() {
    expectsProgress = false;
    ClusterSettings settings = createLargeSettings(1);
    SimulatedNode stalled =
        stallReadsInZoneA(settings.withStore(settings.store().withFileBytes(64 << 10)));
    assertThat(stalled.getStore().getStatistics().oldestTaskNumber()).isPositive();
    cluster.listNodes().forEach(node -> node.getDisk().setBytesPerSecond(1_000_000));
    new Flood(scheduler, List.of(writer), /* windowCount= */ 4, 32 << 10).refillWindows();

    runMillis(30_000);

    assertThat(countPath(RarePath.NODE_MARKED_SLOW)).isZero();
    waitUntil(() -> getCondition(stalled) == NodeInfo.Condition.SLOW);
  }

  /** Returns the zone's voter, after a replay has asked it for records that are only on disk. */
  private SimulatedNode stallReadsInZoneA(ClusterSettings settings) {
    startCluster(settings.withStore(settings.store().withCacheBytes(0)));
    writer = openWriter();
    for (int count = 0; count < 100; count++) {
      commitRecords(writer, 20);
    }
    SimulatedNode stalled = getVoter(ZONE_A);
    stalled.getDisk().stallReads();
    assertThat(replayLog()).isEqualTo(2000);
    return stalled;
  }

  private NodeInfo.Condition getCondition(SimulatedNode node) {
    return cluster.getState().getNode(node.getId()).condition();
  }
}

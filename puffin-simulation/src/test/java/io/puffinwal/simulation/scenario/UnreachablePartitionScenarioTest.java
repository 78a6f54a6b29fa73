package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Zone C is down, and a client without appends in flight cannot reach one node of zone A. */
@Tag("slow")
class UnreachablePartitionScenarioTest extends Scenario {
  private static final int LOG_COUNT = 24;

  private SimulatedClient client;

  @RepeatedTest(SEED_COUNT)
  void idleLogsCommitIfTheirVoterIsUnreachable() {
    assertIdleLogsCommit(/* isVoterUnreachable= */ true);
  }

  @RepeatedTest(1)
  void idleLogsCommitIfAnotherNodeIsUnreachable() {
    assertIdleLogsCommit(/* isVoterUnreachable= */ false);
  }

  @RepeatedTest(SEED_COUNT)
  void newLogsCommitWithHashPlacement() {
    assertNewLogsCommitWithHashPlacement(/* partitionCount= */ 16);
  }

  /** Hash placement then uses the partition of each metadata log. */
  @RepeatedTest(SEED_COUNT)
  void newLogsCommitWithHashPlacementAndFewPartitions() {
    assertNewLogsCommitWithHashPlacement(/* partitionCount= */ 4);
  }

  private void assertIdleLogsCommit(boolean isVoterUnreachable) {
    startClusterAndClient(PlacementPolicy.AFFINITY, /* partitionCount= */ 16);
    List<SimulatedWriter> writers = openLogs();
    int partition = commitRecords(writers.getFirst(), 1).getFirst().getSegmentId().partition();
    runMillis(5000);
    String voterId = cluster.getState().getMembership(partition).members().get(ZONE_A).nodeId();
    injectFaults(
        cluster.listZoneNodes(getVoter(ZONE_A)).stream()
            .filter(node -> node.getId().equals(voterId) == isVoterUnreachable)
            .findFirst()
            .orElseThrow());

    assertAppendsCommit(writers);
  }

  private void assertNewLogsCommitWithHashPlacement(int partitionCount) {
    startClusterAndClient(PlacementPolicy.HASH, partitionCount);
    injectFaults(getVoter(ZONE_A));

    assertAppendsCommit(openLogs());
  }

  private void startClusterAndClient(PlacementPolicy policy, int partitionCount) {
    expectsProgress = false;
    startCluster(createSettings(2).withPartitionCount(partitionCount));
    client = cluster.startClient(ZONE_A, builder -> builder.setPlacementPolicy(policy));
  }

  private List<SimulatedWriter> openLogs() {
    return openAll(
        client,
        IntStream.range(0, LOG_COUNT)
            .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
            .toList());
  }

  private void injectFaults(SimulatedNode unreachableNode) {
    cluster.listZoneNodes(getVoter(ZONE_C)).forEach(SimulatedNode::losePower);
    runMillis(10_000);
    Host clientHost = client.getProcess().getHost();
    network.addPartition(
        (source, destination) ->
            source.equals(clientHost) && destination.equals(unreachableNode.getHost()));
    runMillis(10_000);
  }

  private void assertAppendsCommit(List<SimulatedWriter> writers) {
    List<AppendHistory> appends =
        writers.stream().map(writer -> sendRecords(writer, 1).getFirst()).toList();
    runMillis(30_000);

    assertThat(appends).allMatch(AppendHistory::isAcknowledged);
  }
}

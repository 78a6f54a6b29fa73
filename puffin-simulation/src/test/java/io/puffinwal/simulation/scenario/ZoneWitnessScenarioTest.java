package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.server.admin.TrustPlan;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** R21: a quorum without a continuous source needs every node of a majority of zones. */
@Tag("slow")
class ZoneWitnessScenarioTest extends Scenario {
  private static final int RECORD_COUNT = 3;

  private SimulatedWriter writer;

  @RepeatedTest(SEED_COUNT)
  void joinWaitsIfAReplacedNodeStartsOnAnEmptyDiskAfterARestore() {
    assertRestoreHidesNoRecord(Release.RELEASE_040_FEATURE_LEVEL);
  }

  @RepeatedTest(SEED_COUNT)
  void joinWaitsIfAReplacedNodeStartsOnAnEmptyDiskAfterARestoreOfLevel5() {
    assertRestoreHidesNoRecord(Release.MIN_FEATURE_LEVEL);
  }

  /** Health has succeeded since the loss in zone A, but that node has not started since. */
  private void assertRestoreHidesNoRecord(int featureLevel) {
    startClusterWithRecords(2);
    cluster.changeState(state -> state.withFeatureLevel(featureLevel));
    SimulatedNode emptied = getVoter(ZONE_A);
    SimulatedNode rolledBack = getVoter(ZONE_B);
    SimulatedNode outdated = getVoter(ZONE_C);
    var backup = cluster.getMetadata().copyValues();
    var snapshot = rolledBack.getDisk().createSnapshot();
    outdated.losePower();
    waitUntilHealthy();
    emptied.wipeDisk();
    waitUntilHealthy();
    commitRecords(writer, RECORD_COUNT);
    killClient(writer.getClient());

    cluster.listNodes().forEach(SimulatedNode::losePower);
    rolledBack.rollBackDisk(snapshot);
    cluster.restoreMetadata(backup);
    List.of(emptied, rolledBack, outdated).forEach(SimulatedNode::start);
    runMillis(15_000);
    Operation<SimulatedWriter> open = startClient().openWriter(log, 0);
    runMillis(5000);

    assertThat(open.isSuccessful()).isFalse();
    assertHealthAwaits(listStoppedNodes());
    listStoppedNodes().forEach(SimulatedNode::start);
    waitUntilHealthy();
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(2 * RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void restartDoesNotWaitForTheSpareOfOneZone() {
    startClusterWithRecords(2);

    restartClusterWithout(List.of(getSpare(ZONE_A)));

    commitRecords(writer, RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void rollingRestartDoesNotWaitForTheSparesOfAllZones() {
    startClusterWithRecords(2);
    List.of(getSpare(ZONE_A), getSpare(ZONE_B), getSpare(ZONE_C)).forEach(SimulatedNode::losePower);

    for (SimulatedNode voter : List.of(getVoter(ZONE_A), getVoter(ZONE_B), getVoter(ZONE_C))) {
      voter.shutDown(voter::start);
      runMillis(5000);
      assertThat(countVoters()).isEqualTo(3);
    }

    commitRecords(writer, RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void restartWaitsForTheSparesOfTwoZonesUntilOneReturns() {
    startClusterWithRecords(2);
    List<SimulatedNode> spares = List.of(getSpare(ZONE_A), getSpare(ZONE_B));
    restartClusterWithout(spares);
    assertHealthAwaits(spares);

    spares.getLast().start();

    commitRecords(writer, RECORD_COUNT);
    waitUntilHealthy();
  }

  @RepeatedTest(SEED_COUNT)
  void zoneWitnessesAnswerThroughAThirdZone() {
    startClusterWithRecords(2);
    network.addPartition(ZoneWitnessScenarioTest::areInZonesAAndC);

    restartClusterWithout(List.of(getSpare(ZONE_B)));

    waitUntil(() -> countVoters() == 3);
  }

  @RepeatedTest(SEED_COUNT)
  void trustDisksGivesUpOnlyTheNodeThatCompletesAMajorityOfZones() {
    startClusterWithRecords(3);
    SimulatedNode spare = getSpare(ZONE_B);
    List<SimulatedNode> missingNodes = new ArrayList<>(cluster.listZoneNodes(getVoter(ZONE_C)));
    missingNodes.add(spare);
    missingNodes.forEach(SimulatedNode::losePower);
    runMillis(15_000);
    restartClusterWithout(missingNodes);
    assertHealthAwaits(missingNodes);

    TrustPlan plan = trustDisks(getVoter(ZONE_A), getVoter(ZONE_B));

    assertThat(plan.partitionCount()).isOne();
    assertThat(plan.remainingPartitionCount()).isZero();
    assertThat(plan.abandonedNodeIds()).containsExactly(spare.getId());
    commitRecords(writer, RECORD_COUNT);
    restartClusterWithout(missingNodes);
    commitRecords(writer, RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void oneStatementGivesUpAVoterAndTheZoneWitnesses() {
    startClusterWithRecords(2);
    restartClusterWithout(List.of(getVoter(ZONE_A), getSpare(ZONE_B), getSpare(ZONE_C)));

    TrustPlan plan = trustDisks(getVoter(ZONE_B), getVoter(ZONE_C));

    assertThat(plan.remainingPartitionCount()).isZero();
    assertThat(plan.abandonedNodeIds()).hasSize(2);
    assertThat(cluster.getState().getNode(getVoter(ZONE_B).getId()).minDiskIncarnation()).isOne();
    commitRecords(writer, RECORD_COUNT);
  }

  @RepeatedTest(1)
  void trustDisksNeedsATrustedDiskInEveryQuorum() {
    startClusterWithRecords(2);
    List<SimulatedNode> spares = List.of(getSpare(ZONE_A), getSpare(ZONE_B));
    restartClusterWithout(spares);

    TrustPlan plan = trustDisks(getVoter(ZONE_C));

    assertThat(plan.partitionCount()).isZero();
    assertThat(plan.remainingPartitionCount()).isOne();
    assertHealthAwaits(spares);
  }

  @RepeatedTest(SEED_COUNT)
  void trustDisksEndsTheWaitBesideAZoneThatOnlyTheOperatorReaches() {
    startClusterWithRecords(2);
    SimulatedNode spare = getSpare(ZONE_A);
    List<SimulatedNode> isolatedNodes = cluster.listZoneNodes(getVoter(ZONE_C));
    spare.losePower();
    isolateFromPeers(isolatedNodes);
    runMillis(15_000);
    restartClusterWithout(List.of(spare));
    List<SimulatedNode> awaitedNodes = new ArrayList<>(isolatedNodes);
    awaitedNodes.add(spare);
    assertHealthAwaits(awaitedNodes);

    TrustPlan plan = trustDisks(getVoter(ZONE_A), getVoter(ZONE_B));

    assertThat(plan.partitionCount()).isOne();
    assertThat(plan.remainingPartitionCount()).isZero();
    commitRecords(writer, RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void trustDisksEndsTheWaitForSparesThatOnlyTheOperatorReaches() {
    startClusterWithRecords(2);
    List<SimulatedNode> spares = List.of(getSpare(ZONE_A), getSpare(ZONE_B));
    spares.forEach(spare -> isolateFromPeers(List.of(spare)));
    restartClusterWithout(List.of());
    assertHealthAwaits(spares);
    assertThat(cluster.getOperator().findHealthProblem())
        .contains("but a joining node does not")
        .doesNotContain("read errors");
    assertThat(trustDisks(getVoter(ZONE_C)).remainingPartitionCount()).isOne();

    TrustPlan plan = trustDisks(getVoter(ZONE_A), getVoter(ZONE_B), getVoter(ZONE_C));

    assertThat(plan.remainingPartitionCount()).isZero();
    assertThat(plan.abandonedNodeIds()).containsExactly(spares.getFirst().getId());
    commitRecords(writer, RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void trustDisksGivesUpNoNodeIfNoJoinerReachesAMajorityOfZones() {
    startClusterWithRecords(1);
    cluster.listNodes().forEach(node -> isolateFromPeers(List.of(node)));
    restartClusterWithout(List.of());

    TrustPlan plan = trustDisks(getVoter(ZONE_A), getVoter(ZONE_B));

    assertThat(plan.abandonedNodeIds()).isEmpty();
    assertThat(plan.partitionCount()).isZero();
    assertThat(plan.remainingPartitionCount()).isOne();
    assertThat(cluster.getOperator().findHealthProblem())
        .contains("SOURCE_MISSING", "Restore the connections")
        .doesNotContain("trust-disks");
  }

  @RepeatedTest(SEED_COUNT)
  void isolatedJoinerDoesNotMakeTheVotersOfAQuorumMissing() {
    startClusterWithRecords(1);
    isolateFromPeers(List.of(getVoter(ZONE_C)));
    runMillis(15_000);
    getVoter(ZONE_C).losePower();
    getVoter(ZONE_C).start();
    runMillis(15_000);

    assertThat(cluster.getOperator().findHealthProblem())
        .contains("ZONE_VACANT")
        .doesNotContain("SOURCE_MISSING");
  }

  /** Clients, the operator and the metadata store still reach {@code nodes}. */
  private void isolateFromPeers(List<SimulatedNode> nodes) {
    List<Host> allHosts = cluster.listNodes().stream().map(SimulatedNode::getHost).toList();
    List<Host> isolatedHosts = nodes.stream().map(SimulatedNode::getHost).toList();
    network.addPartition(
        (first, second) ->
            allHosts.contains(first)
                && allHosts.contains(second)
                && isolatedHosts.contains(first) != isolatedHosts.contains(second));
  }

  private void startClusterWithRecords(int nodesPerZone) {
    startCluster(nodesPerZone);
    writer = openWriter();
    commitRecords(writer, RECORD_COUNT);
  }

  private void restartClusterWithout(List<SimulatedNode> missingNodes) {
    cluster.listNodes().stream().filter(SimulatedNode::isUp).forEach(SimulatedNode::losePower);
    cluster.listNodes().stream()
        .filter(node -> !missingNodes.contains(node))
        .forEach(SimulatedNode::start);
    runMillis(15_000);
  }

  private void assertHealthAwaits(List<SimulatedNode> nodes) {
    String nodeIds =
        nodes.stream().map(SimulatedNode::getId).sorted().collect(Collectors.joining(", "));
    assertThat(cluster.getOperator().findHealthProblem())
        .contains(
            "NO_QUORUM", "SOURCE_MISSING", "Start or reconnect " + nodeIds + ".", "trust-disks");
  }

  private TrustPlan trustDisks(SimulatedNode... trustedNodes) {
    List<String> nodeIds = List.of(trustedNodes).stream().map(SimulatedNode::getId).toList();
    AdminClient admin = cluster.getOperator().createAdminClient();
    List<TrustPlan> plans = new ArrayList<>();
    admin.pollCluster(
        poll -> {
          TrustPlan plan = TrustPlan.fromPoll(poll, nodeIds);
          admin.trustDisks(plan.request(), _ -> plans.add(plan), _ -> {});
        },
        _ -> {});
    waitUntil(() -> !plans.isEmpty());
    admin.close();
    return plans.getFirst();
  }

  private List<SimulatedNode> listStoppedNodes() {
    return cluster.listNodes().stream().filter(node -> !node.isUp()).toList();
  }

  private int countVoters() {
    return cluster.getState().getMembership(0).countVoters();
  }

  private void waitUntilHealthy() {
    waitUntil(() -> cluster.getOperator().findHealthProblem() == null);
  }

  private static boolean areInZonesAAndC(Host first, Host second) {
    return Math.min(first.zoneIndex(), second.zoneIndex()) == ZONE_A
        && Math.max(first.zoneIndex(), second.zoneIndex()) == ZONE_C;
  }
}

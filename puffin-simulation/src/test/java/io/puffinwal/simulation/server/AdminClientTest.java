package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.ChangeNode;
import io.puffinwal.protocol.message.ChangeNode.Operation;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.JoinRead;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.protocol.message.NodeReport.PartitionSize;
import io.puffinwal.protocol.message.SecurityFindings;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.server.admin.ClusterPoll;
import io.puffinwal.server.admin.HealthCause;
import io.puffinwal.server.admin.HealthCause.Kind;
import io.puffinwal.server.admin.HealthEvaluator;
import io.puffinwal.server.admin.HealthReport;
import io.puffinwal.server.admin.MoveProgress;
import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class AdminClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final ScriptedCluster cluster = ScriptedCluster.startWithBusyDisks(1, 2, 64);
  private final SimulatedProcess operator = cluster.createProcess("operator");
  private final AdminClient client =
      new AdminClient(operator, cluster.createNetwork(operator), cluster.listEndpoints());
  private Runnable stopOverriding = () -> {};

  @Test
  void reportsUnhealthyClusterDuringMetadataOutage() {
    cluster.metadata.addOutage(Host::isStorageNode);
    cluster.runFor(Duration.ofMinutes(1));
    HealthReport report = checkHealth();
    assertThat(report.causes())
        .extracting(HealthCause::kind)
        .containsExactly(Kind.ZOOKEEPER_UNAVAILABLE, Kind.NO_CONTROLLER);
  }

  @Test
  void failsHealthWhileANodeVerifiesChangedFiles() {
    ClusterPoll poll = waitForResult(client::pollCluster);
    poll.checks()
        .put(
            "a0",
            new NodeCheck(
                "",
                true,
                List.of(),
                SecurityFindings.NONE,
                true,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                "",
                List.of()));

    assertThat(HealthEvaluator.evaluate(poll).causes())
        .extracting(HealthCause::kind)
        .containsExactly(Kind.FILES_UNVERIFIED);
  }

  @Test
  void namesUnavailableZooKeeperServerAndZonesOnOneMachine() {
    ClusterPoll poll = waitForResult(client::pollCluster);
    poll.checks()
        .put(
            "a0",
            new NodeCheck(
                "machine-1",
                true,
                List.of("zk-c:2181"),
                SecurityFindings.NONE,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                "",
                List.of()));
    poll.checks()
        .put(
            "b1",
            new NodeCheck(
                "machine-1",
                true,
                List.of(),
                SecurityFindings.NONE,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                "",
                List.of()));
    poll.checks()
        .put(
            "c0",
            new NodeCheck(
                "machine-2",
                true,
                List.of(),
                SecurityFindings.NONE,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                "",
                List.of()));
    poll.checks()
        .put(
            "c1",
            new NodeCheck(
                "machine-2",
                true,
                List.of(),
                SecurityFindings.NONE,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                "",
                List.of()));

    HealthReport report = HealthEvaluator.evaluate(poll);

    assertThat(report.causes()).singleElement().asString().contains("zk-c:2181");
    assertThat(report.warnings())
        .singleElement()
        .asString()
        .contains("ZONES_SHARE_MACHINE", "a0, b1");
  }

  @Test
  void namesUnreachableSlowFullAndIncompleteNodes() {
    cluster.metadata.addOutage(Host::isStorageNode);
    cluster.getNode("a0").getProcess().pause();
    cluster.setSyncLatency("b0", Duration.ofMillis(80));
    cluster.fillDisk("b1");
    overrideRepairCounts("c0", 0, 17);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(checkHealth().causes())
        .extracting(HealthCause::description)
        .satisfiesExactly(
            cause -> assertThat(cause).contains("a0", "unreachable"),
            cause -> assertThat(cause).contains("b1", "full"),
            cause -> assertThat(cause).contains("b0", "80.0 ms"),
            cause -> assertThat(cause).contains("c0", "17 records"),
            cause -> assertThat(cause).contains("no ZooKeeper session"),
            cause -> assertThat(cause).contains("No controller"));
  }

  @Test
  void onlyWarnsAboutReplacedNode() {
    cluster.getNode("b1").getProcess().pause();
    cluster.runFor(Duration.ofSeconds(3));
    HealthReport report = checkHealth();
    assertThat(report.causes()).isEmpty();
    assertThat(report.warnings())
        .extracting(HealthCause::kind)
        .containsExactly(Kind.NODE_UNREACHABLE);
  }

  @Test
  void namesLossOfMajorityState() {
    ClusterState state = cluster.getState();
    List<Membership> partitions = new ArrayList<>(state.partitions());
    partitions.set(7, partitions.get(7).markLost(0).markLost(1));
    HealthReport report =
        HealthEvaluator.evaluate(
            new ClusterPoll(
                state.withPartitions(partitions), Map.of(), Map.of(), Map.of(), Map.of()));
    assertThat(report.causes().getFirst().kind()).isEqualTo(Kind.STATE_LOST);
    assertThat(report.causes().getFirst().description()).contains("partition 7");
  }

  @Test
  void detectsStateDeliveredBetweenTwoReports() {
    ClusterPoll settled = waitForResult(client::pollCluster);
    overrideRepairCounts("a0", 1, 0);
    ClusterPoll undelivered = waitForResult(client::pollCluster);
    var poll =
        new ClusterPoll(
            settled.state(), undelivered.reports(), settled.reports(), Map.of(), settled.checks());
    assertThat(HealthEvaluator.evaluate(poll).causes())
        .extracting(HealthCause::kind)
        .containsExactly(Kind.NOT_SYNCHRONIZED);
  }

  @Test
  void replacesNodeByAddDrainAndRemove() {
    String oldId = cluster.getControllerId();
    NodeRegistration newNode =
        cluster.machines.createNode(cluster.getState().getZoneIndex(oldId)).getRegistration();
    Map<String, Throwable> fatalErrors = new HashMap<>();
    cluster.setFatalErrorHandler(fatalErrors::put);
    changeNode(new ChangeNode(Operation.ADD, newNode.id(), newNode.zone(), newNode.address()));
    cluster.startNode(newNode.id());
    cluster.waitUntil(() -> cluster.countPartitions(newNode.id()) == 21, TIMEOUT);
    assertThat(expectRefusal(ChangeNode.of(Operation.REMOVE, oldId))).contains("Drain it");

    changeNode(ChangeNode.of(Operation.DRAIN, oldId));
    assertThat(expectRefusal(ChangeNode.of(Operation.REMOVE, oldId))).contains("still a member");
    cluster.waitUntil(
        () -> waitForResult(client::pollCluster).computeDrainProgress(oldId).isComplete(), TIMEOUT);
    changeNode(ChangeNode.of(Operation.REMOVE, oldId));
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(fatalErrors.get(oldId)).hasMessageContaining("removed");
    assertThat(cluster.countPartitions(newNode.id())).isEqualTo(32);
    assertThat(checkHealth().warnings()).isEmpty();
    assertThat(waitForResult(client::pollCluster).computeRebalanceProgress().isComplete()).isTrue();
  }

  @Test
  void removesDestroyedNodeOnlyWhenItsRecordsAreInEveryZone() {
    cluster.getNode("b1").getProcess().pause();
    overrideRepairCounts("b0", 0, 5);
    cluster.runFor(Duration.ofSeconds(3));
    changeNode(ChangeNode.of(Operation.DRAIN, "b1"));
    assertThat(expectRefusal(ChangeNode.of(Operation.REMOVE, "b1"))).contains("32 partitions");

    overrideRepairCounts("b0", 0, 0);
    changeNode(ChangeNode.of(Operation.REMOVE, "b1"));
    assertThat(cluster.getState().nodes()).doesNotContainKey("b1");
  }

  @Test
  void removesDestroyedNodeDespiteVacancyInAnotherPartition() {
    cluster.pauseNode("b1");
    changeNode(ChangeNode.of(Operation.DRAIN, "b1"));
    cluster.runFor(Duration.ofSeconds(3));
    int partition =
        IntStream.range(0, 64)
            .filter(index -> !cluster.getState().getMembership(index).involvesNode("b1"))
            .findFirst()
            .orElseThrow();
    cluster.machines.getNetwork().addDropFilter(delivery -> delivery.message() instanceof JoinRead);
    cluster.changeState(
        state -> {
          List<Membership> partitions = new ArrayList<>(state.partitions());
          Membership membership = partitions.get(partition);
          partitions.set(
              partition, membership.removeVoter(2, membership.members().get(2).nodeId()));
          return state.withPartitions(partitions);
        });
    cluster.runFor(Duration.ofSeconds(5));

    changeNode(ChangeNode.of(Operation.REMOVE, "b1"));

    assertThat(cluster.getState().nodes()).doesNotContainKey("b1");
    assertThat(cluster.hasAllVoters()).isFalse();
  }

  @Test
  void removesOnlyStandbyOfZoneOnlyAfterItHasStopped() {
    changeNode(ChangeNode.of(Operation.DRAIN, "b1"));
    cluster.waitUntil(
        () ->
            cluster.getState().partitions().stream()
                .noneMatch(membership -> membership.involvesNode("b1")),
        TIMEOUT);
    List.of("c0", "c1").forEach(cluster::killNode);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(waitForResult(client::pollCluster).computeDrainProgress("b1").isComplete()).isTrue();
    assertThat(expectRefusal(ChangeNode.of(Operation.REMOVE, "b1")))
        .contains("only standby of zone b");

    cluster.killNode("b1");
    cluster.runFor(Duration.ofSeconds(3));
    changeNode(ChangeNode.of(Operation.REMOVE, "b1"));
  }

  @Test
  void finishesRebalanceAndNamesNodeWithoutFreeSpace() {
    cluster.fillDisk("b1");
    cluster.waitUntil(() -> cluster.countPartitions("b1") == 0 && cluster.hasAllVoters(), TIMEOUT);
    ClusterPoll full = waitForResult(client::pollCluster);
    ClusterState state = full.state();
    var nearlyFull =
        new ClusterPoll(
            state.withNode(state.getNode("b1").withCondition(NodeInfo.Condition.HEALTHY)),
            full.firstReports(),
            full.reports(),
            full.failures(),
            full.checks());

    assertThat(nearlyFull.computeRebalanceProgress().pendingMoveCount()).isZero();
    assertThat(nearlyFull.computeRebalanceProgress().nodeIdsWithoutSpace()).containsExactly("b1");
  }

  @Test
  void drainNamesNodeWithoutSpaceForAnyPartition() {
    ClusterState state = cluster.getState();
    ClusterState draining = state.withNode(state.getNode("b1").withMode(NodeInfo.Mode.DRAINING));

    assertThat(createPoll(draining, 10).computeDrainProgress("b1").nodeIdsWithoutSpace()).isEmpty();
    assertThat(createPoll(draining, 40).computeDrainProgress("b1").nodeIdsWithoutSpace())
        .containsExactly("b0");
  }

  @Test
  void finishesRebalanceAndNamesNodeWithoutSpaceForAnyPartition() {
    ClusterState state = cluster.getState();
    ClusterState unbalanced =
        state.withPartitions(
            state.partitions().stream()
                .map(membership -> membership.removeVoter(1, "b1").completeJoin(1))
                .toList());

    MoveProgress withSpace = createPoll(unbalanced, 10).computeRebalanceProgress();
    MoveProgress withoutSpace = createPoll(unbalanced, 40).computeRebalanceProgress();

    assertThat(withSpace.pendingMoveCount()).isEqualTo(32);
    assertThat(withSpace.nodeIdsWithoutSpace()).isEmpty();
    assertThat(withoutSpace.pendingMoveCount()).isZero();
    assertThat(withoutSpace.nodeIdsWithoutSpace()).containsExactly("b0");
  }

  /**
   * Returns a poll of {@code state} in which b0 is half full, and each partition on b1 has {@code
   * partitionSizePercent} of a node's capacity.
   */
  private ClusterPoll createPoll(ClusterState state, int partitionSizePercent) {
    ClusterPoll poll = waitForResult(client::pollCluster);
    long capacityBytes = poll.reports().get("b0").capacityBytes();
    List<PartitionSize> sizes =
        IntStream.range(0, state.partitions().size())
            .mapToObj(index -> new PartitionSize(index, capacityBytes * partitionSizePercent / 100))
            .toList();
    poll.reports()
        .compute(
            "b0",
            (_, report) ->
                copyReport(report, 0, 0, capacityBytes / 2, List.of(new PartitionSize(0, 0))));
    poll.reports().compute("b1", (_, report) -> copyReport(report, 0, 0, 1, sizes));
    return new ClusterPoll(
        state, poll.firstReports(), poll.reports(), poll.failures(), poll.checks());
  }

  @Test
  void refusesRemovalThatIsExecutedAfterAnUndrain() {
    cluster.getNode("b1").getProcess().pause();
    changeNode(ChangeNode.of(Operation.DRAIN, "b1"));
    cluster.waitUntil(
        () -> waitForResult(client::pollCluster).computeDrainProgress("b1").isComplete(), TIMEOUT);
    changeNode(ChangeNode.of(Operation.UNDRAIN, "b1"));

    assertThat(expectRefusal(ChangeNode.of(Operation.REMOVE, "b1"))).contains("not draining");
    assertThat(cluster.getState().nodes()).containsKey("b1");
  }

  @Test
  void endsRecoveryDelayOnRebalance() {
    cluster.getNode("b1").getProcess().pause();
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNode("b1").getProcess().resume();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(waitForResult(client::pollCluster).computeRebalanceProgress().pendingMoveCount())
        .isEqualTo(32);

    waitForResult(client::startRebalance);
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(cluster.countPartitions("b1")).isEqualTo(32);
  }

  /** The node is never healthy for as long as the shortest recovery delay. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finishesRebalanceBetweenRepeatedStalls(boolean stallsController) {
    String nodeId =
        cluster.getState().nodes().keySet().stream()
            .filter(id -> id.equals(cluster.getState().controllerNodeId()) == stallsController)
            .findFirst()
            .orElseThrow();
    SimulatedProcess process = cluster.getNode(nodeId).getProcess();
    waitForResult(client::startRebalance);
    operator.schedulePeriodically(
        Duration.ofSeconds(9),
        () -> {
          process.pause();
          operator.schedule(Duration.ofMillis(1500).toNanos(), process::resume);
        });
    cluster.waitUntil(() -> cluster.countPartitions(nodeId) == 0, TIMEOUT);

    cluster.waitUntil(() -> waitForResult(client::continueRebalance).isComplete(), TIMEOUT);

    assertThat(cluster.countPartitions(nodeId)).isEqualTo(32);
  }

  @Test
  void rebalanceIsIncompleteUntilAnAddedNodeHasItsShare() {
    NodeRegistration newNode = cluster.machines.createNode(0).getRegistration();
    changeNode(new ChangeNode(Operation.ADD, newNode.id(), newNode.zone(), newNode.address()));
    assertThat(waitForResult(client::pollCluster).computeRebalanceProgress().isComplete())
        .isFalse();

    cluster.startNode(newNode.id());
    cluster.waitUntil(
        () -> waitForResult(client::pollCluster).computeRebalanceProgress().isComplete(), TIMEOUT);

    assertThat(cluster.countPartitions(newNode.id())).isEqualTo(21);
  }

  @Test
  void drainNamesTheNodeThatHasNeverStarted() {
    NodeRegistration newNode = cluster.machines.createNode(0).getRegistration();
    changeNode(new ChangeNode(Operation.ADD, newNode.id(), newNode.zone(), newNode.address()));
    changeNode(ChangeNode.of(Operation.DRAIN, "a0"));
    changeNode(ChangeNode.of(Operation.DRAIN, "a1"));

    assertThat(waitForResult(client::pollCluster).computeDrainProgress("a1").unhealthyNodeIds())
        .containsExactly(newNode.id());
    assertThat(expectRefusal(ChangeNode.of(Operation.DRAIN, newNode.id()))).contains("undrain");
  }

  @Test
  void refusesInvalidChanges() {
    changeNode(ChangeNode.of(Operation.DRAIN, "a0"));
    assertThat(expectRefusal(ChangeNode.of(Operation.DRAIN, "a1")))
        .contains("last active node of zone a");
    assertThat(expectRefusal(ChangeNode.of(Operation.UNDRAIN, "x9"))).contains("Unknown node 'x9'");
    assertThat(expectRefusal(new ChangeNode(Operation.ADD, "x1", "x", "x1:1")))
        .contains("Unknown zone 'x'");
    assertThat(expectRefusal(new ChangeNode(Operation.ADD, "a/3", "a", "a2:1")))
        .contains("Invalid node id");
    assertThat(expectRefusal(new ChangeNode(Operation.ADD, "a2", "a", "a2"))).contains("HOST:PORT");
    assertThat(
            expectRefusal(
                new ChangeNode(Operation.ADD, "a2", "a", cluster.getNode("b0").getAddress())))
        .contains("belongs to node b0");
  }

  /**
   * Replaces the repair counts in all reports: those of {@code nodeId} as given, the others by 0.
   */
  private void overrideRepairCounts(String nodeId, int unsynchronizedCount, long missingCount) {
    stopOverriding.run();
    stopOverriding =
        cluster
            .machines
            .getNetwork()
            .addDropFilter(
                delivery -> {
                  if (!(delivery.message() instanceof NodeReport report)) {
                    return false;
                  }
                  NodeReport replacement =
                      delivery.sender().getHost().name().equals(nodeId)
                          ? replaceRepairCounts(report, unsynchronizedCount, missingCount)
                          : replaceRepairCounts(report, 0, 0);
                  if (!replacement.equals(report)) {
                    delivery.receiver().execute(delivery.captureReplay(replacement));
                  }
                  return !replacement.equals(report);
                });
  }

  private static NodeReport replaceRepairCounts(
      NodeReport report, int unsynchronizedCount, long missingCount) {
    return copyReport(
        report, unsynchronizedCount, missingCount, report.liveBytes(), report.partitionSizes());
  }

  private static NodeReport copyReport(
      NodeReport report,
      int unsynchronizedCount,
      long missingCount,
      long liveBytes,
      List<PartitionSize> partitionSizes) {
    return new NodeReport(
        report.generationSum(),
        report.isActiveController(),
        report.capacityBytes(),
        report.usedBytes(),
        liveBytes,
        report.isFull(),
        report.writtenBytesPerSecond(),
        report.syncLatencyMicros(),
        report.latencyMicros(),
        report.damagedRecordCount(),
        unsynchronizedCount,
        missingCount,
        report.repairedBytes(),
        report.metadataRefusal(),
        report.isDiskStalled(),
        report.stateVersion(),
        report.confirmedVersion(),
        report.nearlyFullBytes(),
        partitionSizes,
        report.isReadStalled(),
        report.missingOrphanRecordCount(),
        report.isDiskSaturated(),
        List.of(),
        false);
  }

  private HealthReport checkHealth() {
    return waitForResult(client::checkHealth);
  }

  private void changeNode(ChangeNode change) {
    this.<ClusterState>waitForResult(
        (onSuccess, onFailure) -> client.changeNode(change, onSuccess, onFailure));
  }

  private String expectRefusal(ChangeNode change) {
    List<Failure> failures = new ArrayList<>();
    client.changeNode(change, state -> {}, failures::add);
    cluster.waitUntil(() -> !failures.isEmpty(), TIMEOUT);
    assertThat(failures.getFirst().code()).isEqualTo(Failure.Code.INVALID_REQUEST);
    return failures.getFirst().description();
  }

  private <T> T waitForResult(BiConsumer<Consumer<T>, Consumer<Failure>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(
        results::add,
        failure -> {
          throw new AssertionError(failure);
        });
    cluster.waitUntil(() -> !results.isEmpty(), TIMEOUT);
    return results.getFirst();
  }
}

package io.puffinwal.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.ChangeNode;
import io.puffinwal.protocol.message.ChangeNode.Operation;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.protocol.message.SecurityFindings;
import io.puffinwal.server.admin.HealthCause.Kind;
import io.puffinwal.server.fixture.ClusterStates;
import io.puffinwal.server.fixture.VirtualCluster;
import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.server.replica.RepairStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class AdminClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final VirtualCluster cluster = VirtualCluster.start(1, 3, 2, 64);
  private final AdminClient client = cluster.createAdminClient();

  @Test
  void reportsUnhealthyClusterDuringMetadataOutage() {
    cluster.listNodes().forEach(node -> node.metadataClient.setReachable(false));
    cluster.time.runFor(Duration.ofMinutes(1));
    HealthReport report = checkHealth();
    assertThat(report.causes())
        .extracting(HealthCause::kind)
        .containsExactly(Kind.ZOOKEEPER_UNAVAILABLE, Kind.NO_CONTROLLER);
  }

  @Test
  void namesUnavailableZooKeeperServerAndZonesOnOneMachine() {
    ClusterPoll poll = waitForResult(client::pollCluster);
    poll.checks()
        .put("a1", new NodeCheck("machine-1", true, List.of("zk-c:2181"), SecurityFindings.NONE));
    poll.checks().put("b2", new NodeCheck("machine-1", true, List.of(), SecurityFindings.NONE));
    poll.checks().put("c1", new NodeCheck("machine-2", true, List.of(), SecurityFindings.NONE));
    poll.checks().put("c2", new NodeCheck("machine-2", true, List.of(), SecurityFindings.NONE));

    HealthReport report = HealthEvaluator.evaluate(poll);

    assertThat(report.causes()).singleElement().asString().contains("zk-c:2181");
    assertThat(report.warnings())
        .singleElement()
        .asString()
        .contains("ZONES_SHARE_MACHINE", "a1, b2");
  }

  @Test
  void namesUnreachableSlowFullAndIncompleteNodes() {
    cluster.listNodes().forEach(node -> node.metadataClient.setReachable(false));
    cluster.getNode("a1").loop.pause();
    cluster.getNode("b1").store.syncLatency = Duration.ofMillis(80);
    cluster.getNode("b2").store.isFull = true;
    cluster.getNode("c1").repairStatus = new RepairStatus(32, 0, 0, 17, 0, 0, 0);
    cluster.time.runFor(Duration.ofSeconds(2));
    assertThat(checkHealth().causes())
        .extracting(HealthCause::description)
        .satisfiesExactly(
            cause -> assertThat(cause).contains("a1", "unreachable"),
            cause -> assertThat(cause).contains("b2", "full"),
            cause -> assertThat(cause).contains("b1", "80.0 ms"),
            cause -> assertThat(cause).contains("c1", "17 records"),
            cause -> assertThat(cause).contains("no ZooKeeper session"),
            cause -> assertThat(cause).contains("No controller"));
  }

  @Test
  void onlyWarnsAboutReplacedNode() {
    cluster.getNode("b2").loop.pause();
    cluster.time.runFor(Duration.ofSeconds(3));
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
    cluster.getNode("a1").repairStatus = new RepairStatus(32, 0, 1, 0, 0, 0, 0);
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
    NodeRegistration newNode = ClusterStates.createRegistration(oldId.charAt(0) + "3");
    changeNode(new ChangeNode(Operation.ADD, newNode.id(), newNode.zone(), newNode.address()));
    cluster.startNode(newNode.id());
    cluster.time.runUntil(() -> cluster.countPartitions(newNode.id()) == 21, TIMEOUT);
    assertThat(expectRefusal(ChangeNode.of(Operation.REMOVE, oldId))).contains("Drain it");

    changeNode(ChangeNode.of(Operation.DRAIN, oldId));
    assertThat(expectRefusal(ChangeNode.of(Operation.REMOVE, oldId))).contains("still a member");
    cluster.time.runUntil(
        () -> waitForResult(client::pollCluster).computeDrainProgress(oldId).isComplete(), TIMEOUT);
    changeNode(ChangeNode.of(Operation.REMOVE, oldId));
    cluster.time.runFor(Duration.ofSeconds(2));

    assertThat(cluster.getNode(oldId).fatalError).hasMessageContaining("removed");
    assertThat(cluster.countPartitions(newNode.id())).isEqualTo(32);
    assertThat(checkHealth().warnings()).isEmpty();
    assertThat(waitForResult(client::pollCluster).computeRebalanceProgress().isComplete()).isTrue();
  }

  @Test
  void removesDestroyedNodeOnlyWhenItsRecordsAreInEveryZone() {
    cluster.getNode("b2").loop.pause();
    cluster.getNode("b1").repairStatus = new RepairStatus(64, 0, 0, 5, 0, 0, 0);
    cluster.time.runFor(Duration.ofSeconds(3));
    changeNode(ChangeNode.of(Operation.DRAIN, "b2"));
    assertThat(expectRefusal(ChangeNode.of(Operation.REMOVE, "b2"))).contains("32 partitions");

    cluster.getNode("b1").repairStatus = new RepairStatus(64, 0, 0, 0, 0, 0, 0);
    changeNode(ChangeNode.of(Operation.REMOVE, "b2"));
    assertThat(cluster.getState().nodes()).doesNotContainKey("b2");
  }

  @Test
  void refusesRemovalThatIsExecutedAfterAnUndrain() {
    cluster.getNode("b2").loop.pause();
    changeNode(ChangeNode.of(Operation.DRAIN, "b2"));
    cluster.time.runUntil(
        () -> waitForResult(client::pollCluster).computeDrainProgress("b2").isComplete(), TIMEOUT);
    changeNode(ChangeNode.of(Operation.UNDRAIN, "b2"));

    assertThat(expectRefusal(ChangeNode.of(Operation.REMOVE, "b2"))).contains("not draining");
    assertThat(cluster.getState().nodes()).containsKey("b2");
  }

  @Test
  void endsRecoveryDelayOnRebalance() {
    cluster.getNode("b2").loop.pause();
    cluster.time.runFor(Duration.ofSeconds(2));
    cluster.getNode("b2").loop.resume();
    cluster.time.runFor(Duration.ofSeconds(1));
    assertThat(waitForResult(client::pollCluster).computeRebalanceProgress().pendingMoveCount())
        .isEqualTo(32);

    waitForResult(client::startRebalance);
    cluster.time.runFor(Duration.ofSeconds(4));
    assertThat(cluster.countPartitions("b2")).isEqualTo(32);
  }

  @Test
  void rebalanceIsIncompleteUntilAnAddedNodeHasItsShare() {
    NodeRegistration newNode = ClusterStates.createRegistration("a3");
    changeNode(new ChangeNode(Operation.ADD, newNode.id(), newNode.zone(), newNode.address()));
    assertThat(waitForResult(client::pollCluster).computeRebalanceProgress().isComplete())
        .isFalse();

    cluster.startNode(newNode.id());
    cluster.time.runUntil(
        () -> waitForResult(client::pollCluster).computeRebalanceProgress().isComplete(), TIMEOUT);

    assertThat(cluster.countPartitions(newNode.id())).isEqualTo(21);
  }

  @Test
  void refusesInvalidChanges() {
    changeNode(ChangeNode.of(Operation.DRAIN, "a1"));
    assertThat(expectRefusal(ChangeNode.of(Operation.DRAIN, "a2")))
        .contains("last active node of zone a");
    assertThat(expectRefusal(ChangeNode.of(Operation.UNDRAIN, "x9"))).contains("Unknown node 'x9'");
    assertThat(expectRefusal(new ChangeNode(Operation.ADD, "x1", "x", "x1:1")))
        .contains("Unknown zone 'x'");
    assertThat(expectRefusal(new ChangeNode(Operation.ADD, "a/3", "a", "a3:1")))
        .contains("Invalid node id");
    assertThat(expectRefusal(new ChangeNode(Operation.ADD, "a3", "a", "a3"))).contains("HOST:PORT");
    assertThat(expectRefusal(new ChangeNode(Operation.ADD, "a3", "a", "b1:1")))
        .contains("belongs to node b1");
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
    cluster.time.runUntil(() -> !failures.isEmpty(), TIMEOUT);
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
    cluster.time.runUntil(() -> !results.isEmpty(), TIMEOUT);
    return results.getFirst();
  }
}

package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.CheckRanges;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.protocol.message.ProbeNode;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated time. */
@Tag("slow")
class ControllerTest {
  private static final Duration REPLACEMENT_TIMEOUT = Duration.ofMillis(1500);
  private static final Duration SLOW_SYNC = Duration.ofMillis(50);
  private static final List<String> ZONE_B = List.of("b0", "b1", "b2");

  private ScriptedCluster cluster = ScriptedCluster.startWithBusyDisks(1, 3, 90);
  private final List<String> initialAssignments = listAssignments();

  /**
   * A replaced node stays a former member, as it does while others have yet to copy its records.
   */
  @BeforeEach
  void preventHistoryRelease() {
    cluster
        .machines
        .getNetwork()
        .addDropFilter(delivery -> delivery.message() instanceof CheckRanges);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void replacesStalledController(long seed) {
    cluster = ScriptedCluster.startWithBusyDisks(seed, 3, 90);
    String controllerId = cluster.getControllerId();
    cluster.getNode(controllerId).getProcess().pause();
    waitUntilReplaced(controllerId);

    String successorId = cluster.getControllerId();
    runSeconds(60);
    List<String> expectedAssignments = listAssignments();
    cluster.getNode(controllerId).getProcess().resume();
    runSeconds(5);

    assertThat(cluster.getControllerId()).isEqualTo(successorId);
    assertThat(listAssignments()).isEqualTo(expectedAssignments);
  }

  @Test
  void returnsSamePartitionsToRecoveredNode() {
    cluster.getNode("b1").getProcess().pause();
    waitUntilReplaced("b1");
    cluster.getNode("b1").getProcess().resume();

    runSeconds(9);
    assertThat(cluster.countPartitions("b1")).isZero();
    runSeconds(10);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
  }

  @Test
  void replacesControllerWithSlowDisk() {
    String controllerId = cluster.getControllerId();
    cluster.setSyncLatency(controllerId, SLOW_SYNC);
    waitUntilReplaced(controllerId);
    assertThat(getCondition(controllerId)).isEqualTo(NodeInfo.Condition.SLOW);
  }

  @Test
  void returnsNoPartitionToIdleDiskUntilItRecovers() {
    SimulatedNode node = cluster.getNode("b1");
    cluster.setSyncLatency(node.getId(), SLOW_SYNC);
    waitUntilReplaced("b1");
    cluster.stopDiskLoad(node.getId());
    runSeconds(60);
    assertThat(getCondition("b1")).isEqualTo(NodeInfo.Condition.SLOW);
    assertThat(cluster.countPartitions("b1")).isZero();

    cluster.setSyncLatency(node.getId(), Duration.ofMillis(1));
    runSeconds(25);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
  }

  @Test
  void replacesFullNode() {
    cluster.fillDisk("c0");
    waitUntilReplaced("c0");
    assertThat(getCondition("c0")).isEqualTo(NodeInfo.Condition.FULL);
  }

  @Test
  void replacesFullNodeAlthoughTruncationsKeepFreeingSomeSpace() {
    LogStore store = cluster.getNode("c0").getStore();
    StoredLog log = ScriptedCluster.createPrivateLog(store);

    for (int round = 0; round < 3; round++) {
      for (int step = 0; step < 40; step++) {
        while (!store.isFull()) {
          ScriptedCluster.writeRecord(store, log, 16 << 10, log.getState().trimIndex());
        }
        cluster.runFor(Duration.ofMillis(10));
      }
      ScriptedCluster.writeRecord(store, log, 1, log.getState().trimIndex() + 200);
      cluster.runFor(Duration.ofMillis(300));
      assertThat(store.isFull()).isFalse();
    }

    assertThat(getCondition("c0")).isEqualTo(NodeInfo.Condition.FULL);
  }

  @Test
  void replacesBothSlowVotersOfPartition() {
    cluster.setSyncLatency("a1", SLOW_SYNC);
    cluster.setSyncLatency("b1", SLOW_SYNC);

    cluster.waitUntil(
        () ->
            cluster.countPartitions("a1") + cluster.countPartitions("b1") == 0
                && cluster.hasAllVoters(),
        Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void keepsSlowVoterWhileOtherZoneIsMuchSlower(int onsetDelaySeconds) {
    ZONE_B.forEach(nodeId -> cluster.setSyncLatency(nodeId, Duration.ofSeconds(2)));
    runSeconds(onsetDelaySeconds);
    cluster.setSyncLatency("a1", Duration.ofMillis(200));
    runSeconds(20);

    assertThat(getCondition("a1")).isEqualTo(NodeInfo.Condition.SLOW);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
  }

  @Test
  void doublesRecoveryDelayAfterRepeatedFailure() {
    List<Duration> delays = new ArrayList<>();
    for (int failureIndex = 0; failureIndex < 3; failureIndex++) {
      cluster.getNode("b1").getProcess().pause();
      waitUntilReplaced("b1");
      cluster.getNode("b1").getProcess().resume();
      delays.add(cluster.waitUntil(() -> cluster.countPartitions("b1") > 0, Duration.ofMinutes(1)));
    }
    assertThat(delays).extracting(delay -> delay.toSeconds() / 10).containsExactly(1L, 2L, 4L);
  }

  @Test
  void ignoresShortStallsOfEveryNode() {
    ClusterState expectedState = cluster.getState();
    for (SimulatedNode node : cluster.listNodes()) {
      node.getProcess().pause();
      cluster.runFor(Duration.ofMillis(300));
      node.getProcess().resume();
      cluster.setSyncLatency(node.getId(), Duration.ofMillis(300));
      cluster.runFor(Duration.ofMillis(300));
      cluster.setSyncLatency(node.getId(), Duration.ofMillis(1));
      cluster.runFor(Duration.ofMillis(530));
    }
    assertThat(cluster.getState()).isEqualTo(expectedState);
  }

  @Test
  void movesNothingInRollingRestart() {
    for (String nodeId : cluster.getState().nodes().keySet()) {
      cluster.stopNode(nodeId);
      runSeconds(6);
      cluster.startNode(nodeId);
      runSeconds(1);
      assertThat(cluster.hasAllVoters()).isTrue();
      assertThat(listAssignments()).isEqualTo(initialAssignments);
    }
  }

  @Test
  void replacesCleanlyStoppedNodeAfterRestartTimeout() {
    cluster.stopNode("b1");
    runSeconds(12);
    assertThat(cluster.countPartitions("b1")).isZero();
    assertThat(cluster.hasAllVoters()).isTrue();
  }

  @Test
  void movesNothingWhenAllDisksAreSlow() {
    cluster.listNodes().forEach(node -> cluster.setSyncLatency(node.getId(), SLOW_SYNC));
    runSeconds(20);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
    assertThat(cluster.getState().nodes().values())
        .allMatch(node -> node.condition() == NodeInfo.Condition.HEALTHY);
  }

  @Test
  void replacesMildlySlowNodeOnlyIfItStaysSlow() {
    cluster.setSyncLatency("b1", Duration.ofMillis(15));
    runSeconds(5);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
    runSeconds(2);
    assertThat(cluster.countPartitions("b1")).isZero();
  }

  @Test
  void stopsReplacingWhenSlownessMovesBetweenNodes() {
    List<String> replacedIds = new ArrayList<>();
    for (String nodeId : cluster.getState().nodes().keySet()) {
      cluster.setSyncLatency(nodeId, Duration.ofMillis(30));
      runSeconds(3);
      cluster.setSyncLatency(nodeId, Duration.ofMillis(1));
      if (cluster.countPartitions(nodeId) == 0) {
        replacedIds.add(nodeId);
      }
    }
    assertThat(replacedIds).hasSizeLessThanOrEqualTo(2);

    runSeconds(10);
    cluster.setSyncLatency("c0", Duration.ofMillis(400));
    waitUntilReplaced("c0");
  }

  @Test
  void movesNothingWhenZoneIsSlow() {
    for (String nodeId : ZONE_B) {
      cluster.setSyncLatency(nodeId, SLOW_SYNC);
      cluster.runFor(Duration.ofMillis(100));
    }
    runSeconds(20);
    assertThat(ZONE_B).allMatch(nodeId -> getCondition(nodeId) == NodeInfo.Condition.SLOW);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
  }

  @Test
  void movesNothingWhenZoneFailsAndReturnsNodeByNode() {
    for (String nodeId : ZONE_B) {
      cluster.getNode(nodeId).getProcess().pause();
      cluster.runFor(Duration.ofMillis(100));
    }
    runSeconds(60);
    for (String nodeId : ZONE_B) {
      cluster.startNode(nodeId);
      runSeconds(4);
      assertThat(listAssignments()).isEqualTo(initialAssignments);
    }
    assertThat(cluster.hasAllVoters()).isTrue();
  }

  @Test
  void movesNothingWhenClusterRestartsNodeByNode() {
    cluster.listNodes().forEach(node -> node.getProcess().pause());
    for (String nodeId : List.of("a0", "b0", "c0", "a1", "b1", "c1", "a2", "b2", "c2")) {
      cluster.startNode(nodeId);
      runSeconds(1);
      assertThat(listAssignments()).isEqualTo(initialAssignments);
    }
  }

  @Test
  void replacesSeverelySlowDiskAfterAnotherZoneHasBeenDownForTheRestartTimeout() {
    ZONE_B.forEach(nodeId -> cluster.getNode(nodeId).getProcess().pause());
    cluster.setSyncLatency("a1", SLOW_SYNC);
    runSeconds(9);
    assertThat(listAssignments()).isEqualTo(initialAssignments);

    runSeconds(5);

    assertThat(cluster.countPartitions("a1")).isZero();
    assertThat(cluster.getState().partitions())
        .allMatch(membership -> membership.selectZones(Member::isVoter) == 0b101);
  }

  @Test
  void keepsMildlySlowAndStalledVotersWhileAnotherZoneIsDown() {
    ZONE_B.forEach(nodeId -> cluster.getNode(nodeId).getProcess().pause());
    cluster.setSyncLatency("a1", Duration.ofMillis(15));
    cluster.getNode("c1").getProcess().pause();
    runSeconds(30);
    // Zone b is vacated for a barrier, but only where the other two zones respond.
    assertThat(cluster.getState().partitions())
        .allSatisfy(
            membership ->
                assertThat(membership.selectZones(Member::isVoter))
                    .isEqualTo(membership.involvesNode("c1") ? 0b111 : 0b101));
    assertThat(listAssignments()).isEqualTo(initialAssignments);
  }

  @Test
  void replacesIsolatedControllerOnce() {
    String controllerId = cluster.getControllerId();
    Runnable healLinks =
        cluster.cutLinks(
            (source, destination) ->
                source.equals(controllerId) || destination.equals(controllerId));
    waitUntilReplaced(controllerId);
    runSeconds(1);
    ClusterState expectedState = cluster.getState();
    runSeconds(20);
    assertThat(cluster.getState()).isEqualTo(expectedState);

    healLinks.run();
    runSeconds(5);
    assertThat(cluster.getControllerId()).isEqualTo(expectedState.controllerNodeId());
    assertThat(cluster.getState().partitions()).isEqualTo(expectedState.partitions());
  }

  @Test
  void changesNothingWhenOnlyOneLinkBetweenZonesIsCut() {
    ClusterState expectedState = cluster.getState();
    String controllerZone = cluster.getControllerId().substring(0, 1);
    String cutZone = controllerZone.equals("a") ? "b" : "a";
    cluster.cutLinks(
        (source, destination) ->
            source.startsWith(controllerZone) && destination.startsWith(cutZone));
    runSeconds(20);
    assertThat(cluster.getState()).isEqualTo(expectedState);
  }

  @Test
  void replacesControllerThatCannotReachMetadataStore() {
    String controllerId = cluster.getControllerId();
    String stalledId = controllerId.equals("b1") ? "c1" : "b1";
    cluster.metadata.addOutage(cluster.getNode(controllerId).getHost()::equals);
    cluster.getNode(stalledId).getProcess().pause();
    runSeconds(4);
    assertThat(cluster.getControllerId()).isNotEqualTo(controllerId);
    assertThat(cluster.countPartitions(stalledId)).isZero();
  }

  @Test
  void keepsRoleWhileItsWritesConflict() {
    String controllerId = cluster.getControllerId();
    cluster.pauseNode(controllerId.equals("b1") ? "c1" : "b1");
    List<String> heartbeatIds = new ArrayList<>();
    observeProbes(controllerId::equals, probe -> heartbeatIds.add(probe.activeControllerId()));

    for (int writeIndex = 0; writeIndex < 20_000; writeIndex++) {
      cluster.changeState(state -> state.withTombstoneGeneration(state.tombstoneGeneration() + 1));
      cluster.runFor(Duration.ofNanos(150_000));
    }

    assertThat(heartbeatIds).containsOnly(controllerId);
  }

  @Test
  void keepsRestartedNodeWhoseProbesHaveYetToReconnect() {
    String nodeId = cluster.getControllerId().equals("b1") ? "c1" : "b1";
    Runnable deliverReports =
        cluster
            .machines
            .getNetwork()
            .addDropFilter(
                delivery ->
                    delivery.message() instanceof NodeReport
                        && delivery.sender().getHost().name().equals(nodeId));
    cluster.killNode(nodeId);
    cluster.runFor(Duration.ofMillis(500));
    cluster.restartNode(nodeId);
    ClusterState expectedState = cluster.getState();

    cluster.runFor(Duration.ofMillis(400));
    deliverReports.run();
    runSeconds(2);

    assertThat(cluster.getState()).isEqualTo(expectedState);
  }

  /** The controller's pending write is computed again from a state that has the node's start. */
  @Test
  void appliesNoAssessmentOfEarlierProcessToRestartedNode() {
    cluster = ScriptedCluster.startWithBusyDisks(1, 1, 8);
    String controllerId = cluster.getControllerId();
    String nodeId = controllerId.equals("b0") ? "c0" : "b0";
    SimulatedNode controller = cluster.getNode(controllerId);
    controller.getDisk().stallOperations();
    Runnable endOutage = cluster.metadata.addOutage(controller.getHost()::equals);
    cluster.killNode(nodeId);
    cluster.runFor(Duration.ofMillis(900));
    cluster
        .machines
        .getNetwork()
        .addDropFilter(
            delivery ->
                delivery.message() instanceof NodeReport
                    && delivery.sender().getHost().name().equals(nodeId));
    cluster.startNode(nodeId);
    long version = cluster.getState().version();
    cluster.waitUntil(() -> cluster.getState().version() > version, REPLACEMENT_TIMEOUT);

    endOutage.run();
    cluster.runFor(Duration.ofMillis(400));

    assertThat(getCondition(nodeId)).isEqualTo(NodeInfo.Condition.HEALTHY);
  }

  @Test
  void probesFromOnlyThreeNodesPerZoneWhileControllerIsActive() {
    cluster = ScriptedCluster.startWithBusyDisks(1, 10, 90);
    runSeconds(2);
    Set<String> senderIds = new HashSet<>();
    observeProbes(
        senderId -> !senderId.equals(cluster.getControllerId()) && senderIds.add(senderId),
        _ -> {});

    runSeconds(2);

    assertThat(senderIds).hasSizeBetween(8, 9);
  }

  private void observeProbes(Predicate<String> isSender, Consumer<ProbeNode> observer) {
    cluster
        .machines
        .getNetwork()
        .addDropFilter(
            delivery -> {
              if (delivery.message() instanceof ProbeNode probe
                  && isSender.test(delivery.sender().getHost().name())) {
                observer.accept(probe);
              }
              return false;
            });
  }

  @Test
  void discardsDecisionThatMetadataOutageMadeObsolete() {
    cluster.metadata.addOutage(Host::isStorageNode);
    cluster.getNode("b1").getProcess().pause();
    runSeconds(5);
    cluster.getNode("b1").getProcess().resume();
    runSeconds(5);
    cluster.metadata.heal();
    runSeconds(5);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
  }

  @Test
  void raisesTombstoneGenerationOncePerIntervalAcrossControllers() {
    runSeconds(20);
    cluster.getNode(cluster.getControllerId()).getProcess().pause();
    runSeconds(75);
    assertThat(cluster.getState().tombstoneGeneration()).isEqualTo(3);
  }

  @Test
  void replacesStalledControllerOfThreeHundredNodes() {
    // With slow disks during their start, the nodes encode and publish far fewer cluster states.
    cluster =
        ScriptedCluster.startWithBusyDisks(
            1, 100, 1024, node -> node.setDiskLatency(Duration.ofMillis(40)));
    String controllerId = cluster.getControllerId();
    cluster.getNode(controllerId).getProcess().pause();
    waitUntilReplaced(controllerId);
    assertThat(cluster.getState().nodes().values())
        .filteredOn(node -> node.condition() != NodeInfo.Condition.HEALTHY)
        .hasSize(1);
  }

  private void waitUntilReplaced(String nodeId) {
    cluster.waitUntil(
        () -> cluster.countPartitions(nodeId) == 0 && cluster.hasAllVoters(), REPLACEMENT_TIMEOUT);
  }

  private NodeInfo.Condition getCondition(String nodeId) {
    return cluster.getState().getNode(nodeId).condition();
  }

  private List<String> listAssignments() {
    return ScriptedCluster.streamMembers(cluster.getState()).map(Member::targetNodeId).toList();
  }

  private void runSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }
}

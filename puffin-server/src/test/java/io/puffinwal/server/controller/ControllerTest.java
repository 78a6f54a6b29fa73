package io.puffinwal.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.fixture.ClusterStates;
import io.puffinwal.server.fixture.VirtualCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated time. */
class ControllerTest {
  private static final Duration REPLACEMENT_TIMEOUT = Duration.ofMillis(1500);
  private static final Duration SLOW_SYNC = Duration.ofMillis(50);
  private static final List<String> ZONE_B = List.of("b1", "b2", "b3");

  private VirtualCluster cluster = VirtualCluster.start(1, 3, 3, 90);
  private final List<String> initialAssignments = listAssignments();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void replacesStalledController(long seed) {
    cluster = VirtualCluster.start(seed, 3, 3, 90);
    String controllerId = cluster.getControllerId();
    cluster.getNode(controllerId).loop.pause();
    waitUntilReplaced(controllerId);

    String successorId = cluster.getControllerId();
    runSeconds(60);
    List<String> expectedAssignments = listAssignments();
    cluster.getNode(controllerId).loop.resume();
    runSeconds(5);

    assertThat(cluster.getControllerId()).isEqualTo(successorId);
    assertThat(listAssignments()).isEqualTo(expectedAssignments);
  }

  @Test
  void returnsSamePartitionsToRecoveredNode() {
    cluster.getNode("b2").loop.pause();
    waitUntilReplaced("b2");
    cluster.getNode("b2").loop.resume();

    runSeconds(9);
    assertThat(cluster.countPartitions("b2")).isZero();
    runSeconds(10);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
  }

  @Test
  void replacesControllerWithSlowDisk() {
    String controllerId = cluster.getControllerId();
    cluster.getNode(controllerId).store.syncLatency = SLOW_SYNC;
    waitUntilReplaced(controllerId);
    assertThat(getCondition(controllerId)).isEqualTo(NodeInfo.Condition.SLOW);
  }

  @Test
  void returnsNoPartitionToIdleDiskUntilItRecovers() {
    VirtualCluster.Node node = cluster.getNode("b2");
    node.store.syncLatency = SLOW_SYNC;
    waitUntilReplaced("b2");
    node.store.isIdle = true;
    runSeconds(60);
    assertThat(getCondition("b2")).isEqualTo(NodeInfo.Condition.SLOW);
    assertThat(cluster.countPartitions("b2")).isZero();

    node.store.syncLatency = Duration.ofMillis(1);
    runSeconds(25);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
  }

  @Test
  void replacesFullNode() {
    cluster.getNode("c1").store.isFull = true;
    waitUntilReplaced("c1");
    assertThat(getCondition("c1")).isEqualTo(NodeInfo.Condition.FULL);
  }

  @Test
  void replacesBothSlowVotersOfPartition() {
    cluster.getNode("a2").store.syncLatency = SLOW_SYNC;
    cluster.getNode("b2").store.syncLatency = SLOW_SYNC;

    cluster.time.runUntil(
        () ->
            cluster.countPartitions("a2") + cluster.countPartitions("b2") == 0
                && cluster.hasAllVoters(),
        Duration.ofSeconds(2));
  }

  @Test
  void keepsSlowVoterWhileOtherZoneIsMuchSlower() {
    ZONE_B.forEach(nodeId -> cluster.getNode(nodeId).store.syncLatency = Duration.ofSeconds(2));
    cluster.getNode("a2").store.syncLatency = Duration.ofMillis(200);
    runSeconds(20);

    assertThat(getCondition("a2")).isEqualTo(NodeInfo.Condition.SLOW);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
  }

  @Test
  void doublesRecoveryDelayAfterRepeatedFailure() {
    List<Duration> delays = new ArrayList<>();
    for (int failureIndex = 0; failureIndex < 3; failureIndex++) {
      cluster.getNode("b2").loop.pause();
      waitUntilReplaced("b2");
      cluster.getNode("b2").loop.resume();
      delays.add(
          cluster.time.runUntil(() -> cluster.countPartitions("b2") > 0, Duration.ofMinutes(1)));
    }
    assertThat(delays).extracting(delay -> delay.toSeconds() / 10).containsExactly(1L, 2L, 4L);
  }

  @Test
  void ignoresShortStallsOfEveryNode() {
    ClusterState expectedState = cluster.getState();
    for (VirtualCluster.Node node : cluster.listNodes()) {
      node.loop.pause();
      cluster.time.runFor(Duration.ofMillis(300));
      node.loop.resume();
      node.store.syncLatency = Duration.ofMillis(300);
      cluster.time.runFor(Duration.ofMillis(300));
      node.store.syncLatency = Duration.ofMillis(1);
      cluster.time.runFor(Duration.ofMillis(530));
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
    cluster.stopNode("b2");
    runSeconds(12);
    assertThat(cluster.countPartitions("b2")).isZero();
    assertThat(cluster.hasAllVoters()).isTrue();
  }

  @Test
  void movesNothingWhenAllDisksAreSlow() {
    cluster.listNodes().forEach(node -> node.store.syncLatency = SLOW_SYNC);
    runSeconds(20);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
    assertThat(cluster.getState().nodes().values())
        .allMatch(node -> node.condition() == NodeInfo.Condition.HEALTHY);
  }

  @Test
  void replacesMildlySlowNodeOnlyIfItStaysSlow() {
    cluster.getNode("b2").store.syncLatency = Duration.ofMillis(15);
    runSeconds(5);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
    runSeconds(2);
    assertThat(cluster.countPartitions("b2")).isZero();
  }

  @Test
  void stopsReplacingWhenSlownessMovesBetweenNodes() {
    List<String> replacedIds = new ArrayList<>();
    for (String nodeId : cluster.getState().nodes().keySet()) {
      cluster.getNode(nodeId).store.syncLatency = Duration.ofMillis(30);
      runSeconds(3);
      cluster.getNode(nodeId).store.syncLatency = Duration.ofMillis(1);
      if (cluster.countPartitions(nodeId) == 0) {
        replacedIds.add(nodeId);
      }
    }
    assertThat(replacedIds).hasSizeLessThanOrEqualTo(2);

    runSeconds(10);
    cluster.getNode("c1").store.syncLatency = Duration.ofMillis(400);
    waitUntilReplaced("c1");
  }

  @Test
  void movesNothingWhenZoneIsSlow() {
    for (String nodeId : ZONE_B) {
      cluster.getNode(nodeId).store.syncLatency = SLOW_SYNC;
      cluster.time.runFor(Duration.ofMillis(100));
    }
    runSeconds(20);
    assertThat(ZONE_B).allMatch(nodeId -> getCondition(nodeId) == NodeInfo.Condition.SLOW);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
  }

  @Test
  void movesNothingWhenZoneFailsAndReturnsNodeByNode() {
    for (String nodeId : ZONE_B) {
      cluster.getNode(nodeId).loop.pause();
      cluster.time.runFor(Duration.ofMillis(100));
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
    cluster.listNodes().forEach(node -> node.loop.pause());
    for (String nodeId : List.of("a1", "b1", "c1", "a2", "b2", "c2", "a3", "b3", "c3")) {
      cluster.startNode(nodeId);
      runSeconds(1);
      assertThat(listAssignments()).isEqualTo(initialAssignments);
    }
  }

  @Test
  void keepsSlowAndStalledVotersWhileAnotherZoneIsDown() {
    ZONE_B.forEach(nodeId -> cluster.getNode(nodeId).loop.pause());
    cluster.getNode("a2").store.syncLatency = SLOW_SYNC;
    cluster.getNode("c2").loop.pause();
    runSeconds(30);
    // Zone b is vacated for a barrier, but only where the other two zones respond.
    assertThat(cluster.getState().partitions())
        .allSatisfy(
            membership ->
                assertThat(membership.selectZones(Member::isVoter))
                    .isEqualTo(membership.involvesNode("c2") ? 0b111 : 0b101));
    assertThat(listAssignments()).isEqualTo(initialAssignments);
  }

  @Test
  void replacesIsolatedControllerOnce() {
    String controllerId = cluster.getControllerId();
    cluster.setCutLinks(
        (source, destination) -> source.equals(controllerId) || destination.equals(controllerId));
    waitUntilReplaced(controllerId);
    runSeconds(1);
    ClusterState expectedState = cluster.getState();
    runSeconds(20);
    assertThat(cluster.getState()).isEqualTo(expectedState);

    cluster.setCutLinks((source, destination) -> false);
    runSeconds(5);
    assertThat(cluster.getControllerId()).isEqualTo(expectedState.controllerNodeId());
    assertThat(cluster.getState().partitions()).isEqualTo(expectedState.partitions());
  }

  @Test
  void changesNothingWhenOnlyOneLinkBetweenZonesIsCut() {
    ClusterState expectedState = cluster.getState();
    String controllerZone = cluster.getControllerId().substring(0, 1);
    String cutZone = controllerZone.equals("a") ? "b" : "a";
    cluster.setCutLinks(
        (source, destination) ->
            source.startsWith(controllerZone) && destination.startsWith(cutZone));
    runSeconds(20);
    assertThat(cluster.getState()).isEqualTo(expectedState);
  }

  @Test
  void replacesControllerThatCannotReachMetadataStore() {
    String controllerId = cluster.getControllerId();
    String stalledId = controllerId.equals("b2") ? "c2" : "b2";
    cluster.getNode(controllerId).metadataClient.setReachable(false);
    cluster.getNode(stalledId).loop.pause();
    runSeconds(4);
    assertThat(cluster.getControllerId()).isNotEqualTo(controllerId);
    assertThat(cluster.countPartitions(stalledId)).isZero();
  }

  @Test
  void discardsDecisionThatMetadataOutageMadeObsolete() {
    cluster.listNodes().forEach(node -> node.metadataClient.setReachable(false));
    cluster.getNode("b2").loop.pause();
    runSeconds(5);
    cluster.getNode("b2").loop.resume();
    runSeconds(5);
    cluster.listNodes().forEach(node -> node.metadataClient.setReachable(true));
    runSeconds(5);
    assertThat(listAssignments()).isEqualTo(initialAssignments);
  }

  @Test
  void raisesTombstoneGenerationOncePerIntervalAcrossControllers() {
    runSeconds(20);
    cluster.getNode(cluster.getControllerId()).loop.pause();
    runSeconds(75);
    assertThat(cluster.getState().tombstoneGeneration()).isEqualTo(3);
  }

  @Test
  void replacesStalledControllerOfThreeHundredNodes() {
    cluster = VirtualCluster.start(1, 3, 100, 1024);
    String controllerId = cluster.getControllerId();
    cluster.getNode(controllerId).loop.pause();
    waitUntilReplaced(controllerId);
    assertThat(cluster.getState().nodes().values())
        .filteredOn(node -> node.condition() != NodeInfo.Condition.HEALTHY)
        .hasSize(1);
  }

  private void waitUntilReplaced(String nodeId) {
    cluster.time.runUntil(
        () -> cluster.countPartitions(nodeId) == 0 && cluster.hasAllVoters(), REPLACEMENT_TIMEOUT);
  }

  private NodeInfo.Condition getCondition(String nodeId) {
    return cluster.getState().getNode(nodeId).condition();
  }

  private List<String> listAssignments() {
    return ClusterStates.listAssignments(cluster.getState());
  }

  private void runSeconds(int seconds) {
    cluster.time.runFor(Duration.ofSeconds(seconds));
  }
}

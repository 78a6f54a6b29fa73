package io.puffinwal.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.NodeMetadata.Status;
import io.puffinwal.server.fixture.ClusterStates;
import io.puffinwal.server.lifecycle.RebuildPlanner.NodeCopy;
import io.puffinwal.server.metadata.StoredClusterState;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RebuildPlannerTest {
  private static final Release RELEASE_030 = new Release("0.3.0", Release.TIMESTAMP_FEATURE_LEVEL);
  private static final long INCARNATION = 1;
  private static final String RESTARTED_ADDRESS = "c1-restarted:7400";

  @Test
  void waitsForNodeThatAcceptsOutdatedStoreWhileAnotherIsUnreachable() {
    ClusterState state = ClusterStates.completeJoins(createInitialState(1), _ -> true);
    StoredClusterState restored = StoredClusterState.createFirst(state);
    StoredClusterState lost = restored.createSuccessor(state.withTombstoneGeneration(1), 1);
    SortedMap<String, NodeCopy> copies = new TreeMap<>();
    copies.put("a1", new NodeCopy(Status.SERVING, /* refusesStore= */ true, 0, lost, 0));
    copies.put("b1", new NodeCopy(Status.SERVING, /* refusesStore= */ false, 0, restored, 0));

    assertThatThrownBy(
            () -> new RebuildPlanner(copies, Map.of(), restored).createPlan(false, Instant.EPOCH))
        .hasMessageContaining("Node b1 has not detected");

    copies.put("b1", new NodeCopy(Status.SERVING, /* refusesStore= */ true, 0, restored, 0));
    assertThatThrownBy(
            () -> new RebuildPlanner(copies, Map.of(), restored).createPlan(false, Instant.EPOCH))
        .hasMessageContaining("Node b1 has not detected");

    var flagged =
        new StoredClusterState(
            state, restored.ages(), restored.lineage(), StoredClusterState.Rollback.OUTDATED, 1);
    RebuildPlan plan =
        new RebuildPlanner(copies, Map.of(), flagged).createPlan(false, Instant.EPOCH);
    assertThat(plan.state().tombstoneGeneration()).isPositive();
  }

  /** The standby a2 may have committed with b1, whose process started on a rolled-back disk. */
  @Test
  void refusesAForkWithoutAStandbyAlthoughAllOtherNodesServe() {
    ClusterState state = ClusterStates.completeJoins(createInitialState(2), _ -> true);
    Membership base = state.getMembership(0);
    StoredClusterState first = StoredClusterState.createFirst(state);
    Membership withStandby = base.proposeSet(Map.of("a1", 0, "a2", 0, "b1", 1));
    StoredClusterState lost = first.createSuccessor(state.withPartitions(List.of(withStandby)), 1);
    StoredClusterState restored =
        first.createSuccessor(state.withPartitions(List.of(base.markRestarted(1))), 2);
    SortedMap<String, NodeCopy> copies = new TreeMap<>();
    for (String nodeId : List.of("a1", "b1", "b2", "c1", "c2")) {
      copies.put(
          nodeId,
          new NodeCopy(
              Status.SERVING,
              /* refusesStore= */ false,
              state.getNode(nodeId).incarnation(),
              nodeId.equals("a1") ? lost : restored,
              0));
    }
    var planner = new RebuildPlanner(copies, Map.of(), restored);

    assertThatThrownBy(() -> planner.createPlan(/* acceptsUnreachable= */ false, Instant.EPOCH))
        .hasMessageContaining("cannot prove the latest membership")
        .hasMessageContaining("a2");
  }

  @Test
  void keepsIncarnationOfUnreachableNodeOfRelease030() {
    StoredClusterState rebuilt = rebuildWithoutThirdNode(RELEASE_030, /* isForked= */ false);

    assertThat(rebuilt.state().getNode("c1").incarnation()).isEqualTo(INCARNATION);
    assertThat(rebuilt.state().getMembership(0).members().getLast().state())
        .isEqualTo(Member.State.RESTARTED);
  }

  @Test
  void endsIncarnationOfUnreachableNodeOfCurrentRelease() {
    StoredClusterState rebuilt = rebuildWithoutThirdNode(Release.CURRENT, /* isForked= */ false);

    assertThat(rebuilt.lineage().isAssignedByRebuild(rebuilt.state().getNode("c1").incarnation()))
        .isTrue();
  }

  /** Release 0.3.0 exits as superseded at any greater incarnation except the horizon. */
  @Test
  void doesNotSupersedeNodeOfRelease030AfterFork() {
    StoredClusterState rebuilt = rebuildWithoutThirdNode(RELEASE_030, /* isForked= */ true);

    assertThat(rebuilt.state().getNode("c1").incarnation())
        .isIn(INCARNATION, rebuilt.lineage().horizonVersion());
    assertThat(rebuilt.state().getNode("c1").minDiskIncarnation()).isGreaterThan(INCARNATION);
  }

  /** A greater minimum disk incarnation restarts the process. */
  @Test
  void restartsServingNodeOfRelease030AfterAcceptedFork() {
    NodeInfo node = rebuildForkOfRelease030(/* hasRivalJoins= */ true).state().getNode("c1");

    assertThat(node.incarnation()).isEqualTo(INCARNATION);
    assertThat(node.minDiskIncarnation()).isGreaterThan(INCARNATION);
  }

  @Test
  void doesNotSupersedeServingNodeOfRelease030AfterForkWithoutJoins() {
    StoredClusterState rebuilt = rebuildForkOfRelease030(/* hasRivalJoins= */ false);

    assertThat(rebuilt.state().getNode("c1").incarnation())
        .isIn(INCARNATION, rebuilt.lineage().horizonVersion());
  }

  @Test
  void waitsForServingNodeOfRelease030ThatLacksJoinsOfAnotherHistory() {
    RebuildPlanner planner = createPlannerAfterJoins(/* hasThirdNodeForked= */ true);

    assertThatThrownBy(() -> planner.createPlan(/* acceptsUnreachable= */ false, Instant.EPOCH))
        .hasMessageContaining("Node c1 runs release 0.3.0");
  }

  /** Both histories descend from its state, so it detects no fork and does not restart. */
  @Test
  void keepsIncarnationOfServingNodeOfRelease030ThatPrecedesTheFork() {
    RebuildPlan plan =
        createPlannerAfterJoins(/* hasThirdNodeForked= */ false)
            .createPlan(/* acceptsUnreachable= */ false, Instant.EPOCH);

    assertThat(plan.isForked()).isTrue();
    assertThat(plan.state().getNode("c1").incarnation()).isEqualTo(INCARNATION);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void waitsForServingNodeOfRelease030WhoseStartTheMergedStateLacks(
      boolean hasJoins, boolean isDowngraded) {
    RebuildPlanner planner =
        createPlannerAfterRestart(
            hasJoins, isDowngraded ? Release.CURRENT : RELEASE_030, RELEASE_030);

    assertThatThrownBy(() -> planner.createPlan(/* acceptsUnreachable= */ false, Instant.EPOCH))
        .hasMessageContaining("Node c1 runs release 0.3.0");
  }

  @Test
  void endsIncarnationOfServingNodeThatWasUpgradedInAnotherHistory() {
    RebuildPlan plan =
        createPlannerAfterRestart(/* hasJoins= */ true, RELEASE_030, Release.CURRENT)
            .createPlan(/* acceptsUnreachable= */ false, Instant.EPOCH);

    assertThat(plan.state().getNode("c1").incarnation()).isEqualTo(plan.state().version() - 1);
  }

  /** A greater incarnation ends the process, and {@code trust-disks} misses a lower one's disk. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void keepsLatestStartOfUnreachableNodeOfRelease030(boolean isDowngraded) {
    NodeInfo node =
        rebuildWithoutRestartedNode(isDowngraded ? Release.CURRENT : RELEASE_030, RELEASE_030)
            .getNode("c1");

    assertThat(node.incarnation()).isEqualTo(INCARNATION + 1);
    assertThat(node.address()).isEqualTo(RESTARTED_ADDRESS);
    assertThat(node.release()).isEqualTo(RELEASE_030);
    assertThat(node.mode()).isEqualTo(NodeInfo.Mode.DRAINING);
  }

  @Test
  void endsIncarnationOfUnreachableNodeThatWasUpgradedInAnotherHistory() {
    ClusterState rebuilt = rebuildWithoutRestartedNode(RELEASE_030, Release.CURRENT);

    assertThat(rebuilt.getNode("c1").incarnation()).isEqualTo(rebuilt.version() - 1);
  }

  /** Release 0.3.0 checks the feature level only at its start, so its process must exit. */
  @Test
  void endsIncarnationOfUnreachableNodeThatDoesNotSupportFeatureLevel() {
    ClusterState rebuilt =
        rebuildWithoutRestartedNode(
            Release.CURRENT, RELEASE_030, Release.RELEASE_031_FEATURE_LEVEL);

    assertThat(rebuilt.featureLevel()).isEqualTo(Release.RELEASE_031_FEATURE_LEVEL);
    assertThat(rebuilt.getNode("c1").incarnation()).isEqualTo(rebuilt.version() - 1);
  }

  /** Returns a state of three zones and one partition, at the feature level of release 0.3.0. */
  private static ClusterState createInitialState(int nodesPerZone) {
    return ClusterStates.createInitial(3, nodesPerZone, 1)
        .withFeatureLevel(RELEASE_030.maxFeatureLevel());
  }

  private static ClusterState rebuildWithoutRestartedNode(
      Release previousRelease, Release runningRelease) {
    return rebuildWithoutRestartedNode(
        previousRelease, runningRelease, RELEASE_030.maxFeatureLevel());
  }

  /**
   * Only the store has the restart of c1, which holds no partition and does not answer. The history
   * of the other nodes has {@code featureLevel}.
   */
  private static ClusterState rebuildWithoutRestartedNode(
      Release previousRelease, Release runningRelease, int featureLevel) {
    ClusterState initial = createInitialState(2);
    NodeInfo node = initial.getNode("c1").withIncarnation(INCARNATION).withRelease(previousRelease);
    ClusterState joined =
        ClusterStates.completeJoins(
            initial.withPartitions(List.of(initial.getMembership(0).removeVoter(2, "c2"))),
            _ -> true);
    StoredClusterState first = StoredClusterState.createFirst(joined.withNode(node));
    ClusterState drained =
        joined.withNode(node.withMode(NodeInfo.Mode.DRAINING)).withFeatureLevel(featureLevel);
    StoredClusterState advanced = first.createSuccessor(drained, 1).createSuccessor(drained, 1);
    NodeInfo restartedNode =
        node.withIncarnation(INCARNATION + 1, RESTARTED_ADDRESS).withRelease(runningRelease);
    StoredClusterState restored = first.createSuccessor(joined.withNode(restartedNode), 2);
    SortedMap<String, NodeCopy> copies = new TreeMap<>();
    for (String nodeId : List.of("a1", "a2", "b1", "b2", "c2")) {
      copies.put(nodeId, new NodeCopy(Status.SERVING, /* refusesStore= */ true, 0, advanced, 0));
    }
    return new RebuildPlanner(copies, Map.of(), restored)
        .createPlan(/* acceptsUnreachable= */ false, Instant.EPOCH)
        .state();
  }

  /** Node c1 has restarted in a history of its own, which ranks below that of a1 and b1. */
  private static RebuildPlanner createPlannerAfterRestart(
      boolean hasJoins, Release previousRelease, Release runningRelease) {
    ClusterState initial = createInitialState(1);
    NodeInfo node = initial.getNode("c1").withIncarnation(INCARNATION).withRelease(previousRelease);
    ClusterState joining = initial.withNode(node);
    ClusterState joined = ClusterStates.completeJoins(joining, _ -> true);
    StoredClusterState first = StoredClusterState.createFirst(hasJoins ? joining : joined);
    StoredClusterState advanced = first.createSuccessor(joined, 1).createSuccessor(joined, 1);
    NodeInfo restartedNode = node.withIncarnation(INCARNATION + 1).withRelease(runningRelease);
    StoredClusterState restored = first.createSuccessor(first.state().withNode(restartedNode), 2);
    SortedMap<String, NodeCopy> copies = new TreeMap<>();
    copies.put("a1", new NodeCopy(Status.SERVING, /* refusesStore= */ true, 0, advanced, 0));
    copies.put("b1", new NodeCopy(Status.SERVING, /* refusesStore= */ true, 0, advanced, 0));
    copies.put(
        "c1",
        new NodeCopy(Status.SERVING, /* refusesStore= */ false, INCARNATION + 1, restored, 0));
    return new RebuildPlanner(copies, Map.of(), restored);
  }

  /** Only the history of a1 has joins. */
  private static RebuildPlanner createPlannerAfterJoins(boolean hasThirdNodeForked) {
    ClusterState joining = createInitialState(1);
    joining =
        joining.withNode(
            joining.getNode("c1").withIncarnation(INCARNATION).withRelease(RELEASE_030));
    StoredClusterState first = StoredClusterState.createFirst(joining);
    StoredClusterState joined =
        first.createSuccessor(ClusterStates.completeJoins(joining, _ -> true), 1);
    StoredClusterState restored = first.createSuccessor(joining, 2);
    SortedMap<String, NodeCopy> copies = new TreeMap<>();
    copies.put("a1", new NodeCopy(Status.SERVING, /* refusesStore= */ true, 0, joined, 0));
    copies.put("b1", new NodeCopy(Status.SERVING, /* refusesStore= */ true, 0, restored, 0));
    StoredClusterState third = hasThirdNodeForked ? restored : first;
    copies.put("c1", new NodeCopy(Status.SERVING, /* refusesStore= */ true, INCARNATION, third, 0));
    return new RebuildPlanner(copies, Map.of(), null);
  }

  private static StoredClusterState rebuildForkOfRelease030(boolean hasRivalJoins) {
    ClusterState joining = createInitialState(1);
    joining =
        joining.withNode(
            joining.getNode("c1").withIncarnation(INCARNATION).withRelease(RELEASE_030));
    ClusterState joined = ClusterStates.completeJoins(joining, _ -> true);
    StoredClusterState first = StoredClusterState.createFirst(hasRivalJoins ? joining : joined);
    SortedMap<String, NodeCopy> copies = new TreeMap<>();
    for (NodeInfo node : joined.nodes().values()) {
      StoredClusterState stored = first.createSuccessor(joined, node.id().equals("a1") ? 1 : 2);
      copies.put(
          node.id(),
          new NodeCopy(Status.SERVING, /* refusesStore= */ true, node.incarnation(), stored, 0));
    }
    RebuildPlan plan =
        new RebuildPlanner(copies, Map.of(), null)
            .createPlan(/* acceptsUnreachable= */ false, Instant.EPOCH);
    return StoredClusterState.createRebuilt(plan.state(), plan.heads(), 3, 0);
  }

  private static StoredClusterState rebuildWithoutThirdNode(Release release, boolean isForked) {
    ClusterState state = ClusterStates.completeJoins(createInitialState(1), _ -> true);
    state = state.withNode(state.getNode("c1").withIncarnation(INCARNATION).withRelease(release));
    StoredClusterState first = StoredClusterState.createFirst(state);
    SortedMap<String, NodeCopy> copies = new TreeMap<>();
    for (String nodeId : List.of("a1", "b1")) {
      StoredClusterState stored = first.createSuccessor(state, isForked ? copies.size() + 1 : 1);
      copies.put(nodeId, new NodeCopy(Status.SERVING, /* refusesStore= */ true, 0, stored, 0));
    }
    RebuildPlan plan =
        new RebuildPlanner(copies, Map.of(), null)
            .createPlan(/* acceptsUnreachable= */ isForked, Instant.EPOCH);
    return StoredClusterState.createRebuilt(plan.state(), plan.heads(), 3, 0);
  }

  @Test
  void refusesPromiseThatNoVersionExceeds() {
    StoredClusterState stored = StoredClusterState.createFirst(createInitialState(1));
    SortedMap<String, NodeCopy> copies = new TreeMap<>();
    for (String nodeId : stored.state().nodes().keySet()) {
      copies.put(
          nodeId,
          new NodeCopy(Status.STARTING, /* refusesStore= */ true, 0, stored, Long.MAX_VALUE));
    }

    assertThatThrownBy(
            () -> new RebuildPlanner(copies, Map.of(), null).createPlan(false, Instant.EPOCH))
        .hasMessageContaining("maxVersion");
  }
}

package io.puffinwal.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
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
import org.junit.jupiter.params.provider.ValueSource;

class RebuildPlannerTest {
  private static final Release OLD_RELEASE = new Release("old", Release.MIN_FEATURE_LEVEL);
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
            state,
            restored.ages(),
            restored.lineage(),
            restored.joinOrigins(),
            StoredClusterState.Rollback.OUTDATED,
            1);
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
  void startsAHistoryOnlyAfterAForkOrWithUnreachableNodes() {
    StoredClusterState first =
        StoredClusterState.createFirst(
            ClusterStates.completeJoins(ClusterStates.createInitial(3, 1, 1), _ -> true));
    StoredClusterState fork = first.createSuccessor(first.state(), 1);
    StoredClusterState otherFork = first.createSuccessor(first.state(), 2);

    assertThat(rebuildFromCopies(false, fork, fork, first).historyNumber()).isZero();
    assertThat(
            List.of(
                rebuildFromCopies(false, fork, fork, otherFork),
                rebuildFromCopies(true, fork, fork, first),
                rebuildFromCopies(true, fork, fork)))
        .allMatch(state -> state.historyNumber() > state.version());
  }

  @Test
  void refusesRivalJoinsOfAnUnmigratedHistory() {
    ClusterState initial = createInitialState(1).withConsumers(ConsumerRegistry.UNMIGRATED);
    StoredClusterState first = StoredClusterState.createFirst(initial);
    ClusterState joined = ClusterStates.completeJoins(initial, _ -> true);
    StoredClusterState fork =
        first.createSuccessor(joined.withConsumers(ConsumerRegistry.EMPTY), 1);

    assertThatThrownBy(() -> rebuildFromCopies(fork, fork, first.createSuccessor(joined, 2)))
        .hasMessageContainingAll("version 0.2", "nodeIds=[c1]");
  }

  /** Nodes a1, b1 and c1 answer with {@code states}, in that order; the others are destroyed. */
  private static ClusterState rebuildFromCopies(StoredClusterState... states) {
    return rebuildFromCopies(/* acceptsUnreachable= */ true, states);
  }

  private static ClusterState rebuildFromCopies(
      boolean acceptsUnreachable, StoredClusterState... states) {
    SortedMap<String, NodeCopy> copies = new TreeMap<>();
    for (StoredClusterState stored : states) {
      copies.put(
          List.of("a1", "b1", "c1").get(copies.size()),
          new NodeCopy(Status.STARTING, /* refusesStore= */ true, 0, stored, 0));
    }
    return new RebuildPlanner(copies, Map.of(), null)
        .createPlan(acceptsUnreachable, Instant.EPOCH)
        .state();
  }

  @Test
  void endsIncarnationOfUnreachableNode() {
    StoredClusterState rebuilt = rebuildWithoutThirdNode();

    assertThat(rebuilt.lineage().isAssignedByRebuild(rebuilt.state().getNode("c1").incarnation()))
        .isTrue();
    assertThat(rebuilt.state().getMembership(0).members().getLast().state())
        .isEqualTo(Member.State.RESTARTED);
    assertThat(rebuilt.state().getNode("c1").minDiskIncarnation()).isLessThanOrEqualTo(INCARNATION);
  }

  @Test
  void givesUpDiskOfUnreachableNodeAfterFork() {
    ClusterState joined = ClusterStates.completeJoins(createStateWithStartedThirdNode(), _ -> true);
    StoredClusterState first = StoredClusterState.createFirst(joined);

    ClusterState rebuilt =
        rebuildFromCopies(first.createSuccessor(joined, 1), first.createSuccessor(joined, 2));

    assertThat(rebuilt.getNode("c1").minDiskIncarnation()).isGreaterThan(INCARNATION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesUpDiskOfReachedNodeOnlyAfterRivalJoins(boolean hasRivalJoins) {
    ClusterState joining = createStateWithStartedThirdNode();
    ClusterState joined = ClusterStates.completeJoins(joining, _ -> true);
    StoredClusterState first = StoredClusterState.createFirst(hasRivalJoins ? joining : joined);
    StoredClusterState fork = first.createSuccessor(joined, 2);

    ClusterState rebuilt = rebuildFromCopies(first.createSuccessor(joined, 1), fork, fork);

    assertThat(rebuilt.getNode("c1").minDiskIncarnation() > INCARNATION).isEqualTo(hasRivalJoins);
  }

  private static ClusterState createStateWithStartedThirdNode() {
    ClusterState initial = createInitialState(1);
    return initial.withNode(initial.getNode("c1").withIncarnation(INCARNATION));
  }

  @Test
  void endsIncarnationOfServingNodeThatWasUpgradedInAnotherHistory() {
    RebuildPlan plan =
        createPlannerAfterRestart().createPlan(/* acceptsUnreachable= */ false, Instant.EPOCH);

    assertThat(plan.state().getNode("c1").incarnation()).isEqualTo(plan.state().version() - 1);
  }

  @Test
  void keepsLatestStartAndEndsIncarnationOfUnreachableNode() {
    ClusterState rebuilt = rebuildWithoutRestartedNode();

    NodeInfo node = rebuilt.getNode("c1");
    assertThat(node.incarnation()).isEqualTo(rebuilt.version() - 1);
    assertThat(node.address()).isEqualTo(RESTARTED_ADDRESS);
    assertThat(node.release()).isEqualTo(Release.CURRENT);
    assertThat(node.mode()).isEqualTo(NodeInfo.Mode.DRAINING);
  }

  /** Returns a state of three zones and one partition, at the lowest feature level. */
  private static ClusterState createInitialState(int nodesPerZone) {
    return ClusterStates.createInitial(3, nodesPerZone, 1)
        .withFeatureLevel(Release.MIN_FEATURE_LEVEL);
  }

  /** Only the store has the restart of c1, which holds no partition and does not answer. */
  private static ClusterState rebuildWithoutRestartedNode() {
    ClusterState initial = createInitialState(2);
    NodeInfo node = initial.getNode("c1").withIncarnation(INCARNATION).withRelease(OLD_RELEASE);
    ClusterState joined =
        ClusterStates.completeJoins(
            initial.withPartitions(List.of(initial.getMembership(0).removeVoter(2, "c2"))),
            _ -> true);
    StoredClusterState first = StoredClusterState.createFirst(joined.withNode(node));
    ClusterState drained = joined.withNode(node.withMode(NodeInfo.Mode.DRAINING));
    StoredClusterState advanced = first.createSuccessor(drained, 1).createSuccessor(drained, 1);
    NodeInfo restartedNode =
        node.withIncarnation(INCARNATION + 1, RESTARTED_ADDRESS).withRelease(Release.CURRENT);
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
  private static RebuildPlanner createPlannerAfterRestart() {
    ClusterState initial = createInitialState(1);
    NodeInfo node = initial.getNode("c1").withIncarnation(INCARNATION).withRelease(OLD_RELEASE);
    ClusterState joining = initial.withNode(node);
    ClusterState joined = ClusterStates.completeJoins(joining, _ -> true);
    StoredClusterState first = StoredClusterState.createFirst(joining);
    StoredClusterState advanced = first.createSuccessor(joined, 1).createSuccessor(joined, 1);
    NodeInfo restartedNode = node.withIncarnation(INCARNATION + 1).withRelease(Release.CURRENT);
    StoredClusterState restored = first.createSuccessor(first.state().withNode(restartedNode), 2);
    SortedMap<String, NodeCopy> copies = new TreeMap<>();
    copies.put("a1", new NodeCopy(Status.SERVING, /* refusesStore= */ true, 0, advanced, 0));
    copies.put("b1", new NodeCopy(Status.SERVING, /* refusesStore= */ true, 0, advanced, 0));
    copies.put(
        "c1",
        new NodeCopy(Status.SERVING, /* refusesStore= */ false, INCARNATION + 1, restored, 0));
    return new RebuildPlanner(copies, Map.of(), restored);
  }

  private static StoredClusterState rebuildWithoutThirdNode() {
    ClusterState state = ClusterStates.completeJoins(createInitialState(1), _ -> true);
    state = state.withNode(state.getNode("c1").withIncarnation(INCARNATION));
    StoredClusterState first = StoredClusterState.createFirst(state);
    SortedMap<String, NodeCopy> copies = new TreeMap<>();
    for (String nodeId : List.of("a1", "b1")) {
      StoredClusterState stored = first.createSuccessor(state, 1);
      copies.put(nodeId, new NodeCopy(Status.SERVING, /* refusesStore= */ true, 0, stored, 0));
    }
    RebuildPlan plan =
        new RebuildPlanner(copies, Map.of(), null)
            .createPlan(/* acceptsUnreachable= */ false, Instant.EPOCH);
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

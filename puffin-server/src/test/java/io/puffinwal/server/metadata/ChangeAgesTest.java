package io.puffinwal.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ClusterStateCodec;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.NodeInfo.Condition;
import io.puffinwal.protocol.message.ClusterDelta;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.server.fixture.ClusterStates;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChangeAgesTest {
  private StoredClusterState stored =
      StoredClusterState.createFirst(ClusterStates.createInitial(3, 4, 64));

  @Test
  void deltaUpdatesEveryStateFromItsBaseVersionOn() {
    var random = new Random(1);
    List<ClusterState> history = new ArrayList<>(List.of(stored.state()));
    for (int count = 0; count < 3 * ChangeAges.MAX_AGE; count++) {
      writeState(changeRandomValue(random));
      history.add(stored.state());
      int baseVersion =
          history.size() - 1 - random.nextInt(Math.min(history.size(), ChangeAges.MAX_AGE + 1));
      ClusterDelta delta = (ClusterDelta) describeChanges(baseVersion);

      for (ClusterState state : history.subList(baseVersion, history.size())) {
        assertThat(delta.applyTo(state)).isEqualTo(stored.state());
      }
    }
  }

  @Test
  void opensValueWithoutAgesAndSendsWholeState() {
    writeState(stored.state().withTombstoneGeneration(1));
    ClusterState expected = stored.state();
    byte[] value = Wire.encode(out -> ClusterStateCodec.encode(expected, out));

    stored = StoredClusterState.decode(new MetadataStore.VersionedValue(value, 1));

    assertThat(describeChanges(0)).isEqualTo(new ClusterStateResponse(expected));
  }

  @Test
  void deltaOmitsUnchangedNodesAndPartitions() {
    writeState(stored.state().withTombstoneGeneration(1));

    // The tombstone generation, an empty controller id and two empty lists.
    assertThat(((ClusterDelta) describeChanges(0)).changes()).containsExactly(1, 0, 0, 0);
  }

  @Test
  void sendsWholeStateForBaseVersionOlderThanMaxAge() {
    for (int tombstoneGeneration = 1;
        tombstoneGeneration <= ChangeAges.MAX_AGE + 1;
        tombstoneGeneration++) {
      writeState(stored.state().withTombstoneGeneration(tombstoneGeneration));
    }

    assertThat(describeChanges(0)).isEqualTo(new ClusterStateResponse(stored.state()));
    assertThat(describeChanges(1)).isInstanceOf(ClusterDelta.class);
  }

  @Test
  void sendsWholeStateAfterNodeIsAddedOrRemoved() {
    ClusterState initial = stored.state();
    writeState(
        initial.withNode(new NodeInfo("a", "a", "a:1", 0, NodeInfo.Mode.ACTIVE, Condition.DOWN)));
    assertThat(describeChanges(0)).isEqualTo(new ClusterStateResponse(stored.state()));

    writeState(initial);
    assertThat(describeChanges(1)).isEqualTo(new ClusterStateResponse(stored.state()));
  }

  @Test
  void deltaOfLaggingNodeLeavesNewerStateUnchanged() {
    ClusterState newer = stored.state().withVersion(5).withTombstoneGeneration(1);

    assertThat(((ClusterDelta) describeChanges(5)).applyTo(newer)).isSameAs(newer);
  }

  @Test
  void deltaRefusesStateBeforeItsBaseVersion() {
    ClusterState initial = stored.state();
    writeState(initial.withTombstoneGeneration(1));
    writeState(initial.withTombstoneGeneration(2));

    assertThatThrownBy(() -> ((ClusterDelta) describeChanges(1)).applyTo(initial))
        .hasMessageContaining("stateVersion=0 baseVersion=1");
  }

  @Test
  void storedDeltaReproducesTheValueFromEachRecentAncestorOnly() {
    var random = new Random(1);
    List<StoredClusterState> history = new ArrayList<>();
    for (int count = 0; count < 1000; count++) {
      // Writers repeat, and there are enough of them for the lineage's horizon to advance.
      long writerId = random.nextBoolean() ? random.nextInt(3) : random.nextLong();
      stored = stored.createSuccessor(changeRandomValue(random), writerId);
      StoredStateDelta delta = createStoredDelta(stored);

      for (StoredClusterState base : history.subList(Math.max(0, count - 10), count)) {
        if (stored.keyVersion() - base.keyVersion() <= StoredStateDelta.MAX_VERSION_COUNT) {
          assertThat(delta.applyTo(base).encodeValue()).isEqualTo(stored.encodeValue());
          assertThat(delta.applyTo(base).keyVersion()).isEqualTo(stored.keyVersion());
        } else {
          assertThat(delta.applyTo(base)).isNull();
        }
        assertThat(createStoredDelta(base).applyTo(stored)).isNull();
      }
      history.add(stored);
    }
    assertThat(stored.lineage().horizonVersion()).isPositive();
  }

  @Test
  void storedDeltaDoesNotApplyToFork() {
    stored = stored.createSuccessor(stored.state(), 1);
    StoredClusterState fork = stored.createSuccessor(stored.state().withController("a1"), 1);
    StoredClusterState later =
        stored.createSuccessor(stored.state(), 2).createSuccessor(stored.state(), 2);

    assertThat(createStoredDelta(later).applyTo(stored)).isNotNull();
    assertThat(createStoredDelta(later).applyTo(fork)).isNull();
  }

  @Test
  void storedDeltaDoesNotCarryFlaggedOrRebuiltStateOrNewNode() {
    stored = stored.createSuccessor(stored.state(), 1);
    StoredClusterState next = stored.createSuccessor(stored.state(), 1);

    assertThat(
            List.of(
                new StoredClusterState(
                    next.state(),
                    next.ages(),
                    next.lineage(),
                    next.joinOrigins(),
                    StoredClusterState.Rollback.OUTDATED,
                    next.keyVersion() + 1),
                StoredClusterState.createRebuilt(
                    next.state().withVersion(1000), List.of(next), 1, stored.keyVersion()),
                stored.createSuccessor(
                    ClusterStates.createRegistration("a9").addTo(stored.state()), 1)))
        .allSatisfy(value -> assertThat(createStoredDelta(value).applyTo(stored)).isNull());
  }

  @Test
  void rejectsClientDeltaOnStateOfAnotherHistoryWithEqualVersion() {
    ClusterState base = stored.state();
    stored =
        stored.createSuccessor(base.withNode(base.getNode("a1").withMode(NodeInfo.Mode.DRAINING)));
    var delta = (ClusterDelta) describeChanges(base.version());

    assertThat(delta.applyTo(base)).isEqualTo(stored.state());
    assertThat(delta.applyTo(base.withNode(base.getNode("b1").withMode(NodeInfo.Mode.DRAINING))))
        .isNull();
    assertThat(delta.applyTo(base.withNodes(base.nodes().tailMap("b1")))).isNull();
  }

  @Test
  void storedDeltaOmitsChangesBeyondItsSizeLimit() {
    ClusterState state = ClusterStates.createInitial(3, 4, 4096);
    stored = StoredClusterState.createFirst(state).createSuccessor(state, 1);
    StoredClusterState next =
        stored.createSuccessor(ClusterStates.completeJoins(state, _ -> true), 1);

    assertThat(StoredStateDelta.encodeValue(next)).hasSizeLessThan(StoredStateDelta.MAX_SIZE_BYTES);
    assertThat(createStoredDelta(next).applyTo(stored)).isNull();
  }

  private static StoredStateDelta createStoredDelta(StoredClusterState value) {
    return new StoredStateDelta(StoredStateDelta.encodeValue(value));
  }

  /** Conditions have few values, so they often change back. */
  private ClusterState changeRandomValue(Random random) {
    ClusterState state = stored.state();
    List<NodeInfo> nodes = List.copyOf(state.nodes().values());
    NodeInfo node = nodes.get(random.nextInt(nodes.size()));
    if (random.nextBoolean()) {
      return state
          .withNode(node.withCondition(random.nextBoolean() ? Condition.SLOW : Condition.HEALTHY))
          .withController(node.id());
    }
    List<Membership> partitions = new ArrayList<>(state.partitions());
    int partition = random.nextInt(partitions.size());
    partitions.set(
        partition, partitions.get(partition).removeVoter(state.getZoneIndex(node.id()), node.id()));
    return state
        .withPartitions(partitions)
        .withTombstoneGeneration(state.tombstoneGeneration() + 1);
  }

  private void writeState(ClusterState state) {
    StoredClusterState next = stored.createSuccessor(state);
    stored =
        StoredClusterState.decode(
            new MetadataStore.VersionedValue(next.encodeValue(), next.keyVersion()));
  }

  private Message describeChanges(long baseVersion) {
    return stored.ages().coversVersions(stored.state().version() - baseVersion)
        ? stored.ages().encodeDelta(stored.state(), baseVersion)
        : new ClusterStateResponse(stored.state());
  }
}

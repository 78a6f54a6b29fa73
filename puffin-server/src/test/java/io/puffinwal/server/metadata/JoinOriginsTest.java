package io.puffinwal.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ClusterStateCodec;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.server.fixture.ClusterStates;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class JoinOriginsTest {
  /** More writers than a lineage lists. */
  private static final int HORIZON_WRITER_COUNT = 300;

  private final Random random = new Random(1);
  private final StoredClusterState base = createJoinedState(3);

  @Test
  void joinsAreRivalsOnlyInOnePartitionEvenWithEqualMemberIds() {
    StoredClusterState first = rejoin(rejoin(base, 0), 1);
    StoredClusterState second = rejoin(rejoin(base, 1), 2);

    assertThat(first.state().getMembership(1)).isEqualTo(second.state().getMembership(1));
    assertThat(listRivalPartitions(first, second)).containsExactly(1);
  }

  @Test
  void joinAtACommonGenerationIsNoRival() {
    StoredClusterState vacant = writeUnrelated(vacate(base, 0), 3);
    StoredClusterState first = join(writeUnrelated(vacant, 3), 0);

    assertThat(listRivalPartitions(first, rejoin(vacant, 0))).isEmpty();
    assertThat(listRivalPartitions(first, join(vacant, 0))).isEmpty();
    assertThat(listRivalPartitions(rejoin(first, 0), rejoin(vacant, 0))).containsExactly(0);
  }

  @Test
  void vacancyAndJoinInOneWriteAreARival() {
    StoredClusterState first = change(base, 0, each -> each.markRestarted(0).completeJoin(0));

    assertThat(listRivalPartitions(first, rejoin(base, 0))).containsExactly(0);
  }

  @Test
  void commonJoinBelowTheHorizonIsNoRival() {
    StoredClusterState aged = writeUnrelated(rejoin(rejoin(base, 0), 1), HORIZON_WRITER_COUNT);

    assertThat(listRivalPartitions(rejoin(aged, 0), rejoin(aged, 1))).isEmpty();
  }

  @Test
  void ownJoinBelowTheHorizonIsARival() {
    StoredClusterState common = writeUnrelated(base, 1);
    StoredClusterState first = rejoin(common, 0);
    StoredClusterState second = writeUnrelated(rejoin(common, 0), HORIZON_WRITER_COUNT);

    assertThat(listRivalPartitions(first, second)).containsExactly(0);
    assertThat(listRivalPartitions(writeUnrelated(first, HORIZON_WRITER_COUNT), second))
        .containsExactly(0);
  }

  /** The common write has a greater version than the merged join, but does not descend from it. */
  @Test
  void mergedJoinBelowTheHorizonIsARivalOfAnUnmergedHistory() {
    StoredClusterState first = rejoin(base, 0);
    StoredClusterState second = writeUnrelated(base, HORIZON_WRITER_COUNT);

    assertThat(listRivalPartitions(rebuild(first, second), rejoin(second, 0))).containsExactly(0);
  }

  @Test
  void rebuildKeepsEachPartitionsOriginAndReplacesThoseOfRivals() {
    StoredClusterState first = rejoin(rejoin(base, 0), 2);
    StoredClusterState second = rejoin(rejoin(base, 1), 2);
    StoredClusterState rebuilt = rebuild(first, second);

    StoredClusterState unmerged = rejoin(rejoin(rejoin(first, 0), 1), 2);

    assertThat(listRivalPartitions(rebuilt, unmerged)).containsExactly(1, 2);
  }

  @Test
  void level5StoresNoOriginsAndTreatsEveryPartitionAsRival() {
    StoredClusterState old =
        StoredClusterState.createFirst(base.state().withFeatureLevel(Release.MIN_FEATURE_LEVEL));
    StoredClusterState first = rejoin(old, 0);

    assertThat(first.encodeValue())
        .isEqualTo(
            Wire.encode(
                out -> {
                  ClusterStateCodec.encode(first.state(), out);
                  first.ages().encode(out);
                  first.lineage().encode(out);
                  Wire.writeEnum(out, StoredClusterState.Rollback.NONE);
                }));
    assertThat(listRivalPartitions(first, rejoin(old, 1))).containsExactly(0, 1, 2);
    assertThat(listRivalPartitions(first, vacate(old, 1))).isEmpty();
  }

  @Test
  void raiseOfTheLevelKeepsTheJoinsOfLevel5() {
    StoredClusterState old =
        StoredClusterState.createFirst(base.state().withFeatureLevel(Release.MIN_FEATURE_LEVEL));
    StoredClusterState joined = rejoin(old, 0);
    StoredClusterState raised =
        joined.createSuccessor(joined.state().withFeatureLevel(base.state().featureLevel()), 1);

    assertThat(listRivalPartitions(raised, rejoin(old, 0))).contains(0);
    assertThat(listRivalPartitions(rejoin(raised, 0), rejoin(raised, 1))).isEmpty();
  }

  @Test
  void limitOfTheWritesHidesNoRivalAndKeepsDeltasExact() {
    StoredClusterState first = createJoinedState(JoinOrigins.MAX_WRITE_COUNT + 10);
    StoredClusterState second = rejoin(first, 0);
    int partitionCount = first.state().partitions().size();
    for (int partition = 0; partition < partitionCount; partition++) {
      StoredClusterState previous = first;
      first = change(first, partition, each -> each.markRestarted(0).completeJoin(0));
      StoredClusterState applied =
          new StoredStateDelta(StoredStateDelta.encodeValue(first)).applyTo(previous);
      assertThat(applied == null || applied.joinOrigins().equals(first.joinOrigins())).isTrue();
    }

    assertThat(first.joinOrigins().entries().stream().map(JoinOrigins.Entry::joinOrigin).distinct())
        .hasSizeBetween(JoinOrigins.MAX_WRITE_COUNT / 2, JoinOrigins.MAX_WRITE_COUNT);
    assertThat(listRivalPartitions(first, second)).contains(0);
    assertThat(listRivalPartitions(rejoin(first, 0), rejoin(first, 1))).isEmpty();
  }

  @Test
  void deltaCarriesTheOriginsOfJoinsAndVacancies() {
    List<StoredClusterState> history = new ArrayList<>(List.of(base));
    for (int count = 0; count < 200; count++) {
      StoredClusterState next =
          change(
              history.getLast(),
              random.nextInt(3),
              each -> each.countVoters() == 3 ? each.markRestarted(0) : each.completeJoin(0));
      StoredClusterState ancestor =
          history.get(Math.max(0, count - random.nextInt(StoredStateDelta.MAX_VERSION_COUNT)));
      history.add(next);
      if (count >= StoredStateDelta.MAX_VERSION_COUNT) {
        assertThat(new StoredStateDelta(StoredStateDelta.encodeValue(next)).applyTo(ancestor))
            .extracting(StoredClusterState::joinOrigins)
            .isEqualTo(next.joinOrigins());
      }
    }
  }

  /** Compares the states as a rebuild receives them. */
  private static List<Integer> listRivalPartitions(StoredClusterState... heads) {
    List<StoredClusterState> decoded =
        List.of(heads).stream()
            .map(head -> StoredClusterState.decodeCopy(head.encodeValue()))
            .toList();
    List<Integer> partitions = JoinOrigins.listRivalPartitions(decoded);
    assertThat(JoinOrigins.listRivalPartitions(decoded.reversed())).isEqualTo(partitions);
    return partitions;
  }

  private static StoredClusterState createJoinedState(int partitionCount) {
    return StoredClusterState.createFirst(
        ClusterStates.completeJoins(ClusterStates.createInitial(3, 1, partitionCount), _ -> true));
  }

  private StoredClusterState rebuild(StoredClusterState... heads) {
    return StoredClusterState.createRebuilt(
        heads[0].state().withVersion(1 << 30), List.of(heads), random.nextLong(), 0);
  }

  private StoredClusterState rejoin(StoredClusterState stored, int partition) {
    return join(vacate(stored, partition), partition);
  }

  private StoredClusterState vacate(StoredClusterState stored, int partition) {
    return change(stored, partition, each -> each.restartNode(0, "a1", false));
  }

  private StoredClusterState join(StoredClusterState stored, int partition) {
    return change(stored, partition, each -> each.completeJoin(0));
  }

  private StoredClusterState writeUnrelated(StoredClusterState stored, int writerCount) {
    StoredClusterState result = stored;
    for (int count = 0; count < writerCount; count++) {
      result = result.createSuccessor(result.state(), random.nextLong());
    }
    return result;
  }

  private StoredClusterState change(
      StoredClusterState stored, int partition, UnaryOperator<Membership> change) {
    ClusterState state = stored.state();
    List<Membership> partitions = new ArrayList<>(state.partitions());
    partitions.set(partition, change.apply(partitions.get(partition)));
    return stored.createSuccessor(state.withPartitions(partitions), random.nextLong());
  }
}

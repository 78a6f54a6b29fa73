package io.puffinwal.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.server.fixture.ClusterStates;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StoredClusterStateTest {
  /** The value that release 0.1.0 stores after the first joins of a1, b1 and c1. */
  static final String FORMAT_1_VALUE =
      "0100000000000000010000000000000001010000030161016201630302613101610461313a3100000002623101620462313a3100000002633101630463313a310000000203000100000102000102030002000300010000010200010203000200010101010000";

  private final StoredClusterState base =
      StoredClusterState.createFirst(ClusterStates.createInitial(3, 1, 2));

  @Test
  void includesAncestorsAcrossSkippedVersions() {
    StoredClusterState ancestor = appendWrites(base, 1, 2);
    StoredClusterState descendant = appendWrites(ancestor, 3, 2, 1, 1);

    assertThat(descendant.includesState(ancestor)).isTrue();
    assertThat(descendant.includesState(descendant)).isTrue();
    assertThat(ancestor.includesState(descendant)).isFalse();
  }

  @Test
  void excludesForkWithEqualContentOrGreaterVersion() {
    StoredClusterState backup = appendWrites(base, 1);
    StoredClusterState original = appendWrites(backup, 1);

    assertThat(appendWrites(backup, 2).includesState(original)).isFalse();
    assertThat(appendWrites(backup, 2, 2, 3).includesState(original)).isFalse();
  }

  @Test
  void comparesGenerationsBelowHorizon() {
    ClusterState joined = ClusterStates.completeJoins(base.state(), _ -> true);
    StoredClusterState original = base.createSuccessor(joined);
    long[] writerIds = LongStream.range(0, 400).toArray();
    StoredClusterState descendant = appendWrites(original, writerIds);

    assertThat(descendant.lineage().writes()).hasSizeLessThan(writerIds.length);
    assertThat(descendant.includesState(original)).isTrue();
    assertThat(appendWrites(base, writerIds).includesState(original)).isFalse();
  }

  @Test
  void rebuildIncludesExactlyTheHistoriesThatItMerged() {
    StoredClusterState first = appendWrites(base, 1, 1, 1);
    StoredClusterState second = appendWrites(base, 2);
    StoredClusterState rebuilt =
        StoredClusterState.createRebuilt(
            first.state().withVersion(1000), List.of(first, second), 9, 0);

    assertThat(List.of(base, first, second)).allMatch(rebuilt::includesState);
    assertThat(List.of(appendWrites(first, 1), appendWrites(second, 2), appendWrites(base, 3)))
        .noneMatch(rebuilt::includesState);
  }

  @Test
  void rebuildExcludesLaterWritesAndOtherJoinsBelowHorizon() {
    StoredClusterState head = appendWrites(base, 1, 1);
    ClusterState raised =
        head.state()
            .withVersion(1000)
            .withPartitions(
                head.state().partitions().stream().map(each -> each.withGeneration(1000)).toList());
    StoredClusterState descendant =
        appendWrites(
            StoredClusterState.createRebuilt(raised, List.of(head), 9, 0),
            LongStream.range(10, 410).toArray());

    assertThat(descendant.includesState(head)).isTrue();
    assertThat(descendant.includesState(appendWrites(head, 1))).isFalse();
    ClusterState joined = ClusterStates.completeJoins(base.state(), _ -> true);
    assertThat(descendant.includesState(base.createSuccessor(joined, 2))).isFalse();
  }

  @Test
  void continuesFromFormat1() {
    StoredClusterState stored =
        StoredClusterState.decodeCopy(HexFormat.of().parseHex(FORMAT_1_VALUE));

    assertThat(stored.state())
        .isEqualTo(
            ClusterStates.completeJoins(base.state(), _ -> true)
                .withVersion(1)
                .withFeatureLevel(3)
                .withConsumers(ConsumerRegistry.UNMIGRATED));
    assertThat(appendWrites(stored, 1).isAcceptableAfter(stored)).isTrue();
    assertThat(stored.isAcceptableAfter(appendWrites(stored, 1))).isFalse();
  }

  private static StoredClusterState appendWrites(StoredClusterState first, long... writerIds) {
    StoredClusterState stored = first;
    for (long writerId : writerIds) {
      stored = stored.createSuccessor(stored.state(), writerId);
    }
    return StoredClusterState.decodeCopy(stored.encodeValue());
  }
}

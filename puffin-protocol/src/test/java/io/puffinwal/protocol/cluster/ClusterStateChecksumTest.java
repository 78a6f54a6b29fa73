package io.puffinwal.protocol.cluster;

import static io.puffinwal.protocol.cluster.Member.State.REMOVED;
import static io.puffinwal.protocol.cluster.Member.State.VOTER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ClusterStateChecksumTest {
  @Test
  void checksumCoversEveryFieldAndTheOrderOfPartitions() {
    var base = new ClusterState(new UUID(1, 2), 1, 1, "", List.of("a"), new TreeMap<>(), List.of());
    List<ClusterState> states =
        new ArrayList<>(
            List.of(
                base,
                base.withVersion(2),
                base.startHistory(),
                base.withIsRestored(true),
                base.withTombstoneGeneration(2),
                base.withConsumers(ConsumerRegistry.UNMIGRATED),
                base.withController("a1")));
    for (Membership first : createVariants()) {
      for (Membership second : createVariants()) {
        states.add(base.withPartitions(List.of(first, second)));
      }
    }

    assertThat(states).map(ClusterStateCodec::computeChecksum).doesNotHaveDuplicates();
  }

  @Test
  void equalityCoversEveryField() {
    assertThat(createVariants())
        .hasSize(
            Membership.class.getRecordComponents().length
                + Member.class.getRecordComponents().length
                + CommitSet.class.getRecordComponents().length
                + 1 /* CommitSet.Entry.isLost */)
        .allSatisfy(variant -> assertThat(createVariants()).filteredOn(variant::equals).hasSize(1));
  }

  /** Returns a membership, and for each field a copy that differs only in it. */
  private static List<Membership> createVariants() {
    List<Member> members = List.of(new Member("a1", 1, VOTER, "a1"));
    CommitSet commitSet = Membership.createCommitSet(members, 1);
    return List.of(
        new Membership(1, members, List.of()),
        new Membership(2, members, List.of()),
        new Membership(1, members, List.of("a2")),
        new Membership(1, members, List.of(), Membership.createCommitSet(members, 0), 0, false),
        new Membership(1, members, List.of(), commitSet.endContinuity("a1"), 0, false),
        new Membership(
            1, members, List.of(), commitSet.endContinuity("a1").withLostEntries(1), 0, false),
        new Membership(
            1, members, List.of(), new CommitSet(commitSet.entries(), 0, List.of()), 0, false),
        new Membership(1, members, List.of(), commitSet.addPendingSet(Map.of("a1", 0)), 0, false),
        new Membership(1, members, List.of(), commitSet, 1, false),
        new Membership(1, members, List.of(), commitSet, 0, true),
        new Membership(1, List.of(new Member("a2", 1, VOTER, "a1")), List.of()),
        new Membership(1, List.of(new Member("a1", 2, VOTER, "a1")), List.of()),
        new Membership(1, List.of(new Member("a1", 1, REMOVED, "a1")), List.of()),
        new Membership(1, List.of(new Member("a1", 1, VOTER, "a2")), List.of()));
  }
}

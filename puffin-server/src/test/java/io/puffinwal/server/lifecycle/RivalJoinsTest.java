package io.puffinwal.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import java.util.List;
import org.junit.jupiter.api.Test;

class RivalJoinsTest {
  private static final Membership COMMON = createMembership(2, 2, "c0", 2);
  private static final List<List<String>> FIRST_HAS_QUORUM =
      List.of(List.of("a0", "b0"), List.of("c0"));
  private static final List<List<String>> SECOND_HAS_QUORUM = FIRST_HAS_QUORUM.reversed();

  @Test
  void acceptsAPartitionWithoutJoins() {
    assertThat(RivalJoins.isDisputed(List.of(COMMON, COMMON.markRestarted(0)), FIRST_HAS_QUORUM))
        .isFalse();
  }

  @Test
  void acceptsJoinsOnlyOfAHistoryThatAQuorumHolds() {
    List<Membership> memberships = List.of(createMembership(5, 2, "c0", 2), COMMON);

    assertThat(RivalJoins.isDisputed(memberships, FIRST_HAS_QUORUM)).isFalse();
    assertThat(RivalJoins.isDisputed(memberships, SECOND_HAS_QUORUM)).isTrue();
  }

  @Test
  void disputesJoinsOfBothHistories() {
    Membership first = createMembership(9, 9, "c0", 2);
    Membership second = createMembership(5, 5, "c0", 6);

    assertThat(RivalJoins.isDisputed(List.of(first, second), FIRST_HAS_QUORUM)).isTrue();
    assertThat(RivalJoins.isDisputed(List.of(first, second), SECOND_HAS_QUORUM)).isTrue();
  }

  @Test
  void disputesOneMemberIdOfTwoNodes() {
    List<Membership> memberships =
        List.of(createMembership(2, 2, "c1", 5), createMembership(2, 2, "c0", 5));

    assertThat(RivalJoins.isDisputed(memberships, FIRST_HAS_QUORUM)).isTrue();
  }

  private static Membership createMembership(
      long memberIdOfA, long memberIdOfB, String nodeIdOfC, long memberIdOfC) {
    return new Membership(
        10,
        List.of(
            new Member("a0", memberIdOfA, Member.State.VOTER, "a0"),
            new Member("b0", memberIdOfB, Member.State.VOTER, "b0"),
            new Member(nodeIdOfC, memberIdOfC, Member.State.VOTER, nodeIdOfC)),
        List.of());
  }
}

package io.puffinwal.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.protocol.message.TrustDisks.UnreadableSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DiskTrustTest {
  private static final Membership FULL =
      Membership.createInitial(List.of("a1", "b1", "c1"))
          .completeJoin(0)
          .completeJoin(1)
          .completeJoin(2);
  private static final TrustDisks A_WITHOUT_B =
      new TrustDisks(List.of("a1"), List.of("b1"), List.of(), false);

  @Test
  void abandonsAnUnreadableSourceOnlyInItsBlockedPartition() {
    var request =
        new TrustDisks(List.of("a1"), List.of(), List.of(new UnreadableSource("b1", 0)), false);

    assertThat(trustDisks(FULL.markRestarted(0), request))
        .isEqualTo(FULL.markRestarted(0).markLost(1));
    assertUnchanged(FULL, request);
    assertUnchanged(FULL.markRestarted(2), request);
    assertUnchanged(
        FULL.markRestarted(0),
        new TrustDisks(List.of("a1"), List.of(), List.of(new UnreadableSource("b1", 1)), false));
  }

  @Test
  void trustsADiskWithReadErrorsInsteadOfAMissingNode() {
    var request =
        new TrustDisks(List.of("a1"), List.of("b1"), List.of(new UnreadableSource("a1", 0)), false);

    assertThat(trustDisks(FULL.markRestarted(0), request))
        .isEqualTo(FULL.markRestarted(0).markLost(1));
  }

  @Test
  void abandonsTheAwaitedMemberOnce() {
    Membership result = trustDisks(FULL.markRestarted(0), A_WITHOUT_B);

    assertThat(result).isEqualTo(FULL.markRestarted(0).markLost(1));
    assertThat(trustDisks(result, A_WITHOUT_B)).isEqualTo(result);
  }

  @Test
  void leavesPartitionsThatAreNotBlocked() {
    assertUnchanged(FULL, A_WITHOUT_B);
    assertUnchanged(
        FULL.removeVoter(1, "b1")
            .proposeSet(Map.of("a1", 0, "c1", 2))
            .completeBarrier(0)
            .completeBarrier(2)
            .markRestarted(0),
        A_WITHOUT_B);
  }

  @Test
  void needsATrustedDiskInEveryQuorum() {
    assertUnchanged(FULL.markRestarted(0).markRestarted(2), A_WITHOUT_B);
    assertUnchanged(FULL.markLost(0), A_WITHOUT_B);
    assertUnchanged(
        FULL.markRestarted(0), new TrustDisks(List.of("a1"), List.of("b1", "c1"), List.of(), true));
  }

  @Test
  void reinstatesLostMembersOnlyOnRequest() {
    Membership lost = FULL.markLost(0).markLost(1);
    assertUnchanged(lost, new TrustDisks(List.of("a1", "b1"), List.of(), List.of(), false));

    assertThat(
            trustDisks(lost, new TrustDisks(List.of("a1", "b1"), List.of(), List.of(), true))
                .members())
        .extracting(Member::state)
        .containsExactly(Member.State.RESTARTED, Member.State.RESTARTED, Member.State.VOTER);
  }

  @Test
  void refusesLostDisksWhileAnotherMemberIsMissing() {
    var request = new TrustDisks(List.of("a1", "b1"), List.of("c1"), List.of(), true);

    assertUnchanged(FULL.markLost(0).markLost(1), request);
    assertUnchanged(
        FULL.removeVoter(2, "c1").completeBarrier(0).completeBarrier(1).markLost(0).markLost(1),
        request);
  }

  @Test
  void refusesALostDiskInsteadOfAnUnreadableMember() {
    assertUnchanged(
        FULL.markLost(0).markRestarted(2),
        new TrustDisks(
            List.of("a1", "c1"), List.of(), List.of(new UnreadableSource("b1", 0)), true));
  }

  @Test
  void readsAnExcludedMemberTogetherWithLostDisks() {
    Membership lost =
        FULL.markRestarted(2)
            .proposeSet(Map.of("a1", 0, "b1", 1))
            .completeBarrier(0)
            .completeBarrier(1)
            .markLost(0)
            .markLost(1);

    Membership result =
        trustDisks(lost, new TrustDisks(List.of("a1", "b1"), List.of(), List.of(), true));

    assertThat(result.hasSufficientSources(Set.of("a1", "b1")::contains)).isFalse();
    assertThat(result.hasSufficientSources(_ -> true)).isTrue();
  }

  private static void assertUnchanged(Membership membership, TrustDisks request) {
    assertThat(trustDisks(membership, request)).isEqualTo(membership);
  }

  private static Membership trustDisks(Membership membership, TrustDisks request) {
    return DiskTrust.trustDisks(
        membership,
        UnavailableSources.fromRequest(request).selectAvailableNodes(0, membership),
        request);
  }
}

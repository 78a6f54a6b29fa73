package io.puffinwal.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.TrustDisks;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskTrustTest {
  private static final Membership FULL =
      Membership.createInitial(List.of("a1", "b1", "c1"))
          .completeJoin(0)
          .completeJoin(1)
          .completeJoin(2);
  private static final TrustDisks A_WITHOUT_B = new TrustDisks(List.of("a1"), List.of("b1"), false);

  @Test
  void abandonsTheAwaitedMemberOnce() {
    Membership result = DiskTrust.trustDisks(FULL.markRestarted(0), A_WITHOUT_B);

    assertThat(result).isEqualTo(FULL.markRestarted(0).markLost(1));
    assertThat(DiskTrust.trustDisks(result, A_WITHOUT_B)).isEqualTo(result);
  }

  @Test
  void leavesPartitionsThatAreNotBlocked() {
    assertUnchanged(FULL, A_WITHOUT_B);
    assertUnchanged(
        FULL.removeVoter(1, "b1").completeBarrier(0).completeBarrier(2).markRestarted(0),
        A_WITHOUT_B);
  }

  @Test
  void needsATrustedDiskInEveryQuorum() {
    assertUnchanged(FULL.markRestarted(0).markRestarted(2), A_WITHOUT_B);
    assertUnchanged(FULL.markLost(0), A_WITHOUT_B);
    assertUnchanged(
        FULL.markRestarted(0), new TrustDisks(List.of("a1"), List.of("b1", "c1"), true));
  }

  @Test
  void reinstatesLostMembersOnlyOnRequest() {
    Membership lost = FULL.markLost(0).markLost(1);
    assertUnchanged(lost, new TrustDisks(List.of("a1", "b1"), List.of(), false));

    assertThat(
            DiskTrust.trustDisks(lost, new TrustDisks(List.of("a1", "b1"), List.of(), true))
                .members())
        .extracting(Member::state)
        .containsExactly(Member.State.RESTARTED, Member.State.RESTARTED, Member.State.VOTER);
  }

  private static void assertUnchanged(Membership membership, TrustDisks request) {
    assertThat(DiskTrust.trustDisks(membership, request)).isEqualTo(membership);
  }
}

package io.puffinwal.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Wire;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest {
  /**
   * Zones a, b and c with one node each, and a partition with a voter, a removed and a lost member.
   */
  private static final String FORMAT_1_HEX =
      "010000000000000001000000000000000109020261310301610162016303026131016103613a3101"
          + "0000026231016203623a31010000026331016303633a310100000105000100000102010102030202"
          + "00";

  private static final Membership FULL =
      Membership.createInitial(List.of("a1", "b1", "c1"))
          .completeJoin(0)
          .completeJoin(1)
          .completeJoin(2);

  @Test
  void needsEveryMemberOfAQuorumWithoutAContinuousSource() {
    assertThat(FULL.removeVoter(0, "a1").hasSufficientSources(0b101)).isTrue();
    assertThat(FULL.markRestarted(0).hasSufficientSources(0b110)).isTrue();
    assertThat(FULL.markRestarted(0).findUncoveredZones(0b101)).isEqualTo(0b011);
    assertThat(FULL.markRestarted(0).markRestarted(1).markLost(2).hasSufficientSources(0b011))
        .isTrue();
    assertThat(FULL.markLost(0).markLost(1).isStateLost()).isTrue();
  }

  @Test
  void shrinksTheCommitSetOnceEveryVoterHasPassedTheBarrier() {
    Membership halfway = FULL.removeVoter(2, "c1").completeBarrier(0).completeBarrier(0);
    assertThat(halfway.commitZoneMask()).isEqualTo(0b111);

    Membership passed = halfway.completeBarrier(1);
    assertThat(passed.commitZoneMask()).isEqualTo(0b011);
    assertThat(passed.markLost(0).hasSufficientSources(0b010)).isTrue();
    assertThat(passed.completeJoin(2).commitZoneMask()).isEqualTo(0b111);
  }

  @Test
  void discardsAnUnfinishedBarrierWhenAMemberChanges() {
    Membership halfway = FULL.removeVoter(2, "c1").completeBarrier(0);

    assertThat(halfway.completeJoin(2).removeVoter(2, "c1").completeBarrier(1).commitZoneMask())
        .isEqualTo(0b111);
  }

  @Test
  void trustsNoRemovedMemberOfFormat1() {
    Membership membership = decodeState(HexFormat.of().parseHex(FORMAT_1_HEX)).getMembership(0);

    assertThat(membership).isEqualTo(FULL.markRestarted(1).markLost(2));
  }

  @Test
  void encodesBarriersAndConflicts() {
    Membership halfway = FULL.markRestarted(2).completeBarrier(1);
    ClusterState state =
        decodeState(HexFormat.of().parseHex(FORMAT_1_HEX))
            .withPartitions(List.of(halfway, halfway.completeBarrier(0), FULL.markConflict()));

    assertThat(decodeState(Wire.encode(out -> ClusterStateCodec.encode(state, out))))
        .isEqualTo(state);
  }

  private static ClusterState decodeState(byte[] bytes) {
    return Wire.decode(Unpooled.wrappedBuffer(bytes), ClusterStateCodec::decode);
  }
}

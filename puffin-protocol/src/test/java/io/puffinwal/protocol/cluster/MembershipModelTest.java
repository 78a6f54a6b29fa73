package io.puffinwal.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class MembershipModelTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 10_000);

  @ParameterizedTest
  @CsvSource({"3,1", "3,2", "3,3", "5,2", "7,2"})
  void anyTwoQuorumsIntersectAcrossForksAndRollbacks(int zoneCount, int nodesPerZone) {
    long standbyJoinCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      MembershipModel model = new MembershipModel(seed, zoneCount, nodesPerZone).runPhases();
      assertThat(model.isViolated()).as("seed=%d", seed).isFalse();
      standbyJoinCount += model.getStandbyJoinCount();
    }
    assertThat(standbyJoinCount > 0).isEqualTo(nodesPerZone > 1);
  }

  @ParameterizedTest
  @CsvSource({"3,2", "3,3", "5,2"})
  void anyTwoQuorumsIntersectAfterTheReplacementOfALostMember(int zoneCount, int nodesPerZone) {
    long lostEntryReadCount = 0;
    for (long seed = 0; seed < SEED_COUNT / 5; seed++) {
      MembershipModel model =
          new MembershipModel(seed, zoneCount, nodesPerZone).replaceLostMember().runPhases();
      assertThat(model.isViolated()).as("seed=%d", seed).isFalse();
      lostEntryReadCount += model.getLostEntryReadCount();
    }
    assertThat(lostEntryReadCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyTwoQuorumsIntersectIfOtherZonesFailAfterHealthHasSucceeded(boolean hasSubstitute) {
    long faultMoveCount = 0;
    for (long seed = 0; seed < SEED_COUNT / 2; seed++) {
      var model = new MembershipModel(seed, /* zoneCount= */ 3, /* nodesPerZone= */ 2);
      (hasSubstitute
              ? model.replaceLostMemberAndMoveFaults()
              : model.rejoinLostMemberAndMoveFaults())
          .runPhases();
      assertThat(model.isViolated()).as("seed=%d", seed).isFalse();
      faultMoveCount += model.getFaultMoveCount();
    }
    assertThat(faultMoveCount).isPositive();
  }
}

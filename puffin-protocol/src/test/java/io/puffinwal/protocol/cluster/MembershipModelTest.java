package io.puffinwal.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest
  @CsvSource({"3,2", "3,3", "5,2"})
  void zoneWitnessesProtectARestoreAfterReplacedNodesLostTheirDisks(
      int zoneCount, int nodesPerZone) {
    LongFunction<MembershipModel> createModel =
        seed -> new MembershipModel(seed, zoneCount, nodesPerZone);

    assertOnlyWeakerRuleFails(
        createModel,
        MembershipModel::replaceVotersAndRestore,
        (membership, nodes, hasAnswered) ->
            new JoinRule(membership, nodes)
                .hasSufficientAnswers(
                    hasAnswered.or(nodeId -> !membership.commitSet().containsNode(nodeId))));
  }

  @Test
  void startedLostMemberProtectsARestoreOfLevel5ThatLacksTheSubstitutes() {
    assertOnlyWeakerRuleFails(
        seed -> new MembershipModel(seed, 3, 2).useLevel5().registerSparesLate(),
        MembershipModel::rejoinLostMemberAndMoveFaults,
        (membership, nodes, hasAnswered) ->
            membership.hasSufficientSources(hasAnswered)
                && !new JoinRule(membership, nodes).lacksZoneWitnesses(hasAnswered));
  }

  /** The exception in the fault model, which no rule can remove. */
  @Test
  void restoreThatLacksTheSubstitutesToleratesNoFaultyDiskOfAReplacedNode() {
    LongFunction<MembershipModel> createModel =
        seed -> new MembershipModel(seed, 3, 2).registerSparesLate();

    assertThat(findViolatingSeed(seed -> createModel.apply(seed).replaceVotersAndRestore()))
        .isEmpty();
    assertThat(
            findViolatingSeed(
                seed -> createModel.apply(seed).exceedFaultModel().replaceVotersAndRestore()))
        .isPresent();
  }

  private static void assertOnlyWeakerRuleFails(
      LongFunction<MembershipModel> createModel,
      UnaryOperator<MembershipModel> runFirstSteps,
      MembershipModel.Rule weakerRule) {
    assertThat(findViolatingSeed(seed -> runFirstSteps.apply(createModel.apply(seed)))).isEmpty();
    assertThat(
            findViolatingSeed(
                seed -> runFirstSteps.apply(createModel.apply(seed).setRule(weakerRule))))
        .isPresent();
  }

  private static OptionalLong findViolatingSeed(LongFunction<MembershipModel> createModel) {
    return LongStream.range(0, SEED_COUNT / 5)
        .filter(seed -> createModel.apply(seed).runPhases().isViolated())
        .findFirst();
  }
}

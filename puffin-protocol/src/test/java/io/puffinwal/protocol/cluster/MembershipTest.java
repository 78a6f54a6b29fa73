package io.puffinwal.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Wire;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class MembershipTest {
  /**
   * Zones a, b and c with one node each, and a partition with a voter, a removed and a lost member.
   */
  private static final String FORMAT_1_HEX =
      "010000000000000001000000000000000109020261310301610162016303026131016103613a3101"
          + "0000026231016203623a31010000026331016303633a310100000105000100000102010102030202"
          + "00";

  /**
   * The same nodes in format 2, during an outage of zone c. The first partition has passed its
   * barrier, and in the second only zone a has.
   */
  private static final String FORMAT_2_HEX =
      "020000000000000001000000000000000109020261310301610162016303026131016103613a3101"
          + "0000026231016203623a31010000026331016303633a310100000204000100000102000102030102"
          + "00030004000100000102000102030102000701";

  private static final Membership FULL =
      Membership.createInitial(List.of("a1", "b1", "c1"))
          .completeJoin(0)
          .completeJoin(1)
          .completeJoin(2);

  private static final Membership IN_BARRIER =
      FULL.removeVoter(2, "c1").proposeSet(createSet("a1", "a2", "b1", "b2"));

  private static final Membership WITH_STANDBYS = IN_BARRIER.completeBarrier(0).completeBarrier(1);

  @Test
  void needsEveryMemberOfAQuorumWithoutAContinuousSource() {
    assertThat(FULL.removeVoter(0, "a1").hasSufficientSources(matchNodes("a1", "c1"))).isTrue();
    assertThat(FULL.markRestarted(0).hasSufficientSources(matchNodes("b1", "c1"))).isTrue();
    assertThat(FULL.markRestarted(0).listUncoveredNodes(matchNodes("a1", "c1")))
        .containsExactly("a1", "b1");
    assertThat(
            FULL.markRestarted(0)
                .markRestarted(1)
                .markLost(2)
                .hasSufficientSources(matchNodes("a1", "b1")))
        .isTrue();
    assertThat(FULL.markLost(0).markLost(1).isStateLost()).isTrue();
  }

  @Test
  void installsTheTargetSetOnceEveryVoterHasPassedTheBarrier() {
    Membership halfway = IN_BARRIER.completeBarrier(0).completeBarrier(0);
    assertThat(halfway.isInCommitSet(2)).isTrue();

    assertThat(WITH_STANDBYS.commitSet().listNodeIds()).containsExactly("a1", "a2", "b1", "b2");
    assertThat(WITH_STANDBYS.needsBarrier()).isFalse();
    assertThat(WITH_STANDBYS.markLost(0).hasSufficientSources(matchNodes("b1", "b2"))).isTrue();
  }

  @Test
  void discardsAnUnfinishedBarrierWhenANodeOfTheCommitSetStarts() {
    Membership restarted = IN_BARRIER.completeBarrier(0).restartNode(0, "a2", false);

    assertThat(restarted.completeBarrier(1).isInCommitSet(2)).isTrue();
    assertThat(restarted.restartNode(0, "a2", false).generation())
        .isGreaterThan(restarted.generation());
  }

  @Test
  void needsAWitnessInBothRemainingZones() {
    Membership readmitting = WITH_STANDBYS.proposeSet(createSet("a1", "b1", "c1"));

    assertThat(WITH_STANDBYS.canJoin(2)).isFalse();
    assertThat(readmitting.canJoin(2)).isTrue();
    assertThat(readmitting.coversAllQuorums(matchNodes("a1", "a2", "c1"))).isTrue();
    assertThat(readmitting.hasSufficientSources(matchNodes("a1", "a2", "c1"))).isFalse();
    assertThat(readmitting.hasSufficientSources(matchNodes("a1", "a2", "b2", "c1"))).isTrue();
    assertThat(readmitting.completeJoin(2).commitSet().listNodeIds())
        .containsExactly("a1", "b1", "c1");
  }

  @Test
  void letsNodesThatStartTogetherJoinANewPartitionWithoutAProposal() {
    Membership started =
        Membership.createInitial(List.of("a1", "b1", "c1"))
            .restartNode(0, "a1", false)
            .restartNode(1, "b1", false)
            .restartNode(2, "c1", false);

    assertThat(started.hasSufficientSources(matchNodes("a1", "b1"))).isFalse();
    assertThat(started.hasSufficientSources(matchNodes("a1", "b1", "c1"))).isTrue();
    assertThat(started.completeJoin(0).completeJoin(1).canJoin(2)).isTrue();
  }

  @Test
  void letsNoJoinDropTheNodesOfAnotherVacantZone() {
    Membership vacant = FULL.removeVoter(0, "a2").removeVoter(1, "b2");

    assertThat(vacant.proposeSet(createSet("a2", "b2", "c1")).canJoin(0)).isFalse();
    assertThat(vacant.proposeSet(createSet("a2", "b1", "c1")).canJoin(0)).isTrue();
  }

  @Test
  void letsASubstituteRetainALostMemberOnlyIfItCompletesAQuorum() {
    Membership vacant = FULL.markLost(0).removeVoter(0, "a2").markRestarted(1).markRestarted(2);
    Membership retaining = vacant.proposeSet(createSet("a1", "a2", "b1", "c1"));

    assertThat(retaining.canJoin(0)).isFalse();
    assertThat(retaining.canJoin(1)).isTrue();
    assertThat(retaining.completeJoin(1).canJoin(0)).isTrue();
    assertThat(vacant.proposeSet(createSet("a2", "b1", "c1")).canJoin(0)).isTrue();
  }

  @Test
  void waitsForNoReplacedLostMemberUntilItJoinsOrPassesABarrier() {
    Membership joined =
        FULL.markLost(0)
            .removeVoter(0, "a2")
            .markRestarted(2)
            .proposeSet(createSet("a1", "a2", "b1", "c1"))
            .completeJoin(0);
    Membership restarted = joined.markRestarted(0).markRestarted(1).restartNode(0, "a1", false);

    assertThat(restarted.hasSufficientSources(matchNodes("a2", "b1", "c1"))).isTrue();
    assertThat(restarted.hasSufficientSources(matchNodes("b1", "c1"))).isFalse();
    assertThat(restarted.hasSufficientSources(matchNodes("a2", "b1"))).isFalse();
    assertThat(restarted.includeLastVoters().hasSufficientSources(matchNodes("a2", "b1", "c1")))
        .isFalse();
    assertThat(
            joined
                .proposeSet(createSet("a1", "a2", "b1"))
                .completeBarrier(0)
                .completeBarrier(1)
                .commitSet()
                .entries())
        .hasSize(3)
        .noneMatch(CommitSet.Entry::isLost);
    assertThat(joined.requireAnswer(0, "a1").commitSet().entries())
        .noneMatch(CommitSet.Entry::isLost);
    assertThat(joined.requireAnswer(0, "a1").generation()).isGreaterThan(joined.generation());
    assertThat(joined.completeJoin(2).commitSet().entries())
        .hasSize(4)
        .filteredOn(CommitSet.Entry::isLost)
        .extracting(CommitSet.Entry::nodeId)
        .containsExactly("a1");
    assertThat(joined.removeVoter(0, "a1").completeJoin(0).commitSet().entries())
        .noneMatch(CommitSet.Entry::isLost);
  }

  @Test
  void mergesPendingSetsBeyondTheLimitIntoAStricterOne() {
    Membership membership = FULL.removeVoter(0, "a2").removeVoter(1, "b2");
    for (String nodeIds : List.of("a1 b2", "a2 b1", "a2 b2", "a3 b1", "a3 b2")) {
      membership = membership.proposeSet(createSet((nodeIds + " c1").split(" ")));
    }

    assertThat(membership.commitSet().pendingMasks()).hasSize(CommitSet.MAX_PENDING_SET_COUNT);
    assertThat(membership.hasSufficientSources(matchNodes("a1", "a2", "a3", "c1"))).isFalse();
    assertThat(membership.isStateLost()).isFalse();
  }

  @Test
  void countsNoResponseOfAForkThatHasRemovedOrReplacedAVoter() {
    Membership lost = FULL.removeVoter(2, "c1").removeVoter(2, "c2").removeVoter(2, "c1");
    Membership removed = FULL.removeVoter(1, "b2");

    assertThat(lost.isVote(0, 1, FULL.getResponseGeneration())).isTrue();
    assertThat(lost.isVote(0, 1, removed.getResponseGeneration())).isFalse();
    assertThat(lost.isVote(0, 1, removed.completeJoin(1).getResponseGeneration())).isFalse();
  }

  @Test
  void selectsVotersThatFollowOneJoinAndKnowOfNoVacancyAmongThem() {
    Membership removed = FULL.removeVoter(2, "c2");
    Membership joined = removed.completeJoin(2);

    assertThat(selectAgreeingZones(removed, FULL, FULL)).isEqualTo(0b011);
    assertThat(selectAgreeingZones(joined, joined, FULL)).isEqualTo(0b011);
    assertThat(selectAgreeingZones(joined, joined, joined)).isEqualTo(0b011);
    assertThat(selectAgreeingZones(joined, FULL, FULL)).isEqualTo(0b001);
    assertThat(selectAgreeingZones(removed, FULL.removeVoter(0, "a2"), FULL)).isEqualTo(0b010);
  }

  /** Counts by {@link #FULL} the responses of nodes that hold {@code membershipByZone}. */
  private static int selectAgreeingZones(Membership... membershipByZone) {
    return FULL.selectAgreeingZones(
        zoneIndex -> membershipByZone[zoneIndex].members().get(zoneIndex).memberId(),
        zoneIndex -> membershipByZone[zoneIndex].getResponseGeneration());
  }

  @Test
  void countsEveryAncestorAndNoResponseThatOutlivesALostJoin() {
    List<Membership> history = new ArrayList<>(List.of(FULL.removeVoter(2, "c1")));
    for (int index = 0; index < 600; index++) {
      history.add(history.get(index).removeVoter(2, "c" + (2 + index % 2)));
    }
    Membership last = history.get(600);

    assertThat(history).extracting(Membership::getResponseGeneration).isSorted();
    assertThat(history)
        .allMatch(ancestor -> last.isVote(0, 1, ancestor.getResponseGeneration()))
        .allMatch(ancestor -> last.completeJoin(2).isVote(0, 1, ancestor.getResponseGeneration()));
    assertThat(history.get(5).completeJoin(2).isVote(0, 1, history.get(6).getResponseGeneration()))
        .isFalse();
  }

  @Test
  void keepsTheReducedCommitSetOfFormat2() {
    ClusterState state = decodeState(HexFormat.of().parseHex(FORMAT_2_HEX));

    assertThat(state.getMembership(0).commitSet().listNodeIds()).containsExactly("a1", "b1");
    assertThat(
            state
                .getMembership(0)
                .markRestarted(0)
                .markRestarted(1)
                .listUncoveredNodes(matchNodes("a1", "b1")))
        .isEmpty();
    assertThat(state.getMembership(0).canJoin(2)).isFalse();
    assertThat(state.getMembership(1)).isEqualTo(FULL.removeVoter(2, "c1"));
  }

  @Test
  void trustsNoRemovedMemberOfFormat1() {
    Membership membership = decodeState(HexFormat.of().parseHex(FORMAT_1_HEX)).getMembership(0);

    assertThat(membership).isEqualTo(FULL.markRestarted(1).markLost(2));
  }

  @Test
  void encodesBarriersAndConflicts() {
    Membership halfway = FULL.markRestarted(2).proposeSet(createSet("a1", "b1")).completeBarrier(1);
    ClusterState state =
        decodeState(HexFormat.of().parseHex(FORMAT_1_HEX))
            .withPartitions(List.of(halfway, halfway.completeBarrier(0), FULL.markConflict()));

    assertThat(decodeState(Wire.encode(out -> ClusterStateCodec.encode(state, out))))
        .isEqualTo(state);
  }

  private static Predicate<String> matchNodes(String... nodeIds) {
    return Set.of(nodeIds)::contains;
  }

  private static Map<String, Integer> createSet(String... nodeIds) {
    Map<String, Integer> zoneIndexByNodeId = new TreeMap<>();
    for (String nodeId : nodeIds) {
      zoneIndexByNodeId.put(nodeId, nodeId.charAt(0) - 'a');
    }
    return zoneIndexByNodeId;
  }

  private static ClusterState decodeState(byte[] bytes) {
    return Wire.decode(Unpooled.wrappedBuffer(bytes), ClusterStateCodec::decode);
  }
}

package io.puffinwal.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class JoinRuleTest {
  private static final List<String> NODE_IDS = List.of("a1", "a2", "b1", "b2", "c1", "c2");
  private static final Membership FULL =
      Membership.createInitial(List.of("a1", "b1", "c1"))
          .completeJoin(0)
          .completeJoin(1)
          .completeJoin(2);
  private static final Membership RESTARTED = FULL.markRestarted(0).markRestarted(1);

  @Test
  void needsNoZoneWitnessIfEveryQuorumHasAContinuousSource() {
    JoinRule rule = createRule(FULL.markRestarted(0).removeVoter(1, "b1"));

    assertThat(rule.needsZoneWitnesses()).isFalse();
    assertThat(rule.hasSufficientAnswers(excludeNodes("a2", "b2", "c2"))).isTrue();
  }

  @Test
  void needsAMajorityOfCompleteZonesOtherwise() {
    JoinRule rule = createRule(RESTARTED);

    assertThat(rule.hasSufficientAnswers(excludeNodes("a2"))).isTrue();
    assertThat(rule.listAwaitedNodes(excludeNodes("a2"))).isEmpty();
    assertThat(rule.hasSufficientAnswers(excludeNodes("a2", "c2"))).isFalse();
    assertThat(rule.listAwaitedNodes(excludeNodes("a2", "c2"))).containsExactly("a2", "c2");
    assertThat(createRule(RESTARTED, "c2").hasSufficientAnswers(excludeNodes("a2", "c2"))).isTrue();
  }

  @Test
  void namesNoZoneWitnessThatTheAwaitedSourceMakesUnnecessary() {
    assertThat(createRule(FULL.markRestarted(0)).listAwaitedNodes(excludeNodes("b1", "a2", "c2")))
        .containsExactly("b1");
    assertThat(createRule(RESTARTED).listAwaitedNodes(excludeNodes("b1", "c2")))
        .containsExactly("b1");
  }

  @Test
  void awaitsALostMemberUnlessItsNodeIsGivenUp() {
    Membership lost = RESTARTED.markLost(2);

    assertThat(createRule(lost).listAwaitedNodes(excludeNodes("c1"))).containsExactly("c1");
    assertThat(createRule(lost, "c1").hasSufficientAnswers(excludeNodes("c1"))).isTrue();
  }

  @Test
  void namesALostMemberThatAProposalHasMadeContinuous() {
    Membership proposed =
        FULL.markLost(2)
            .proposeSet(Map.of("a1", 0, "b1", 1))
            .completeBarrier(0)
            .completeBarrier(1)
            .proposeSet(Map.of("a1", 0, "b1", 1, "c1", 2))
            .markRestarted(0)
            .markRestarted(1);

    assertThat(createRule(proposed).listAwaitedNodes(excludeNodes("c1"))).containsExactly("c1");
  }

  /** Health must name a node whenever a join waits, and their answers must end the wait. */
  @Test
  void namesNodesWhoseAnswersAreSufficientForEverySetOfAnswers() {
    for (Membership membership :
        List.of(FULL.markRestarted(0), RESTARTED, RESTARTED.markLost(2), FULL.markLost(2))) {
      for (JoinRule rule : List.of(createRule(membership), createRule(membership, "c1", "a2"))) {
        for (int mask = 0; mask < 1 << NODE_IDS.size(); mask++) {
          int answeredMask = mask;
          Predicate<String> hasAnswered = id -> (answeredMask >> NODE_IDS.indexOf(id) & 1) != 0;
          List<String> awaitedIds = rule.listAwaitedNodes(hasAnswered);

          assertThat(awaitedIds.isEmpty()).isEqualTo(rule.hasSufficientAnswers(hasAnswered));
          assertThat(awaitedIds).noneMatch(hasAnswered);
          assertThat(rule.hasSufficientAnswers(hasAnswered.or(awaitedIds::contains))).isTrue();
        }
      }
    }
  }

  private static JoinRule createRule(Membership membership, String... givenUpIds) {
    Map<String, NodeInfo> nodes = new TreeMap<>();
    for (String id : NODE_IDS) {
      nodes.put(
          id,
          new NodeInfo(
                  id, id.substring(0, 1), id, 1, NodeInfo.Mode.ACTIVE, NodeInfo.Condition.HEALTHY)
              .raiseMinDiskIncarnation(List.of(givenUpIds).contains(id) ? 2 : 0));
    }
    return new JoinRule(membership, nodes);
  }

  private static Predicate<String> excludeNodes(String... nodeIds) {
    return nodeId -> !Set.of(nodeIds).contains(nodeId);
  }
}

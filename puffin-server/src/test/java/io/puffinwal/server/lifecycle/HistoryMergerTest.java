package io.puffinwal.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.fixture.ClusterStates;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryMergerTest {
  @Test
  void keepsAJoinerThatOnlyOneHistoryHasProposed() {
    ClusterState state =
        ClusterStates.completeJoins(ClusterStates.createInitial(3, 2, 1), _ -> true);
    Membership base = state.getMembership(0);
    Membership proposed = base.removeVoter(1, "b2").proposeSet(Map.of("a1", 0, "b2", 1, "c1", 2));

    ClusterState merged =
        HistoryMerger.mergeStates(
            List.of(
                state.withPartitions(List.of(base.markRestarted(0))),
                state.withPartitions(List.of(proposed))),
            List.of(),
            Map.of());

    assertThat(merged.getMembership(0).commitSet().listNodeIds())
        .containsExactly("a1", "b1", "b2", "c1");
  }

  @Test
  void appliesLossOfOtherHistoryUnlessThePresentDiskHasRejoined() {
    ClusterState base =
        ClusterStates.completeJoins(ClusterStates.createInitial(3, 1, 1), _ -> true);
    ClusterState lost = base.withPartitions(List.of(base.getMembership(0).markLost(2)));
    ClusterState rejoined = base.withPartitions(List.of(lost.getMembership(0).completeJoin(2)));
    List<ClusterState> heads = List.of(lost, rejoined);

    assertThat(
            HistoryMerger.mergeStates(heads, List.of(), Map.of("c1", rejoined))
                .getMembership(0)
                .isLostMember("c1"))
        .isFalse();
    assertThat(
            HistoryMerger.mergeStates(heads, List.of(), Map.of("c1", lost))
                .getMembership(0)
                .isLostMember("c1"))
        .isTrue();
  }
}

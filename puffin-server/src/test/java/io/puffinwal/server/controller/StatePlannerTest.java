package io.puffinwal.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo.Condition;
import io.puffinwal.server.fixture.ClusterStates;
import io.puffinwal.server.placement.NodeAssessment;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StatePlannerTest {
  private final StatePlanner planner = new StatePlanner("b1");
  private final ClusterState state =
      ClusterStates.completeJoins(ClusterStates.createInitial(3, 2, 16), _ -> true)
          .withController("b1");

  @Test
  void reusesPlanForSameStateAndObservations() {
    ClusterState plan = planner.planState(state, createRequest(1, "a1"));

    assertThat(plan.getNode("a1").condition()).isEqualTo(Condition.DOWN);
    assertThat(plan.findChangedPartitions(state).cardinality()).isEqualTo(8);
    assertThat(planner.planState(state, createRequest(2, "a1"))).isSameAs(plan);
  }

  @Test
  void dropsPlanAfterChangeOfObservations() {
    planner.planState(state, createRequest(1, "a1"));

    assertThat(planner.planState(state, createRequest(1, ""))).isSameAs(state);
  }

  @Test
  void dropsPlanAfterChangeOfState() {
    planner.planState(state, createRequest(1, "a1"));

    ClusterState plan = planner.planState(state.withTombstoneGeneration(9), createRequest(1, "a1"));

    assertThat(plan.tombstoneGeneration()).isEqualTo(9);
  }

  @Test
  void dropsOldPlanWithMoves() {
    ClusterState plan = planner.planState(state, createRequest(1, "a1"));

    assertThat(planner.planState(state, createRequest(2 + StatePlanner.MAX_PLAN_AGE_TICKS, "a1")))
        .isNotSameAs(plan)
        .isEqualTo(plan);
  }

  @Test
  void changesNothingOnceDeposed() {
    planner.planState(state, createRequest(1, "a1"));
    ClusterState deposed = state.withController("c1");

    assertThat(planner.planState(deposed, createRequest(1, "a1"))).isSameAs(deposed);
  }

  @Test
  void ignoresObservationOfEarlierProcess() {
    ClusterState restarted = state.withNode(state.getNode("a1").withIncarnation(7));

    assertThat(planner.planState(restarted, createRequest(1, "a1"))).isSameAs(restarted);
  }

  private StatePlanner.Request createRequest(long tick, String downNodeId) {
    Map<String, Observations.Node> nodeById = new TreeMap<>();
    state
        .nodes()
        .forEach(
            (nodeId, node) -> {
              boolean isDown = nodeId.equals(downNodeId);
              NodeAssessment assessment =
                  NodeAssessment.UNKNOWN
                      .withCondition(isDown ? Condition.DOWN : Condition.HEALTHY)
                      .withIsSuspect(isDown)
                      .withIsSilent(isDown)
                      .withIsEvictable(isDown)
                      .withHasFreeSpace(true);
              nodeById.put(nodeId, new Observations.Node(node.incarnation(), 0, assessment));
            });
    return new StatePlanner.Request(
        tick,
        new Observations(nodeById, state.nodes(), 1),
        /* isBalanceDue= */ false,
        /* isTombstoneGenerationDue= */ false);
  }
}

package io.puffinwal.server.controller;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.server.placement.CommitSetPlanner;
import io.puffinwal.server.placement.NodeAssessment;
import io.puffinwal.server.placement.PartitionPlanner;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes the controller's next cluster state. That takes up to tens of milliseconds, so it runs
 * in control tasks, one at a time, and its last plan is reused while the input stays the same.
 */
final class StatePlanner {
  /** Moves depend on the nodes' rates and sizes too, so an older plan with moves is made again. */
  static final int MAX_PLAN_AGE_TICKS = 3;

  /** What the loop knows at {@code tick}. */
  record Request(
      long tick,
      Observations observations,
      boolean isBalanceDue,
      boolean isTombstoneGenerationDue) {}

  /** All that decides whether a partition moves. */
  private record PlacementInput(ClusterState state, List<NodeAssessment> assessments) {}

  private record Plan(
      PlacementInput input, boolean isBalanced, long tick, @Nullable ClusterState changedState) {
    boolean isValidFor(PlacementInput newInput, boolean mustBalance, long newTick) {
      boolean isCurrent =
          changedState == null
              ? isBalanced || !mustBalance
              : isBalanced == mustBalance && newTick - tick <= MAX_PLAN_AGE_TICKS;
      return isCurrent && input.equals(newInput);
    }
  }

  private final String nodeId;
  private @Nullable Plan lastPlan;

  StatePlanner(String nodeId) {
    this.nodeId = nodeId;
  }

  /** Returns {@code state} itself if nothing changes, or if it names another controller. */
  ClusterState planState(ClusterState state, Request request) {
    if (!state.controllerNodeId().equals(nodeId)) {
      return state;
    }
    Observations observations = request.observations;
    ClusterState newState =
        movePartitions(
            observations.publishConditions(state),
            observations.selectAssessments(state),
            request.isBalanceDue && observations.hasStoredNodeChanges(state),
            request.tick);
    return request.isTombstoneGenerationDue
        ? newState.withTombstoneGeneration(state.tombstoneGeneration() + 1)
        : newState;
  }

  private ClusterState movePartitions(
      ClusterState state, Map<String, NodeAssessment> assessments, boolean mustBalance, long tick) {
    boolean isAnyNodeFull = assessments.values().stream().anyMatch(NodeAssessment::isFull);
    PlacementInput input =
        new PlacementInput(
            state,
            assessments.values().stream()
                .map(NodeAssessment::withoutRate)
                .map(assessment -> isAnyNodeFull ? assessment : assessment.withoutByteCounts())
                .toList());
    if (lastPlan == null || !lastPlan.isValidFor(input, mustBalance, tick)) {
      ClusterState newState =
          PartitionPlanner.removeSilentVoters(
              PartitionPlanner.replaceUnhealthyNodes(state, assessments), assessments);
      if (mustBalance) {
        newState = PartitionPlanner.balancePartitions(newState, assessments);
      }
      newState = CommitSetPlanner.proposeSets(newState, assessments);
      lastPlan = new Plan(input, mustBalance, tick, newState.equals(state) ? null : newState);
    }
    return lastPlan.changedState == null ? state : lastPlan.changedState;
  }
}

package io.puffinwal.server.controller;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.placement.NodeAssessment;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the {@link FailureDetector} has concluded in one tick. It applies to later states too,
 * except for the nodes that have started since. Immutable.
 *
 * @param storedNodes the nodes of a state that every node has stored unless it is down, or empty
 * @param recoveryTicks how long a slow or full node must be healthy before that is published
 */
record Observations(
    Map<String, Observations.Node> nodeById,
    Map<String, NodeInfo> storedNodes,
    long recoveryTicks) {
  /** The observation of one process. */
  record Node(long incarnation, long healthyTicks, NodeAssessment assessment) {}

  /** Returns the assessments of the processes that {@code state} names. */
  Map<String, NodeAssessment> selectAssessments(ClusterState state) {
    Map<String, NodeAssessment> assessments = new TreeMap<>();
    for (NodeInfo node : state.nodes().values()) {
      Node observed = nodeById.get(node.id());
      if (observed != null && observed.incarnation == node.incarnation()) {
        assessments.put(node.id(), observed.assessment);
      }
    }
    return assessments;
  }

  /**
   * Returns true if every node that is not down has stored the last change of a node, such as a
   * drain. That write shows a stall of an idle disk before partitions move to it.
   */
  boolean hasStoredNodeChanges(ClusterState state) {
    return state.nodes().equals(storedNodes);
  }

  /** Returns {@code state} with the observed conditions. A recovery must last to be published. */
  ClusterState publishConditions(ClusterState state) {
    ClusterState newState = state;
    for (NodeInfo node : state.nodes().values()) {
      Node observed = nodeById.get(node.id());
      if (observed == null || observed.incarnation != node.incarnation()) {
        continue;
      }
      NodeInfo.Condition condition = observed.assessment.condition();
      long requiredHealthyTicks =
          node.condition() == NodeInfo.Condition.DOWN ? PeerMonitor.SUSPECT_TICKS : recoveryTicks;
      if (condition != node.condition()
          && (condition != NodeInfo.Condition.HEALTHY
              || observed.healthyTicks >= requiredHealthyTicks)) {
        newState = newState.withNode(node.withCondition(condition));
      }
    }
    return newState;
  }
}

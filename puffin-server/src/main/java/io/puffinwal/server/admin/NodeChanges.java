package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.metadata.ClusterOperationException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Operators' changes of the cluster state. Pure and idempotent functions, which throw {@link
 * ClusterOperationException} to refuse.
 */
final class NodeChanges {
  private NodeChanges() {}

  static NodeInfo requireNode(ClusterState state, String nodeId) {
    NodeInfo node = state.nodes().get(nodeId);
    if (node == null) {
      throw new ClusterOperationException(
          "Unknown node '%s': it was decommissioned or never added. The registered nodes are %s"
              .formatted(nodeId, state.nodes().keySet()));
    }
    return node;
  }

  static ClusterState drainNode(ClusterState state, String nodeId) {
    NodeInfo node = requireNode(state, nodeId);
    requireOtherActiveNode(state, node);
    return state.withNode(node.withMode(NodeInfo.Mode.DRAINING));
  }

  private static void requireOtherActiveNode(ClusterState state, NodeInfo node) {
    String nodeId = node.id();
    if (state.nodes().values().stream()
        .noneMatch(
            other ->
                !other.id().equals(nodeId)
                    && other.zone().equals(node.zone())
                    && other.mode() == NodeInfo.Mode.ACTIVE)) {
      throw new ClusterOperationException(
          "Node %s is the last active node of zone %s. First add a node to that zone, or undrain one."
              .formatted(nodeId, node.zone()));
    }
  }

  static ClusterState undrainNode(ClusterState state, String nodeId) {
    return state.withNode(requireNode(state, nodeId).withMode(NodeInfo.Mode.ACTIVE));
  }

  /**
   * Unregisters a draining node if {@code poll} shows that no partition depends on it. The mode is
   * checked here so that an undrain cancels a removal that is still waiting for the metadata store.
   */
  static ClusterState removeNode(ClusterState state, String nodeId, ClusterPoll poll) {
    if (!state.nodes().containsKey(nodeId)) {
      return state;
    }
    if (state.getNode(nodeId).mode() != NodeInfo.Mode.DRAINING) {
      throw new ClusterOperationException(
          "Node %s is not draining. Drain it and wait until the drain is complete."
              .formatted(nodeId));
    }
    MoveProgress progress = poll.computeDrainProgress(nodeId);
    if (progress.pendingMoveCount() + progress.joiningCount() > 0) {
      throw new ClusterOperationException(
          "Node %s is still a member of %d partitions. Wait until the drain is complete."
              .formatted(nodeId, progress.pendingMoveCount() + progress.joiningCount()));
    }
    if (!progress.isComplete()) {
      throw new ClusterOperationException(
          ("Node %s may hold records of %d partitions that are not known to be in every zone yet%s. "
                  + "Wait until the cluster is healthy.")
              .formatted(
                  nodeId,
                  progress.historyPartitionCount(),
                  poll.checks().keySet().stream()
                      .map(poll::describeIncompleteLog)
                      .max(Comparator.naturalOrder())
                      .orElse("")));
    }

    if (poll.state().partitions().stream()
        .anyMatch(membership -> poll.isOnlyStandby(membership, nodeId))) {
      throw new ClusterOperationException(
          "Node %s is the only standby of zone %s for partitions with a vacancy, which would not survive a further failure without it. Wait until the cluster is healthy, or stop the node and repeat the command."
              .formatted(nodeId, state.getNode(nodeId).zone()));
    }

    List<Membership> partitions = new ArrayList<>();
    for (int partition = 0; partition < state.partitions().size(); partition++) {
      Membership membership = state.getMembership(partition);
      if (membership.namesNode(nodeId)
          || (membership.involvesNode(nodeId)
              && !membership.members().equals(poll.state().getMembership(partition).members()))) {
        throw new ClusterOperationException(
            "Partition %d, which involves node %s, changed during the check. Try again."
                .formatted(partition, nodeId));
      }
      partitions.add(membership.removeFormerNode(nodeId));
    }
    SortedMap<String, NodeInfo> nodes = new TreeMap<>(state.nodes());
    nodes.remove(nodeId);
    String controllerId = state.controllerNodeId().equals(nodeId) ? "" : state.controllerNodeId();
    return state.withPartitions(partitions).withNodes(nodes).withController(controllerId);
  }
}

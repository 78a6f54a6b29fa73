package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.ClientGroup;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.server.metadata.ClusterOperationException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Raises the feature level unless a node or a connected client would stop working. */
final class FeatureLevelChange {
  private static final int MAX_LISTED_CAUSE_COUNT = 10;

  private FeatureLevelChange() {}

  /**
   * Each start records the node's release in the state, so the compare-and-set of the result also
   * excludes a concurrent rollback of a node.
   *
   * @param checks the answers of the nodes, which name their clients
   */
  static ClusterState raiseLevel(ClusterState state, int level, Map<String, NodeCheck> checks) {
    if (level < state.featureLevel()) {
      throw new ClusterOperationException(
          "The feature level cannot be lowered: featureLevel=%d requestedLevel=%d"
              .formatted(state.featureLevel(), level));
    }
    if (level == state.featureLevel()) {
      return state;
    }
    Set<String> causes = new TreeSet<>();
    for (NodeInfo node : state.nodes().values()) {
      NodeCheck check = checks.get(node.id());
      if (node.release().maxFeatureLevel() < level) {
        causes.add("node %s has version %s".formatted(node.id(), node.release().version()));
      } else if (check == null) {
        causes.add("node %s does not answer, so its clients are unknown".formatted(node.id()));
      }
      for (ClientGroup clients : check == null ? List.<ClientGroup>of() : check.clients()) {
        if (clients.release().maxFeatureLevel() < level) {
          causes.add(
              "a client has version %s: principal=%s host=%s"
                  .formatted(clients.release().version(), clients.principal(), clients.host()));
        }
      }
    }
    if (!causes.isEmpty()) {
      throw new ClusterOperationException(
          "Cannot raise the feature level from %d to %d: %s. Nothing was changed. Upgrade every node and client, or decommission the nodes that are gone."
              .formatted(
                  state.featureLevel(),
                  level,
                  String.join("; ", causes.stream().limit(MAX_LISTED_CAUSE_COUNT).toList())));
    }
    ClusterState raised = state.withFeatureLevel(level).withFormerAddresses(List.of());
    // R21: every node has just answered, and a start at the lower level has left it given up.
    for (String nodeId : state.nodes().keySet()) {
      raised = raised.requireAnswers(nodeId);
    }
    return raised;
  }
}

package io.puffinwal.client.internal.cluster;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import java.util.stream.IntStream;

/** R26: recognizes the changes of the cluster state that may lose records. */
final class HistoryChanges {
  private HistoryChanges() {}

  /**
   * Any versions may lie between the states. Feature level 5 has no history number, so a given-up
   * disk counts there. A false positive only repeats queries and recoveries.
   */
  static boolean isNewHistory(ClusterState previous, ClusterState current) {
    return previous.historyNumber() != current.historyNumber()
        || (!previous.hasHistoryNumbers() && hasGivenUpDisk(previous, current));
  }

  private static boolean hasGivenUpDisk(ClusterState previous, ClusterState current) {
    return previous.nodes().values().stream()
            .anyMatch(
                node ->
                    current.nodes().getOrDefault(node.id(), node).minDiskIncarnation()
                        > node.minDiskIncarnation())
        || IntStream.range(0, current.partitions().size())
            .anyMatch(
                partition ->
                    hasLostGivenUpSource(
                        previous.getMembership(partition),
                        current.getMembership(partition),
                        current));
  }

  /** A further statement about the same missing node changes only memberships. */
  private static boolean hasLostGivenUpSource(
      Membership before, Membership after, ClusterState current) {
    return before.generation() != after.generation()
        && before.commitSet().listNodeIds().stream()
            .anyMatch(
                nodeId ->
                    isGivenUp(current, nodeId)
                        && isSource(before, nodeId)
                        && !isSource(after, nodeId));
  }

  private static boolean isGivenUp(ClusterState state, String nodeId) {
    NodeInfo node = state.nodes().get(nodeId);
    return node == null || node.minDiskIncarnation() > node.incarnation();
  }

  private static boolean isSource(Membership membership, String nodeId) {
    return membership.commitSet().containsNode(nodeId) && !membership.isLostMember(nodeId);
  }
}

package io.puffinwal.client.internal.cluster;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import java.util.BitSet;

/**
 * R22: recognizes from two cluster states that an operator has given up a disk. Below feature level
 * 7, which has no history numbers, it infers that from the nodes and the memberships.
 */
final class GivenUpDisks {
  private GivenUpDisks() {}

  /** Returns the partitions that may have lost state. Any versions may lie between the states. */
  static BitSet selectAffectedPartitions(ClusterState previous, ClusterState current) {
    if (current.historyNumber() != previous.historyNumber()) {
      return selectAllPartitions(current);
    } else if (previous.hasHistoryNumbers()) {
      return new BitSet();
    }
    boolean hasNewGivenUpDisk =
        previous.nodes().values().stream()
            .anyMatch(
                node ->
                    current.nodes().getOrDefault(node.id(), node).minDiskIncarnation()
                        > node.minDiskIncarnation());
    if (hasNewGivenUpDisk) {
      return selectAllPartitions(current);
    }
    BitSet partitions = new BitSet();
    // Otherwise every state would visit up to all partitions on the loop that carries appends.
    if (previous.nodes().keySet().stream().noneMatch(nodeId -> isGivenUp(nodeId, current))) {
      return partitions;
    }
    for (int partition : current.findChangedPartitions(previous).stream().toArray()) {
      Membership before = previous.getMembership(partition);
      Membership after = current.getMembership(partition);
      partitions.set(
          partition,
          after.generation() != before.generation()
              && hasLostGivenUpSource(before, after, current));
    }
    return partitions;
  }

  static BitSet selectAllPartitions(ClusterState state) {
    BitSet partitions = new BitSet();
    partitions.set(0, state.partitions().size());
    return partitions;
  }

  /** A further {@code trust-disks} for the same missing node changes only the membership. */
  private static boolean hasLostGivenUpSource(
      Membership before, Membership after, ClusterState current) {
    for (String nodeId : before.commitSet().listNodeIds()) {
      if (isGivenUp(nodeId, current) && isSource(before, nodeId) && !isSource(after, nodeId)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isGivenUp(String nodeId, ClusterState state) {
    NodeInfo node = state.nodes().get(nodeId);
    return node == null || node.isGivenUp();
  }

  private static boolean isSource(Membership membership, String nodeId) {
    return membership.commitSet().containsNode(nodeId) && !membership.isGivenUpMember(nodeId);
  }
}

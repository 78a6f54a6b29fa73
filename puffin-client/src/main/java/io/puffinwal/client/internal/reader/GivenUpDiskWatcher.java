package io.puffinwal.client.internal.reader;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R22: restarts tails when an operator gives up a disk. If that loses a metadata entry, the next
 * one reuses its position, so a subscription would never receive it. An unnecessary restart only
 * repeats a query. Not thread-safe.
 */
final class GivenUpDiskWatcher implements Watcher {
  private final ClusterView cluster;
  private final Collection<RecordStream> streams;
  private @Nullable ClusterState lastState;

  /** {@code streams} is a live view of the event loop's streams. */
  GivenUpDiskWatcher(ClusterView cluster, Collection<RecordStream> streams) {
    this.cluster = cluster;
    this.streams = streams;
  }

  @Override
  public void handleStateChange() {
    ClusterState previous = lastState;
    lastState = cluster.getState();
    if (previous == null || streams.isEmpty()) {
      return;
    }
    BitSet partitions = selectAffectedPartitions(previous, lastState);
    if (!partitions.isEmpty()) {
      List.copyOf(streams).forEach(stream -> stream.restartIfInPartitions(partitions));
    }
  }

  /** Returns the partitions that may have lost state. Any versions may lie between the states. */
  static BitSet selectAffectedPartitions(ClusterState previous, ClusterState current) {
    boolean hasNewGivenUpDisk =
        previous.nodes().values().stream()
            .anyMatch(
                node ->
                    current.nodes().getOrDefault(node.id(), node).minDiskIncarnation()
                        > node.minDiskIncarnation());
    BitSet partitions = new BitSet();
    for (int partition = 0; partition < current.partitions().size(); partition++) {
      Membership before = previous.getMembership(partition);
      Membership after = current.getMembership(partition);
      partitions.set(
          partition,
          hasNewGivenUpDisk
              || (after.generation() != before.generation()
                  && hasLostGivenUpSource(before, after, current)));
    }
    return partitions;
  }

  /** A further {@code trust-disks} for the same missing node changes only the membership. */
  private static boolean hasLostGivenUpSource(
      Membership before, Membership after, ClusterState current) {
    for (String nodeId : before.commitSet().listNodeIds()) {
      NodeInfo node = current.nodes().get(nodeId);
      boolean isGivenUp = node == null || node.minDiskIncarnation() > node.incarnation();
      if (isGivenUp && isSource(before, nodeId) && !isSource(after, nodeId)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isSource(Membership membership, String nodeId) {
    return membership.commitSet().containsNode(nodeId) && !membership.isLostMember(nodeId);
  }
}

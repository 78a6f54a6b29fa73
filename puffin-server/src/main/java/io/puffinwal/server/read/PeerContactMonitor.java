package io.puffinwal.server.read;

import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the partitions in which this node may miss commits without noticing, because a quorum can
 * form of voters that it does not hear. Such a node must not keep subscribers waiting.
 */
final class PeerContactMonitor {
  /** A peer counts as silent if it is unresponsive at two consecutive checks. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final NodeContext context;
  private final Runnable onUpdate;
  private final BitSet isolatedPartitions = new BitSet();
  private Set<String> unresponsiveNodeIds = Set.of();
  private Set<String> silentNodeIds = Set.of();

  /** Calls {@code onUpdate} after each new cluster state and each change of the silent peers. */
  PeerContactMonitor(NodeContext context, Runnable onUpdate) {
    this.context = context;
    this.onUpdate = onUpdate;
    context.cluster().addListener(_ -> updatePartitions());
    context.loop().schedulePeriodically(CHECK_INTERVAL, this::checkPeers);
  }

  boolean isIsolated(int partition) {
    return isolatedPartitions.get(partition);
  }

  /** Anti-entropy keeps a bulk channel to every other voter. */
  private void checkPeers() {
    Set<String> previousNodeIds = new HashSet<>(unresponsiveNodeIds);
    unresponsiveNodeIds =
        context.peers().listChannels().stream()
            .filter(
                channel ->
                    channel.getTrafficClass() == TrafficClass.BULK && !channel.isResponsive())
            .map(NodeChannel::getNodeId)
            .collect(Collectors.toSet());
    previousNodeIds.retainAll(unresponsiveNodeIds);
    if (!previousNodeIds.equals(silentNodeIds)) {
      silentNodeIds = previousNodeIds;
      updatePartitions();
    }
  }

  private void updatePartitions() {
    for (Partition partition : context.table().getPartitions()) {
      Membership membership = partition.getMembership();
      // A silent target may have joined in a state that this node has not received.
      int silentZoneMask =
          membership.selectZones(member -> silentNodeIds.contains(member.targetNodeId()));
      isolatedPartitions.set(
          partition.getIndex(), Integer.bitCount(silentZoneMask) >= membership.getQuorumSize());
    }
    onUpdate.run();
  }
}

package io.puffinwal.server.read;

import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.PartitionScanner;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the partitions in which this node may miss commits without noticing, because a quorum can
 * form of voters that it does not hear, or because its journal is stalled: writers then skip it,
 * and anti-entropy waits for its fsync. Such a node must not keep subscribers waiting.
 */
final class IsolationMonitor {
  /** A peer counts as silent if it is unresponsive at two consecutive checks. */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final NodeContext context;
  private final Runnable onUpdate;
  private final PartitionScanner scanner;
  private final BitSet isolatedPartitions = new BitSet();
  private Set<String> unresponsiveNodeIds = Set.of();
  private Set<String> silentNodeIds = Set.of();
  private boolean isAwaitingFsync;
  private boolean isJournalStalled;

  /**
   * Calls {@code onUpdate} after each new cluster state and each change of the silent peers, and
   * when the journal stalls.
   */
  IsolationMonitor(NodeContext context, Runnable onUpdate) {
    this.context = context;
    this.onUpdate = onUpdate;
    scanner = new PartitionScanner(context.loop(), this::updatePartition, onUpdate);
    context
        .cluster()
        .addListener(
            _ -> {
              scanner.addPartitions(context.cluster().getChangedPartitions());
              onUpdate.run();
            });
    context.loop().schedulePeriodically(CHECK_INTERVAL, this::checkPeers);
    context.loop().schedulePeriodically(CHECK_INTERVAL, this::checkJournal);
  }

  boolean isIsolated(int partition) {
    return isJournalStalled || isolatedPartitions.get(partition);
  }

  /** The journal is stalled if the writes before the previous check are not yet durable. */
  private void checkJournal() {
    isJournalStalled = isAwaitingFsync;
    if (isJournalStalled) {
      onUpdate.run();
    } else {
      isAwaitingFsync = true;
      context.durability().runWhenDurable(() -> isAwaitingFsync = false);
    }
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
      scanner.addPartitions(context.table().selectAllPartitions());
    }
  }

  private void updatePartition(int partition) {
    Membership membership = context.table().getPartition(partition).getMembership();
    // A silent target may have joined in a state that this node has not received.
    int silentZoneMask =
        membership.selectZones(member -> silentNodeIds.contains(member.targetNodeId()));
    isolatedPartitions.set(
        partition, Integer.bitCount(silentZoneMask) >= membership.getQuorumSize());
  }
}

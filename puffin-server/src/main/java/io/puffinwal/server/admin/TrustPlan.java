package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.TrustDisks;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * A {@link TrustDisks} request and its expected effect.
 *
 * @param partitionCount the partitions whose joins it unblocks
 * @param remainingPartitionCount the partitions whose joins stay blocked
 * @param abandonedNodeIds the missing or unreadable nodes whose state it gives up
 * @param reinstatedNodeIds the trusted nodes whose disks had been found empty, old or damaged
 * @param restartsAllNodes true if every node must copy its data directory (R22)
 */
public record TrustPlan(
    TrustDisks request,
    int partitionCount,
    int remainingPartitionCount,
    SortedSet<String> abandonedNodeIds,
    SortedSet<String> reinstatedNodeIds,
    boolean restartsAllNodes) {
  public static TrustPlan fromPoll(ClusterPoll poll, List<String> trustedNodeIds) {
    return fromPoll(poll, trustedNodeIds, poll.state().version());
  }

  /**
   * Returns true if a later {@code poll} yields this plan too. The state's version is not compared,
   * because unrelated changes raise it at least every 30 s.
   */
  public boolean isValidFor(ClusterPoll poll) {
    return equals(fromPoll(poll, request.trustedNodeIds(), request.previewVersion()));
  }

  private static TrustPlan fromPoll(
      ClusterPoll poll, List<String> trustedNodeIds, long previewVersion) {
    UnavailableSources unavailable = UnavailableSources.fromPoll(poll);
    TrustDisks request =
        new TrustDisks(
            trustedNodeIds,
            List.copyOf(unavailable.missingNodeIds()),
            List.copyOf(unavailable.unreadableSources()),
            true);
    SortedSet<String> abandonedNodeIds = new TreeSet<>();
    SortedSet<String> reinstatedNodeIds = new TreeSet<>();
    JoinerReports joiners = new JoinerReports(poll);
    int partitionCount = 0;
    int remainingCount = 0;
    boolean restartsAllNodes = false;
    ClusterState trusted = DiskTrust.applyStatement(poll.state(), request);
    for (int partition = 0; partition < poll.state().partitions().size(); partition++) {
      Membership before = poll.state().getMembership(partition);
      Membership after = trusted.getMembership(partition);
      boolean wasBlocked = !unavailable.listUncoveredNodes(partition, poll.state()).isEmpty();
      boolean isBlocked =
          after.hasConflict()
              || !unavailable.listUncoveredNodes(partition, trusted).isEmpty()
              || !joiners.listAwaitedNodes(partition, trusted).isEmpty();
      partitionCount += !after.equals(before) || (wasBlocked && !isBlocked) ? 1 : 0;
      restartsAllNodes |= DiskTrust.affectsAllNodes(before, after);
      remainingCount += isBlocked ? 1 : 0;
      abandonedNodeIds.addAll(
          before.commitSet().listNodeIds().stream()
              .filter(nodeId -> !after.commitSet().containsNode(nodeId))
              .toList());
      for (Member member : after.members()) {
        if (!before.members().contains(member)) {
          (member.isLost() ? abandonedNodeIds : reinstatedNodeIds).add(member.nodeId());
        }
      }
    }
    if (!restartsAllNodes) {
      abandonedNodeIds.addAll(
          request.missingNodeIds().stream()
              .filter(
                  id -> trusted.getNode(id).isGivenUp() && !poll.state().getNode(id).isGivenUp())
              .toList());
    }
    // A loss that is found after the preview must stand.
    return new TrustPlan(
        new TrustDisks(
            trustedNodeIds,
            request.missingNodeIds(),
            request.unreadableSources(),
            !reinstatedNodeIds.isEmpty(),
            previewVersion),
        partitionCount,
        remainingCount,
        abandonedNodeIds,
        reinstatedNodeIds,
        restartsAllNodes);
  }
}

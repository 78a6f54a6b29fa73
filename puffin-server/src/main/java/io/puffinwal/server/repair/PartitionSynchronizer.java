package io.puffinwal.server.repair;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** This node's comparisons with the other voters of one partition. Not thread-safe. */
final class PartitionSynchronizer {
  private final NodeContext context;
  private final Partition partition;

  /** Empty unless this node votes. */
  private List<VoterComparison> comparisons = List.of();

  private long generation = -1;
  private long ownMemberId = -1;
  private long voterSinceNanos;
  private boolean isSubstitute;

  PartitionSynchronizer(NodeContext context, Partition partition) {
    this.context = context;
    this.partition = partition;
  }

  List<VoterComparison> getComparisons() {
    return comparisons;
  }

  Partition getPartition() {
    return partition;
  }

  /**
   * Returns true if this node replaced a failed node less than {@code gracePeriod} ago, and that
   * node holds the history and may take the partition back. A move for balance is final.
   */
  boolean isAwaitingPredecessor(Duration gracePeriod) {
    return isSubstitute
        && context.loop().getNanoTime() - voterSinceNanos < gracePeriod.toNanos()
        && hasActivePredecessor(node -> true);
  }

  /** Returns true if a former voter of this zone can still serve the partition's history. */
  boolean hasWorkingPredecessor() {
    return hasActivePredecessor(node -> node.condition() != NodeInfo.Condition.DOWN);
  }

  /** Returns the number of other zones whose voter last reported that it holds every record. */
  int countCompletePeers() {
    return (int) comparisons.stream().filter(VoterComparison::isVoterComplete).count();
  }

  /** Returns true if every zone has a voter that is not suspected to be behind. */
  boolean isSynchronized() {
    for (VoterComparison comparison : comparisons) {
      if (!comparison.hasAllReplicas()) {
        return false;
      }
    }
    return partition.isVoter()
        && comparisons.size() == partition.getMembership().members().size() - 1;
  }

  /**
   * Returns true if this node votes, and every other voter has its changes before {@code round}.
   */
  boolean areVotersSynchronized(long round) {
    for (VoterComparison comparison : comparisons) {
      if (!comparison.hasChangesBefore(round)) {
        return false;
      }
    }
    return partition.isVoter() && !isOutdated();
  }

  /**
   * Returns true from a change of the membership until {@link #updateMembership}. Every change of a
   * voter raises the generation.
   */
  boolean isOutdated() {
    return partition.getMembership().generation() != generation;
  }

  void updateMembership(long round) {
    generation = partition.getMembership().generation();
    long memberId = partition.isVoter() ? partition.getMemberId() : -1;
    Map<Member, VoterComparison> previous = new HashMap<>();
    if (memberId == ownMemberId) {
      comparisons.forEach(comparison -> previous.put(comparison.getMember(), comparison));
    }
    comparisons = new ArrayList<>();
    List<Member> members = partition.getMembership().members();
    for (int zoneIndex = 0; partition.isVoter() && zoneIndex < members.size(); zoneIndex++) {
      if (members.get(zoneIndex).isVoter() && zoneIndex != context.table().getZoneIndex()) {
        VoterComparison kept = previous.get(members.get(zoneIndex));
        comparisons.add(kept != null ? kept : new VoterComparison(partition, zoneIndex, round));
      }
    }
    if (memberId != ownMemberId) {
      ownMemberId = memberId;
      voterSinceNanos = context.loop().getNanoTime();
      isSubstitute = hasActivePredecessor(node -> node.condition() != NodeInfo.Condition.HEALTHY);
    }
  }

  private boolean hasActivePredecessor(Predicate<NodeInfo> filter) {
    ClusterState state = context.cluster().getState();
    return partition.getMembership().formerNodeIds().stream()
        .filter(nodeId -> state.getZoneIndex(nodeId) == context.table().getZoneIndex())
        .map(state::getNode)
        .anyMatch(node -> node.mode() == NodeInfo.Mode.ACTIVE && filter.test(node));
  }
}

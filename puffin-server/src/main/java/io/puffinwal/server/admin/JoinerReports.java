package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.NodeCheck;
import io.puffinwal.protocol.message.NodeReport;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Evaluates the {@link NodeCheck#silentNodeIds} of the nodes that are to join a partition without a
 * quorum. A join needs answers to its own node, whichever nodes {@code poll} has reached.
 */
record JoinerReports(ClusterPoll poll) {
  /**
   * Returns the nodes that did not answer the poll or a joiner, which trust-disks may give up. Both
   * sides of a network partition report each other, so the joiners that reach the most nodes take
   * precedence, and a majority of zones must remain.
   */
  Set<String> selectMissingNodeIds() {
    List<String> joinerIds =
        poll.state().partitions().stream()
            .flatMap(membership -> listJoinerIds(membership).stream())
            .distinct()
            .sorted(
                Comparator.comparingInt((String nodeId) -> getSilentNodeIds(nodeId).size())
                    .thenComparing(Comparator.naturalOrder()))
            .toList();
    Set<String> missingIds = new TreeSet<>(poll.failures().keySet());
    Set<String> acceptedJoinerIds = new HashSet<>();
    for (String joinerId : joinerIds) {
      Set<String> candidateIds = new TreeSet<>(missingIds);
      getSilentNodeIds(joinerId).stream().filter(this::canGiveUpNode).forEach(candidateIds::add);
      if (!missingIds.contains(joinerId)
          && Collections.disjoint(candidateIds, acceptedJoinerIds)
          && hasMajorityWithout(candidateIds)) {
        missingIds = candidateIds;
        acceptedJoinerIds.add(joinerId);
      }
    }
    return missingIds;
  }

  /**
   * Returns the nodes that the reporting joiners of {@code partition} await in {@code state}. Empty
   * if one of them has sufficient answers.
   */
  List<String> listAwaitedNodes(int partition, ClusterState state) {
    List<List<String>> awaitedIds =
        listJoinerIds(poll.state().getMembership(partition)).stream()
            .map(nodeId -> new UnavailableSources(Set.copyOf(getSilentNodeIds(nodeId)), Set.of()))
            .map(unavailable -> unavailable.listAwaitedNodes(partition, state))
            .toList();
    return awaitedIds.stream().anyMatch(List::isEmpty)
        ? List.of()
        : awaitedIds.stream().flatMap(List::stream).distinct().toList();
  }

  /** Returns true if a majority of zones has a node outside {@code missingIds}. */
  boolean hasMajorityWithout(Set<String> missingIds) {
    return poll.state().nodes().values().stream()
            .filter(node -> !missingIds.contains(node.id()))
            .map(NodeInfo::zone)
            .distinct()
            .count()
        > poll.state().zones().size() / 2;
  }

  /** Returns the joiners that report silent nodes, or none if the partition has a quorum. */
  List<String> listJoinerIds(Membership membership) {
    if (membership.members().stream().filter(this::isRunningVoter).count()
        >= membership.getQuorumSize()) {
      return List.of();
    }
    return membership.members().stream()
        .filter(member -> !member.isVoter())
        .map(Member::targetNodeId)
        .filter(nodeId -> !getSilentNodeIds(nodeId).isEmpty())
        .toList();
  }

  private boolean isRunningVoter(Member member) {
    return member.isVoter()
        && poll.reports().containsKey(member.nodeId())
        && poll.state().getNode(member.nodeId()).condition() != NodeInfo.Condition.DOWN;
  }

  /** R23: a node that refuses the metadata store is evidence of a later history. */
  private boolean canGiveUpNode(String nodeId) {
    NodeReport report = poll.reports().get(nodeId);
    return report != null && report.metadataRefusal().isEmpty();
  }

  private List<String> getSilentNodeIds(String joinerId) {
    NodeCheck check = poll.checks().get(joinerId);
    return check == null || !poll.reports().containsKey(joinerId)
        ? List.of()
        : check.silentNodeIds();
  }
}

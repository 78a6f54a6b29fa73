package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.JoinRule;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.protocol.message.TrustDisks.UnreadableSource;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The members whose state joins cannot read: on missing nodes, or behind read errors. */
record UnavailableSources(Set<String> missingNodeIds, Set<UnreadableSource> unreadableSources) {
  static UnavailableSources fromPoll(ClusterPoll poll) {
    Set<UnreadableSource> sources = new LinkedHashSet<>();
    poll.checks()
        .forEach(
            (nodeId, check) ->
                check
                    .unreadablePartitions()
                    .forEach(partition -> sources.add(new UnreadableSource(nodeId, partition))));
    return new UnavailableSources(new JoinerReports(poll).selectMissingNodeIds(), sources);
  }

  static UnavailableSources fromRequest(TrustDisks request) {
    return new UnavailableSources(
        Set.copyOf(request.missingNodeIds()), Set.copyOf(request.unreadableSources()));
  }

  /**
   * Returns the test for an available node. Read errors count only if no missing node blocks the
   * partition, so that a member with read errors can be trusted instead of one.
   */
  Predicate<String> selectAvailableNodes(int partition, Membership membership) {
    Predicate<String> isReachable = nodeId -> !missingNodeIds.contains(nodeId);
    return membership.hasSufficientSources(isReachable)
        ? isReachable.and(
            nodeId -> !unreadableSources.contains(new UnreadableSource(nodeId, partition)))
        : isReachable;
  }

  /** See {@link JoinRule#listUncoveredNodes}. Empty if the partition's joins are not blocked. */
  List<String> listUncoveredNodes(int partition, ClusterState state) {
    Membership membership = state.getMembership(partition);
    return new JoinRule(membership, state.nodes())
        .listUncoveredNodes(selectAvailableNodes(partition, membership));
  }

  /** See {@link JoinRule#listAwaitedNodes}. */
  List<String> listAwaitedNodes(int partition, ClusterState state) {
    Membership membership = state.getMembership(partition);
    return new JoinRule(membership, state.nodes())
        .listAwaitedNodes(selectAvailableNodes(partition, membership));
  }
}

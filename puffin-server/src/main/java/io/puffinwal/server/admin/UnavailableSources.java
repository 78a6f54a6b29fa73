package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.protocol.message.TrustDisks.UnreadableSource;
import java.util.LinkedHashSet;
import java.util.Set;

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
    return new UnavailableSources(poll.failures().keySet(), sources);
  }

  static UnavailableSources fromRequest(TrustDisks request) {
    return new UnavailableSources(
        Set.copyOf(request.missingNodeIds()), Set.copyOf(request.unreadableSources()));
  }

  /**
   * Returns a mask of the zones whose members are available. Read errors count only if no missing
   * node blocks the partition, so that a member with read errors can be trusted instead of one.
   */
  int selectAvailableZones(int partition, Membership membership) {
    int reachableZoneMask =
        membership.selectZones(member -> !missingNodeIds.contains(member.nodeId()));
    int unreadableZoneMask =
        membership.selectZones(
            member -> unreadableSources.contains(new UnreadableSource(member.nodeId(), partition)));
    return membership.hasSufficientSources(reachableZoneMask)
        ? reachableZoneMask & ~unreadableZoneMask
        : reachableZoneMask;
  }

  int findUncoveredZones(int partition, Membership membership) {
    return membership.findUncoveredZones(selectAvailableZones(partition, membership));
  }
}

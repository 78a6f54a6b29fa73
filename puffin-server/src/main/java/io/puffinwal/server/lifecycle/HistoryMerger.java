package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.metadata.StoredClusterState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Merges the latest states of forked histories. A join needs sources that hold its history on disk,
 * so in each partition the history with the latest join has every commit. See
 * journal/metadata-rollback.md.
 */
final class HistoryMerger {
  private HistoryMerger() {}

  /**
   * Returns a state whose version and generations are the greatest of {@code states}.
   *
   * @param copyByNodeId the state on the present disk of each node that has answered
   */
  static ClusterState mergeStates(
      List<ClusterState> states, Map<String, ClusterState> copyByNodeId) {
    if (states.size() == 1) {
      return states.getFirst();
    }
    // The history with the most joins decides the nodes' modes and breaks ties.
    List<ClusterState> ranked =
        states.stream()
            .sorted(
                Comparator.comparingLong(HistoryMerger::sumLatestMemberIds)
                    .thenComparingLong(ClusterState::version)
                    .reversed())
            .toList();
    SortedMap<String, NodeInfo> nodes = new TreeMap<>();
    ranked.reversed().forEach(state -> nodes.putAll(state.nodes()));
    ClusterState first = ranked.getFirst();
    return first
        .withVersion(states.stream().mapToLong(ClusterState::version).max().orElseThrow())
        .withTombstoneGeneration(
            states.stream().mapToLong(ClusterState::tombstoneGeneration).max().orElseThrow())
        .withFeatureLevel(states.stream().mapToInt(ClusterState::featureLevel).max().orElseThrow())
        .withNodes(nodes)
        .withConsumers(
            ranked.stream()
                .map(ClusterState::consumers)
                .reduce(ConsumerRegistry::mergeFork)
                .orElseThrow())
        .withPartitions(
            IntStream.range(0, first.partitions().size())
                .mapToObj(index -> mergeMemberships(ranked, index, copyByNodeId))
                .toList());
  }

  private static Membership mergeMemberships(
      List<ClusterState> states, int partition, Map<String, ClusterState> copyByNodeId) {
    List<Membership> memberships =
        states.stream().map(state -> state.getMembership(partition)).toList();
    Membership latest =
        memberships.stream()
            .max(Comparator.comparingLong(StoredClusterState::getLatestMemberId))
            .orElseThrow();
    List<Member> members = new ArrayList<>(latest.members());
    Set<String> formerNodeIds = new LinkedHashSet<>();
    for (Membership membership : memberships) {
      formerNodeIds.addAll(membership.formerNodeIds());
      for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
        Member member = membership.members().get(zoneIndex);
        formerNodeIds.add(member.nodeId());
        // A start that found its disk damaged has declared that in one history only. The loss is
        // obsolete if the node's present disk has joined since.
        ClusterState copy = copyByNodeId.get(member.nodeId());
        Member own = copy == null ? member : copy.getMembership(partition).members().get(zoneIndex);
        boolean hasRejoined =
            own.nodeId().equals(member.nodeId()) && own.memberId() > member.memberId();
        if (member.isLost()
            && !hasRejoined
            && member.nodeId().equals(members.get(zoneIndex).nodeId())) {
          members.set(zoneIndex, latest.markLost(zoneIndex).members().get(zoneIndex));
        }
      }
    }
    members.forEach(member -> formerNodeIds.remove(member.nodeId()));
    var merged =
        new Membership(
            memberships.stream().mapToLong(Membership::generation).max().orElseThrow(),
            members,
            List.copyOf(formerNodeIds));
    // A standby or joiner of any history may have voted in a further one that no copy shows.
    for (Membership membership : memberships) {
      merged = merged.includeNodes(membership.commitSet());
    }
    return memberships.stream().anyMatch(Membership::hasConflict) ? merged.markConflict() : merged;
  }

  private static long sumLatestMemberIds(ClusterState state) {
    return state.partitions().stream().mapToLong(StoredClusterState::getLatestMemberId).sum();
  }
}

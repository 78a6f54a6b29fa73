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
 * so in each partition the history with the latest join has every commit, unless the joins are
 * rivals. See journal/metadata-rollback.md.
 */
final class HistoryMerger {
  private HistoryMerger() {}

  /**
   * Returns a state whose version and generations are the greatest of {@code states}.
   *
   * @param rivalPartitions the partitions to stop with a conflict
   * @param copyByNodeId the state on the present disk of each node that has answered
   */
  static ClusterState mergeStates(
      List<ClusterState> states,
      List<Integer> rivalPartitions,
      Map<String, ClusterState> copyByNodeId) {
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
        .withHistoryNumber(
            states.stream().mapToLong(ClusterState::historyNumber).max().orElseThrow())
        .withIsRestored(states.stream().anyMatch(ClusterState::isRestored))
        .withNodes(nodes)
        .withConsumers(
            ranked.stream()
                .map(ClusterState::consumers)
                .reduce(ConsumerRegistry::mergeFork)
                .orElseThrow())
        .withPartitions(
            IntStream.range(0, first.partitions().size())
                .mapToObj(
                    index ->
                        mergeMemberships(
                            ranked, index, rivalPartitions.contains(index), copyByNodeId))
                .toList());
  }

  private static Membership mergeMemberships(
      List<ClusterState> states,
      int partition,
      boolean hasRivalJoins,
      Map<String, ClusterState> copyByNodeId) {
    List<Membership> memberships =
        states.stream().map(state -> state.getMembership(partition)).toList();
    boolean hasConflict = hasRivalJoins || memberships.stream().anyMatch(Membership::hasConflict);
    List<Membership> byLatestJoin =
        memberships.stream()
            .sorted(Comparator.comparingLong(StoredClusterState::getLatestMemberId).reversed())
            .toList();
    List<Member> members = new ArrayList<>(byLatestJoin.getFirst().members());
    for (int zoneIndex = 0; hasConflict && zoneIndex < members.size(); zoneIndex++) {
      members.set(zoneIndex, selectStoringMember(byLatestJoin, partition, zoneIndex, copyByNodeId));
    }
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
        Member selected = members.get(zoneIndex);
        if (member.isLost() && !hasRejoined && member.nodeId().equals(selected.nodeId())) {
          members.set(
              zoneIndex,
              new Member(
                  selected.nodeId(),
                  selected.memberId(),
                  selected.state() == Member.State.LOST_AND_RESTARTED
                      ? selected.state()
                      : member.state(),
                  selected.targetNodeId()));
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
    return hasConflict ? merged.markConflict() : merged;
  }

  /**
   * Returns the zone's first member whose present disk may store the partition. A disk that was
   * rolled back to before its join holds another history, in which it has no replica. An operator
   * who names that history would otherwise resume the partition from empty members.
   */
  private static Member selectStoringMember(
      List<Membership> memberships,
      int partition,
      int zoneIndex,
      Map<String, ClusterState> copyByNodeId) {
    for (Membership membership : memberships) {
      Member member = membership.members().get(zoneIndex);
      ClusterState copy = copyByNodeId.get(member.nodeId());
      Member own = copy == null ? member : copy.getMembership(partition).members().get(zoneIndex);
      if (member.nodeId().equals(own.nodeId()) || member.nodeId().equals(own.targetNodeId())) {
        return member;
      }
    }
    return memberships.getFirst().members().get(zoneIndex);
  }

  private static long sumLatestMemberIds(ClusterState state) {
    return state.partitions().stream().mapToLong(StoredClusterState::getLatestMemberId).sum();
  }
}

package io.puffinwal.server.placement;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.CommitSet;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * R21: proposes the target sets of joins and barriers, and names standbys. A pure function. Safety
 * does not depend on it, but a node that it names can be awaited, so it names only nodes that
 * answer, and only for changes that can complete.
 */
public final class CommitSetPlanner {
  private final ClusterState state;
  private final Map<String, NodeAssessment> assessments;

  /** For each zone index, the nodes that may become standbys. */
  private final List<List<String>> candidateIds;

  private CommitSetPlanner(ClusterState state, Map<String, NodeAssessment> assessments) {
    this.state = state;
    this.assessments = assessments;
    candidateIds =
        state.zones().stream()
            .map(
                zone ->
                    state.nodes().values().stream()
                        .filter(node -> node.zone().equals(zone))
                        .map(NodeInfo::id)
                        .filter(this::isAnswering)
                        .toList())
            .toList();
  }

  /** Returns {@code state} itself if no partition needs a proposal. */
  public static ClusterState proposeSets(
      ClusterState state, Map<String, NodeAssessment> assessments) {
    var planner = new CommitSetPlanner(state, assessments);
    List<Membership> partitions =
        IntStream.range(0, state.partitions().size()).mapToObj(planner::planPartition).toList();
    return partitions.equals(state.partitions()) ? state : state.withPartitions(partitions);
  }

  /** Joins go first. A barrier starts once the target of every vacancy is down. */
  private Membership planPartition(int partition) {
    Membership membership = state.getMembership(partition);
    if (membership.hasConflict() || !membership.isInitialized() || isSettled(membership)) {
      return membership;
    }
    List<Integer> joiningZones = new ArrayList<>();
    boolean isAwaitingTarget = false;
    for (int zoneIndex = 0; zoneIndex < state.zones().size(); zoneIndex++) {
      Member member = membership.members().get(zoneIndex);
      if (!member.isVoter()
          && membership.commitSet().canNameNode(zoneIndex, member.targetNodeId())) {
        isAwaitingTarget |= !isDown(member.targetNodeId());
        if (isAnswering(member.targetNodeId())) {
          joiningZones.add(zoneIndex);
        }
      }
    }
    if (!isAwaitingTarget) {
      return planBarrier(partition, membership);
    }
    List<Integer> nextZones = selectNextJoins(membership, joiningZones);
    return nextZones.stream().allMatch(membership::canJoin)
            || !membership.hasSufficientSources(this::isAnswering)
        ? membership
        : membership.proposeSet(selectJoinSet(partition, membership, nextZones));
  }

  /**
   * A set for several joins retains every lost member, so a substitute that must exclude one joins
   * after the other zones, or alone.
   */
  private static List<Integer> selectNextJoins(Membership membership, List<Integer> joiningZones) {
    List<Integer> concurrentZones =
        joiningZones.stream()
            .filter(zoneIndex -> !membership.mustExcludeLostMember(zoneIndex))
            .toList();
    return concurrentZones.isEmpty() ? joiningZones.stream().limit(1).toList() : concurrentZones;
  }

  private static boolean isSettled(Membership membership) {
    return membership.countVoters() == membership.members().size()
        && membership.commitSet().entries().size() == membership.members().size();
  }

  /**
   * A zone's other nodes stay if another zone's join must retain them, or if they are its only
   * witnesses.
   */
  private SortedMap<String, Integer> selectJoinSet(
      int partition, Membership membership, List<Integer> joiningZones) {
    SortedMap<String, Integer> target = new TreeMap<>();
    joiningZones.forEach(
        zoneIndex -> target.put(membership.members().get(zoneIndex).targetNodeId(), zoneIndex));
    List<CommitSet.Entry> entries = membership.commitSet().entries();
    boolean needsStandbys =
        IntStream.concat(
                    joiningZones.stream().mapToInt(Integer::intValue),
                    entries.stream().mapToInt(CommitSet.Entry::zoneIndex))
                .distinct()
                .count()
            == membership.getQuorumSize();
    for (CommitSet.Entry entry : entries) {
      Member member = membership.members().get(entry.zoneIndex());
      boolean isRetained =
          member.isVoter()
              ? needsStandbys
                  || member.nodeId().equals(entry.nodeId())
                  || !isAnswering(member.nodeId())
              : !joiningZones.equals(List.of(entry.zoneIndex()));
      if (isRetained) {
        target.put(entry.nodeId(), entry.zoneIndex());
      }
    }
    if (needsStandbys && joiningZones.size() == 1) {
      addStandby(partition, membership, joiningZones.getFirst(), target);
    }
    return target;
  }

  private Membership planBarrier(int partition, Membership membership) {
    int voterCount = membership.countVoters();
    SortedMap<String, Integer> target = new TreeMap<>();
    for (int zoneIndex = 0; zoneIndex < state.zones().size(); zoneIndex++) {
      Member member = membership.members().get(zoneIndex);
      if (member.isVoter() && !isAnswering(member.nodeId())) {
        return membership;
      }
      if (member.isVoter()) {
        target.put(member.nodeId(), zoneIndex);
        if (voterCount == membership.getQuorumSize()) {
          addStandby(partition, membership, zoneIndex, target);
        }
      } else {
        // Without a witness in this zone, no substitute could join after the loss of another zone.
        addStandby(partition, membership, zoneIndex, target);
      }
    }
    CommitSet commitSet = membership.commitSet();
    List<CommitSet.Entry> entries =
        membership.needsBarrier() ? commitSet.listTargetEntries() : commitSet.entries();
    boolean isUnchanged =
        entries.size() == target.size()
            && entries.stream().allMatch(entry -> target.containsKey(entry.nodeId()))
            && (membership.needsBarrier()
                || (!commitSet.hasPendingSet()
                    && entries.stream().allMatch(CommitSet.Entry::isContinuous)));
    return voterCount < membership.getQuorumSize() || isUnchanged
        ? membership
        : membership.proposeSet(target);
  }

  /** A draining node is a standby only if its zone has no other. */
  private void addStandby(
      int partition, Membership membership, int zoneIndex, Map<String, Integer> target) {
    Predicate<String> isUnnamed = nodeId -> !target.containsKey(nodeId);
    findStandby(partition, membership, zoneIndex, isUnnamed.and(this::isActive))
        .or(() -> findStandby(partition, membership, zoneIndex, isUnnamed))
        .ifPresent(nodeId -> target.put(nodeId, zoneIndex));
  }

  /** Keeps a standby until it stops. New ones are spread over the zone's nodes. */
  private Optional<String> findStandby(
      int partition, Membership membership, int zoneIndex, Predicate<String> filter) {
    CommitSet commitSet = membership.commitSet();
    List<CommitSet.Entry> entries = new ArrayList<>(commitSet.listTargetEntries());
    entries.addAll(commitSet.entries());
    for (CommitSet.Entry entry : entries) {
      String nodeId = entry.nodeId();
      if (entry.zoneIndex() == zoneIndex
          && filter.test(nodeId)
          && (isAnswering(nodeId) || (entry.isContinuous() && !isDown(nodeId)))) {
        return Optional.of(nodeId);
      }
    }
    List<String> nodeIds =
        candidateIds.get(zoneIndex).stream()
            .filter(nodeId -> filter.test(nodeId) && commitSet.canNameNode(zoneIndex, nodeId))
            .toList();
    return nodeIds.isEmpty()
        ? Optional.empty()
        : Optional.of(nodeIds.get(partition % nodeIds.size()));
  }

  private boolean isActive(String nodeId) {
    return state.getNode(nodeId).mode() == NodeInfo.Mode.ACTIVE;
  }

  /** A new controller has not observed the silence that its predecessor has published. */
  private boolean isDown(String nodeId) {
    return !isAnswering(nodeId)
        && (getAssessment(nodeId).isDown()
            || state.getNode(nodeId).condition() == NodeInfo.Condition.DOWN);
  }

  private boolean isAnswering(String nodeId) {
    return !getAssessment(nodeId).isSilent();
  }

  private NodeAssessment getAssessment(String nodeId) {
    return assessments.getOrDefault(nodeId, NodeAssessment.UNKNOWN);
  }
}

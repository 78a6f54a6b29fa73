package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.JoinRule;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.server.metadata.ClusterOperationException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The effect of {@link TrustDisks} on the cluster state. Pure and idempotent functions. */
final class DiskTrust {
  private DiskTrust() {}

  static ClusterState trustDisks(ClusterState state, TrustDisks request) {
    request.trustedNodeIds().forEach(nodeId -> NodeChanges.requireNode(state, nodeId));
    ClusterState trusted = applyStatement(state, request);
    if (trusted.equals(state)) {
      return state;
    }
    state.nodes().values().forEach(node -> validateStatement(node, request));
    // ClusterState.mayHaveGivenUpDisk must outlast the removal of the given-up nodes. No used data
    // directory is below this minimum.
    for (String nodeId : request.trustedNodeIds()) {
      NodeInfo node = trusted.getNode(nodeId);
      trusted = trusted.withNode(node.raiseMinDiskIncarnation(Math.min(1, node.incarnation())));
    }
    return trusted.startHistory();
  }

  /** Like {@link #trustDisks(ClusterState, TrustDisks)}, but does not validate {@code request}. */
  static ClusterState applyStatement(ClusterState state, TrustDisks request) {
    UnavailableSources unavailable = UnavailableSources.fromRequest(request);
    List<Membership> partitions = new ArrayList<>();
    for (Membership membership : state.partitions()) {
      partitions.add(
          trustDisks(
              membership,
              unavailable.selectAvailableNodes(partitions.size(), membership),
              request));
    }
    SortedMap<String, NodeInfo> nodes = new TreeMap<>(state.nodes());
    for (int partition = 0; partition < partitions.size(); partition++) {
      protectDisks(nodes, state.getMembership(partition), partitions.get(partition));
    }
    ClusterState trusted =
        giveUpZoneWitnesses(
            giveUpLostMembers(state.withPartitions(partitions).withNodes(nodes), request), request);
    return countConflicts(trusted) < countConflicts(state)
        ? trusted.withConsumers(state.consumers().resetCursors(state.version()))
        : trusted;
  }

  /** R20: an awaited member can be marked lost already, so that only its node is left to change. */
  private static ClusterState giveUpLostMembers(ClusterState state, TrustDisks request) {
    UnavailableSources unavailable = UnavailableSources.fromRequest(request);
    Set<String> nodeIds = new TreeSet<>();
    for (int partition = 0; partition < state.partitions().size(); partition++) {
      if (coversPartition(state, partition, request)) {
        unavailable.listAwaitedNodes(partition, state).stream()
            .filter(state.getMembership(partition)::isGivenUpMember)
            .filter(state.getMembership(partition).commitSet()::containsNode)
            .forEach(nodeIds::add);
      }
    }
    return giveUpNodes(state, nodeIds);
  }

  /**
   * R21: gives up the fewest missing nodes that complete a majority of zones. That affects every
   * partition, so {@code request} must cover each one that waits only for zone witnesses.
   */
  private static ClusterState giveUpZoneWitnesses(ClusterState state, TrustDisks request) {
    UnavailableSources unavailable = UnavailableSources.fromRequest(request);
    Set<String> awaitedIds = new TreeSet<>();
    for (int partition = 0; partition < state.partitions().size(); partition++) {
      Membership membership = state.getMembership(partition);
      if (!membership.hasConflict()
          && new JoinRule(membership, state.nodes())
              .awaitsOnlyZoneWitnesses(unavailable.selectAvailableNodes(partition, membership))) {
        if (!coversPartition(state, partition, request)) {
          return state;
        }
        awaitedIds.addAll(unavailable.listAwaitedNodes(partition, state));
      }
    }
    Map<String, List<String>> awaitedIdsByZone =
        awaitedIds.stream()
            .collect(
                Collectors.groupingBy(
                    nodeId -> state.getNode(nodeId).zone(), TreeMap::new, Collectors.toList()));
    // A zone without a running node is no witness at all, so it is the last choice.
    Set<String> runningZones =
        state.nodes().values().stream()
            .filter(node -> !unavailable.missingNodeIds().contains(node.id()))
            .map(NodeInfo::zone)
            .collect(Collectors.toSet());
    return giveUpNodes(
        state,
        awaitedIdsByZone.entrySet().stream()
            .sorted(
                Comparator.comparing(
                        (Map.Entry<String, List<String>> zone) ->
                            !runningZones.contains(zone.getKey()))
                    .thenComparingInt(zone -> zone.getValue().size()))
            .limit(Math.max(0, awaitedIdsByZone.size() - state.zones().size() / 2))
            .flatMap(zone -> zone.getValue().stream())
            .toList());
  }

  private static ClusterState giveUpNodes(ClusterState state, Collection<String> nodeIds) {
    ClusterState result = state;
    for (String nodeId : nodeIds) {
      NodeInfo node = state.getNode(nodeId);
      result = result.withNode(node.raiseMinDiskIncarnation(node.incarnation() + 1));
    }
    return result;
  }

  private static boolean coversPartition(ClusterState state, int partition, TrustDisks request) {
    Membership membership = state.getMembership(partition);
    return !membership.hasConflict()
        && coversQuorums(
            membership,
            UnavailableSources.fromRequest(request).selectAvailableNodes(partition, membership),
            request);
  }

  /** Returns true if every quorum of the commit set has a trusted or a continuous last voter. */
  private static boolean coversQuorums(
      Membership membership, Predicate<String> isAvailable, TrustDisks request) {
    int currentZoneMask =
        selectTrustedZones(membership, isAvailable, request)
            | membership.selectZones(
                member ->
                    isAvailable.test(member.nodeId())
                        && membership.commitSet().isContinuous(member.nodeId()));
    int commitZoneMask =
        membership.selectZones(member -> membership.commitSet().containsNode(member.nodeId()));
    return Integer.bitCount(commitZoneMask & ~currentZoneMask) < membership.getQuorumSize();
  }

  private static int selectTrustedZones(
      Membership membership, Predicate<String> isAvailable, TrustDisks request) {
    return membership.selectZones(
        member ->
            isAvailable.test(member.nodeId())
                && request.trustedNodeIds().contains(member.nodeId())
                && (request.revokesLoss() || !member.isLost()));
  }

  private static long countConflicts(ClusterState state) {
    return state.partitions().stream().filter(Membership::hasConflict).count();
  }

  private static void validateStatement(NodeInfo node, TrustDisks request) {
    boolean isTrusted = request.trustedNodeIds().contains(node.id());
    boolean isMissing = request.missingNodeIds().contains(node.id());
    if (isTrusted && isMissing) {
      throw new ClusterOperationException(
          "Node %s did not answer this command or a joining node, so its disk cannot be trusted; nothing was changed. Start or reconnect it, or omit it."
              .formatted(node.id()));
    }
    if ((isTrusted || isMissing) && node.incarnation() > request.previewVersion()) {
      throw new ClusterOperationException(
          "Node %s has started since the preview; nothing was changed. See 'puffin cluster health' again."
              .formatted(node.id()));
    }
  }

  /**
   * R22: if the operator's statement is false, a disk that the partition resumes without holds the
   * only copy of records. Its node must keep a copy of it before it erases anything. After a
   * conflict or a loss of state, that is every node: the partition's metadata logs may omit
   * segments in any other partition, which would be collected (R15).
   */
  private static void protectDisks(
      SortedMap<String, NodeInfo> nodes, Membership before, Membership after) {
    if (after.equals(before)) {
      return;
    }
    nodes.replaceAll(
        (nodeId, node) -> {
          boolean isAbandoned =
              (after.isGivenUpMember(nodeId) && !before.isGivenUpMember(nodeId))
                  || (before.commitSet().containsNode(nodeId)
                      && !after.commitSet().containsNode(nodeId));
          if (affectsAllNodes(before, after) || isAbandoned) {
            return node.raiseMinDiskIncarnation(node.incarnation() + 1);
          }
          // The disk that a lost member had before its present one may still exist.
          return before.isLostMember(nodeId)
              ? node.raiseMinDiskIncarnation(node.incarnation())
              : node;
        });
  }

  static boolean affectsAllNodes(Membership before, Membership after) {
    return before.hasConflict() != after.hasConflict() || revokesLoss(before, after);
  }

  private static boolean revokesLoss(Membership before, Membership after) {
    return (before.selectZones(Member::isLost) & ~after.selectZones(Member::isLost)) != 0;
  }

  /** A conflict is resolved against the members that {@code request} does not name. */
  static Membership trustDisks(
      Membership membership, Predicate<String> isAvailable, TrustDisks request) {
    Membership candidate = membership;
    for (int zoneIndex = 0; zoneIndex < membership.members().size(); zoneIndex++) {
      String nodeId = membership.members().get(zoneIndex).nodeId();
      if (membership.hasConflict() && !request.trustedNodeIds().contains(nodeId)) {
        candidate = candidate.markLost(zoneIndex);
      }
    }
    Membership result = unblockJoins(candidate, isAvailable, request);
    return result.equals(candidate) ? membership : result;
  }

  /**
   * Makes the trusted members sources, drops the unavailable standbys and joiners, and marks the
   * unavailable members that joins then still wait for as lost. Returns {@code membership} if its
   * joins are not blocked, or if some quorum has neither a trusted nor a continuous source. A disk
   * that was found empty, old or damaged never replaces an unavailable member: it is trusted only
   * while all others answer, and joins then read all of them.
   */
  private static Membership unblockJoins(
      Membership membership, Predicate<String> isAvailable, TrustDisks request) {
    int availableZoneMask = membership.selectZones(member -> isAvailable.test(member.nodeId()));
    int trustedZoneMask = selectTrustedZones(membership, isAvailable, request);
    boolean isApplicable =
        membership.hasConflict()
            ? (membership.selectZones(member -> !member.isLost()) & ~trustedZoneMask) == 0
            : !membership.hasSufficientSources(isAvailable);
    if (!isApplicable || !coversQuorums(membership, isAvailable, request)) {
      return membership;
    }
    Membership result = membership.clearConflict().abandonStandbys(isAvailable.negate());
    List<String> uncoveredIds = result.listUncoveredNodes(isAvailable);
    int uncoveredZoneMask = result.selectZones(member -> uncoveredIds.contains(member.nodeId()));
    for (int zoneIndex = 0; zoneIndex < membership.members().size(); zoneIndex++) {
      int zoneBit = (1 << zoneIndex) & uncoveredZoneMask;
      if ((zoneBit & trustedZoneMask) != 0) {
        result = result.revokeLoss(zoneIndex);
      } else if ((zoneBit & ~availableZoneMask) != 0) {
        result = result.markLost(zoneIndex);
      }
    }
    if (!revokesLoss(membership, result)) {
      return result;
    }
    boolean isMemberMissing =
        membership.members().stream()
            .anyMatch(member -> !member.isLost() && !isAvailable.test(member.nodeId()));
    return isMemberMissing ? membership : result.includeLastVoters();
  }
}

package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.server.metadata.ClusterOperationException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The effect of {@link TrustDisks} on the cluster state. Pure and idempotent functions. */
final class DiskTrust {
  private DiskTrust() {}

  static ClusterState trustDisks(ClusterState state, TrustDisks request) {
    request.trustedNodeIds().forEach(nodeId -> NodeChanges.requireNode(state, nodeId));
    UnavailableSources unavailable = UnavailableSources.fromRequest(request);
    List<Membership> partitions = new ArrayList<>();
    for (Membership membership : state.partitions()) {
      partitions.add(
          trustDisks(
              membership,
              unavailable.selectAvailableNodes(partitions.size(), membership),
              request));
    }
    if (!partitions.equals(state.partitions())) {
      state.nodes().values().forEach(node -> validateStatement(node, request));
    }
    SortedMap<String, NodeInfo> nodes = new TreeMap<>(state.nodes());
    for (int partition = 0; partition < partitions.size(); partition++) {
      protectDisks(nodes, state.getMembership(partition), partitions.get(partition));
    }
    ClusterState trusted = state.withPartitions(partitions).withNodes(nodes);
    return countConflicts(trusted) < countConflicts(state)
        ? trusted.withConsumers(state.consumers().resetCursors(state.version()))
        : trusted;
  }

  private static long countConflicts(ClusterState state) {
    return state.partitions().stream().filter(Membership::hasConflict).count();
  }

  private static void validateStatement(NodeInfo node, TrustDisks request) {
    boolean isTrusted = request.trustedNodeIds().contains(node.id());
    boolean isMissing = request.missingNodeIds().contains(node.id());
    if (isTrusted && isMissing) {
      throw new ClusterOperationException(
          "Node %s did not answer, so its disk cannot be trusted; nothing was changed. Start it, or omit it."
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
    int trustedZoneMask =
        availableZoneMask
            & membership.selectZones(
                member ->
                    request.trustedNodeIds().contains(member.nodeId())
                        && (request.revokesLoss() || !member.isLost()));
    boolean isApplicable =
        membership.hasConflict()
            ? (membership.selectZones(member -> !member.isLost()) & ~trustedZoneMask) == 0
            : !membership.hasSufficientSources(isAvailable);
    if (!isApplicable) {
      return membership;
    }
    int currentZoneMask =
        trustedZoneMask
            | (availableZoneMask
                & membership.selectZones(
                    member -> membership.commitSet().isContinuous(member.nodeId())));
    int commitZoneMask =
        membership.selectZones(member -> membership.commitSet().containsNode(member.nodeId()));
    if (Integer.bitCount(commitZoneMask & ~currentZoneMask) >= membership.getQuorumSize()) {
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

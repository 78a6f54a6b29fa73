package io.puffinwal.server.admin;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.TrustDisks;
import java.util.ArrayList;
import java.util.List;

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
              unavailable.selectAvailableZones(partitions.size(), membership),
              request));
    }
    return state.withPartitions(partitions);
  }

  /**
   * Makes the trusted members sources, and marks the unavailable members that joins wait for as
   * lost. Returns {@code membership} if its joins are not blocked, or if some quorum has neither a
   * trusted nor a continuous source.
   */
  static Membership trustDisks(Membership membership, int availableZoneMask, TrustDisks request) {
    int trustedZoneMask =
        availableZoneMask
            & membership.selectZones(
                member ->
                    request.trustedNodeIds().contains(member.nodeId())
                        && (request.revokesLoss() || !member.isLost()));
    // Contradicting records have valid checksums, so an untrusted member must have lost its disk.
    boolean isApplicable =
        membership.hasConflict()
            ? (membership.selectZones(member -> !member.isLost()) & ~trustedZoneMask) == 0
            : !membership.hasSufficientSources(availableZoneMask);
    if (!isApplicable) {
      return membership;
    }
    int currentZoneMask =
        trustedZoneMask | (availableZoneMask & membership.selectZones(Member::isContinuous));
    if (Integer.bitCount(membership.commitZoneMask() & ~currentZoneMask)
        >= membership.getQuorumSize()) {
      return membership;
    }
    int uncoveredZoneMask = membership.findUncoveredZones(availableZoneMask);
    Membership result = membership.clearConflict();
    for (int zoneIndex = 0; zoneIndex < membership.members().size(); zoneIndex++) {
      int zoneBit = (1 << zoneIndex) & uncoveredZoneMask;
      if ((zoneBit & trustedZoneMask) != 0) {
        result = result.revokeLoss(zoneIndex);
      } else if ((zoneBit & ~availableZoneMask) != 0) {
        result = result.markLost(zoneIndex);
      }
    }
    return result;
  }
}

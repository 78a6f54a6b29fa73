package io.puffinwal.server.replica;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.server.metadata.RebuildPromise;

/**
 * R22: derives from the cluster state which replicas may belong to different histories, because an
 * operator has accepted a fork. A false positive only causes additional comparisons.
 */
public final class AcceptedFork {
  /** Release 0.2.0 numbered an epoch's segments from 0. Later releases start at random (R10). */
  private static final int MAX_SEQUENTIAL_ORDINAL = 1 << 20;

  private AcceptedFork() {}

  /** Returns true if the last rebuild, or a later command, has given up the disks of all nodes. */
  public static boolean isAccepted(ClusterStateStore cluster) {
    long rebuiltVersion = cluster.getRebuiltVersion();
    return rebuiltVersion > 0
        && cluster.getState().nodes().values().stream()
            .allMatch(node -> node.minDiskIncarnation() >= rebuiltVersion);
  }

  /** Returns true if a source of {@code membership} has not joined since the last rebuild. */
  public static boolean hasUnmergedMember(ClusterStateStore cluster, Membership membership) {
    long rebuiltGeneration = cluster.getRebuiltVersion() / RebuildPromise.VERSIONS_PER_GENERATION;
    return membership.members().stream()
        .anyMatch(member -> !member.isLost() && member.memberId() < rebuiltGeneration);
  }

  /** Returns true if two histories may have stored different records under {@code id}. */
  public static boolean isAmbiguous(QuorumLogId id) {
    return !id.isMetadataLog() && id.ordinal() <= MAX_SEQUENTIAL_ORDINAL;
  }
}

package io.puffinwal.server.join;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.replica.AdmissionPolicy;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.ReplicaTable;
import java.util.List;

/**
 * Decides whether one {@link PartitionJoin} copies an uncommitted tail, so that it never takes the
 * files that seals and truncations need. See journal/joins-on-full-volumes.md. Not thread-safe.
 */
final class JoinAdmission {
  enum Decision {
    COPY,
    /** R18: the node joins without the tail, and so does not acknowledge it. */
    OMIT,
    /** The attempt cannot succeed. */
    WAIT
  }

  private final AdmissionPolicy policy;
  private final SourceAvailability availability;
  private final Membership membership;
  private final int zoneIndex;
  private final boolean isOwnSource;
  private final boolean isBarrier;

  JoinAdmission(ReplicaTable table, Partition partition, SourceAvailability availability) {
    this.availability = availability;
    policy = table.getAdmissionPolicy();
    membership = partition.getMembership();
    zoneIndex = table.getZoneIndex();
    isOwnSource = partition.isJoinSource();
    isBarrier = partition.isVoter();
  }

  /** Returns false if a fetched tail may be refused, so that only one should be in flight. */
  boolean admitsConcurrentFetches() {
    return policy.admitsJoinTail(/* isDeferrable= */ true, Limits.MAX_TAIL_BYTES);
  }

  /** Returns false if a new replica must wait. A last voter adds only those that it has missed. */
  boolean admitsReplica() {
    return isOwnSource || policy.hasSpaceForReplica();
  }

  /**
   * Decides on the tail that ends at {@code position}. Before its fetch, {@code sizeBytes} is 0.
   */
  Decision decideTail(QuorumLogId id, Position position, long sizeBytes, List<JoinSource> sources) {
    if (policy.admitsJoinTail(/* isDeferrable= */ true, sizeBytes)) {
      return Decision.COPY;
    }
    if (isBarrier || availability.hasResponsiveQuorum(membership)) {
      return Decision.WAIT;
    }
    if (sources.stream().anyMatch(source -> permitsOmission(source, id, position))) {
      return Decision.OMIT;
    }
    return policy.admitsJoinTail(/* isDeferrable= */ false, sizeBytes)
        ? Decision.COPY
        : Decision.WAIT;
  }

  /**
   * Returns true if {@code donor} is a voter with the tail, without which neither a quorum nor the
   * next join or barrier is possible. A substitute would remove another copy from the commit set,
   * and with more than three zones both this disk and the donor's may be rolled back.
   */
  private boolean permitsOmission(JoinSource donor, QuorumLogId id, Position position) {
    String donorId = donor.getEntry().nodeId();
    return isOwnSource
        && membership.getQuorumSize() == 2
        && donor.isVoter()
        && !position.isAfter(donor.getStates().getOrDefault(id, ReplicaState.EMPTY).position())
        && !donor.hasDamagedTail(id)
        && !membership
            .completeJoin(zoneIndex)
            .hasSufficientSources(nodeId -> !nodeId.equals(donorId));
  }
}

package io.puffinwal.server.join;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.replica.AdmissionPolicy;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.ReplicaTable;

/**
 * Decides whether one {@link PartitionJoin} copies an uncommitted tail, so that it never takes the
 * files that seals and truncations need. See journal/joins-on-full-volumes.md. Not thread-safe.
 */
final class JoinAdmission {
  private final AdmissionPolicy policy;
  private final SourceAvailability availability;
  private final Membership membership;
  private final boolean isOwnSource;
  private final boolean isBarrier;

  JoinAdmission(ReplicaTable table, Partition partition, SourceAvailability availability) {
    this.availability = availability;
    policy = table.getAdmissionPolicy();
    membership = partition.getMembership();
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
   * Returns false if the join must wait, because R18 lets it omit no tail. A join that restores a
   * quorum may use the space for a takeover. Before the tail's fetch, {@code sizeBytes} is 0.
   */
  boolean admitsTail(long sizeBytes) {
    return policy.admitsJoinTail(/* isDeferrable= */ true, sizeBytes)
        || (!isBarrier
            && !availability.hasResponsiveQuorum(membership)
            && policy.admitsJoinTail(/* isDeferrable= */ false, sizeBytes));
  }
}

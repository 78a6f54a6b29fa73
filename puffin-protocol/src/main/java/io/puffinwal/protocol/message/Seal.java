package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecoveryEnds;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.TombstoneGenerations;

/**
 * R2: asks for the promise of {@code epoch}. Answered by {@link StatusResponse}.
 *
 * @param ownerId random and not zero, one per open call
 * @param confirmedTombstoneGeneration see {@link TombstoneGenerations}; ignored for a metadata log
 * @param reservedEnd if not 0, the seal has no owner and reserves this end; see {@link
 *     RecoveryEnds}
 */
public record Seal(
    @Field(1) QuorumLogId id,
    @Field(2) long epoch,
    @Field(value = 3, isFixed = true) long ownerId,
    @Field(4) long confirmedTombstoneGeneration,
    @Field(5) long reservedEnd)
    implements QuorumLogRequest {
  public Seal(QuorumLogId id, long epoch, long ownerId, long confirmedTombstoneGeneration) {
    this(id, epoch, ownerId, confirmedTombstoneGeneration, 0);
  }

  /** R25: returns the request to reserve {@code end} in the metadata log {@code id}. */
  public static Seal createReservation(QuorumLogId id, long epoch, long end) {
    return new Seal(id, epoch, ReplicaState.NO_OWNER, 0, end);
  }
}

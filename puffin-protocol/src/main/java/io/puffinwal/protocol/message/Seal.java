package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.TombstoneGenerations;

/**
 * R2: asks for the promise of {@code epoch}. Answered by {@link StatusResponse}.
 *
 * @param ownerId random and not zero, one per open call
 * @param confirmedTombstoneGeneration see {@link TombstoneGenerations}; ignored for a metadata log
 */
public record Seal(
    @Field(1) QuorumLogId id,
    @Field(2) long epoch,
    @Field(value = 3, isFixed = true) long ownerId,
    @Field(4) long confirmedTombstoneGeneration)
    implements QuorumLogRequest {}

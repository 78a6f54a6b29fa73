package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.TombstoneGenerations;

/**
 * Asks for a {@link StatusResponse} and changes nothing.
 *
 * @param confirmedTombstoneGeneration see {@link TombstoneGenerations}; ignored for a metadata log.
 *     Long.MAX_VALUE skips the check, for callers that derive no tail from the response.
 */
public record GetStatus(@Field(1) QuorumLogId id, @Field(2) long confirmedTombstoneGeneration)
    implements QuorumLogRequest {}

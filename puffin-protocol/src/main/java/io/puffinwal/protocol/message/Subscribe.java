package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.TombstoneGenerations;

/**
 * Asks a voter to push committed records as {@link Records} with this request's id, in order, while
 * credit remains. One push may exceed the remaining credit. A metadata log pushes only its latest
 * committed entry, and uses no credit.
 *
 * @param confirmedTombstoneGeneration see {@link TombstoneGenerations}; ignored for a metadata log
 */
public record Subscribe(
    @Field(1) QuorumLogId id,
    @Field(2) long startIndexInclusive,
    @Field(3) long confirmedTombstoneGeneration,
    @Field(4) int creditBytes)
    implements QuorumLogRequest {}

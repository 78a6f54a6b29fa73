package io.puffinwal.protocol.message;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.ReplicaState;

/**
 * A replica's durable state. With the results NOT_VOTER and EXPIRED_GENERATION the state is empty
 * and means nothing.
 *
 * @param tombstoneGeneration the greatest tombstone generation that the node knows, or for a
 *     metadata log, whose quorum confirms leases, that it has stored
 * @param missingRecordCount retained records that the replica has yet to copy from its peers
 * @param wallClockSeconds the Unix time on the node's clock
 * @param principal the requester's authenticated name, or empty
 */
public record StatusResponse(
    @Field(1) Result result,
    @Field(2) long memberId,
    @Field(3) long generation,
    @Field(4) long tombstoneGeneration,
    @Field(5) ReplicaState state,
    @Field(6) Position acknowledged,
    @Field(7) long missingRecordCount,
    @Field(8) long wallClockSeconds,
    @Field(9) String principal)
    implements Message {}

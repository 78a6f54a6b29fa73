package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import java.util.List;

/**
 * A voter's state after a {@link Synchronize}.
 *
 * @param missingRecordCount retained records of the partition that the voter has yet to copy
 * @param deletedIds the listed segments for which the voter has a tombstone
 */
public record SynchronizeResponse(
    @Field(1) Result result,
    @Field(2) long memberId,
    @Field(3) long missingRecordCount,
    @Field(4) List<QuorumLogId> deletedIds)
    implements Message {}

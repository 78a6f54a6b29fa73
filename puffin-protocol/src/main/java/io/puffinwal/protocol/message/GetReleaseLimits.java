package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;
import java.util.List;

/**
 * R26: asks a peer whether it holds exactly the cluster state that {@code writerId} wrote as {@code
 * stateVersion}. If so it answers with {@link ReleaseLimits}, and otherwise with a {@link Failure}.
 *
 * @param segmentIds segments, possibly none, of logs in whose metadata log the peer votes
 */
public record GetReleaseLimits(
    @Field(1) long stateVersion,
    @Field(value = 2, isFixed = true) long writerId,
    @Field(3) List<QuorumLogId> segmentIds)
    implements Message {}

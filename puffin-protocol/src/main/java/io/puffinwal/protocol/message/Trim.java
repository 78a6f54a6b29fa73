package io.puffinwal.protocol.message;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;

/**
 * R14: tells a closed segment how far it is truncated. Its nodes then release those records by R26.
 * Answered by {@link StatusResponse}.
 *
 * @param commit the segment's final position, with a committed truncation index
 */
public record Trim(@Field(1) QuorumLogId id, @Field(2) Position commit)
    implements QuorumLogRequest {}

package io.puffinwal.protocol.message;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;

/**
 * R14: discards a segment's records below {@code trimIndex}, after the metadata log has committed
 * that truncation. Answered by {@link StatusResponse}.
 *
 * @param commit a committed position whose end is at least {@code trimIndex}
 */
public record Trim(@Field(1) QuorumLogId id, @Field(2) Position commit, @Field(3) long trimIndex)
    implements QuorumLogRequest {}

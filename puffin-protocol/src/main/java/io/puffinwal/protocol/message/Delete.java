package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;

/**
 * R15: replaces a segment with a tombstone. Answered by a {@link StatusResponse} with result
 * DELETED once that is durable.
 */
public record Delete(@Field(1) QuorumLogId id) implements QuorumLogRequest {}

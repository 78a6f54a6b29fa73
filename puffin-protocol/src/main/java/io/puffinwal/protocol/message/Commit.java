package io.puffinwal.protocol.message;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;

/** Announces a committed position. Has no response. */
public record Commit(@Field(1) QuorumLogId id, @Field(2) Position commit)
    implements QuorumLogRequest {}

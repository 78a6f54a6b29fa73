package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;

/** R7: asks a replica to relay its uncommitted tail to the other voters. Has no response. */
public record CompleteTail(@Field(1) QuorumLogId id) implements QuorumLogRequest {}

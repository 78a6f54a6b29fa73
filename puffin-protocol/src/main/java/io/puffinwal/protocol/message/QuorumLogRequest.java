package io.puffinwal.protocol.message;

import io.puffinwal.protocol.QuorumLogId;

/** A request about one quorum log. */
public interface QuorumLogRequest extends Message {
  QuorumLogId id();
}

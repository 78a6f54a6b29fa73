package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;

/**
 * R15: replaces a segment with a tombstone. Answered by a {@link StatusResponse} with result
 * DELETED once that is durable.
 */
public record Delete(QuorumLogId id) implements QuorumLogRequest {
  static Delete decode(ByteBuf in) {
    return new Delete(QuorumLogId.decode(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.DELETE;
  }

  @Override
  public void encode(ByteBuf out) {
    id.encode(out);
  }
}

package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;

/** R7: asks a replica to relay its uncommitted tail to the other voters. Has no response. */
public record CompleteTail(QuorumLogId id) implements QuorumLogRequest {
  static CompleteTail decode(ByteBuf in) {
    return new CompleteTail(QuorumLogId.decode(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.COMPLETE_TAIL;
  }

  @Override
  public void encode(ByteBuf out) {
    id.encode(out);
  }
}

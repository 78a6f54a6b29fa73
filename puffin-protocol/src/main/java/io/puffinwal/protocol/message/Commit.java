package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;

/** Announces a committed position. Has no response. */
public record Commit(QuorumLogId id, Position commit) implements QuorumLogRequest {
  static Commit decode(ByteBuf in) {
    return new Commit(QuorumLogId.decode(in), Position.decode(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.COMMIT;
  }

  @Override
  public void encode(ByteBuf out) {
    id.encode(out);
    commit.encode(out);
  }
}

package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;

/** Asks for a {@link StateNotice} as proof that the node is responsive. */
public record Ping() implements Message {
  @Override
  public MessageType getType() {
    return MessageType.PING;
  }

  @Override
  public void encode(ByteBuf out) {}
}

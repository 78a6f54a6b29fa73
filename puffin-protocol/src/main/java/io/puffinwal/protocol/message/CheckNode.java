package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;

/**
 * Asks a node to verify its disk now. It answers with a {@link NodeCheck} only if that succeeds.
 */
public record CheckNode() implements Message {
  @Override
  public MessageType getType() {
    return MessageType.CHECK_NODE;
  }

  @Override
  public void encode(ByteBuf out) {}
}

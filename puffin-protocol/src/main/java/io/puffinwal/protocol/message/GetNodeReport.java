package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;

/** Asks for a {@link NodeReport}. */
public record GetNodeReport() implements Message {
  @Override
  public MessageType getType() {
    return MessageType.GET_NODE_REPORT;
  }

  @Override
  public void encode(ByteBuf out) {}
}

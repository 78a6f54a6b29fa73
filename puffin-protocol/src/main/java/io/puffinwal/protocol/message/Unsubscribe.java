package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;

/** Ends the subscription with this request id. */
public record Unsubscribe() implements Message {
  @Override
  public MessageType getType() {
    return MessageType.UNSUBSCRIBE;
  }

  @Override
  public void encode(ByteBuf out) {}
}

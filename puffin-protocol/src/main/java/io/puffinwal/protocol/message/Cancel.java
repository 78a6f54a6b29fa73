package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;

/** Ends the subscription or read with this request id. It has no response. */
public record Cancel() implements Message {
  @Override
  public MessageType getType() {
    return MessageType.CANCEL;
  }

  @Override
  public void encode(ByteBuf out) {}
}

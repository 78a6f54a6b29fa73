package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;

/** The body of a frame. Each implementation has a static decoder, listed in {@link MessageType}. */
public interface Message {
  MessageType getType();

  void encode(ByteBuf out);
}

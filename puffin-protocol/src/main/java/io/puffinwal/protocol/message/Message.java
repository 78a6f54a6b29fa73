package io.puffinwal.protocol.message;

/** The body of a frame. Each implementation is listed in {@link MessageType}. */
public interface Message {
  default MessageType getType() {
    return MessageCodec.getType(this);
  }
}

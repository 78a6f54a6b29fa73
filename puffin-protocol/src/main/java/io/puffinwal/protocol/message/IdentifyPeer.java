package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;

/** States that a node opened this connection, so clients cannot displace it. It has no response. */
public record IdentifyPeer() implements Message {
  @Override
  public MessageType getType() {
    return MessageType.IDENTIFY_PEER;
  }

  @Override
  public void encode(ByteBuf out) {}
}

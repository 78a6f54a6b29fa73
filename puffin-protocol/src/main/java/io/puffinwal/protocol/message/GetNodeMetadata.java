package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;

/**
 * Requests a node's {@link NodeMetadata}. It needs no preceding {@link Hello}, because a node that
 * waits for the metadata store refuses the handshake.
 */
public record GetNodeMetadata() implements Message {
  @Override
  public MessageType getType() {
    return MessageType.GET_NODE_METADATA;
  }

  @Override
  public void encode(ByteBuf out) {}
}

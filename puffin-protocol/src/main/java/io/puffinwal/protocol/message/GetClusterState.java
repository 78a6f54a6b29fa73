package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;

/**
 * Asks for a {@link ClusterStateResponse}, which may be unconfirmed and must not count votes (R23).
 */
public record GetClusterState() implements Message {
  @Override
  public MessageType getType() {
    return MessageType.GET_CLUSTER_STATE;
  }

  @Override
  public void encode(ByteBuf out) {}
}

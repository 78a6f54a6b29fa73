package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;

/**
 * Tells the controller to move partitions to recovered nodes without the usual delay. Answered by a
 * {@link ClusterStateResponse}.
 */
public record StartRebalance() implements Message {
  @Override
  public MessageType getType() {
    return MessageType.START_REBALANCE;
  }

  @Override
  public void encode(ByteBuf out) {}
}

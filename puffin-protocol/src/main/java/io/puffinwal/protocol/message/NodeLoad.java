package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * Answers {@link DeclareLoad}.
 *
 * @param otherKibPerSecond the sum of the loads that all other connections have declared
 * @param livePercent the retained records' share of the node's capacity
 * @param isFull whether the node refuses new records
 * @param maxKibPerSecond the estimated sum of declared loads that leaves the node's event loop
 *     enough idle time
 */
public record NodeLoad(
    long otherKibPerSecond, int livePercent, boolean isFull, long maxKibPerSecond)
    implements Message {
  static NodeLoad decode(ByteBuf in) {
    return new NodeLoad(
        Wire.readVarLong(in), Wire.readVarInt(in), in.readBoolean(), Wire.readVarLong(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.NODE_LOAD;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, otherKibPerSecond);
    Wire.writeVarLong(out, livePercent);
    out.writeBoolean(isFull);
    Wire.writeVarLong(out, maxKibPerSecond);
  }
}

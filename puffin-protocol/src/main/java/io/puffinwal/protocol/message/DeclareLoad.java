package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * Replaces the append load that this connection has declared to the node, which lasts until the
 * connection closes. Answered by {@link NodeLoad}. Advice for placement; safety never depends on
 * it.
 *
 * @param kibPerSecond the writer's append rate to this node; 0 withdraws it, or only asks
 * @param partition the partition that the writer appends to
 */
public record DeclareLoad(int kibPerSecond, int partition) implements Message {
  static DeclareLoad decode(ByteBuf in) {
    return new DeclareLoad(Wire.readVarInt(in), Wire.readVarInt(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.DECLARE_LOAD;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, kibPerSecond);
    Wire.writeVarLong(out, partition);
  }
}

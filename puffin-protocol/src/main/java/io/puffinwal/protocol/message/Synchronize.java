package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import java.util.List;

/**
 * R19: tells a voter the commit positions, trim indexes and tombstones of some replicas. Answered
 * by {@link SynchronizeResponse} once they are durable.
 *
 * @param tombstoneGeneration the greatest tombstone generation that the sender knows
 */
public record Synchronize(int partition, long tombstoneGeneration, List<ReplicaSummary> replicas)
    implements Message {
  static Synchronize decode(ByteBuf in) {
    return new Synchronize(
        Wire.readVarInt(in), Wire.readVarLong(in), Wire.readList(in, ReplicaSummary::decode));
  }

  @Override
  public MessageType getType() {
    return MessageType.SYNCHRONIZE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, partition);
    Wire.writeVarLong(out, tombstoneGeneration);
    Wire.writeList(out, replicas, ReplicaSummary::encode);
  }
}

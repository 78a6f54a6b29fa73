package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * R7: forwards a replica's uncommitted tail under the epoch of its position. Answered by {@link
 * AppendResponse}.
 *
 * @param nodeId the sender, from which the receiver reads the records of a segment that it lacks
 * @param tombstoneGeneration the greatest tombstone generation that the sender knows; a receiver
 *     that knows a greater one answers EXPIRED_ERA
 */
public record Relay(String nodeId, long tombstoneGeneration, Append append) implements Message {
  static Relay decode(ByteBuf in) {
    return new Relay(Wire.readString(in), Wire.readVarLong(in), Append.decode(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.RELAY;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeString(out, nodeId);
    Wire.writeVarLong(out, tombstoneGeneration);
    append.encode(out);
  }
}

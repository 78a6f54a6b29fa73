package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * R7: forwards a replica's uncommitted tail under the epoch of its position. Answered by {@link
 * AppendResponse}.
 *
 * @param tombstoneGeneration the greatest tombstone generation that the sender knows; a receiver
 *     that knows a greater one answers EXPIRED_ERA
 */
public record Relay(long tombstoneGeneration, Append append) implements Message {
  static Relay decode(ByteBuf in) {
    return new Relay(Wire.readVarLong(in), Append.decode(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.RELAY;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, tombstoneGeneration);
    append.encode(out);
  }
}

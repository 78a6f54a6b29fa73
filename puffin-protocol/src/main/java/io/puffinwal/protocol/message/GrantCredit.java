package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * Adds credit to the subscription with this request id, and renews its confirmed tombstone
 * generation.
 */
public record GrantCredit(int creditBytes, long confirmedTombstoneGeneration) implements Message {
  static GrantCredit decode(ByteBuf in) {
    return new GrantCredit(Wire.readVarInt(in), Wire.readVarLong(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.GRANT_CREDIT;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, creditBytes);
    Wire.writeVarLong(out, confirmedTombstoneGeneration);
  }
}

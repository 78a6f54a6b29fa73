package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * Names the version of a node's confirmed cluster state (R23), or 0 if it has none. Also sent
 * unasked after the handshake, and on append connections whenever it changes.
 */
public record StateNotice(long version) implements Message {
  static StateNotice decode(ByteBuf in) {
    return new StateNotice(Wire.readVarLong(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.STATE_NOTICE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, version);
  }
}

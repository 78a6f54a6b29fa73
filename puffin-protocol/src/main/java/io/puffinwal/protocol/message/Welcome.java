package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import java.util.UUID;

/** Accepts a connection at the cluster's feature level, {@code version}. */
public record Welcome(int version, UUID clusterId, String nodeId) implements Message {
  static Welcome decode(ByteBuf in) {
    return new Welcome(Wire.readVarInt(in), Wire.readUuid(in), Wire.readString(in));
  }

  void encode(ByteBuf out) {
    Wire.writeVarLong(out, version);
    Wire.writeUuid(out, clusterId);
    Wire.writeString(out, nodeId);
  }
}

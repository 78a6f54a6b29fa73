package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * Asks for a {@link ReplicaPage} of the partition's metadata logs whose names start with {@code
 * prefix} and that the sender may read.
 *
 * @param afterName the last name of the previous page, or empty
 */
public record ListMetadataLogs(int partition, String prefix, String afterName) implements Message {
  static ListMetadataLogs decode(ByteBuf in) {
    return new ListMetadataLogs(Wire.readVarInt(in), Wire.readString(in), Wire.readString(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.LIST_METADATA_LOGS;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, partition);
    Wire.writeString(out, prefix);
    Wire.writeString(out, afterName);
  }
}

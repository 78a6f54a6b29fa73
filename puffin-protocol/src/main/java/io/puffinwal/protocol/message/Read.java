package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;

/**
 * Asks any node that holds a segment's records for a prefix of a range. Answered by {@link Records}
 * with at least one record, or with the reason why there is none.
 *
 * <p>Only one epoch adds records to a segment, so an index never has two different records. The
 * node therefore returns what it stores, and the sender must know the range to be committed or be
 * recovering it.
 */
public record Read(QuorumLogId id, long startIndexInclusive, long endIndexExclusive, int maxBytes)
    implements QuorumLogRequest {
  static Read decode(ByteBuf in) {
    return new Read(
        QuorumLogId.decode(in), Wire.readVarLong(in), Wire.readVarLong(in), Wire.readVarInt(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.READ;
  }

  @Override
  public void encode(ByteBuf out) {
    id.encode(out);
    Wire.writeVarLong(out, startIndexInclusive);
    Wire.writeVarLong(out, endIndexExclusive);
    Wire.writeVarLong(out, maxBytes);
  }
}

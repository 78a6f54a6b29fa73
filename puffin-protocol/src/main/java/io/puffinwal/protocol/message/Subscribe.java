package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.Eras;

/**
 * Asks a voter to push committed records as {@link Records} with this request's id, in order, while
 * credit remains. One push may exceed the remaining credit. A directory pushes only its latest
 * committed entry, and uses no credit.
 *
 * @param confirmedEra see {@link Eras}; ignored for a directory
 */
public record Subscribe(
    QuorumLogId id, long startIndexInclusive, long confirmedEra, int creditBytes)
    implements QuorumLogRequest {
  static Subscribe decode(ByteBuf in) {
    return new Subscribe(
        QuorumLogId.decode(in), Wire.readVarLong(in), Wire.readVarLong(in), Wire.readVarInt(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.SUBSCRIBE;
  }

  @Override
  public void encode(ByteBuf out) {
    id.encode(out);
    Wire.writeVarLong(out, startIndexInclusive);
    Wire.writeVarLong(out, confirmedEra);
    Wire.writeVarLong(out, creditBytes);
  }
}

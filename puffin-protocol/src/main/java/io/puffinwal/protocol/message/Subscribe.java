package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.TombstoneGenerations;

/**
 * Asks a voter to push committed records as {@link Records} with this request's id, in order, while
 * credit remains. One push may exceed the remaining credit. A metadata log pushes only its latest
 * committed entry, and uses no credit.
 *
 * @param confirmedTombstoneGeneration see {@link TombstoneGenerations}; ignored for a metadata log
 */
public record Subscribe(
    QuorumLogId id, long startIndexInclusive, long confirmedTombstoneGeneration, int creditBytes)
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
    Wire.writeVarLong(out, confirmedTombstoneGeneration);
    Wire.writeVarLong(out, creditBytes);
  }
}

package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.TombstoneGenerations;

/**
 * R2: asks for the promise of {@code epoch}. Answered by {@link StatusResponse}.
 *
 * @param ownerId random and not zero, one per open call
 * @param confirmedTombstoneGeneration see {@link TombstoneGenerations}; ignored for a metadata log
 */
public record Seal(QuorumLogId id, long epoch, long ownerId, long confirmedTombstoneGeneration)
    implements QuorumLogRequest {
  static Seal decode(ByteBuf in) {
    return new Seal(
        QuorumLogId.decode(in), Wire.readVarLong(in), in.readLong(), Wire.readVarLong(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.SEAL;
  }

  @Override
  public void encode(ByteBuf out) {
    id.encode(out);
    Wire.writeVarLong(out, epoch);
    out.writeLong(ownerId);
    Wire.writeVarLong(out, confirmedTombstoneGeneration);
  }
}

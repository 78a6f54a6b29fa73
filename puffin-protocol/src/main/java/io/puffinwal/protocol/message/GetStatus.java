package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.TombstoneGenerations;

/**
 * Asks for a {@link StatusResponse} and changes nothing.
 *
 * @param confirmedTombstoneGeneration see {@link TombstoneGenerations}; ignored for a metadata log.
 *     Long.MAX_VALUE skips the check, for callers that derive no tail from the response.
 */
public record GetStatus(QuorumLogId id, long confirmedTombstoneGeneration)
    implements QuorumLogRequest {
  static GetStatus decode(ByteBuf in) {
    return new GetStatus(QuorumLogId.decode(in), Wire.readVarLong(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.GET_STATUS;
  }

  @Override
  public void encode(ByteBuf out) {
    id.encode(out);
    Wire.writeVarLong(out, confirmedTombstoneGeneration);
  }
}

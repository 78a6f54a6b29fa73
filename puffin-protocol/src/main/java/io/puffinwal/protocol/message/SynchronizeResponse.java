package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
import java.util.List;

/**
 * A voter's state after a {@link Synchronize}.
 *
 * @param missingRecordCount retained records of the partition that the voter has yet to copy
 * @param deletedIds the listed segments for which the voter has a tombstone
 */
public record SynchronizeResponse(
    Result result, long memberId, long missingRecordCount, List<QuorumLogId> deletedIds)
    implements Message {
  static SynchronizeResponse decode(ByteBuf in) {
    return new SynchronizeResponse(
        Result.decode(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readList(in, QuorumLogId::decode));
  }

  @Override
  public MessageType getType() {
    return MessageType.SYNCHRONIZE_RESPONSE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeEnum(out, result);
    Wire.writeVarLong(out, memberId);
    Wire.writeVarLong(out, missingRecordCount);
    Wire.writeList(out, deletedIds, QuorumLogId::encode);
  }
}

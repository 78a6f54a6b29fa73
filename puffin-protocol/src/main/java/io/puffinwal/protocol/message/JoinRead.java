package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
import java.util.List;

/**
 * R18: raises a last voter's generation and asks for a {@link ReplicaPage} of all its quorum logs
 * and tombstones in the partition.
 *
 * @param memberId the member that the joiner expects; any other answers NOT_VOTER
 * @param after the last id of the previous page, or empty for the first page
 */
public record JoinRead(int partition, long generation, long memberId, List<QuorumLogId> after)
    implements Message {
  static JoinRead decode(ByteBuf in) {
    return new JoinRead(
        Wire.readVarInt(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readList(in, QuorumLogId::decode));
  }

  @Override
  public MessageType getType() {
    return MessageType.JOIN_READ;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, partition);
    Wire.writeVarLong(out, generation);
    Wire.writeVarLong(out, memberId);
    Wire.writeList(out, after, QuorumLogId::encode);
  }
}

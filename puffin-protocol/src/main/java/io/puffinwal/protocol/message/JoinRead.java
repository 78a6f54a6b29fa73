package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.Member;
import java.util.List;

/**
 * R18: asks a last voter for a {@link ReplicaPage} of all its quorum logs and tombstones in the
 * partition. It answers once it has reached {@code generation}.
 *
 * @param stateVersion a version of the cluster state in which the joiner has seen {@code
 *     generation}
 * @param stateWriterId the writer of that version; a node of another history answers NOT_VOTER
 *     (R23)
 * @param memberId the member that the joiner expects; any other answers NOT_VOTER
 * @param memberState the state that the joiner expects; a member in any other answers NOT_VOTER
 * @param after the last id of the previous page, or empty for the first page
 */
public record JoinRead(
    int partition,
    long generation,
    long stateVersion,
    long stateWriterId,
    long memberId,
    Member.State memberState,
    List<QuorumLogId> after)
    implements Message {
  static JoinRead decode(ByteBuf in) {
    return new JoinRead(
        Wire.readVarInt(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        in.readLong(),
        Wire.readVarLong(in),
        Wire.readEnum(in, Member.State.values()),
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
    Wire.writeVarLong(out, stateVersion);
    out.writeLong(stateWriterId);
    Wire.writeVarLong(out, memberId);
    Wire.writeEnum(out, memberState);
    Wire.writeList(out, after, QuorumLogId::encode);
  }
}

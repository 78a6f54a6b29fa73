package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.Wire;
import java.util.List;

/**
 * Durable replica states of one partition, in the order of their ids.
 *
 * @param tombstoneGeneration the sender's, which a peer adopts before it uses the states (R15)
 * @param damagedTailIds those of {@code replicas} that lack a record above their commit position
 */
public record ReplicaPage(
    Result result,
    long memberId,
    long generation,
    long tombstoneGeneration,
    List<ReplicaSummary> replicas,
    List<QuorumLogId> damagedTailIds,
    boolean hasMore)
    implements Message {
  static ReplicaPage decode(ByteBuf in) {
    return new ReplicaPage(
        Result.decode(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readList(in, ReplicaSummary::decode),
        Wire.readList(in, QuorumLogId::decode),
        in.readBoolean());
  }

  @Override
  public MessageType getType() {
    return MessageType.REPLICA_PAGE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeEnum(out, result);
    Wire.writeVarLong(out, memberId);
    Wire.writeVarLong(out, generation);
    Wire.writeVarLong(out, tombstoneGeneration);
    Wire.writeList(out, replicas, ReplicaSummary::encode);
    Wire.writeList(out, damagedTailIds, QuorumLogId::encode);
    out.writeBoolean(hasMore);
  }
}

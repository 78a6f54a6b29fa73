package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import java.util.List;

/** Durable replica states of one partition, in the order of their ids. */
public record ReplicaPage(
    Result result, long memberId, long generation, List<ReplicaSummary> replicas, boolean hasMore)
    implements Message {
  static ReplicaPage decode(ByteBuf in) {
    return new ReplicaPage(
        Result.decode(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readList(in, ReplicaSummary::decode),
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
    Wire.writeList(out, replicas, ReplicaSummary::encode);
    out.writeBoolean(hasMore);
  }
}

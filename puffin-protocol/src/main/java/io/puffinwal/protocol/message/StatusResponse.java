package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.Wire;

/**
 * A replica's durable state. With the results NOT_VOTER and EXPIRED_ERA the state is empty and
 * means nothing.
 *
 * @param tombstoneGeneration the greatest tombstone generation that the node knows
 * @param missingRecordCount retained records that the replica has yet to copy from its peers
 */
public record StatusResponse(
    Result result,
    long memberId,
    long generation,
    long tombstoneGeneration,
    ReplicaState state,
    Position acknowledged,
    long missingRecordCount)
    implements Message {
  static StatusResponse decode(ByteBuf in) {
    return new StatusResponse(
        Result.decode(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        ReplicaState.decode(in),
        Position.decode(in),
        Wire.readVarLong(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.STATUS_RESPONSE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeEnum(out, result);
    Wire.writeVarLong(out, memberId);
    Wire.writeVarLong(out, generation);
    Wire.writeVarLong(out, tombstoneGeneration);
    state.encode(out);
    acknowledged.encode(out);
    Wire.writeVarLong(out, missingRecordCount);
  }
}

package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.Wire;

/**
 * A replica's durable state after an {@link Append}. {@code acknowledged} (R5) is valid with every
 * result; it is zero if the node did not look at the replica.
 *
 * @param hasSubscribers whether a reader waits at this replica for the commit position
 * @param exceededLimitBytes with {@link Result#FULL}, the limit on the log's retained bytes if that
 *     is the cause; otherwise 0
 */
public record AppendResponse(
    Result result,
    long memberId,
    long generation,
    long promisedEpoch,
    Position acknowledged,
    boolean hasSubscribers,
    long exceededLimitBytes)
    implements Message {
  /** Creates a response that names no limit. */
  public AppendResponse(
      Result result,
      long memberId,
      long generation,
      long promisedEpoch,
      Position acknowledged,
      boolean hasSubscribers) {
    this(result, memberId, generation, promisedEpoch, acknowledged, hasSubscribers, 0);
  }

  static AppendResponse decode(ByteBuf in) {
    return new AppendResponse(
        Result.decode(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Wire.readVarLong(in),
        Position.decode(in),
        in.readBoolean(),
        Wire.readVarLong(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.APPEND_RESPONSE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeEnum(out, result);
    Wire.writeVarLong(out, memberId);
    Wire.writeVarLong(out, generation);
    Wire.writeVarLong(out, promisedEpoch);
    acknowledged.encode(out);
    out.writeBoolean(hasSubscribers);
    Wire.writeVarLong(out, exceededLimitBytes);
  }
}

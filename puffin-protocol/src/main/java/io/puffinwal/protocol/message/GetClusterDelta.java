package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * Asks for the changes of the confirmed cluster state (R23) after {@code baseVersion}. Answered by
 * a {@link ClusterDelta}, or by a {@link ClusterStateResponse} if no delta from that version
 * exists.
 */
public record GetClusterDelta(long baseVersion) implements Message {
  /** The request of a client that has no state yet. It is never answered by a delta. */
  public static final GetClusterDelta WHOLE_STATE = new GetClusterDelta(0);

  static GetClusterDelta decode(ByteBuf in) {
    return new GetClusterDelta(Wire.readVarLong(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.GET_CLUSTER_DELTA;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, baseVersion);
  }
}

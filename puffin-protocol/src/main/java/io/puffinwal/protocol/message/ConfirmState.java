package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * R23: asks a peer for a {@link StateNotice} once its disk holds the cluster state that {@code
 * writerId} wrote as {@code version}, or a descendant. A node of another history refuses.
 *
 * @param holderNodeId the sender, from which the peer can fetch that state
 */
public record ConfirmState(long version, long writerId, String holderNodeId) implements Message {
  static ConfirmState decode(ByteBuf in) {
    return new ConfirmState(Wire.readVarLong(in), in.readLong(), Wire.readString(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.CONFIRM_STATE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeVarLong(out, version);
    out.writeLong(writerId);
    Wire.writeString(out, holderNodeId);
  }
}

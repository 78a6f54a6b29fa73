package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import java.util.List;

/**
 * An operator's statement that the disks of {@code trustedNodeIds} hold everything that they have
 * acknowledged, so that joins need not wait for {@code missingNodeIds} (R21). Idempotent. Answered
 * by a {@link ClusterStateResponse} that includes the change, or by a {@link Failure}.
 *
 * @param revokesLoss whether the statement also covers members that are marked lost
 */
public record TrustDisks(
    List<String> trustedNodeIds, List<String> missingNodeIds, boolean revokesLoss)
    implements Message {
  static TrustDisks decode(ByteBuf in) {
    return new TrustDisks(
        Wire.readList(in, Wire::readString), Wire.readList(in, Wire::readString), in.readBoolean());
  }

  @Override
  public MessageType getType() {
    return MessageType.TRUST_DISKS;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeList(out, trustedNodeIds, (nodeId, buffer) -> Wire.writeString(buffer, nodeId));
    Wire.writeList(out, missingNodeIds, (nodeId, buffer) -> Wire.writeString(buffer, nodeId));
    out.writeBoolean(revokesLoss);
  }
}

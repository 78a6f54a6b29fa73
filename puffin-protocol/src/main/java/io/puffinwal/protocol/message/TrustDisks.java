package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import java.util.List;

/**
 * An operator's statement that the disks of {@code trustedNodeIds} hold everything that they have
 * acknowledged, so that joins need not wait for {@code missingNodeIds} (R21). Idempotent. Answered
 * by a {@link ClusterStateResponse} that includes the change, or by a {@link Failure}.
 *
 * @param unreadableSources running nodes that count as missing in one partition
 * @param revokesLoss whether the statement also covers members that are marked lost
 */
public record TrustDisks(
    List<String> trustedNodeIds,
    List<String> missingNodeIds,
    List<UnreadableSource> unreadableSources,
    boolean revokesLoss)
    implements Message {
  /** One of a node's {@link NodeCheck#unreadablePartitions}. */
  public record UnreadableSource(String nodeId, int partition) {
    static UnreadableSource decode(ByteBuf in) {
      return new UnreadableSource(Wire.readString(in), Wire.readVarInt(in));
    }

    void encode(ByteBuf out) {
      Wire.writeString(out, nodeId);
      Wire.writeVarLong(out, partition);
    }
  }

  static TrustDisks decode(ByteBuf in) {
    return new TrustDisks(
        Wire.readList(in, Wire::readString),
        Wire.readList(in, Wire::readString),
        Wire.readList(in, UnreadableSource::decode),
        in.readBoolean());
  }

  @Override
  public MessageType getType() {
    return MessageType.TRUST_DISKS;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeList(out, trustedNodeIds, (nodeId, buffer) -> Wire.writeString(buffer, nodeId));
    Wire.writeList(out, missingNodeIds, (nodeId, buffer) -> Wire.writeString(buffer, nodeId));
    Wire.writeList(out, unreadableSources, UnreadableSource::encode);
    out.writeBoolean(revokesLoss);
  }
}

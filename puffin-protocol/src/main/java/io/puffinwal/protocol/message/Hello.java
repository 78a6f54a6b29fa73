package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import java.util.UUID;

/**
 * The first message of a connection, answered by {@link Welcome} or {@link Failure}. Its encoding
 * is the same in every protocol version.
 *
 * @param minVersion the lowest feature level that the sender supports
 * @param maxVersion the highest
 * @param clusterId the expected cluster, or {@link #ANY_CLUSTER} before the sender knows it
 * @param nodeId the expected node, or empty for a bootstrap endpoint
 */
public record Hello(
    int minVersion, int maxVersion, UUID clusterId, String nodeId, TrafficClass trafficClass)
    implements Message {
  /** The cluster id from a client that does not know it yet. */
  public static final UUID ANY_CLUSTER = new UUID(0, 0);

  /** Returns true if the sender intended to reach this node. */
  public boolean matchesIdentity(UUID actualClusterId, String actualNodeId) {
    return (clusterId.equals(ANY_CLUSTER) || clusterId.equals(actualClusterId))
        && (nodeId.isEmpty() || nodeId.equals(actualNodeId));
  }

  static Hello decode(ByteBuf in) {
    return new Hello(
        Wire.readVarInt(in),
        Wire.readVarInt(in),
        Wire.readUuid(in),
        Wire.readString(in),
        Wire.readEnum(in, TrafficClass.values()));
  }

  void encode(ByteBuf out) {
    Wire.writeVarLong(out, minVersion);
    Wire.writeVarLong(out, maxVersion);
    Wire.writeUuid(out, clusterId);
    Wire.writeString(out, nodeId);
    Wire.writeEnum(out, trafficClass);
  }
}

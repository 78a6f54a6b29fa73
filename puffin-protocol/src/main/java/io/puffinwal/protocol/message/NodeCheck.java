package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import java.util.List;

/**
 * What a health check needs from a node beyond its {@link NodeReport}.
 *
 * @param machineId equal for nodes that run on one kernel; empty if unknown
 * @param unavailableMetadataServers the metadata store's servers that do not serve this node
 * @param isVerifyingFiles true while the node does not know whether changed files are intact
 * @param unreadablePartitions the partitions with a vacancy in which read errors hide state that a
 *     join may need from this node: an uncommitted tail or a page of deleted logs
 */
public record NodeCheck(
    String machineId,
    boolean isMetadataStoreConnected,
    List<String> unavailableMetadataServers,
    SecurityFindings security,
    boolean isVerifyingFiles,
    List<Integer> unreadablePartitions)
    implements Message {
  static NodeCheck decode(ByteBuf in) {
    return new NodeCheck(
        Wire.readString(in),
        in.readBoolean(),
        Wire.readList(in, Wire::readString),
        SecurityFindings.decode(in),
        in.readBoolean(),
        Wire.readList(in, Wire::readVarInt));
  }

  @Override
  public MessageType getType() {
    return MessageType.NODE_CHECK;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeString(out, machineId);
    out.writeBoolean(isMetadataStoreConnected);
    Wire.writeList(
        out, unavailableMetadataServers, (server, buffer) -> Wire.writeString(buffer, server));
    security.encode(out);
    out.writeBoolean(isVerifyingFiles);
    Wire.writeList(
        out, unreadablePartitions, (partition, buffer) -> Wire.writeVarLong(buffer, partition));
  }
}

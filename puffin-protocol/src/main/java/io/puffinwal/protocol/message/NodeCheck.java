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
 */
public record NodeCheck(
    String machineId,
    boolean isMetadataStoreConnected,
    List<String> unavailableMetadataServers,
    SecurityFindings security,
    boolean isVerifyingFiles)
    implements Message {
  static NodeCheck decode(ByteBuf in) {
    return new NodeCheck(
        Wire.readString(in),
        in.readBoolean(),
        Wire.readList(in, Wire::readString),
        SecurityFindings.decode(in),
        in.readBoolean());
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
  }
}

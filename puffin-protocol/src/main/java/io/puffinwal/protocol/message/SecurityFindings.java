package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import java.util.List;

/**
 * The part of a {@link NodeCheck} about certificates, ACLs and reloaded rules.
 *
 * @param tlsFileErrors what would stop the next start of the node or of a ZooKeeper server
 * @param configFileErrors why the node keeps its previous access rules and limits
 * @param warnings expiring certificates and unprotected znodes
 */
public record SecurityFindings(
    List<String> tlsFileErrors, List<String> configFileErrors, List<String> warnings) {
  public static final SecurityFindings NONE = new SecurityFindings(List.of(), List.of(), List.of());

  static SecurityFindings decode(ByteBuf in) {
    return new SecurityFindings(
        Wire.readList(in, Wire::readString),
        Wire.readList(in, Wire::readString),
        Wire.readList(in, Wire::readString));
  }

  void encode(ByteBuf out) {
    Wire.writeList(out, tlsFileErrors, (text, buffer) -> Wire.writeString(buffer, text));
    Wire.writeList(out, configFileErrors, (text, buffer) -> Wire.writeString(buffer, text));
    Wire.writeList(out, warnings, (text, buffer) -> Wire.writeString(buffer, text));
  }
}

package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * Asks for the {@link NodeReport} of {@code nodeId}. Another node forwards the request and relays
 * the response, which distinguishes a failed node from a failed link.
 *
 * @param activeControllerId the sender if it is a working controller, as its heartbeat; else empty
 */
public record ProbeNode(String nodeId, String activeControllerId) implements Message {
  static ProbeNode decode(ByteBuf in) {
    return new ProbeNode(Wire.readString(in), Wire.readString(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.PROBE_NODE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeString(out, nodeId);
    Wire.writeString(out, activeControllerId);
  }
}

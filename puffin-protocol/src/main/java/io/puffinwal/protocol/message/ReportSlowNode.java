package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/** Tells a node that another node's acknowledgements trail the quorum's. Has no response. */
public record ReportSlowNode(String nodeId, int lagMillis) implements Message {
  static ReportSlowNode decode(ByteBuf in) {
    return new ReportSlowNode(Wire.readString(in), Wire.readVarInt(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.REPORT_SLOW_NODE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeString(out, nodeId);
    Wire.writeVarLong(out, lagMillis);
  }
}

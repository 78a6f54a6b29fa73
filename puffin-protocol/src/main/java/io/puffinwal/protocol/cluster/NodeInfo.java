package io.puffinwal.protocol.cluster;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * A registered node.
 *
 * @param address the {@code host:port} that clients and peers connect to
 * @param incarnation raised by every start; a process that sees a later value than its own stops
 * @param mode the operator's intent
 * @param condition the controller's assessment; advice for placement, never relied on for safety
 */
public record NodeInfo(
    String id, String zone, String address, long incarnation, Mode mode, Condition condition) {
  /** Whether the node should hold voters. */
  public enum Mode {
    ACTIVE,
    DRAINING
  }

  /** Whether writers should place new segments on the node. */
  public enum Condition {
    HEALTHY,
    SLOW,
    FULL,
    DOWN
  }

  static NodeInfo decode(ByteBuf in) {
    return new NodeInfo(
        Wire.readString(in),
        Wire.readString(in),
        Wire.readString(in),
        Wire.readVarLong(in),
        Wire.readEnum(in, Mode.values()),
        Wire.readEnum(in, Condition.values()));
  }

  void encode(ByteBuf out) {
    Wire.writeString(out, id);
    Wire.writeString(out, zone);
    Wire.writeString(out, address);
    Wire.writeVarLong(out, incarnation);
    Wire.writeEnum(out, mode);
    Wire.writeEnum(out, condition);
  }

  public NodeInfo withMode(Mode newMode) {
    return new NodeInfo(id, zone, address, incarnation, newMode, condition);
  }

  public NodeInfo withCondition(Condition newCondition) {
    return new NodeInfo(id, zone, address, incarnation, mode, newCondition);
  }
}

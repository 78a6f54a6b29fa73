package io.puffinwal.protocol.cluster;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;
import io.soabase.recordbuilder.core.RecordBuilder;

/**
 * A registered node.
 *
 * @param address the {@code host:port} that clients and peers connect to
 * @param incarnation raised by every start; a process that sees a later value than its own stops
 * @param minDiskIncarnation a used data directory with an earlier last start may hold the only copy
 *     of records that an operator has given up. The node keeps a copy before it uses one (R22)
 * @param mode the operator's intent
 * @param condition the controller's assessment; advice for placement, never relied on for safety
 * @param release the software of the last start
 */
@RecordBuilder
public record NodeInfo(
    String id,
    String zone,
    String address,
    long incarnation,
    long minDiskIncarnation,
    Mode mode,
    Condition condition,
    Release release)
    implements NodeInfoBuilder.With {
  /** Creates a node that may use any data directory. */
  public NodeInfo(
      String id, String zone, String address, long incarnation, Mode mode, Condition condition) {
    this(id, zone, address, incarnation, 0, mode, condition, Release.UNKNOWN);
  }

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

  static NodeInfo decode(ByteBuf in, int formatVersion) {
    return new NodeInfo(
        Wire.readString(in),
        Wire.readString(in),
        Wire.readString(in),
        Wire.readVarLong(in),
        formatVersion < 3 ? 0 : Wire.readVarLong(in),
        Wire.readEnum(in, Mode.values()),
        Wire.readEnum(in, Condition.values()),
        formatVersion < 3 ? Release.UNKNOWN : Release.decode(in));
  }

  void encode(ByteBuf out) {
    Wire.writeString(out, id);
    Wire.writeString(out, zone);
    Wire.writeString(out, address);
    Wire.writeVarLong(out, incarnation);
    Wire.writeVarLong(out, minDiskIncarnation);
    Wire.writeEnum(out, mode);
    Wire.writeEnum(out, condition);
    release.encode(out);
  }

  public NodeInfo withIncarnation(long newIncarnation, String newAddress) {
    return withIncarnation(newIncarnation).withAddress(newAddress);
  }

  /**
   * Returns true from {@code trust-disks}, or from the node's registration in a running cluster,
   * until its next start. No process of the node uses a state in which this is true.
   */
  public boolean isGivenUp() {
    return minDiskIncarnation > incarnation;
  }

  public NodeInfo raiseMinDiskIncarnation(long newMinimum) {
    return withMinDiskIncarnation(Math.max(minDiskIncarnation, newMinimum));
  }
}

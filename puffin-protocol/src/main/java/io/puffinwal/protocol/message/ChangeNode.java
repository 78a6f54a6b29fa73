package io.puffinwal.protocol.message;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.Wire;

/**
 * An operator's change of a node's registration. Idempotent. Answered by a {@link
 * ClusterStateResponse} that includes the change, or by a {@link Failure}.
 *
 * @param zone used only by {@link Operation#ADD}, like {@code address}; otherwise empty
 */
public record ChangeNode(Operation operation, String nodeId, String zone, String address)
    implements Message {
  /** The kind of change. */
  public enum Operation {
    ADD,
    DRAIN,
    UNDRAIN,
    REMOVE
  }

  /** Returns a change of a registered node. */
  public static ChangeNode of(Operation operation, String nodeId) {
    return new ChangeNode(operation, nodeId, "", "");
  }

  static ChangeNode decode(ByteBuf in) {
    return new ChangeNode(
        Wire.readEnum(in, Operation.values()),
        Wire.readString(in),
        Wire.readString(in),
        Wire.readString(in));
  }

  @Override
  public MessageType getType() {
    return MessageType.CHANGE_NODE;
  }

  @Override
  public void encode(ByteBuf out) {
    Wire.writeEnum(out, operation);
    Wire.writeString(out, nodeId);
    Wire.writeString(out, zone);
    Wire.writeString(out, address);
  }
}

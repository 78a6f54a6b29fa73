package io.puffinwal.protocol.message;

/**
 * An operator's change of a node's registration. Idempotent. Answered by a {@link
 * ClusterStateResponse} that includes the change, or by a {@link Failure}.
 *
 * @param zone used only by {@link Operation#ADD}, like {@code address}; otherwise empty
 */
public record ChangeNode(
    @Field(1) Operation operation,
    @Field(2) String nodeId,
    @Field(3) String zone,
    @Field(4) String address)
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
}

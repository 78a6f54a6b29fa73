package io.puffinwal.protocol.message;

/**
 * Asks for the changes of the confirmed cluster state (R23) after {@code baseVersion}. Answered by
 * a {@link ClusterDelta}, or by a {@link ClusterStateResponse} if no delta from that version
 * exists.
 */
public record GetClusterDelta(@Field(1) long baseVersion) implements Message {
  /** The request of a client that has no state yet. It is never answered by a delta. */
  public static final GetClusterDelta WHOLE_STATE = new GetClusterDelta(0);
}

package io.puffinwal.protocol.message;

import org.jspecify.annotations.Nullable;

/**
 * Asks for the {@link NodeReport} of {@code nodeId}. Another node forwards the request and relays
 * the response, which distinguishes a failed node from a failed link.
 *
 * @param activeControllerId the sender if it is a working controller, as its heartbeat; else empty
 * @param joinRead a request that is forwarded instead, for a joiner whose link to {@code nodeId} is
 *     down. A node of release 0.3.0 ignores it and relays the report, which the joiner rejects
 * @param tailRead the same for a read of an uncommitted tail
 */
public record ProbeNode(
    @Field(1) String nodeId,
    @Field(2) String activeControllerId,
    @Field(3) @Nullable JoinRead joinRead,
    @Field(4) @Nullable Read tailRead)
    implements Message {
  public ProbeNode(String nodeId, String activeControllerId) {
    this(nodeId, activeControllerId, null, null);
  }

  public static ProbeNode wrapRequest(String nodeId, JoinRead request) {
    return new ProbeNode(nodeId, "", request, null);
  }

  public static ProbeNode wrapRequest(String nodeId, Read request) {
    return new ProbeNode(nodeId, "", null, request);
  }

  /** Returns the wrapped request, or null for a probe. */
  public @Nullable Message findRequest() {
    return joinRead != null ? joinRead : tailRead;
  }
}

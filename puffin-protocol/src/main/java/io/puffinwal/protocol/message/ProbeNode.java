package io.puffinwal.protocol.message;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the {@link NodeReport} of {@code nodeId}. Another node forwards the request and relays
 * the response, which distinguishes a failed node from a failed link.
 *
 * @param activeControllerId the sender if it is a working controller, as its heartbeat; else empty
 * @param joinRead a request that is forwarded instead, for a joiner whose link to {@code nodeId} is
 *     down
 * @param tailRead the same for a read of an uncommitted tail
 * @param statusRequest the same for the query of a voter's tombstone generation
 * @param digestRequest the same for a comparison of digests
 * @param synchronizeRequest the same for the states of differing replicas
 */
public record ProbeNode(
    @Field(1) String nodeId,
    @Field(2) String activeControllerId,
    @Field(3) @Nullable JoinRead joinRead,
    @Field(4) @Nullable Read tailRead,
    @Field(5) @Nullable GetStatus statusRequest,
    @Field(6) @Nullable CompareDigests digestRequest,
    @Field(7) @Nullable Synchronize synchronizeRequest)
    implements Message {
  public ProbeNode(String nodeId, String activeControllerId) {
    this(nodeId, activeControllerId, null, null, null, null, null);
  }

  /** Throws {@link IllegalArgumentException} if no field has the type of {@code request}. */
  public static ProbeNode wrapRequest(String nodeId, Message request) {
    var probe =
        new ProbeNode(
            nodeId,
            "",
            request instanceof JoinRead read ? read : null,
            request instanceof Read read ? read : null,
            request instanceof GetStatus status ? status : null,
            request instanceof CompareDigests digests ? digests : null,
            request instanceof Synchronize states ? states : null);
    if (probe.findRequest() == null) {
      throw new IllegalArgumentException("Request cannot be forwarded: type=" + request.getType());
    }
    return probe;
  }

  /** Returns the wrapped request, or null for a probe. */
  public @Nullable Message findRequest() {
    return Stream.<@Nullable Message>of(
            joinRead, tailRead, statusRequest, digestRequest, synchronizeRequest)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}

package io.puffinwal.protocol.message;

/**
 * Asks for the {@link NodeReport} of {@code nodeId}. Another node forwards the request and relays
 * the response, which distinguishes a failed node from a failed link.
 *
 * @param activeControllerId the sender if it is a working controller, as its heartbeat; else empty
 */
public record ProbeNode(@Field(1) String nodeId, @Field(2) String activeControllerId)
    implements Message {}

package io.puffinwal.protocol.message;

/**
 * Answers a {@link Forward} whose target the forwarder cannot reach. The target may or may not have
 * executed the request.
 */
public record ForwardFailure(@Field(1) String description) implements Message {}

package io.puffinwal.protocol.message;

/**
 * Asks a node to verify its disk now. It answers with a {@link NodeCheck} only if that succeeds.
 */
public record CheckNode() implements Message {}

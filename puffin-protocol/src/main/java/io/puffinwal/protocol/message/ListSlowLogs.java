package io.puffinwal.protocol.message;

/**
 * Asks a node for the slowest logs of the writers that append to it. The node passes it on to them
 * with request id 0. Both answer with {@link SlowLogs}.
 */
public record ListSlowLogs() implements Message {}

package io.puffinwal.protocol.message;

/** Asks for a {@link StateNotice} as proof that the node is responsive. */
public record Ping() implements Message {}

package io.puffinwal.protocol.message;

/** Asks for a {@link NodeReport}. */
public record GetNodeReport() implements Message {}

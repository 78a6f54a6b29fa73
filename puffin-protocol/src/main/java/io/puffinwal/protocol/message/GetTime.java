package io.puffinwal.protocol.message;

/** R28: asks for a {@link NodeTime}. Sent from feature level 6 on, on any kind of connection. */
public record GetTime() implements Message {}

package io.puffinwal.protocol.message;

/** Ends the subscription or read with this request id. It has no response. */
public record Cancel() implements Message {}

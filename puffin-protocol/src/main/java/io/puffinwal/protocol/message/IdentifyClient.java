package io.puffinwal.protocol.message;

/** Names the release of the client library that opened this connection. It has no response. */
public record IdentifyClient(@Field(1) String version) implements Message {}

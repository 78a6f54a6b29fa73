package io.puffinwal.protocol.message;

/** States that a node opened this connection, so clients cannot displace it. It has no response. */
public record IdentifyPeer() implements Message {}

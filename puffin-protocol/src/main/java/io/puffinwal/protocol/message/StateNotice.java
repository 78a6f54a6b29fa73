package io.puffinwal.protocol.message;

/**
 * Names the version of a node's confirmed cluster state (R23), or 0 if it has none. Also sent
 * unasked after the handshake, and on append connections whenever it changes.
 */
public record StateNotice(@Field(1) long version) implements Message {}

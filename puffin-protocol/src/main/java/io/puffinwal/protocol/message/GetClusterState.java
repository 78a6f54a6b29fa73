package io.puffinwal.protocol.message;

/**
 * Asks for a {@link ClusterStateResponse}, which may be unconfirmed and must not count votes (R23).
 */
public record GetClusterState() implements Message {}

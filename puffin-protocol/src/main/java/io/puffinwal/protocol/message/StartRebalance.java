package io.puffinwal.protocol.message;

/**
 * Tells the controller to move partitions to recovered nodes without the usual delay. Answered by a
 * {@link ClusterStateResponse}.
 */
public record StartRebalance() implements Message {}

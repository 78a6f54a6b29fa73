package io.puffinwal.protocol.message;

/**
 * An operator's request to raise the cluster's feature level. Idempotent. Answered by a {@link
 * ClusterStateResponse} that includes the change, or by a {@link Failure}.
 */
public record RaiseFeatureLevel(@Field(1) int featureLevel) implements Message {}

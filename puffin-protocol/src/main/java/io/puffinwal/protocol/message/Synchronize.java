package io.puffinwal.protocol.message;

import java.util.List;

/**
 * R19: tells a voter the commit positions, trim indexes and tombstones of some replicas. Answered
 * by {@link SynchronizeResponse} once they are durable.
 *
 * @param tombstoneGeneration the greatest tombstone generation that the sender knows
 */
public record Synchronize(
    @Field(1) int partition,
    @Field(2) long tombstoneGeneration,
    @Field(3) List<ReplicaSummary> replicas)
    implements Message {}

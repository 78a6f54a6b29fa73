package io.puffinwal.protocol.message;

/**
 * Replaces the append load that this connection has declared to the node, which lasts until the
 * connection closes. Answered by {@link NodeLoad}. Advice for placement; safety never depends on
 * it.
 *
 * @param kibPerSecond the writer's append rate to this node; 0 withdraws it, or only asks
 * @param partition the partition that the writer appends to
 */
public record DeclareLoad(@Field(1) int kibPerSecond, @Field(2) int partition) implements Message {}

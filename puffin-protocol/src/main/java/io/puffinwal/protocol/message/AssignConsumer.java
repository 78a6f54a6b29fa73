package io.puffinwal.protocol.message;

/**
 * An operator's request to make {@code principal} the owner of the consumer {@code name}.
 * Idempotent. Answered by a {@link ClusterStateResponse} that includes the change, or by a {@link
 * Failure}.
 */
public record AssignConsumer(@Field(1) String name, @Field(2) String principal)
    implements Message {}

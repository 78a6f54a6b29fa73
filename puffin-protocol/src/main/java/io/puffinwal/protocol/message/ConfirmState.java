package io.puffinwal.protocol.message;

/**
 * R23: asks a peer for a {@link StateNotice} once its disk holds the cluster state that {@code
 * writerId} wrote as {@code version}, or a descendant. A node of another history refuses.
 *
 * @param holderNodeId the sender, from which the peer can fetch that state
 */
public record ConfirmState(
    @Field(1) long version,
    @Field(value = 2, isFixed = true) long writerId,
    @Field(3) String holderNodeId)
    implements Message {}

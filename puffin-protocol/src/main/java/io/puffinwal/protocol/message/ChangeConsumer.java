package io.puffinwal.protocol.message;

import io.puffinwal.protocol.cluster.ConsumerRegistry;

/**
 * R26: changes one registration. Answered by a {@link StateNotice} with the version of a state that
 * includes the change, or by a {@link Failure}. A request that arrives late has no effect.
 *
 * @param stateVersion the version of the sender's state, which the node must have reached
 * @param consumerId the id in that state, or a random one for a new registration
 * @param revision the revision in that state, to which alone a drop applies
 * @param lastDroppedId see {@link ConsumerRegistry#getLastDroppedId}. No consumer is registered
 *     after a drop that the sender has not seen
 */
public record ChangeConsumer(
    @Field(1) Operation operation,
    @Field(2) long stateVersion,
    @Field(3) long consumerId,
    @Field(4) long revision,
    @Field(5) String name,
    @Field(6) String logPrefix,
    @Field(7) long lastDroppedId)
    implements Message {
  /** The kind of change. */
  public enum Operation {
    /** Registers the consumer if necessary, sets its principal, and cancels a started drop. */
    OPEN,
    START_DROP,
    FINISH_DROP
  }
}

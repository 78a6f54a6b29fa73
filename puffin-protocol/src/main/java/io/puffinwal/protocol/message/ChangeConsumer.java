package io.puffinwal.protocol.message;

import io.puffinwal.protocol.cluster.ConsumerFlags;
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
 * @param includesInternalLogs with {@code isExemptFromCap}, the {@link ConsumerFlags} that an open
 *     adds
 */
public record ChangeConsumer(
    @Field(1) Operation operation,
    @Field(2) long stateVersion,
    @Field(3) long consumerId,
    @Field(4) long revision,
    @Field(5) String name,
    @Field(6) String logPrefix,
    @Field(7) long lastDroppedId,
    @Field(80) boolean includesInternalLogs,
    @Field(81) boolean isExemptFromCap)
    implements Message {
  /** Creates a request that adds no flag. */
  public ChangeConsumer(
      Operation operation,
      long stateVersion,
      long consumerId,
      long revision,
      String name,
      String logPrefix,
      long lastDroppedId) {
    this(
        operation,
        stateVersion,
        consumerId,
        revision,
        name,
        logPrefix,
        lastDroppedId,
        false,
        false);
  }

  public ConsumerFlags getFlags() {
    return new ConsumerFlags(includesInternalLogs, isExemptFromCap);
  }

  /** The kind of change. */
  public enum Operation {
    /** Registers the consumer if necessary, sets its principal, and cancels a started drop. */
    OPEN,
    START_DROP,
    FINISH_DROP
  }
}

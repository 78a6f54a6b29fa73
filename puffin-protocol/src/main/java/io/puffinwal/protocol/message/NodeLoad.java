package io.puffinwal.protocol.message;

/**
 * Answers {@link DeclareLoad}.
 *
 * @param otherKibPerSecond the sum of the loads that all other connections have declared
 * @param livePercent the retained records' share of the node's capacity
 * @param isFull whether the node refuses new records
 * @param maxKibPerSecond a sum of declared loads above which the node's writers have recently been
 *     delayed, or {@link #NO_LIMIT}. A node of release 0.4.0 sends an estimate from its CPU time
 * @param queueDelayMicros the wait for the node's event loop that has recurred in the last seconds,
 *     for example because its host withholds CPU time. It is 0 below feature level 6
 * @param peakQueueDelayMicros the greatest such wait of the last 15 to 30 s, which needs to have
 *     recurred only half as often
 */
public record NodeLoad(
    @Field(1) long otherKibPerSecond,
    @Field(2) int livePercent,
    @Field(3) boolean isFull,
    @Field(4) long maxKibPerSecond,
    @Field(87) long queueDelayMicros,
    @Field(88) long peakQueueDelayMicros)
    implements Message {
  /** Exceeds any load, and leaves room for arithmetic. */
  public static final long NO_LIMIT = 1L << 48;
}

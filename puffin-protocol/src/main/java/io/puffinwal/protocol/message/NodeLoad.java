package io.puffinwal.protocol.message;

/**
 * Answers {@link DeclareLoad}.
 *
 * @param otherKibPerSecond the sum of the loads that all other connections have declared
 * @param livePercent the retained records' share of the node's capacity
 * @param isFull whether the node refuses new records
 * @param maxKibPerSecond the estimated sum of declared loads that leaves the node's event loop
 *     enough idle time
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
  /**
   * The share of the event loop at {@code maxKibPerSecond}. The rest absorbs bursts and replays.
   */
  public static final double MAX_UTILIZATION = 0.7;
}

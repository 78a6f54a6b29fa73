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
 * @param meanQueueDelayMicros the mean of the last seconds' longest waits per 100 ms, which grows
 *     with the rate of pauses too. This and the following fields are unset below feature level 7
 * @param peakMeanQueueDelayMicros the greatest such mean of the last 15 to 30 s
 * @param loopLimitKibPerSecond a sum of declared loads from which a further writer may saturate the
 *     node's event loop, or 0 if the loop is mostly idle
 * @param hasLostWriters whether most of the node's writers have recently left it for a delay
 * @param wasLeftForDelay whether any writer has, which may have ended its pauses
 */
public record NodeLoad(
    @Field(1) long otherKibPerSecond,
    @Field(2) int livePercent,
    @Field(3) boolean isFull,
    @Field(4) long maxKibPerSecond,
    @Field(87) long queueDelayMicros,
    @Field(88) long peakQueueDelayMicros,
    @Field(89) long meanQueueDelayMicros,
    @Field(90) long peakMeanQueueDelayMicros,
    @Field(91) long loopLimitKibPerSecond,
    @Field(92) boolean hasLostWriters,
    @Field(93) boolean wasLeftForDelay)
    implements Message {
  /** Exceeds any load, and leaves room for arithmetic. */
  public static final long NO_LIMIT = 1L << 48;

  /** Creates a response without the fields of feature level 7. */
  public NodeLoad(
      long otherKibPerSecond,
      int livePercent,
      boolean isFull,
      long maxKibPerSecond,
      long queueDelayMicros,
      long peakQueueDelayMicros) {
    this(
        otherKibPerSecond,
        livePercent,
        isFull,
        maxKibPerSecond,
        queueDelayMicros,
        peakQueueDelayMicros,
        0,
        0,
        0,
        /* hasLostWriters= */ false,
        /* wasLeftForDelay= */ false);
  }
}

package io.puffinwal.protocol.message;

import io.puffinwal.protocol.Position;
import org.jspecify.annotations.Nullable;

/**
 * A replica's durable state after an {@link Append}. {@code acknowledged} (R5) is valid with every
 * result; it is zero if the node did not look at the replica.
 *
 * @param hasSubscribers whether a reader waits at this replica for the commit position
 * @param exceededLimitBytes with {@link Result#FULL} or {@code isFull}, the limit on the log's
 *     retained bytes if that is the cause; otherwise 0
 * @param isFull whether the node lacks the space for this segment's live records, whatever the
 *     result. A relay for a reader succeeds nevertheless
 * @param exceededQuota like {@code exceededLimitBytes}, if a quota is the cause
 */
public record AppendResponse(
    @Field(1) Result result,
    @Field(2) long memberId,
    @Field(3) long generation,
    @Field(4) long promisedEpoch,
    @Field(5) Position acknowledged,
    @Field(6) boolean hasSubscribers,
    @Field(7) long exceededLimitBytes,
    @Field(8) boolean isFull,
    @Field(73) @Nullable ExceededQuota exceededQuota)
    implements Message {
  /** Creates a response that names no limit. */
  public AppendResponse(
      Result result,
      long memberId,
      long generation,
      long promisedEpoch,
      Position acknowledged,
      boolean hasSubscribers) {
    this(result, memberId, generation, promisedEpoch, acknowledged, hasSubscribers, 0, false, null);
  }
}

package io.puffinwal.protocol.message;

import java.util.List;

/**
 * R13: an operator's request to mark the cluster as restored, from feature level 6 on. Idempotent.
 * Answered by a {@link ClusterStateResponse} that includes the change, or by a {@link Failure}.
 *
 * @param expiredConsumers R26: those of the source. Each is registered as expired unless its name
 *     is in use, so that its next open fails instead of skipping records
 */
public record StartRestore(@Field(1) List<ExpiredConsumer> expiredConsumers) implements Message {
  /** A registration, where {@code principal} is empty if it has no owner. */
  public record ExpiredConsumer(
      @Field(1) String name, @Field(2) String logPrefix, @Field(3) String principal) {}

  /** Explains why a cluster at {@code featureLevel}, which is below 6, refuses this request. */
  public static String describeLevelRefusal(int featureLevel) {
    return "A restore needs feature level 6: featureLevel=%d. Run 'puffin cluster raise-level', then repeat it."
        .formatted(featureLevel);
  }
}

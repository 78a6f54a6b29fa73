package io.puffinwal.protocol.message;

import io.puffinwal.protocol.text.Units;

/**
 * The limit of a quota for which a node refuses a write.
 *
 * @param limit a percentage of the node's capacity, a number of logs or bytes per second
 */
public record ExceededQuota(
    @Field(1) String logPrefix, @Field(2) Resource resource, @Field(3) long limit) {
  /** What a quota limits. */
  public enum Resource {
    SPACE,
    LOG_COUNT,
    RATE
  }

  /** Returns the configured key and value, followed by the corrective action. */
  public String describeLimit() {
    return switch (resource) {
      case SPACE ->
          "maxSpaceShare=%d%%. Truncate logs under that prefix, advance or drop a consumer that holds their records, or raise the quota."
              .formatted(limit);
      case LOG_COUNT ->
          "maxLogsPerNode=%d. Delete logs under that prefix, or raise the quota.".formatted(limit);
      case RATE ->
          "maxBytesPerSecondPerNode=%s. Wait for capacity, or raise the quota."
              .formatted(Units.formatByteSize(limit));
    };
  }
}

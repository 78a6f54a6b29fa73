package io.puffinwal.gateway;

/**
 * The limits that all callers of one gateway share.
 *
 * @param maxStreamCount the open {@code Write}, {@code ReadRecords} and {@code Consume} calls
 * @param maxWriterCount the writers that are open or being opened
 * @param maxQueuedBytes the cost of the appends that wait until the client accepts them
 */
public record GatewayLimits(int maxStreamCount, int maxWriterCount, int maxQueuedBytes) {
  public static final GatewayLimits DEFAULTS =
      new GatewayLimits(
          1024, 100_000, (int) Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8));

  public GatewayLimits {
    if (maxStreamCount < 1 || maxWriterCount < 1 || maxQueuedBytes < 1) {
      throw new IllegalArgumentException(
          "Limits must be positive: maxStreamCount=%d maxWriterCount=%d maxQueuedBytes=%d"
              .formatted(maxStreamCount, maxWriterCount, maxQueuedBytes));
    }
  }
}

package io.puffinwal.gateway;

import io.puffinwal.client.PuffinClientBuilder;

/**
 * The limits that all callers of one gateway share.
 *
 * @param maxStreamCount the streaming calls, except for those of the next two limits
 * @param maxReadCount the {@code ReadRecords} calls
 * @param maxConsumerCount the {@code Consume} calls
 * @param maxWriterCount the writers that are open or being opened
 * @param maxMemoryBytes the pending appends, the partial requests and the unsent responses
 */
public record GatewayLimits(
    int maxConnectionCount,
    int maxStreamCount,
    int maxReadCount,
    int maxConsumerCount,
    int maxWriterCount,
    long maxMemoryBytes) {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A page has at most a quarter of this size, or one batch. */
  private static final int READ_AHEAD_BYTES = 512 << 10;

  /** A read's next page while the client assembles it, which may end with the largest batch. */
  private static final long READ_BYTES = 3 << 20;

  /** The client's buffer for a consumer, and as much that the gateway has polled from it. */
  private static final long CONSUMER_BYTES = 2 * 32L * READ_AHEAD_BYTES;

  /** Twice the measured size of an idle writer, in the client and the gateway together. */
  private static final long WRITER_BYTES = 4 << 10;

  /**
   * The reads, the consumers, the writers and {@code maxMemoryBytes} get at most a quarter of the
   * heap each.
   */
  public static final GatewayLimits DEFAULTS =
      new GatewayLimits(
          1024,
          1024,
          Math.clamp(HEAP_BYTES / 4 / READ_BYTES, 1, 16_384),
          Math.clamp(HEAP_BYTES / 4 / CONSUMER_BYTES, 1, 1024),
          Math.clamp(HEAP_BYTES / 4 / WRITER_BYTES, 1, 100_000),
          Math.min(HEAP_BYTES / 4, 1 << 30));

  public GatewayLimits {
    checkPositive("maxConnectionCount", maxConnectionCount);
    checkPositive("maxStreamCount", maxStreamCount);
    checkPositive("maxReadCount", maxReadCount);
    checkPositive("maxConsumerCount", maxConsumerCount);
    checkPositive("maxWriterCount", maxWriterCount);
    checkPositive("maxMemoryBytes", maxMemoryBytes);
  }

  /**
   * Applies the settings that a gateway's client needs. Its limit on pending appends would make one
   * caller wait for another, so each of its 4 I/O threads gets twice {@code maxMemoryBytes}.
   */
  public PuffinClientBuilder configureClient(PuffinClientBuilder builder) {
    return builder
        .setReadAheadBytes(READ_AHEAD_BYTES)
        .setMaxPendingBytes(Math.clamp(maxMemoryBytes, 1 << 20, 1L << 56) * 8);
  }

  private static void checkPositive(String name, long value) {
    if (value < 1) {
      throw new IllegalArgumentException("%s must be positive: value=%d".formatted(name, value));
    }
  }
}

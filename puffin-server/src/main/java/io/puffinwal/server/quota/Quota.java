package io.puffinwal.server.quota;

/**
 * What the logs under one prefix may use together on each node. A log belongs to the quota with the
 * longest matching prefix. A limit of 0 is absent.
 *
 * @param maxSpacePercent their retained bytes, as a percentage of the node's capacity
 * @param maxLogCount the logs, without deleted ones, whose metadata log the node stores
 * @param maxBytesPerSecond the rate of their appends, which may be exceeded by one second's bytes
 */
public record Quota(
    String logPrefix, int maxSpacePercent, long maxLogCount, long maxBytesPerSecond) {
  /** Bounds the series of the metrics, and the search for a new replica's quota. */
  public static final int MAX_COUNT = 256;
}

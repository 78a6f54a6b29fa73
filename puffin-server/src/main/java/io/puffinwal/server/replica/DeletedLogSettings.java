package io.puffinwal.server.replica;

import java.time.Duration;

/**
 * The sizes of a {@link DeletedLogTable}. Only simulations change them.
 *
 * @param batchLogCount the deleted logs that a partition collects in memory before it evicts them
 * @param evictionDelay how long a voter keeps a batch, so that it can send the states to its peers
 * @param pageBytes the size above which a page is split
 * @param cacheBytes the total size of the pages in memory; the last one used always stays
 */
public record DeletedLogSettings(
    int batchLogCount, Duration evictionDelay, int pageBytes, int cacheBytes) {
  public static final DeletedLogSettings DEFAULT =
      new DeletedLogSettings(32, Duration.ofSeconds(3), 32 << 10, 4 << 20);
}

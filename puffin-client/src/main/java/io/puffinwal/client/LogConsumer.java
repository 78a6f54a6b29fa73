package io.puffinwal.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Follows every log under a prefix, including logs that are created later. Never fences.
 * Thread-safe.
 *
 * <pre>{@code
 * try (LogConsumer consumer = client.openConsumer("warehouse", "ledger/").join()) {
 *   while (true) {
 *     List<LogPage> pages = consumer.pollPages(Duration.ofSeconds(1)).join();
 *     warehouse.insertPages(pages);
 *     consumer.commitPages(pages);
 *   }
 * }
 * }</pre>
 *
 * <p>A record stays readable for a registered consumer until that has committed it, even if the
 * log's owner truncates it. Each log's records arrive in order. The next open delivers the
 * uncommitted ones again, so deduplicate by log name and sequence. Stop if a repeated record's
 * payload differs from your copy: an operator has then given up that history. Its epoch may differ,
 * because a restore changes that.
 *
 * <p>The consumer may skip records only if their truncation or deletion was requested before its
 * first open returned, or another instance with its name has committed them.
 */
public interface LogConsumer extends AutoCloseable {
  /** Returns the consumer's name and log prefix. */
  ConsumerInfo getInfo();

  /**
   * Returns all buffered pages as soon as there is one, or an empty list after {@code maxWait}. An
   * outage only delays records. While the buffer is full, the consumer reads nothing further.
   *
   * @return the pages; fails with {@link IllegalStateException} while an earlier poll is pending.
   *     After {@link ConsumerNotFoundException}, {@link RequestRefusedException} or {@link
   *     ClosedException}, the consumer has stopped
   * @throws IllegalArgumentException if {@code maxWait} is negative or exceeds one day
   */
  default CompletableFuture<List<LogPage>> pollPages(Duration maxWait) {
    return pollPages(maxWait, Long.MAX_VALUE);
  }

  /**
   * Like {@link #pollPages(Duration)}, and leaves what exceeds {@code maxBytes} in the buffer. Each
   * page and each record counts 64 bytes besides the payloads. A larger batch is returned alone.
   *
   * @throws IllegalArgumentException also if {@code maxBytes} is not positive
   */
  CompletableFuture<List<LogPage>> pollPages(Duration maxWait, long maxBytes);

  /**
   * Moves the cursor of each page's log past the page's last record, and so past all earlier
   * records of that log. A cursor never moves back. Calls may overlap, and share their writes, for
   * which they wait up to 1 s.
   *
   * @param pages pages that any instance has returned, or prefixes of them. Of a prefix that ends
   *     inside a batch, only the preceding batches count. One beyond its log's end fails the future
   *     with {@link IllegalArgumentException}
   * @return a future that completes when the cursors are on disk in a majority of zones. After a
   *     failure, each may or may not move; after an {@link UnavailableException}, the consumer
   *     keeps trying
   */
  CompletableFuture<Void> commitPages(List<LogPage> pages);

  /**
   * Stops reading, fails a pending poll, and finishes the pending commits. It waits until they have
   * completed or timed out, unless it is called on an I/O thread. The consumer stays registered,
   * and so retains records.
   */
  @Override
  void close();
}

package io.puffinwal.client.internal.cluster;

import io.puffinwal.protocol.message.Read;
import java.time.Duration;

/**
 * Delay-based congestion control for a client's page reads. Pages share links and nodes with its
 * appends, and no scheduler reaches the queues in the network. The window of bytes in flight
 * therefore grows only while commits are not delayed (journal/hedging.md). Thread-safe.
 */
public final class ReadWindow {
  static final int MIN_BYTES = 256 << 10;

  /** The tolerated excess of the smoothed commit latency over its minimum. */
  private static final long TARGET_DELAY_NANOS = Duration.ofMillis(3).toNanos();

  /** Commits and pages of this age say nothing about the current load. */
  private static final long IDLE_NANOS = Duration.ofSeconds(1).toNanos();

  private long windowBytes = MIN_BYTES;
  private long baseLatencyNanos;
  private long smoothedLatencyNanos;
  private long commitExpiryNanos = Long.MIN_VALUE;
  private long pageExpiryNanos = Long.MIN_VALUE;

  /** Records the time from sending a frame to its commit. */
  public synchronized void recordCommit(long latencyNanos, long nowNanos) {
    if (nowNanos > commitExpiryNanos) {
      baseLatencyNanos = latencyNanos;
      smoothedLatencyNanos = latencyNanos;
    } else {
      // The minimum rises by 1 ms a second, so it follows a lasting change of the path.
      long elapsedNanos = nowNanos + IDLE_NANOS - commitExpiryNanos;
      baseLatencyNanos = Math.min(latencyNanos, baseLatencyNanos + elapsedNanos / 1000);
      smoothedLatencyNanos += (latencyNanos - smoothedLatencyNanos) / 8;
    }
    commitExpiryNanos = nowNanos + IDLE_NANOS;
  }

  /** In each round trip, halves the window or adds an eighth. */
  public synchronized void recordPage(int sizeBytes, long nowNanos) {
    boolean isDelayed = smoothedLatencyNanos - baseLatencyNanos > TARGET_DELAY_NANOS;
    long newBytes = getRecentBytes(nowNanos) + (isDelayed ? -sizeBytes / 2 : sizeBytes / 8);
    windowBytes = Math.max(MIN_BYTES, Math.min(Read.WINDOW_BYTES, newBytes));
    pageExpiryNanos = nowNanos + IDLE_NANOS;
  }

  /** Returns the greatest window if the client does not append. */
  public synchronized int getWindowBytes(long nowNanos) {
    return nowNanos > commitExpiryNanos ? Read.WINDOW_BYTES : (int) getRecentBytes(nowNanos);
  }

  private long getRecentBytes(long nowNanos) {
    return nowNanos > pageExpiryNanos ? MIN_BYTES : windowBytes;
  }
}

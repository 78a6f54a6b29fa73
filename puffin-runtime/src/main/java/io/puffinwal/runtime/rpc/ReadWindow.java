package io.puffinwal.runtime.rpc;

import io.puffinwal.protocol.message.Read;
import java.time.Duration;

/**
 * Congestion control for a client's page reads and a node's repair. Pages share links with appends,
 * and no scheduler reaches the queues in the network. Pages beyond the bandwidth-delay product form
 * a standing queue, which delays every commit, whereas jitter and pauses delay only some. The
 * window therefore follows the least commit latency of each interval (journal/read-window.md).
 * Thread-safe.
 */
public final class ReadWindow {
  public static final int DEFAULT_MIN_BYTES = 256 << 10;

  /** The tolerated standing queue. */
  private static final long TARGET_DELAY_NANOS = Duration.ofMillis(3).toNanos();

  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  /**
   * The tolerated delay of a client that has a consumer and rarely commits, as a group's heartbeats
   * do. The least latency of one or two commits filters no jitter, and a consumer that is held at
   * the least window never catches up (journal/consumer-catch-up.md).
   */
  private static final long SPARSE_TARGET_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private final int minBytes;
  private int windowBytes;

  /** The usual least latency of an interval in which pages form no queue. */
  private long baseLatencyNanos;

  /** The least base latency since the client began to append. */
  private long minBaseLatencyNanos;

  private long intervalEndNanos = Long.MIN_VALUE;
  private long intervalLatencyNanos;
  private long intervalPageBytes;
  private long lastCommitNanos;
  private long meanCommitGapNanos;
  private int consumerCount;

  /** The window never falls below {@code minBytes}, whatever the latency. */
  public ReadWindow(int minBytes) {
    this.minBytes = minBytes;
    windowBytes = minBytes;
  }

  /** Records the time from sending a frame to its commit, or the round trip of a node's ping. */
  public synchronized void recordCommit(long latencyNanos, long nowNanos) {
    long gapNanos = hasRecentCommit(nowNanos) ? nowNanos - lastCommitNanos : MIN_INTERVAL_NANOS;
    meanCommitGapNanos += (gapNanos - meanCommitGapNanos) / 16;
    lastCommitNanos = nowNanos;
    if (!hasRecentCommit(nowNanos)) {
      baseLatencyNanos = latencyNanos;
      minBaseLatencyNanos = latencyNanos;
      windowBytes = minBytes;
    } else if (nowNanos >= intervalEndNanos) {
      adjustWindow();
    } else {
      intervalLatencyNanos = Math.min(intervalLatencyNanos, latencyNanos);
      return;
    }
    // A new window reaches the commit latency only after the round trips of a page and a frame.
    intervalEndNanos = nowNanos + Math.max(MIN_INTERVAL_NANOS, 3 * baseLatencyNanos);
    intervalLatencyNanos = latencyNanos;
    intervalPageBytes = 0;
  }

  public synchronized void addConsumer() {
    consumerCount++;
  }

  public synchronized void removeConsumer() {
    consumerCount--;
  }

  public synchronized void recordPage(int sizeBytes) {
    intervalPageBytes += sizeBytes;
  }

  /** Returns the greatest window if the client does not append. */
  public synchronized int getWindowBytes(long nowNanos) {
    return hasRecentCommit(nowNanos) ? windowBytes : Read.WINDOW_BYTES;
  }

  /** Returns true if a latency was recorded in about the last second. */
  public synchronized boolean hasRecentCommit(long nowNanos) {
    return nowNanos < intervalEndNanos + 50 * MIN_INTERVAL_NANOS;
  }

  /**
   * An unused window shrinks, because nothing shows that the path could carry it. It does so
   * slowly, since a page from a disk can take several intervals.
   */
  private void adjustWindow() {
    long delayNanos = intervalLatencyNanos - baseLatencyNanos;
    // A delay that persists at the least window has another cause.
    if (delayNanos < 0 || windowBytes == minBytes) {
      baseLatencyNanos += delayNanos / 8;
    }
    minBaseLatencyNanos = Math.min(minBaseLatencyNanos, baseLatencyNanos);
    if (windowBytes > minBytes) {
      // Pages may have replaced that cause by now, so a much higher base has to be measured again.
      long excessNanos = baseLatencyNanos - minBaseLatencyNanos - TARGET_DELAY_NANOS;
      baseLatencyNanos -= Math.max(0, excessNanos) / 4;
    }
    boolean isSparse = consumerCount > 0 && meanCommitGapNanos > MIN_INTERVAL_NANOS / 2;
    long changeBytes =
        delayNanos > (isSparse ? SPARSE_TARGET_DELAY_NANOS : TARGET_DELAY_NANOS)
            ? -windowBytes / 4
            : Math.min(intervalPageBytes - windowBytes / 32, windowBytes / 4);
    windowBytes = (int) Math.max(minBytes, Math.min(Read.WINDOW_BYTES, windowBytes + changeBytes));
  }
}

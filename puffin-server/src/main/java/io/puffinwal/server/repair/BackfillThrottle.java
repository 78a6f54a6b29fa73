package io.puffinwal.server.repair;

import io.puffinwal.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Spaces the reads of backfill evenly, so that it takes only what live appends leave of the node's
 * CPU and disk. It slows down while either is saturated but never stops, so backfill finishes under
 * any live load. journal/repair.md has the measurements. Not thread-safe.
 */
final class BackfillThrottle {
  /** A small read costs both nodes about as much CPU time as a large one. */
  static final int MAX_READS_PER_SECOND = 8000;

  /** Under overload, backfill keeps this fraction of its rate. */
  static final int OVERLOAD_RATE_DIVISOR = 8;

  /** A journal that is further behind than this shows that the disk is saturated. */
  static final int MAX_JOURNAL_BACKLOG_BYTES = 2 << 20;

  /** A timer that is this late shows that the event loop is saturated. */
  private static final long OVERLOAD_LATENESS_NANOS = 2_000_000;

  private static final long OVERLOAD_HOLD_NANOS = 20_000_000;

  /** The shortest wait, and the most unused time that later reads may make up for. */
  private static final long STEP_NANOS = 1_000_000;

  /** The weight of one read in {@link #meanReadBytes}. */
  private static final double SIZE_WEIGHT = 0.125;

  private final EventLoop loop;
  private final long bytesPerSecond;
  private final LongSupplier journalBacklogBytes;
  private final Runnable onAvailable;

  /** A read is charged when it starts, so that the responses do not arrive in bursts. */
  private double meanReadBytes;

  private long nextReadNanos;
  private long overloadEndNanos;
  private boolean isWaiting;

  /** Creates a throttle that runs {@code onAvailable} when a refused read may start. */
  BackfillThrottle(
      EventLoop loop, long bytesPerSecond, LongSupplier journalBacklogBytes, Runnable onAvailable) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
    this.journalBacklogBytes = journalBacklogBytes;
    this.onAvailable = onAvailable;
    nextReadNanos = loop.getNanoTime();
    overloadEndNanos = nextReadNanos;
  }

  /** Returns true if a read may start now, and charges it. */
  boolean tryAcquire() {
    if (isWaiting) {
      return false;
    }
    long nowNanos = loop.getNanoTime();
    long waitNanos = nextReadNanos - nowNanos;
    if (waitNanos > 0) {
      isWaiting = true;
      long delayNanos = Math.max(STEP_NANOS, waitNanos);
      loop.schedule(delayNanos, () -> finishWait(nowNanos + delayNanos));
      return false;
    }
    nextReadNanos = nowNanos + Math.max(waitNanos, -STEP_NANOS) + computeCostNanos(nowNanos);
    return true;
  }

  /** Records the size of a read's response. */
  void recordReadBytes(int sizeBytes) {
    meanReadBytes += SIZE_WEIGHT * (sizeBytes - meanReadBytes);
  }

  private long computeCostNanos(long nowNanos) {
    double seconds = Math.max(1.0 / MAX_READS_PER_SECOND, meanReadBytes / (double) bytesPerSecond);
    boolean isOverloaded =
        nowNanos - overloadEndNanos < 0
            || journalBacklogBytes.getAsLong() > MAX_JOURNAL_BACKLOG_BYTES;
    return (long) (seconds * TimeUnit.SECONDS.toNanos(isOverloaded ? OVERLOAD_RATE_DIVISOR : 1));
  }

  private void finishWait(long dueNanos) {
    isWaiting = false;
    long nowNanos = loop.getNanoTime();
    if (nowNanos - dueNanos >= OVERLOAD_LATENESS_NANOS) {
      overloadEndNanos = nowNanos + OVERLOAD_HOLD_NANOS;
    }
    onAvailable.run();
  }
}

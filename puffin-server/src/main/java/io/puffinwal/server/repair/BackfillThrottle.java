package io.puffinwal.server.repair;

import io.puffinwal.runtime.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Spaces the reads of backfill evenly, and bounds the copied bytes that live appends wait behind in
 * the journal. A busy disk or event loop makes those bytes durable later, which slows backfill down
 * but never stops it. journal/repair.md has the measurements. Not thread-safe.
 */
final class BackfillThrottle {
  /** A small read costs both nodes about as much CPU time as a large one. */
  static final int MAX_READS_PER_SECOND = 8000;

  /** No read starts while this many copied bytes are not yet durable. */
  static final int MAX_PENDING_BYTES = 256 << 10;

  /** The shortest wait, and the most unused time that later reads may make up for. */
  private static final long STEP_NANOS = 1_000_000;

  /** The weight of one read in {@link #meanReadBytes}. */
  private static final double SIZE_WEIGHT = 0.125;

  private final EventLoop loop;
  private final long bytesPerSecond;
  private final Executor whenDurable;
  private final Runnable onAvailable;

  /** A read is charged when it starts, so that the responses do not arrive in bursts. */
  private double meanReadBytes;

  private long nextReadNanos;
  private long pendingBytes;
  private boolean isTimerScheduled;

  /**
   * Creates a throttle.
   *
   * @param whenDurable runs a task once everything stored so far is durable
   * @param onAvailable runs when a refused read may be able to start
   */
  BackfillThrottle(
      EventLoop loop, long bytesPerSecond, Executor whenDurable, Runnable onAvailable) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
    this.whenDurable = whenDurable;
    this.onAvailable = onAvailable;
    nextReadNanos = loop.getNanoTime();
  }

  /** Returns true if a read may start now, and charges it. */
  boolean tryAcquire() {
    if (isTimerScheduled || pendingBytes >= MAX_PENDING_BYTES) {
      return false;
    }
    long nowNanos = loop.getNanoTime();
    long waitNanos = nextReadNanos - nowNanos;
    if (waitNanos > 0) {
      isTimerScheduled = true;
      loop.schedule(
          Math.max(STEP_NANOS, waitNanos),
          () -> {
            isTimerScheduled = false;
            onAvailable.run();
          });
      return false;
    }
    double costSeconds =
        Math.max(1.0 / MAX_READS_PER_SECOND, meanReadBytes / (double) bytesPerSecond);
    nextReadNanos =
        nowNanos
            + Math.max(waitNanos, -STEP_NANOS)
            + (long) (costSeconds * TimeUnit.SECONDS.toNanos(1));
    return true;
  }

  /** Records the size of a response, after its records have been stored. */
  void recordResponse(int sizeBytes) {
    meanReadBytes += SIZE_WEIGHT * (sizeBytes - meanReadBytes);
    pendingBytes += sizeBytes;
    whenDurable.execute(
        () -> {
          pendingBytes -= sizeBytes;
          onAvailable.run();
        });
  }
}

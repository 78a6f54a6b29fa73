package io.puffinwal.client.internal.append;

import io.puffinwal.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * R28: the event loop's monotonic clock, without the jumps that its wall clock does not share. A
 * timestamp in the future would be repeated by every later record of its log.
 */
public final class SteadyClock {
  /** Exceeds a tick, so that an append reads the wall clock only after a pause or a jump. */
  private static final long TOLERANCE_NANOS = 500_000_000;

  private record Sample(long loopNanos, long wallMillis, long steadyNanos) {}

  private final EventLoop loop;
  private volatile Sample sample;

  SteadyClock(EventLoop loop) {
    this.loop = loop;
    long loopNanos = loop.getNanoTime();
    sample = new Sample(loopNanos, loop.getWallClockTime().toEpochMilli(), loopNanos);
  }

  /** Returns this clock's current time. Thread-safe. */
  public long getNanoTime() {
    return convertTime(loop.getNanoTime());
  }

  private long convertTime(long loopNanos) {
    Sample last = sample;
    long elapsedNanos = loopNanos - last.loopNanos;
    if (elapsedNanos > TOLERANCE_NANOS) {
      long wallNanos = computeElapsedNanos(last, loop.getWallClockTime().toEpochMilli());
      // A wall clock that has gone back is the wrong one.
      if (wallNanos >= 0 && wallNanos < elapsedNanos - TOLERANCE_NANOS) {
        elapsedNanos = wallNanos;
      }
    }
    return last.steadyNanos + elapsedNanos;
  }

  /**
   * Must run on the event loop at every tick. Returns true if the monotonic clock or the wall clock
   * may have jumped or stopped since the last call, which only the nodes can decide. A jump of both
   * resembles a pause.
   */
  public boolean recordSample() {
    Sample last = sample;
    long loopNanos = loop.getNanoTime();
    long wallMillis = loop.getWallClockTime().toEpochMilli();
    sample = new Sample(loopNanos, wallMillis, convertTime(loopNanos));
    long elapsedNanos = loopNanos - last.loopNanos;
    long differenceNanos = computeElapsedNanos(last, wallMillis) - elapsedNanos;
    return Math.max(elapsedNanos, Math.abs(differenceNanos)) > TOLERANCE_NANOS;
  }

  private static long computeElapsedNanos(Sample start, long wallMillis) {
    return TimeUnit.MILLISECONDS.toNanos(wallMillis - start.wallMillis);
  }
}

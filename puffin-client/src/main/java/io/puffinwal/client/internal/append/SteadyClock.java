package io.puffinwal.client.internal.append;

import io.puffinwal.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * R28: the event loop's monotonic clock, without the jumps that its wall clock does not share. A
 * timestamp in the future would be repeated by every later record of its log.
 *
 * <p>If the two clocks diverge, only the nodes can tell which is right. This clock may then be
 * behind, and is unconfirmed until {@link #confirmTime}.
 */
public final class SteadyClock {
  /** Exceeds a tick, so that only a pause or a jump reaches it. */
  private static final long TOLERANCE_NANOS = 500_000_000;

  private record Sample(long loopNanos, long wallMillis, long steadyNanos, boolean isUnconfirmed) {}

  private final EventLoop loop;
  private final AtomicBoolean hasHeldAppends = new AtomicBoolean();
  private volatile Sample sample;

  SteadyClock(EventLoop loop) {
    this.loop = loop;
    long loopNanos = loop.getNanoTime();
    sample = new Sample(loopNanos, loop.getWallClockMillis(), loopNanos, false);
  }

  /** Returns this clock's current time. Thread-safe. */
  public long getNanoTime() {
    return convertTime(loop.getNanoTime());
  }

  /** Returns true if appends at the loop's current time must be held. Thread-safe. */
  boolean isUnconfirmed(long loopNanos) {
    Sample last = sample;
    return last.isUnconfirmed || haveDiverged(last, loopNanos, loop.getWallClockMillis());
  }

  /** Returns the state as of the last {@link #recordSample}. */
  public boolean isUnconfirmed() {
    return sample.isUnconfirmed;
  }

  /** Ends the holding of new appends. Must run on the event loop. */
  public void confirmTime() {
    Sample last = sample;
    sample = new Sample(last.loopNanos, last.wallMillis, last.steadyNanos, false);
  }

  /** Must follow the start of a queue's hold. Thread-safe. */
  void recordHeldAppends() {
    hasHeldAppends.set(true);
  }

  /** Returns true if {@link #recordHeldAppends} has run since the last call. */
  public boolean pollHeldAppends() {
    return hasHeldAppends.getAndSet(false);
  }

  /** Returns this clock's time, given the loop's current one. Thread-safe. */
  long convertTime(long loopNanos) {
    Sample last = sample;
    long elapsedNanos = loopNanos - last.loopNanos;
    if (elapsedNanos > TOLERANCE_NANOS) {
      long wallNanos = computeElapsedNanos(last, loop.getWallClockMillis());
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
    long wallMillis = loop.getWallClockMillis();
    boolean haveDiverged = haveDiverged(last, loopNanos, wallMillis);
    sample =
        new Sample(
            loopNanos, wallMillis, convertTime(loopNanos), last.isUnconfirmed || haveDiverged);
    return haveDiverged || loopNanos - last.loopNanos > TOLERANCE_NANOS;
  }

  private static boolean haveDiverged(Sample start, long loopNanos, long wallMillis) {
    long differenceNanos = computeElapsedNanos(start, wallMillis) - (loopNanos - start.loopNanos);
    return Math.abs(differenceNanos) > TOLERANCE_NANOS;
  }

  private static long computeElapsedNanos(Sample start, long wallMillis) {
    return TimeUnit.MILLISECONDS.toNanos(wallMillis - start.wallMillis);
  }
}

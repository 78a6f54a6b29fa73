package io.puffinwal.client.internal.clock;

import java.util.concurrent.TimeUnit;

/** The monotonic clock and the wall clock of this process at one moment. */
public record ClockReading(long monotonicNanos, long wallMillis) {
  /** Returns an upper bound of the time since {@code start}, if either clock was correct. */
  long computeMaxElapsedMillis(ClockReading start) {
    return Math.max(0, Math.max(computeMonotonicMillis(start), wallMillis - start.wallMillis));
  }

  /** Returns how much the wall clock has gained on the monotonic clock since {@code start}. */
  long computeDivergenceMillis(ClockReading start) {
    return wallMillis - start.wallMillis - computeMonotonicMillis(start);
  }

  long computeMonotonicMillis(ClockReading start) {
    return TimeUnit.NANOSECONDS.toMillis(monotonicNanos - start.monotonicNanos);
  }
}

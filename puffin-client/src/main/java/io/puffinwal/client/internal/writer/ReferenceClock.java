package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.append.LogClock;
import io.puffinwal.client.internal.append.SteadyClock;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * R28: the latest conclusive estimate of one event loop, advanced by its steady clock. Slow opens
 * use it instead of a {@link ClockQuery} each, which would amplify an overload. Not thread-safe.
 */
final class ReferenceClock {
  /** Bounds the drift of the monotonic clock: 30 ms at 500 ppm. */
  private static final Duration MAX_AGE = Duration.ofMinutes(1);

  private final SteadyClock steadyClock;
  private @Nullable LogClock clock;

  ReferenceClock(SteadyClock steadyClock) {
    this.steadyClock = steadyClock;
  }

  /** {@code estimate} must be conclusive. */
  void recordEstimate(LogClock estimate) {
    clock = estimate;
  }

  /** Returns the recorded estimate if it is later than {@code other}, else {@code other}. */
  LogClock selectLatestClock(LogClock other) {
    return clock != null && clock.startNanos() - other.startNanos() > 0 ? clock : other;
  }

  /** Returns the current time, or null if no estimate was recorded within {@link #MAX_AGE}. */
  @Nullable Instant findCurrentTime() {
    if (clock == null) {
      return null;
    }
    Duration age = Duration.ofNanos(steadyClock.getNanoTime() - clock.startNanos());
    return age.compareTo(MAX_AGE) > 0 ? null : Instant.ofEpochMilli(clock.startMillis()).plus(age);
  }
}

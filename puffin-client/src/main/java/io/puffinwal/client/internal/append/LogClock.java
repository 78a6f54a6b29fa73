package io.puffinwal.client.internal.append;

import io.puffinwal.client.internal.quorum.Vote;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.runtime.EventLoop;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * R28: the time of one epoch. It starts at a value that no single wrong clock, of this process or
 * of a node, determines, and then follows the monotonic clock.
 *
 * @param startMillis the Unix time at {@code startNanos}, which is positive
 */
public record LogClock(long startMillis, long startNanos) {
  static final long NANOS_PER_MILLI = 1_000_000;

  /**
   * Starts at the median of the wall clocks. A node's clock counts as this process's time, moved
   * into the interval that its response permits.
   *
   * @param sentNanos a time before the requests of {@code grants}
   */
  public static LogClock startClock(
      EventLoop loop, long sentNanos, List<Vote<StatusResponse>> grants) {
    Instant now = loop.getWallClockTime();
    long nowNanos = loop.getNanoTime();
    long intervalMillis = 1000 + (nowNanos - sentNanos) / NANOS_PER_MILLI;
    LongStream nodeMillis =
        grants.stream()
            .mapToLong(grant -> TimeUnit.SECONDS.toMillis(grant.response().wallClockSeconds()))
            .map(
                millis ->
                    millis + Math.min(intervalMillis, Math.max(0, now.toEpochMilli() - millis)));
    long[] millis =
        LongStream.concat(LongStream.of(now.toEpochMilli()), nodeMillis).sorted().toArray();
    return new LogClock(
        Math.max(1, millis[(millis.length - 1) / 2]),
        nowNanos - now.getLong(ChronoField.NANO_OF_SECOND) % NANOS_PER_MILLI);
  }
}

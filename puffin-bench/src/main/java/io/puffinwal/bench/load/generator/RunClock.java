package io.puffinwal.bench.load.generator;

import java.time.Duration;
import java.time.Instant;

/**
 * Nanoseconds since the start of the measured interval, negative before it. The wall clock is read
 * once, so machines agree up to their clock offset and later clock steps have no effect.
 */
final class RunClock {
  private final long originNanoTime;

  RunClock(Instant startTime) {
    Instant now = Instant.now();
    long nanoTime = System.nanoTime();
    originNanoTime = nanoTime + Duration.between(now, startTime).toNanos();
  }

  long getNanos() {
    return convertNanoTime(System.nanoTime());
  }

  /** Converts a value of {@link System#nanoTime}. */
  long convertNanoTime(long nanoTime) {
    return nanoTime - originNanoTime;
  }

  void sleepUntil(long timeNanos) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(timeNanos - getNanos()));
  }
}

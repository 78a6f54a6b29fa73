package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs in simulated time. */
class FlushPacerTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final FlushPacer pacer = new FlushPacer(0);

  @Test
  void delaysNothingAtLowRate() {
    for (long frameCount = 1; frameCount < 1000; frameCount++) {
      long nowNanos = frameCount * 2_000_000;
      assertThat(pacer.getDelayNanos(nowNanos, frameCount)).isZero();
      pacer.recordFlush(nowNanos, 600_000, frameCount);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, 40, 350",
    "3, 40, 1000",
    "40, 40, 1000",
    "3, 1000, 2000",
    "3, 80000, 2500",
    "40, 1500, 5000"
  })
  void boundsWriteRateAndDelayUnderLoad(
      int connectionCount, long roundTripMicros, long expectedIntervalMicros) {
    long intervalNanos = FlushPacer.computeIntervalNanos(connectionCount, roundTripMicros * 1000);
    assertThat(intervalNanos).isEqualTo(expectedIntervalMicros * 1000);
    long flushCount = 0;
    long frameCount = 0;
    for (long nowNanos = 0; nowNanos < SECOND_NANOS; nowNanos += 10_000) {
      long delayNanos = pacer.getDelayNanos(nowNanos, ++frameCount);
      assertThat(delayNanos).isLessThanOrEqualTo(intervalNanos);
      if (delayNanos == 0) {
        pacer.recordFlush(nowNanos, intervalNanos, frameCount);
        flushCount++;
      }
    }

    assertThat(flushCount - SECOND_NANOS / intervalNanos)
        .isBetween(0L, FlushPacer.MIN_BURST_FLUSHES + 1L);
  }

  @Test
  void rarelyDelaysSenderThatWaitsForEachResponse() {
    long nowNanos = 0;
    int delayedCount = 0;
    for (long frameCount = 1; frameCount <= 10_000; frameCount++) {
      long delayNanos = pacer.getDelayNanos(nowNanos, frameCount);
      delayedCount += delayNanos > 0 ? 1 : 0;
      nowNanos += delayNanos;
      pacer.recordFlush(nowNanos, 600_000, frameCount);
      nowNanos += 150_000;
    }

    assertThat(delayedCount).isLessThan(50);
  }
}

package io.puffinwal.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.puffinwal.testing.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FlushTriggerTest {
  private final ManualLoop loop = new ManualLoop(new SplittableRandom(1));
  private final List<Long> flushMicros = new ArrayList<>();
  private long roundTripMicros = 400;
  private final FlushTrigger trigger =
      new FlushTrigger(loop, () -> 1000 * roundTripMicros, this::sendRecords);
  private int unsentRecordCount;
  private boolean isClosedLoop;
  private int committedCount;

  @Test
  void waitsInProportionToTheRecordsInFlight() {
    appendRecords(1, 10);
    appendRecords(1, 10);
    appendRecords(1, 1000);

    assertThat(flushMicros).containsExactly(0L, 10L, 210L);
  }

  @Test
  void flushesWhenTheAcknowledgementOfABatchArrives() {
    appendRecords(100, 10);
    appendRecords(1, 10);
    appendRecords(1, 10_000);

    assertThat(flushMicros).containsExactly(0L, roundTripMicros);
  }

  @Test
  void stopsDelayingCallersThatWaitForTheirAppends() {
    isClosedLoop = true;
    appendRecords(100, 10);
    appendRecords(100, 450_000);

    // Each group can commit 1,000 times, or half as often if it waits for the other.
    assertThat(committedCount).isGreaterThan(195_000);
  }

  @Test
  void batchesABurstThatFollowsSparseAppends() {
    for (int index = 0; index < 20; index++) {
      appendRecords(5, 2000);
    }
    flushMicros.clear();

    for (int index = 0; index < 400; index++) {
      appendRecords(10, 10);
    }

    // One flush per round trip.
    assertThat(flushMicros).hasSizeBetween(10, 11);
  }

  @ParameterizedTest
  @CsvSource({"64, 10", "1, 400"})
  void flushesAFullWindowUnlessManyWindowsAreInFlight(int windowRecordCount, long expectedMicros) {
    appendRecords(192, 10);
    appendRecords(windowRecordCount, 0);
    trigger.handleFullWindow(windowRecordCount);
    loop.runFor(Duration.ofMillis(1));

    assertThat(flushMicros).containsExactly(0L, expectedMicros);
  }

  @Test
  void stopsSpacingFlushesWhenCallersStartToWaitForTheirAppends() {
    while (loop.getNanoTime() < 1_000_000_000L) {
      appendRecords(1, 50);
    }
    isClosedLoop = true;
    flushMicros.clear();

    appendRecords(16, 450_000);

    // A round trip and the caller's reaction take 450 us.
    assertThat(flushMicros).hasSizeGreaterThan(990);
  }

  @Test
  void flushesOnEachAcknowledgementAboveFiftyThousandRecordsPerSecond() {
    while (loop.getNanoTime() < 1_000_000_000L) {
      appendRecords(5, 50);
    }

    assertThat(flushMicros).hasSizeGreaterThan(2400);
  }

  @Test
  void flushesSparseAppendsAtOnceAfterASteadyStream() {
    while (loop.getNanoTime() < 1_000_000_000L) {
      appendRecords(1, 50);
    }
    appendRecords(1, 5000);
    flushMicros.clear();
    long startMicros = loop.getNanoTime() / 1000;

    appendRecords(1, 600);
    appendRecords(1, 600);

    assertThat(flushMicros).containsExactly(startMicros, startMicros + 600);
  }

  @ParameterizedTest
  @CsvSource({"400, 1050", "1500, 1050", "3000, 1500", "4500, 2000", "40000, 2000"})
  void spacesFlushesOfASteadyStreamByHalfTheRoundTripWithinTheDeadlinesRange(
      long newRoundTripMicros, long expectedIntervalMicros) {
    roundTripMicros = newRoundTripMicros;
    while (loop.getNanoTime() < 2_000_000_000L) {
      appendRecords(1, 50);
    }
    loop.runFor(Duration.ofMillis(4));

    long flushesPerSecond = flushMicros.stream().filter(micros -> micros >= 1_000_000).count();
    assertThat(1_000_000 / flushesPerSecond).isCloseTo(expectedIntervalMicros, withinPercentage(5));
    assertThat(unsentRecordCount).isZero();
  }

  private void appendRecords(int recordCount, long elapsedMicros) {
    unsentRecordCount += recordCount;
    trigger.handleAppend();
    loop.runFor(Duration.ofNanos(1000 * elapsedMicros));
  }

  private void sendRecords() {
    int recordCount = unsentRecordCount;
    unsentRecordCount = 0;
    flushMicros.add(loop.getNanoTime() / 1000);
    trigger.recordSent(recordCount);
    loop.schedule(
        1000 * roundTripMicros,
        () -> {
          trigger.recordSettled(recordCount);
          committedCount += recordCount;
          if (isClosedLoop) {
            loop.schedule(
                50_000,
                () -> {
                  unsentRecordCount += recordCount;
                  trigger.handleAppend();
                });
          }
        });
  }
}

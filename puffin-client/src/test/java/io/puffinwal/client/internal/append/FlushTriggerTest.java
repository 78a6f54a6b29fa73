package io.puffinwal.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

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
  private final FlushTrigger trigger = new FlushTrigger(loop, this::sendRecords);
  private final List<Long> flushMicros = new ArrayList<>();
  private long roundTripMicros = 400;
  private int unsentRecordCount;

  @Test
  void flushesAtOnceWhileFewRecordsAreInFlight() {
    appendRecords(1, 10);
    appendRecords(1, 10);
    appendRecords(1, 10);

    assertThat(flushMicros).containsExactly(0L, 10L, 20L);
  }

  @Test
  void flushesWhenTheAcknowledgementOfABatchArrives() {
    appendRecords(100, 10);
    appendRecords(1, 10);
    appendRecords(1, 10_000);

    assertThat(flushMicros).containsExactly(0L, roundTripMicros);
  }

  @ParameterizedTest
  @CsvSource({"3000, 900, 1100", "10000, 400, 600", "40000, 245, 300", "100000000, 245, 270"})
  void flushesLessOftenAsTheRoundTripGrows(long newRoundTripMicros, int minCount, int maxCount) {
    roundTripMicros = newRoundTripMicros;
    for (int count = 0; count < 20_000; count++) {
      appendRecords(1, 50);
    }
    loop.runFor(Duration.ofMillis(4));

    assertThat(flushMicros).hasSizeBetween(minCount, maxCount);
    assertThat(unsentRecordCount).isZero();
  }

  private void appendRecords(int recordCount, long elapsedMicros) {
    unsentRecordCount += recordCount;
    trigger.requestFlush();
    loop.runFor(Duration.ofNanos(1000 * elapsedMicros));
  }

  private void sendRecords() {
    int recordCount = unsentRecordCount;
    unsentRecordCount = 0;
    flushMicros.add(loop.getNanoTime() / 1000);
    long flushNumber = trigger.recordSent(recordCount);
    loop.schedule(1000 * roundTripMicros, () -> trigger.recordSettled(flushNumber, recordCount));
  }
}

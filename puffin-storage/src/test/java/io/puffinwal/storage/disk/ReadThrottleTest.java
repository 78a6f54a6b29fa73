package io.puffinwal.storage.disk;

import static io.puffinwal.storage.disk.ReadThrottle.MAX_BUDGET_BYTES;
import static io.puffinwal.storage.disk.ReadThrottle.MIN_BUDGET_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadThrottleTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private long nowNanos;
  private final ReadThrottle throttle = new ReadThrottle(() -> nowNanos);

  /** The device transfers 250,000 queued bytes per millisecond before it serves a write. */
  @ParameterizedTest
  @CsvSource({"100000, 125000", "1000000, 125000", "5000000, 625000"})
  void convergesToHalfAMillisecondOfDelayOrHalfOfASlowerWrite(long writeNanos, int expectedBytes) {
    recordWrites(2000, false, _ -> writeNanos);

    recordWrites(300, true, budgetBytes -> writeNanos + 4L * budgetBytes);

    assertThat(throttle.getBudgetBytes()).isCloseTo(expectedBytes, withinPercentage(3));
  }

  @Test
  void doesNotAdoptAShortOverloadAsItsReference() {
    recordWrites(2000, false, _ -> MILLISECOND_NANOS / 2);
    recordWrites(50, false, _ -> 20 * MILLISECOND_NANOS);

    recordWrites(300, true, budgetBytes -> MILLISECOND_NANOS / 2 + 4L * budgetBytes);

    assertThat(throttle.getBudgetBytes()).isLessThan(150_000);
  }

  @Test
  void restoresTheBudgetWhenWritesStop() {
    recordWrites(100, true, _ -> 10 * MILLISECOND_NANOS);
    assertThat(throttle.getBudgetBytes()).isEqualTo(MIN_BUDGET_BYTES);

    nowNanos += 1000 * MILLISECOND_NANOS;

    assertThat(throttle.getBudgetBytes()).isEqualTo(MAX_BUDGET_BYTES);
  }

  @Test
  void restoresTheBudgetIfReadsAreNotTheCauseOfTheDelay() {
    recordWrites(10_000, true, _ -> 10 * MILLISECOND_NANOS);

    assertThat(throttle.getBudgetBytes()).isGreaterThan(MIN_BUDGET_BYTES);
  }

  private void recordWrites(int count, boolean overlapsReads, IntToLongFunction nanosByBudget) {
    for (int index = 0; index < count; index++) {
      long durationNanos = nanosByBudget.applyAsLong(throttle.getBudgetBytes());
      nowNanos += durationNanos;
      throttle.recordWrite(durationNanos, overlapsReads);
    }
  }
}

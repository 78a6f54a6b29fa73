package io.puffinwal.server.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.puffinwal.testing.ManualLoop;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Offers unlimited reads to a throttle, in simulated time. */
class BackfillThrottleTest {
  private static final int BYTES_PER_SECOND = 64 << 20;
  private static final int LARGE_READ_BYTES = 128 << 10;
  private static final int LARGE_READS_PER_SECOND = BYTES_PER_SECOND / LARGE_READ_BYTES;

  private final ManualLoop loop = new ManualLoop(new SplittableRandom(1));
  private Duration syncLatency = Duration.ofMillis(1);
  private final BackfillThrottle throttle =
      new BackfillThrottle(
          loop,
          BYTES_PER_SECOND,
          task -> loop.schedule(syncLatency.toNanos(), task),
          this::startReads);
  private int readBytes = LARGE_READ_BYTES;
  private int readCount;

  @Test
  void limitsBytesOfLargeReads() {
    assertThat(measureReadsPerSecond()).isCloseTo(LARGE_READS_PER_SECOND, withinPercentage(2));
  }

  @Test
  void limitsNumberOfSmallReads() {
    readBytes = 100;

    assertThat(measureReadsPerSecond())
        .isCloseTo(BackfillThrottle.MAX_READS_PER_SECOND, withinPercentage(2));
  }

  @Test
  void slowsDownButContinuesWhileDiskIsSlow() {
    syncLatency = Duration.ofMillis(50);
    int expectedReadCount = 20 * BackfillThrottle.MAX_PENDING_BYTES / LARGE_READ_BYTES;
    assertThat(measureReadsPerSecond()).isCloseTo(expectedReadCount, withinPercentage(5));

    syncLatency = Duration.ofMillis(1);
    assertThat(measureReadsPerSecond()).isCloseTo(LARGE_READS_PER_SECOND, withinPercentage(2));
  }

  @Test
  void slowsDownButContinuesWhileEventLoopIsSaturated() {
    readBytes = 100;
    startReads();
    for (int count = 0; count < 100; count++) {
      loop.stallFor(Duration.ofMillis(10));
      loop.runFor(Duration.ZERO);
    }

    assertThat(readCount).isBetween(100, BackfillThrottle.MAX_READS_PER_SECOND / 8);
  }

  @Test
  void allowsNoBurstAfterIdlePeriod() {
    readBytes = 100;
    loop.runFor(Duration.ofMinutes(1));

    startReads();

    assertThat(readCount).isBetween(1, 2 * BackfillThrottle.MAX_READS_PER_SECOND / 1000);
  }

  private int measureReadsPerSecond() {
    startReads();
    loop.runFor(Duration.ofSeconds(1));
    readCount = 0;
    loop.runFor(Duration.ofSeconds(1));
    return readCount;
  }

  private void startReads() {
    while (throttle.tryAcquire()) {
      readCount++;
      throttle.recordResponse(readBytes);
    }
  }
}

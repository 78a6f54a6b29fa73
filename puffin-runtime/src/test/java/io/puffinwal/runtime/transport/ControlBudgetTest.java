package io.puffinwal.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ControlBudgetTest {
  private static final long READ_NANOS = 50_000;

  @ParameterizedTest
  @CsvSource({"0,4", "400000,4", "2000000,20", "20000000,200"})
  void controlReadsGetHalfOfAnIterationsOtherWork(long busyNanos, int expectedReadCount) {
    FlushScheduler scheduler = new FlushScheduler();
    scheduler.resumeControlReads(busyNanos);

    int readCount = 0;
    while (!scheduler.recordControlRead(createConnection(scheduler), READ_NANOS)) {
      readCount++;
    }

    assertThat(readCount).isEqualTo(expectedReadCount);
  }

  @ParameterizedTest
  @CsvSource({"1000,1", "50000,10", "200000,40"})
  void resumesAsManyConnectionsAsFitIntoTheBudget(long readNanos, int expectedIterationCount) {
    FlushScheduler scheduler = new FlushScheduler();
    scheduler.recordControlRead(createConnection(scheduler), 4 * READ_NANOS);
    for (int index = 0; index < 40; index++) {
      scheduler.recordControlRead(createConnection(scheduler), readNanos);
    }

    int iterationCount = 0;
    while (scheduler.resumeControlReads(0)) {
      iterationCount++;
    }

    assertThat(iterationCount).isEqualTo(expectedIterationCount);
  }

  /** The connection has no channel, so it never uses its loop. */
  private static NettyConnection createConnection(FlushScheduler scheduler) {
    return new NettyConnection(
        null, scheduler, new TransportStatistics(), ByteBufAllocator.DEFAULT, true);
  }
}

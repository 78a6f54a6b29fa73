package io.puffinwal.server.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.server.replica.LoadService.QueueDelay;
import io.puffinwal.storage.StoreStatistics;
import org.junit.jupiter.api.Test;

class HealthSignalTest {
  private static final long QUEUE_NANOS = 2;
  private static final StoreStatistics IDLE =
      new StoreStatistics(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, false);

  private final HealthSignal signal = new HealthSignal(7);

  @Test
  void ignoresShortStallOfOtherwiseIdleDisk() {
    addPendingSyncs(3);
    addSync(300);
    assertThat(signal.computeSustainedNanos()).isZero();
  }

  @Test
  void reportsSyncThatNeverCompletes() {
    addSync(1);
    addPendingSyncs(7);
    assertThat(signal.computeSustainedNanos()).isEqualTo(QUEUE_NANOS + 100);
  }

  @Test
  void reportsDiskThatIsSlowMostOfTheTime() {
    for (int index = 0; index < 28; index++) {
      addSync(index % 3 == 0 ? 1 : 50);
    }
    assertThat(signal.computeSustainedNanos()).isEqualTo(QUEUE_NANOS + 50);
  }

  @Test
  void reportsLightlyLoadedSlowDiskUntilSamplesExpire() {
    for (int index = 0; index < 7; index++) {
      addSync(50);
      addIdleIntervals(4);
    }
    assertThat(signal.computeSustainedNanos()).isEqualTo(QUEUE_NANOS + 50);
    addIdleIntervals(56);
    assertThat(signal.computeRecentSyncNanos()).isZero();
  }

  @Test
  void reportsRecurringQueueDelayButNoSingleStall() {
    addIdleIntervals(7);
    signal.recordQueueDelay(5000);
    addIdleIntervals(1);
    assertThat(signal.computeSustainedNanos()).isEqualTo(QUEUE_NANOS);

    for (int index = 0; index < 7; index++) {
      signal.recordQueueDelay(30);
      addIdleIntervals(1);
    }
    assertThat(signal.computeSustainedNanos()).isEqualTo(30);
  }

  @Test
  void meanQueueDelayGrowsWithTheRateOfPausesAndKeepsItsPeak() {
    for (int index = 0; index < 14; index++) {
      addIdleIntervals(1);
      signal.recordQueueDelay(30_000_000);
      addIdleIntervals(1);
    }
    assertThat(signal.getQueueDelay().meanMicros()).isEqualTo(15_000);

    addIdleIntervals(28);
    signal.recordQueueDelay(5_000_000_000L);
    addIdleIntervals(1);

    assertThat(signal.getQueueDelay().meanMicros()).isEqualTo(50_000 / 28);
    assertThat(signal.getQueueDelay().peakMeanMicros()).isEqualTo(15_000);
  }

  @Test
  void reportsAQueueDelayInAQuarterOfTheIntervalsAndKeepsItsPeak() {
    for (int index = 0; index < 7; index++) {
      assertQueueDelay(0, index < 3 ? 0 : 30);
      addIdleIntervals(3);
      signal.recordQueueDelay(30_000);
      addIdleIntervals(1);
    }
    assertQueueDelay(30, 30);

    addIdleIntervals(150);
    assertQueueDelay(0, 30);
    addIdleIntervals(150);
    assertQueueDelay(0, 0);
  }

  private void finishInterval(StoreStatistics end) {
    signal.recordQueueDelay(QUEUE_NANOS);
    signal.finishInterval(IDLE, end);
  }

  private void addSync(long latencyNanos) {
    finishInterval(new StoreStatistics(0, 0, 0, 0, 0, 1, latencyNanos, 0, 0, 0, false));
  }

  private void addPendingSyncs(int intervalCount) {
    for (int index = 1; index <= intervalCount; index++) {
      finishInterval(new StoreStatistics(0, 0, 0, 0, 0, 0, 0, 100L * index, 0, 0, false));
    }
  }

  private void assertQueueDelay(long currentMicros, long peakMicros) {
    QueueDelay delay = signal.getQueueDelay();
    assertThat(delay.currentMicros()).isEqualTo(currentMicros);
    assertThat(delay.peakMicros()).isEqualTo(peakMicros);
  }

  private void addIdleIntervals(int intervalCount) {
    for (int index = 0; index < intervalCount; index++) {
      finishInterval(IDLE);
    }
  }
}

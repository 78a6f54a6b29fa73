package io.puffinwal.server.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreStatistics;
import org.junit.jupiter.api.Test;

class SyncLatencyWindowTest {
  private static final StoreStatistics IDLE = new StoreStatistics(0, 0, 0, 0, 0, 0, 0, 0);

  private final SyncLatencyWindow window = new SyncLatencyWindow(7);

  @Test
  void ignoresShortStallOfOtherwiseIdleDisk() {
    addPendingSyncs(3);
    addSync(300);
    assertThat(window.computeSustainedNanos()).isZero();
  }

  @Test
  void reportsSyncThatNeverCompletes() {
    addSync(1);
    addPendingSyncs(7);
    assertThat(window.computeSustainedNanos()).isEqualTo(100);
  }

  @Test
  void reportsDiskThatIsSlowMostOfTheTime() {
    for (int index = 0; index < 28; index++) {
      addSync(index % 3 == 0 ? 1 : 50);
    }
    assertThat(window.computeSustainedNanos()).isEqualTo(50);
  }

  @Test
  void reportsLightlyLoadedSlowDiskUntilSamplesExpire() {
    for (int index = 0; index < 7; index++) {
      addSync(50);
      addIdleIntervals(4);
    }
    assertThat(window.computeSustainedNanos()).isEqualTo(50);
    addIdleIntervals(56);
    assertThat(window.computeRecentNanos()).isZero();
  }

  private void addSync(long latencyNanos) {
    window.addInterval(IDLE, new StoreStatistics(0, 0, 0, 0, 1, latencyNanos, 0, 0));
  }

  private void addPendingSyncs(int intervalCount) {
    for (int index = 1; index <= intervalCount; index++) {
      window.addInterval(IDLE, new StoreStatistics(0, 0, 0, 0, 0, 0, 100L * index, 0));
    }
  }

  private void addIdleIntervals(int intervalCount) {
    for (int index = 0; index < intervalCount; index++) {
      window.addInterval(IDLE, IDLE);
    }
  }
}

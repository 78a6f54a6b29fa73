package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordForwarderTest {
  private static final StoreSettings SETTINGS =
      new StoreSettings(
          64 << 20, 32 << 10, 16 << 20, 1 << 20, Duration.ofHours(1), 4, Duration.ofHours(1));
  private static final int RETAINED_COUNT = 100;

  private final StoreFixture fixture = new StoreFixture(1, SETTINGS, 1000);
  private final List<StoredLog> logs =
      IntStream.range(0, 40).mapToObj(fixture::getOrCreateLog).toList();

  @Test
  void keepsTheJournalShortWhileAFewLogsAreTrimmedLate() {
    long steadyBytes = runRounds(3 * RETAINED_COUNT, 0);

    assertThat(runRounds(RETAINED_COUNT - 1, 3)).isLessThan(steadyBytes * 3 / 2);

    fixture.restartAfterPowerLoss();
    assertThat(fixture.listFiles("archive-")).isEmpty();
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0)))
        .isEqualTo(2 * RETAINED_COUNT - 1);
  }

  @Test
  void forwardsNothingWhileAllLogsAreTrimmedInTime() {
    runRounds(RETAINED_COUNT, 0);
    long untrimmedBytes = fixture.store.getWriteOffset();

    runRounds(4 * RETAINED_COUNT, 0);

    // The trims' entries add 2%.
    assertThat(fixture.store.getWriteOffset()).isLessThan(5 * untrimmedBytes * 104 / 100);
  }

  /** Appends to all logs and trims all but {@code lateLogCount}. Returns the peak used space. */
  private long runRounds(int roundCount, int lateLogCount) {
    long maxUsedBytes = 0;
    for (int round = 0; round < roundCount; round++) {
      logs.forEach(log -> fixture.appendRecords(log, 1));
      for (StoredLog log : logs.subList(lateLogCount, logs.size())) {
        fixture.trimLog(log, Math.max(0, log.getState().position().end() - RETAINED_COUNT));
      }
      fixture.loop.runFor(Duration.ofMillis(100));
      maxUsedBytes = Math.max(maxUsedBytes, fixture.store.getStatistics().usedBytes());
    }
    return maxUsedBytes;
  }
}

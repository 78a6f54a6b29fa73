package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.stream.StreamId;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordForwarderTest {
  private static final StoreSettings SETTINGS =
      new StoreSettings(
          64 << 20, 32 << 10, 16 << 20, 1 << 20, Duration.ofHours(1), 4, Duration.ofHours(1));
  private static final int RETAINED_COUNT = 100;
  private static final Duration ROUND_DURATION = Duration.ofMillis(100);

  private StoreFixture fixture = new StoreFixture(1, SETTINGS, 1000);
  private List<StoredLog> logs = listLogs();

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
  void boundsTheForwardedBytesIfSomeLogsAreAlwaysTrimmedLate() {
    runRounds(RETAINED_COUNT, 0);
    long untrimmedBytes = fixture.store.getWriteOffset();

    for (int cycle = 0; cycle < 20; cycle++) {
      runRounds(RETAINED_COUNT - 1, 10);
      runRounds(1, 0);
    }

    // The trims' entries add 2%, forwarding 1/32, and its first burst 1.5%.
    assertThat(fixture.store.getWriteOffset())
        .isBetween(21 * untrimmedBytes * 104 / 100, 21 * untrimmedBytes * 108 / 100);
  }

  @Test
  void forwardsNothingWhileAllLogsAreTrimmedInTime() {
    runRounds(RETAINED_COUNT, 0);
    long untrimmedBytes = fixture.store.getWriteOffset();

    runRounds(4 * RETAINED_COUNT, 0);

    // The trims' entries add 2%.
    assertThat(fixture.store.getWriteOffset()).isLessThan(5 * untrimmedBytes * 104 / 100);
  }

  /** The journal stalls in odd cycles, so a sweep passes records whose copies are not durable. */
  @ParameterizedTest
  @ValueSource(longs = {0, 16 << 20})
  void keepsAllRecordsWhenPowerFailsDuringForwarding(long cacheBytes) {
    fixture = new StoreFixture(2, SETTINGS.withCacheBytes(cacheBytes), 1000);
    logs = listLogs();
    for (int cycle = 0; cycle < 6; cycle++) {
      runRounds(2 * RETAINED_COUNT, 0);
      runUntilForwarding();
      boolean isJournalStalled = cycle % 2 == 1;
      fixture.isStalled =
          (_, arguments) -> isJournalStalled && arguments.contains(Disk.IoClass.JOURNAL);
      fixture.loop.runFor(Duration.ofMillis(isJournalStalled ? 1000 : 100L * cycle));
      fixture.isStalled = (_, _) -> false;

      fixture.restartAfterPowerLoss();

      logs = listLogs();
      for (StoredLog log : logs) {
        assertThat(fixture.countReadableRecords(log))
            .as("cycle=%d log=%s", cycle, log)
            .isGreaterThanOrEqualTo(RETAINED_COUNT)
            .isEqualTo(log.getState().position().end() - log.getState().trimIndex());
      }
    }
    assertThat(fixture.damagedLogIds).isEmpty();
  }

  /** Stops trimming the first log, and returns as soon as its first record has been forwarded. */
  private void runUntilForwarding() {
    var lateLog = (IndexedLog) logs.getFirst();
    long startOffset = fixture.store.getWriteOffset();
    BooleanSupplier isForwarded =
        () ->
            lateLog.getExtent(0).stream() == StreamId.JOURNAL
                && lateLog.getExtent(0).getLowOffset() > startOffset;
    for (int round = 0; !isForwarded.getAsBoolean(); round++) {
      assertThat(round).as("rounds without forwarding").isLessThan(RETAINED_COUNT);
      writeRound(1);
      long deadlineNanos = fixture.loop.getNanoTime() + ROUND_DURATION.toNanos();
      fixture.loop.runUntil(
          () -> isForwarded.getAsBoolean() || fixture.loop.getNanoTime() >= deadlineNanos);
    }
  }

  private List<StoredLog> listLogs() {
    return IntStream.range(0, 40).mapToObj(fixture::getOrCreateLog).toList();
  }

  private void writeRound(int lateLogCount) {
    logs.forEach(log -> fixture.appendRecords(log, 1));
    for (StoredLog log : logs.subList(lateLogCount, logs.size())) {
      fixture.trimLog(log, Math.max(0, log.getState().position().end() - RETAINED_COUNT));
    }
  }

  /** Appends to all logs and trims all but {@code lateLogCount}. Returns the peak used space. */
  private long runRounds(int roundCount, int lateLogCount) {
    long maxUsedBytes = 0;
    for (int round = 0; round < roundCount; round++) {
      writeRound(lateLogCount);
      fixture.loop.runFor(ROUND_DURATION);
      maxUsedBytes = Math.max(maxUsedBytes, fixture.store.getStatistics().usedBytes());
    }
    return maxUsedBytes;
  }
}

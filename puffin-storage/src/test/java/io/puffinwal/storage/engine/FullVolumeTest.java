package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stores of 128 files that fill their capacity or their volume. All times are simulated. */
@Tag("slow")
class FullVolumeTest {
  private static final int LOG_COUNT = 2000;

  private StoreFixture fixture = createFixture(16 << 20);
  private List<StoredLog> logs = createLogs();

  /** With small records, journal entries and padding are a large share of every file. */
  @ParameterizedTest
  @CsvSource({"2000, 2000", "200, 600"})
  void staysWithinTheCapacityAndStopsWritingWhenNothingCanBeFreed(
      int logCount, int maxPayloadBytes) {
    fixture = new StoreFixture(1, fixture.settings, maxPayloadBytes);
    logs = createLogs().subList(0, logCount);
    fixture.disk.setVolumeBytes(fixture.settings.capacityBytes() * 21 / 20);
    for (int round = 0; round < 5; round++) {
      appendUntilFull();
      runWithinCapacity(Duration.ofSeconds(20));
    }
    runWithinCapacity(Duration.ofSeconds(70));
    long writtenBytes = fixture.store.getStatistics().writtenBytes();

    runWithinCapacity(Duration.ofMinutes(3));

    assertThat(fixture.store.getStatistics().writtenBytes()).isEqualTo(writtenBytes);
    assertThat(fixture.store.getStatistics().liveBytes())
        .isGreaterThan(fixture.settings.capacityBytes() * 3 / 4);
    assertRestartsSealsReadsAndResumes();
  }

  @Test
  void restartsSealsReadsAndTrimsOnAVolumeThatAnotherProgramFilled() {
    appendUntil(() -> fixture.store.getWriteOffset() > fixture.settings.capacityBytes() / 2);

    fixture.disk.setVolumeBytes(0);
    appendUntilFull();

    assertThat(fixture.store.getStatistics().capacityBytes())
        .isLessThan(fixture.settings.capacityBytes() * 3 / 4);
    assertRestartsSealsReadsAndResumes();
  }

  @Test
  void resumesWhenAnotherProgramFreesTheVolume() {
    fixture.disk.setVolumeBytes(0);
    appendUntilFull();
    runWithinCapacity(Duration.ofSeconds(2));
    assertThat(fixture.store.isFull()).isTrue();
    assertThat(fixture.store.isVolumeExhausted()).isFalse();

    fixture.disk.setVolumeBytes(1L << 40);
    runWithinCapacity(Duration.ofSeconds(2));

    assertThat(fixture.store.isFull()).isFalse();
  }

  @Test
  void trimsAndResumesAfterRecoveredTailsHaveUsedTheirReserve() {
    appendUntil(fixture.store::isReserveExhausted);

    assertRestartsSealsReadsAndResumes();
  }

  @Test
  void returnsToItsCapacityAfterTrimsIfItIsAboveIt() {
    long capacityBytes = fixture.settings.capacityBytes();
    while (fixture.store.getStatistics().liveBytes() < capacityBytes) {
      logs.forEach(log -> fixture.appendRecords(log, 1));
      fixture.waitUntilDurable();
    }

    trimTwoThirdsOfEveryFile();
    fixture.loop.runFor(Duration.ofSeconds(20));

    assertThat(fixture.store.isFull()).isFalse();
    assertWithinCapacity();
    assertAllRecordsAreReadable();
  }

  @ParameterizedTest
  @CsvSource({"16, 0", "160, 0", "16, 2", "160, 20"})
  void resumesAtOnceAndCopiesLittleAfterTheLargestLogIsTrimmed(
      long capacityMebibytes, long cacheMebibytes) {
    long capacityBytes = capacityMebibytes << 20;
    fixture =
        new StoreFixture(
            1,
            StoreSettings.createDefault(capacityBytes).withCacheBytes(cacheMebibytes << 20),
            2000);
    logs = createLogs();
    appendUntil(() -> fixture.store.getStatistics().liveBytes() > capacityBytes * 54 / 100);
    StoredLog largestLog = fixture.getOrCreateLog(LOG_COUNT);
    for (int round = 0; round < 3; round++) {
      while (!fixture.store.isFull()) {
        fixture.appendRecords(largestLog, 20);
        appendToRandomLogs(1);
      }
      runWithinCapacity(Duration.ofSeconds(round < 2 ? 5 : 0));
    }
    long initialWrittenBytes = fixture.store.getStatistics().writtenBytes();
    long initialOffset = fixture.store.getWriteOffset();

    fixture.trimLog(largestLog, largestLog.getState().commit().end());

    while (fixture.store.getWriteOffset() - initialOffset < capacityBytes / 8) {
      assertThat(fixture.store.isFull()).isFalse();
      appendToRandomLogs(1 + (int) capacityMebibytes / 4);
      // The appends would fill the capacity in about 30 s.
      runWithinCapacity(Duration.ofMillis(8));
    }
    long journalBytes = fixture.store.getWriteOffset() - initialOffset;
    assertThat(fixture.store.getStatistics().writtenBytes() - initialWrittenBytes - journalBytes)
        .isLessThan(capacityBytes / 16 + (cacheMebibytes > 0 ? journalBytes : 0));
  }

  private void assertRestartsSealsReadsAndResumes() {
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      fixture.restartAfterPowerLoss();
      logs = fixture.store.listLogs();
      long endOffset = fixture.store.getWriteOffset() + 12L * fixture.settings.fileBytes();
      while (fixture.store.getWriteOffset() < endOffset) {
        for (StoredLog log : logs) {
          fixture.writeState(
              log, log.getState().withPromise(log.getState().promisedEpoch() + 1, 1));
        }
        runWithinCapacity(Duration.ofMillis(20));
        fixture.waitUntilDurable();
      }
    }
    assertAllRecordsAreReadable();
    trimTwoThirdsOfEveryFile();
    runWithinCapacity(Duration.ofSeconds(10));
    assertThat(fixture.store.isFull()).isFalse();
    long initialLiveBytes = fixture.store.getStatistics().liveBytes();
    appendUntilFull();
    assertThat(fixture.store.getStatistics().liveBytes()).isGreaterThan(initialLiveBytes * 5 / 4);
    fixture.restartAfterPowerLoss();
    assertAllRecordsAreReadable();
    assertThat(fixture.failures).isEmpty();
  }

  private void trimTwoThirdsOfEveryFile() {
    for (int index = 0; index < logs.size(); index++) {
      if (index % 3 != 0) {
        fixture.trimLog(logs.get(index), logs.get(index).getState().commit().end());
      }
    }
  }

  private void assertAllRecordsAreReadable() {
    for (StoredLog log : fixture.store.listLogs()) {
      assertThat(fixture.countReadableRecords(log))
          .isEqualTo(log.getState().position().end() - log.getState().trimIndex());
    }
  }

  private static StoreFixture createFixture(long capacityBytes) {
    return new StoreFixture(1, StoreSettings.createDefault(capacityBytes), 2000);
  }

  private List<StoredLog> createLogs() {
    return IntStream.range(0, LOG_COUNT)
        .mapToObj(number -> fixture.store.createLog(TestRecords.createSegmentId(number)))
        .toList();
  }

  private void appendUntilFull() {
    appendUntil(fixture.store::isFull);
  }

  private void appendUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      appendToRandomLogs(16);
    }
  }

  private void appendToRandomLogs(int recordCount) {
    for (int count = 0; count < recordCount; count++) {
      fixture.appendRecords(logs.get(fixture.random.nextInt(logs.size())), 1);
    }
    fixture.waitUntilDurable();
    assertWithinCapacity();
  }

  private void runWithinCapacity(Duration duration) {
    for (long millis = 0; millis < duration.toMillis(); millis += 4) {
      fixture.loop.runFor(Duration.ofMillis(4));
      assertWithinCapacity();
    }
  }

  private void assertWithinCapacity() {
    assertThat(fixture.disk.getTotalBytes()).isLessThanOrEqualTo(fixture.settings.capacityBytes());
  }
}

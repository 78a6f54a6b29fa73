package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.storage.InspectionReport;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.storage.stream.StreamId;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadErrorTest {
  private static final String FIRST_FILE = "journal-000000000000";
  private static final int RECORD_COUNT = 200;

  private final StoreFixture fixture = new StoreFixture(1, StoreFixture.SMALL_SETTINGS, 200);

  @BeforeEach
  void writeRecords() {
    for (int count = 0; count < RECORD_COUNT; count += 10) {
      fixture.appendRecords(fixture.getOrCreateLog(0), 10);
      fixture.waitUntilDurable();
    }
  }

  @Test
  void returnsEveryRecordAfterOneFailedRead() {
    StoredLog log = restartAndCheckpoint();

    fixture.disk.failNextReads(1);

    assertThat(fixture.countReadableRecords(log)).isEqualTo(RECORD_COUNT);
    assertThat(fixture.damagedLogIds).isEmpty();
  }

  @Test
  void reportsUnreadableRecordsAsMissingUntilTheyAreReadable() {
    StoredLog log = restartAndCheckpoint();

    for (int offset = 0; offset < 8192; offset += StoreFixture.BLOCK_BYTES) {
      fixture.disk.setUnreadable(FIRST_FILE, offset, 1024);
      assertThat(fixture.countReadableRecords(log)).isBetween(1L, RECORD_COUNT - 1L);
      fixture.loop.runFor(Duration.ofSeconds(5));
      assertThat(log.findMissingIndex(0))
          .isLessThan(RECORD_COUNT)
          .isEqualTo(log.findUnreadableIndex(0));
      assertThat(fixture.damagedLogIds).contains(log.getId());
      fixture.damagedLogIds.clear();

      fixture.disk.clearReadFaults();
      fixture.loop.runFor(Duration.ofSeconds(5));

      assertThat(log.findMissingIndex(0)).isEqualTo(RECORD_COUNT);
      assertThat(fixture.damagedLogIds).contains(log.getId());
      fixture.damagedLogIds.clear();
    }
  }

  @Test
  void keepsUnreadableRecordsThroughCompactionCheckpointsAndARestart() {
    StoredLog log = restartAndCheckpoint();
    fixture.disk.setUnreadable(FIRST_FILE, 0, 8192);

    assertThat(fixture.countReadableRecords(log)).isLessThan(RECORD_COUNT);

    writeMixedLifetimes();
    assertThat(log.findMissingIndex(0)).isZero();
    assertThat(fixture.listFiles("archive-")).isNotEmpty();
    fixture.disk.clearReadFaults();

    assertThat(fixture.countReadableRecords(restartAndCheckpoint())).isEqualTo(RECORD_COUNT);
  }

  /** A read error in one file hides that a chunk or an index node also depends on a deleted one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void findsRecordsOfADeletedFileThatAReadErrorHidFromAnEarlierStart(int fileNumber) {
    restartAndCheckpoint();
    fixture.disk.losePower();
    fixture.disk.deleteFile(StreamId.JOURNAL.getFileName(fileNumber));
    MemoryDisk.Snapshot damaged = fixture.disk.createSnapshot();
    fixture.openStore();
    long expectedCount = countStoredRecords(fixture.getOrCreateLog(0));
    assertThat(expectedCount).isLessThan(RECORD_COUNT);

    for (int unreadableNumber = 0; unreadableNumber < 3; unreadableNumber++) {
      fixture.disk.restoreSnapshot(damaged);
      fixture.disk.setUnreadable(StreamId.JOURNAL.getFileName(unreadableNumber), 0, 8192);
      restartAndCheckpoint();
      fixture.disk.losePower();
      fixture.disk.clearReadFaults();

      fixture.openStore();

      assertThat(countStoredRecords(fixture.getOrCreateLog(0))).isEqualTo(expectedCount);
    }
  }

  private static long countStoredRecords(StoredLog log) {
    return LongStream.range(0, RECORD_COUNT)
        .filter(index -> log.findStoredIndex(index) == index)
        .count();
  }

  @Test
  void replacesPermanentlyUnreadableRecordsByTheirRepair() {
    StoredLog log = restartAndCheckpoint();
    fixture.disk.setUnreadable(FIRST_FILE, 0, 8192);
    fixture.loop.runFor(fixture.settings.scrubInterval().plusMinutes(1));
    assertThat(fixture.store.getStatistics().damagedRecordCount())
        .isEqualTo(log.findStoredIndex(0))
        .isPositive();

    fixture.store.write(
        log, log.getState(), fixture.records.createBatch(log.getId(), 0, log.findStoredIndex(0)));

    assertThat(log.findMissingIndex(0)).isEqualTo(RECORD_COUNT);
    fixture.waitUntilDurable();
    assertThat(fixture.countReadableRecords(restartAndCheckpoint())).isEqualTo(RECORD_COUNT);
  }

  @Test
  void refusesToOpenWhileAnyReplayedFileIsUnreadable() {
    for (String fileName : fixture.listFiles("journal-")) {
      fixture.disk.setUnreadable(fileName, 4096, 1);
      assertThatThrownBy(fixture::openStore).hasMessageContaining("unreadable: file=" + fileName);
      fixture.disk.clearReadFaults();
    }

    assertThat(fixture.countReadableRecords(restartAndCheckpoint())).isEqualTo(RECORD_COUNT);
    assertThat(fixture.store.hasLostState()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "metadata"})
  void opensWithOneUnreadableCopyButNotWithTwo(String prefix) {
    fixture.disk.setUnreadable(prefix + "-a", 0, 1);
    fixture.openStore();
    assertThat(fixture.store.hasLostState()).isFalse();

    fixture.disk.setUnreadable(prefix + "-b", 0, 1);

    assertThatThrownBy(fixture::openStore).hasMessageContaining("unreadable: file=" + prefix);
  }

  @Test
  void distinguishesUnreadableFromDamagedRecordsInAnInspection() throws IOException {
    restartAndCheckpoint();
    fixture.disk.setUnreadable(FIRST_FILE, 0, 8192);

    InspectionReport report = Inspector.inspectDisk(fixture.disk.open(fixture.loop));

    assertThat(report.problems()).isNotEmpty().allMatch(problem -> problem.contains("unreadable"));
    assertThat(report.recordCount() + report.damagedRecordCount()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void readsOfflineAroundEveryUnreadableBlockAndReportsALoss() throws IOException {
    int completeCount = 0;
    for (String fileName : fixture.disk.listFiles()) {
      for (int offset = 0; offset < fixture.disk.getContent(fileName).length; offset += 512) {
        fixture.disk.setUnreadable(fileName, offset, 1);
        OfflineStore store = new OfflineStore(fixture.disk.open(fixture.loop));
        int recordCount =
            store.listLogs().stream().mapToInt(log -> store.readRecords(log, 0).count()).sum();

        assertThat(
                recordCount == RECORD_COUNT
                    || store.hasLostState()
                    || store.getDamagedRecordCount() > 0)
            .isTrue();
        completeCount += recordCount == RECORD_COUNT && !store.hasLostState() ? 1 : 0;
        fixture.disk.clearReadFaults();
      }
    }
    assertThat(completeCount).isGreaterThan(100);
  }

  private void writeMixedLifetimes() {
    StoredLog shortLivedLog = fixture.getOrCreateLog(1);
    for (int round = 0; round < 400; round++) {
      fixture.appendRecords(shortLivedLog, 30);
      fixture.trimLog(shortLivedLog, shortLivedLog.getState().position().end());
      fixture.appendRecords(fixture.getOrCreateLog(2), 1);
      fixture.loop.runFor(Duration.ofMillis(50));
    }
  }

  private StoredLog restartAndCheckpoint() {
    fixture.restartAfterPowerLoss();
    fixture.loop.runFor(Duration.ofSeconds(1));
    return fixture.getOrCreateLog(0);
  }
}

package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.Disk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JournalReleaseTest {
  private static final int LOG_COUNT = 20;
  private static final int FILE_BYTES = 8192;
  private static final int ROUND_COUNT = 64;
  private static final String FIRST_FILE = "journal-000000000000";

  private StoreFixture fixture =
      new StoreFixture(
          1,
          new StoreSettings(
              16 << 20, FILE_BYTES, 0, 128 << 10, Duration.ofHours(1), 4, Duration.ofHours(1)),
          400);

  @Test
  void releasesTheFilesOfAPartlyTrimmedNodeWithoutACheckpointOrARead() {
    fixture = new StoreFixture(1, fixture.settings.withCacheBytes(4 << 20), 400);
    appendRounds(ROUND_COUNT);
    fixture.isStalled =
        (method, arguments) -> method.equals("readBlocking") || arguments.contains("manifest-a");

    trimAllLogs(ROUND_COUNT / 4 + 1);
    appendRounds(ROUND_COUNT / 4);

    assertThat(fixture.listFiles("journal-")).doesNotContain(FIRST_FILE);
    assertRecordsSurvivePowerLoss();
  }

  @Test
  void releasesNothingUntilTheTrimsAreDurable() {
    appendRounds(ROUND_COUNT);
    fixture.isStalled = (_, arguments) -> arguments.contains(Disk.IoClass.JOURNAL);

    trimAllLogs(ROUND_COUNT / 4);
    fixture.loop.runFor(Duration.ofSeconds(1));

    assertThat(fixture.listFiles("journal-")).contains(FIRST_FILE);
    assertRecordsSurvivePowerLoss();
    assertThat(fixture.getOrCreateLog(0).getState().trimIndex()).isZero();
  }

  @Test
  void releasesNothingThatEitherManifestReplays() {
    fixture.isStalled = (_, arguments) -> arguments.contains("manifest-b");
    appendRounds(ROUND_COUNT);
    trimAllLogs(ROUND_COUNT - 1);
    fixture.loop.runFor(Duration.ofSeconds(1));

    fixture.disk.getContent("manifest-a")[0] ^= 1;

    assertRecordsSurvivePowerLoss();
  }

  @Test
  void releasesNoRelocatedRecordBeforeTheNextCheckpoint() {
    fixture.isStalled =
        (_, arguments) ->
            arguments.contains("manifest-a") && !fixture.listFiles("archive-").isEmpty();
    while (fixture.stalledCalls.isEmpty()) {
      appendRounds(ROUND_COUNT);
      listLogs().stream()
          .skip(1)
          .forEach(log -> fixture.trimLog(log, log.getState().position().end() - 1));
    }
    fixture.loop.runFor(Duration.ofSeconds(1));

    assertRecordsSurvivePowerLoss();
  }

  @Test
  void keepsTheLiveRecordsOfASuspendedLog() {
    StoredLog[] logs = {fixture.getOrCreateLog(LOG_COUNT)};
    fixture.writeState(logs[0], TestRecords.createState(1, 1));
    assertThat(FrameWriterTest.appendFrame(fixture, logs)).isOne();

    fixture.store.setLivePathSuspended(logs[0], true);
    assertThat(FrameWriterTest.appendFrame(fixture, logs)).isZero();
    appendRounds(ROUND_COUNT);
    trimAllLogs(ROUND_COUNT / 4);
    fixture.loop.runFor(Duration.ofSeconds(1));

    assertRecordsSurvivePowerLoss();
  }

  @Test
  void createsOnlyTheFilesThatTheWindowOfLiveRecordsNeeds() {
    assertThat(measureFootprintPerWindowByte(() -> {})).isLessThan(1.25);

    assertThat(fixture.listFiles("archive-")).isEmpty();
    assertRecordsSurvivePowerLoss();
  }

  @Test
  void compactsTheFewRecordsThatOutliveTheWindow() {
    StoredLog untrimmedLog = fixture.getOrCreateLog(LOG_COUNT);
    Runnable appendRarely = () -> fixture.appendRecords(untrimmedLog, 1);

    // The garbage limit alone would allow more than three windows.
    assertThat(measureFootprintPerWindowByte(appendRarely)).isLessThan(2.5);

    assertThat(fixture.listFiles("archive-")).isNotEmpty();
    assertRecordsSurvivePowerLoss();
  }

  @Test
  void keepsNoFilesForThePagesOfDeletedLogs() {
    fixture = new StoreFixture(1, fixture.settings.withCacheBytes(512 << 10), 400);
    Runnable writePage =
        () -> {
          int logNumber = fixture.store.listLogs().size();
          QuorumLogId id =
              QuorumLogId.ofDeletedLogPage(0, TestRecords.createSegmentId(logNumber).name());
          fixture.appendRecords(fixture.getOrCreateLog(id), 1);
        };

    assertThat(measureFootprintPerWindowByte(writePage)).isLessThan(1.4);

    assertThat(fixture.listFiles("archive-")).isNotEmpty();
    assertRecordsSurvivePowerLoss();
  }

  /** Trims one log, in turn, and runs {@code onTrim} after every 10 rounds of appends. */
  private double measureFootprintPerWindowByte(Runnable onTrim) {
    int intervalRounds = 10 * LOG_COUNT;
    int retentionRounds = 3 * LOG_COUNT;
    int[] createdCount = {0};
    fixture.isStalled =
        (method, _) -> {
          createdCount[0] += method.equals("createFile") ? 1 : 0;
          return false;
        };
    long[] roundOffsets = new long[8 * intervalRounds];
    for (int round = 0; round < roundOffsets.length; round++) {
      roundOffsets[round] = fixture.store.getWriteOffset();
      appendRounds(1);
      if (round % 10 == 0 && round > retentionRounds) {
        fixture.trimLog(fixture.getOrCreateLog(round / 10 % LOG_COUNT), round - retentionRounds);
        onTrim.run();
      }
    }

    long windowBytes = roundOffsets[intervalRounds + retentionRounds] - roundOffsets[0];
    return (double) createdCount[0] * FILE_BYTES / windowBytes;
  }

  private List<StoredLog> listLogs() {
    return IntStream.range(0, LOG_COUNT).mapToObj(fixture::getOrCreateLog).toList();
  }

  private void appendRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      listLogs().forEach(log -> fixture.appendRecords(log, 1));
      fixture.loop.runFor(Duration.ofMillis(20));
    }
  }

  private void trimAllLogs(long trimIndex) {
    listLogs().forEach(log -> fixture.trimLog(log, trimIndex));
  }

  private void assertRecordsSurvivePowerLoss() {
    int logCount = fixture.store.listLogs().size();
    fixture.isStalled = (_, _) -> false;
    fixture.restartAfterPowerLoss();

    assertThat(fixture.store.hasLostState()).isFalse();
    assertThat(fixture.store.listLogs()).hasSize(logCount);
    for (StoredLog log : fixture.store.listLogs()) {
      assertThat(fixture.countReadableRecords(log))
          .isPositive()
          .isEqualTo(log.getState().position().end() - log.getState().trimIndex());
    }
    assertThat(fixture.damagedLogIds).isEmpty();
  }
}

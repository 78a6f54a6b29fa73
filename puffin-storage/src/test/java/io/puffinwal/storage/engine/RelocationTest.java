package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.stream.StreamId;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Records are overwritten, and their old files released, while a relocation of them is stalled. */
class RelocationTest {
  private static final int FILE_BYTES = 8192;
  private static final int RECORD_COUNT = 64;
  private static final StoreSettings SETTINGS =
      new StoreSettings(
          16 << 20, FILE_BYTES, 0, 128 << 10, Duration.ofHours(1), 4, Duration.ofHours(1));

  enum RelocationTask {
    LOAD,
    APPEND
  }

  private final StoreFixture fixture = new StoreFixture(1, SETTINGS, 400);
  private final IndexedLog retainedLog = (IndexedLog) fixture.getOrCreateLog(0);
  private final StoredLog earlyLog = fixture.getOrCreateLog(1);
  private final StoredLog lateLog = fixture.getOrCreateLog(2);

  @ParameterizedTest
  @EnumSource
  void keepsRecordsThatAreRepairedMeanwhile(RelocationTask stalledTask) throws Exception {
    String lastSourceFile = startStalledRelocation(stalledTask);

    fixture.store.write(
        retainedLog,
        retainedLog.getState(),
        fixture.records.createBatch(retainedLog.getId(), 0, RECORD_COUNT));
    appendUntilReleased(lastSourceFile);

    assertRecordsSurviveRelocation();
  }

  /**
   * Starts a compaction of files that hold only some chunks of an index node of {@link
   * #retainedLog}. Returns the name of the file that holds the end of that log's last extent.
   */
  private String startStalledRelocation(RelocationTask stalledTask) {
    for (int round = 0; round < RECORD_COUNT; round++) {
      fixture.appendRecords(retainedLog, 1);
      appendRound(round < RECORD_COUNT / 2 - 2 ? earlyLog : lateLog);
    }
    long endOffset = retainedLog.getExtent(retainedLog.getExtentCount() - 1).getEndOffset();
    int[] precedingTaskCount = {stalledTask == RelocationTask.LOAD ? 0 : 1};
    fixture.isStalled =
        (method, _) ->
            method.equals("runTask") && retainedLog.isRelocating && precedingTaskCount[0]-- == 0;
    trimAllRecords(earlyLog);
    fixture.loop.runUntil(() -> !fixture.stalledCalls.isEmpty());
    return StreamId.JOURNAL.getFileName((endOffset - 1) / FILE_BYTES);
  }

  private void trimAllRecords(StoredLog log) {
    fixture.trimLog(log, log.getState().position().end());
  }

  private void appendRound(StoredLog log) {
    fixture.appendRecords(log, 100);
    fixture.loop.runFor(Duration.ofMillis(20));
  }

  private void appendUntilReleased(String fileName) {
    for (int round = 0; fixture.disk.listFiles().contains(fileName); round++) {
      assertThat(round).as("rounds without a release of %s", fileName).isLessThan(500);
      trimAllRecords(lateLog);
      appendRound(lateLog);
    }
  }

  private void assertRecordsSurviveRelocation() throws Exception {
    assertThat(retainedLog.isRelocating).isTrue();
    fixture.stalledCalls.getFirst().call();
    fixture.loop.runFor(Duration.ofSeconds(1));

    assertThat(retainedLog.isRelocating).isFalse();
    assertThat(fixture.countReadableRecords(retainedLog)).isEqualTo(RECORD_COUNT);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isEqualTo(RECORD_COUNT);
    assertThat(fixture.damagedLogIds).isEmpty();
  }
}

package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreStatistics;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.Disk;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpaceTest {
  private static final int LOG_COUNT = 20;

  private final StoreFixture fixture = new StoreFixture(1, StoreFixture.SMALL_SETTINGS, 400);
  private final long capacityBytes = fixture.settings.capacityBytes();

  @Test
  void sealsReadsAndTrimsWhenFullAndResumesByItself() {
    while (!fixture.store.isFull()) {
      appendToAllLogs();
    }
    fixture.restartAfterPowerLoss();
    for (int epoch = 2; epoch < 5000; epoch++) {
      StoredLog log = fixture.getOrCreateLog(epoch % LOG_COUNT);
      fixture.writeState(log, log.getState().withPromise(epoch, epoch));
      fixture.loop.runFor(Duration.ofMillis(2));
      assertThat(fixture.disk.getTotalBytes()).isLessThanOrEqualTo(capacityBytes);
    }
    assertAllRecordsAreReadable();

    // Every file still holds records of the first log.
    listLogs().subList(1, LOG_COUNT).forEach(this::trimWholeLog);
    fixture.loop.runUntil(() -> fixture.store.getStatistics().usedBytes() < capacityBytes / 2);

    assertThat(fixture.store.isFull()).isFalse();
    fixture.restartAfterPowerLoss();
    assertAllRecordsAreReadable();
  }

  @Test
  void boundsGarbageAndFilesWhileTwentyCapacitiesAreWritten() {
    long reserveBytes = capacityBytes / 4 + 2 * fixture.settings.checkpointBytes();
    for (int round = 0; fixture.store.getWriteOffset() < 20 * capacityBytes; round++) {
      appendToAllLogs();
      // Log 0 is trimmed rarely, the others at different rates.
      for (int logNumber = 0; logNumber < LOG_COUNT; logNumber++) {
        if (round % (logNumber == 0 ? 800 : 3 * logNumber) == 0) {
          trimWholeLog(fixture.getOrCreateLog(logNumber));
        }
      }
      fixture.loop.runFor(Duration.ofMillis(20));

      StoreStatistics statistics = fixture.store.getStatistics();
      assertThat(fixture.store.isFull()).isFalse();
      assertThat(statistics.usedBytes()).isLessThan(statistics.liveBytes() * 3 / 2 + reserveBytes);
      assertThat(fixture.disk.getTotalBytes()).isLessThanOrEqualTo(capacityBytes);
    }

    assertThat(fixture.listFiles("archive-")).isNotEmpty();
    fixture.restartAfterPowerLoss();
    assertAllRecordsAreReadable();
  }

  @Test
  void reclaimsOtherFilesAndReportsDamageIfOneFileIsDestroyed() {
    IntStream.range(0, 100).forEach(_ -> appendToAllLogs());
    Arrays.fill(fixture.disk.getContent(fixture.listFiles("journal-").get(2)), (byte) 0x55);
    listLogs().subList(1, LOG_COUNT).forEach(this::trimWholeLog);

    fixture.loop.runUntil(() -> !fixture.listFiles("journal-").contains("journal-000000000003"));

    StoredLog log = fixture.getOrCreateLog(0);
    assertThat(fixture.damagedLogIds).containsOnly(log.getId());
    assertThat(fixture.countReadableRecords(log))
        .isGreaterThan(80)
        .isEqualTo(100 - fixture.store.getStatistics().damagedRecordCount());
  }

  @Test
  void releasesNoRelocatedRecordWhileTheArchiveWriteIsStalled() {
    int[] stalledWriteCount = {0};
    fixture.decorateDisk =
        disk ->
            (Disk)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {Disk.class},
                    (_, method, arguments) -> {
                      if (method.getName().equals("write")
                          && ((String) arguments[0]).startsWith("archive-")) {
                        stalledWriteCount[0]++;
                        return null;
                      }
                      return method.invoke(disk, arguments);
                    });
    fixture.restartAfterPowerLoss();
    IntStream.range(0, 100).forEach(_ -> appendToAllLogs());
    listLogs().subList(1, LOG_COUNT).forEach(this::trimWholeLog);
    fixture.loop.runUntil(() -> stalledWriteCount[0] > 0);
    IntStream.range(0, 50).forEach(_ -> appendToAllLogs());

    fixture.decorateDisk = disk -> disk;
    fixture.restartAfterPowerLoss();

    assertAllRecordsAreReadable();
  }

  @Test
  void keepsSpaceAndLogCountLevelWhileLogsAreCreatedAndRemoved() {
    for (int logNumber = 0; logNumber < 20_000; logNumber++) {
      fixture.appendRecords(fixture.getOrCreateLog(logNumber), 1);
      if (logNumber >= 10) {
        fixture.store.removeLog(fixture.getOrCreateLog(logNumber - 10));
      }
      fixture.waitUntilDurable();
      assertThat(fixture.disk.getTotalBytes()).isLessThan(capacityBytes / 4);
    }

    fixture.restartAfterPowerLoss();

    assertThat(fixture.store.listLogs()).hasSize(10);
  }

  @Test
  void keepsALogarithmicIndexRootInMemory() {
    StoredLog log = fixture.getOrCreateLog(0);
    for (int index = 0; index < 2000; index++) {
      fixture.appendRecords(log, 1);
      // Four extents per level, and up to four more until the next fold.
      assertThat(((IndexedLog) log).getExtentCount()).isLessThan(4 * 6);
    }
    assertThat(fixture.countReadableRecords(log)).isEqualTo(2000);
  }

  private List<StoredLog> listLogs() {
    return IntStream.range(0, LOG_COUNT).mapToObj(fixture::getOrCreateLog).toList();
  }

  private void appendToAllLogs() {
    listLogs().forEach(log -> fixture.appendRecords(log, 1));
    fixture.waitUntilDurable();
  }

  private void trimWholeLog(StoredLog log) {
    fixture.trimLog(log, log.getState().commit().end());
  }

  private void assertAllRecordsAreReadable() {
    for (StoredLog log : listLogs()) {
      assertThat(log.getState().position().end()).isPositive();
      assertThat(fixture.countReadableRecords(log))
          .isEqualTo(log.getState().position().end() - log.getState().trimIndex());
    }
  }
}

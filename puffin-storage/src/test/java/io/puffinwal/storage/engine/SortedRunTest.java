package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** 50 interleaved logs and a memory tier of 1 MiB, which holds 5 s of their appends. */
class SortedRunTest {
  private static final int LOG_COUNT = 50;
  private static final int ROUNDS_PER_SECOND = 20;
  private static final StoreSettings SETTINGS =
      StoreSettings.createDefault(64 << 20).withFileBytes(64 << 10).withCacheBytes(1 << 20);

  private StoreFixture fixture = new StoreFixture(1, SETTINGS, 360);
  private int diskReadCount;
  private long archiveBytes;

  @BeforeEach
  void countDiskRequests() {
    fixture.isStalled =
        (method, arguments) -> {
          diskReadCount +=
              method.equals("readBlocking") ? ((List<?>) arguments.getFirst()).size() : 0;
          if (method.equals("write") && arguments.getFirst().toString().startsWith("archive-")) {
            archiveBytes +=
                Arrays.stream((ByteBuffer[]) arguments.get(2))
                    .mapToInt(ByteBuffer::remaining)
                    .sum();
          }
          return false;
        };
  }

  @Test
  void sortsLongLivedRecordsOnceAndFromMemory() {
    appendRecords(40, Integer.MAX_VALUE, 0);

    assertThat(diskReadCount).isZero();
    assertThat(archiveBytes).isLessThan(fixture.store.getStatistics().liveBytes());
    assertThat(measureRecordsPerDiskRead(listLogs())).isGreaterThan(40);
  }

  @Test
  void writesShortLivedRecordsOnceEvenIfTheyLeaveTheMemory() {
    appendRecords(2, 1, 0);
    appendRecords(8, Integer.MAX_VALUE, 0);
    appendRecords(60, 9, 0);

    assertThat(archiveBytes).isLessThan(fixture.store.getWriteOffset() / 10);
  }

  @Test
  void sortsNothingIfTheFirstTrimsFollowTheFirstEvictionAndRemoveLittle() {
    List<StoredLog> logs = listLogs();
    fixture.loop.runFor(Duration.ofSeconds(10));
    for (int round = 0; round < 1000; round++) {
      for (StoredLog log : logs) {
        fixture.appendRecords(log, 1);
        if (round >= 300 && round % 100 == 5) {
          fixture.trimLog(log, round - 300);
        }
      }
      fixture.loop.runFor(Duration.ofMillis(10));
    }

    assertThat(archiveBytes).isZero();
  }

  @Test
  void leavesRecordsThatAreTrimmedInMemoryEvenIfTheyLiveLong() {
    for (int round = 0; round < 1000; round++) {
      for (StoredLog log : listLogs()) {
        fixture.appendRecords(log, 1);
        fixture.trimLog(log, Math.max(0, round - 50));
      }
      fixture.loop.runFor(Duration.ofSeconds(1));
    }

    assertThat(archiveBytes).isZero();
  }

  @Test
  void leavesRecordsThatAreTrimmedInMemoryEvenIfSpaceIsShort() {
    openStoreWithLargeTier();

    appendRecords(120, 32, 0);

    assertThat(fixture.store.getStatistics().liveBytes()).isGreaterThan(6_000_000);
    assertThat(archiveBytes).isZero();
  }

  @Test
  void sortsShorterRunsOnceIfSpaceIsShort() {
    openStoreWithLargeTier();

    appendRecords(66, Integer.MAX_VALUE, 0);

    assertThat(diskReadCount).isZero();
    assertThat(archiveBytes).isBetween(1L, fixture.store.getStatistics().liveBytes());
    assertThat(fixture.store.isFull()).isFalse();
    assertThat(measureRecordsPerDiskRead(listLogs())).isGreaterThan(40);
  }

  @Test
  void sortsLongLivedLogsAmongShortLivedOnes() {
    appendRecords(60, 2, 5);

    assertThat(measureRecordsPerDiskRead(listLogs().subList(0, 5))).isGreaterThan(30);
    assertThat(archiveBytes).isLessThan(fixture.store.getWriteOffset() / 8);
  }

  @Test
  void leavesALogThatWasWrittenAlone() {
    for (int round = 0; round < 500; round++) {
      fixture.appendRecords(fixture.getOrCreateLog(0), LOG_COUNT);
      fixture.loop.runFor(Duration.ofMillis(50));
    }

    assertThat(archiveBytes).isZero();
  }

  @Test
  void sortsWhatAnEarlierProcessLeftUnsortedAndReleasesItsFiles() {
    StoreFixture earlier = new StoreFixture(1, SETTINGS.withCacheBytes(0), 360);
    for (int count = 0; count < 1000 * LOG_COUNT; count++) {
      earlier.appendRecords(earlier.getOrCreateLog(count % LOG_COUNT), 1);
    }
    earlier.waitUntilDurable();
    fixture.disk.restoreSnapshot(earlier.disk.createSnapshot());
    fixture.restartAfterPowerLoss();
    assertThat(measureRecordsPerDiskRead(listLogs())).isLessThan(2);

    appendRecords(10, Integer.MAX_VALUE, 0);
    fixture.loop.runFor(Duration.ofSeconds(30));

    assertThat(measureRecordsPerDiskRead(listLogs())).isGreaterThan(40);
    assertThat(fixture.listFiles("journal-")).doesNotContain("journal-000000000100");
    fixture.restartAfterPowerLoss();
    assertThat(measureRecordsPerDiskRead(listLogs())).isGreaterThan(5);
  }

  /** The tier holds 50 s of the appends, and is half of the capacity. */
  private void openStoreWithLargeTier() {
    StoreSettings settings =
        StoreSettings.createDefault(20 << 20).withFileBytes(64 << 10).withCacheBytes(10 << 20);
    fixture = new StoreFixture(1, settings, 360);
    countDiskRequests();
  }

  /** Each second, trims all logs but the first {@code untrimmedLogCount} to their retention. */
  private void appendRecords(int seconds, int retentionSeconds, int untrimmedLogCount) {
    List<StoredLog> logs = listLogs();
    for (int second = 0; second < seconds; second++) {
      for (int round = 0; round < ROUNDS_PER_SECOND; round++) {
        logs.forEach(log -> fixture.appendRecords(log, 1));
        fixture.loop.runFor(Duration.ofSeconds(1).dividedBy(ROUNDS_PER_SECOND));
      }
      for (StoredLog log : logs.subList(untrimmedLogCount, LOG_COUNT)) {
        long trimIndex =
            log.getState().commit().end() - (long) retentionSeconds * ROUNDS_PER_SECOND;
        if (trimIndex > log.getState().trimIndex()) {
          fixture.trimLog(log, trimIndex);
        }
      }
    }
  }

  private long measureRecordsPerDiskRead(List<StoredLog> logs) {
    diskReadCount = 0;
    long recordCount = 0;
    for (StoredLog log : logs) {
      assertThat(fixture.countReadableRecords(log)).isEqualTo(log.getState().commit().end());
      recordCount += log.getState().commit().end();
    }
    return recordCount / diskReadCount;
  }

  private List<StoredLog> listLogs() {
    return IntStream.range(0, LOG_COUNT).mapToObj(fixture::getOrCreateLog).toList();
  }
}

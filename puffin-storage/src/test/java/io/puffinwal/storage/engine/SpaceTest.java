package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.storage.StoreStatistics;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class SpaceTest {
  private static final int LOG_COUNT = 20;

  private StoreFixture fixture = createFixture(1);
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

  static LongStream generateSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("storage.seedCount", 10));
  }

  /** The seed shifts the checkpoints relative to the trims. See journal/disk-footprint.md. */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void boundsGarbageAndFilesWhileTwentyCapacitiesAreWritten(long seed) {
    fixture = createFixture(seed);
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
    fixture.isStalled =
        (method, arguments) ->
            method.equals("write") && arguments.getFirst().toString().startsWith("archive-");
    IntStream.range(0, 100).forEach(_ -> appendToAllLogs());
    listLogs().subList(1, LOG_COUNT).forEach(this::trimWholeLog);
    fixture.loop.runUntil(() -> !fixture.stalledCalls.isEmpty());
    IntStream.range(0, 50).forEach(_ -> appendToAllLogs());

    fixture.isStalled = (_, _) -> false;
    fixture.restartAfterPowerLoss();

    assertAllRecordsAreReadable();
  }

  @Test
  void repeatsAReadWhoseFileWasReleasedMeanwhile() throws Exception {
    IntStream.range(0, 100).forEach(_ -> appendToAllLogs());
    List<Integer> recordCounts = new ArrayList<>();
    fixture.isStalled = (method, _) -> method.equals("runTask");
    fixture.store.readRecords(
        listLogs().getFirst(),
        0,
        100,
        1 << 20,
        SchedulingGroup.BULK,
        new RequestScope(),
        records -> recordCounts.add(records.count()));
    fixture.loop.runUntil(() -> !fixture.stalledCalls.isEmpty());
    fixture.isStalled = (_, _) -> false;
    listLogs().subList(1, LOG_COUNT).forEach(this::trimWholeLog);
    fixture.loop.runFor(Duration.ofSeconds(10));
    assertThat(fixture.listFiles("journal-")).doesNotContain("journal-000000000000");

    fixture.stalledCalls.getFirst().call();
    fixture.loop.runFor(Duration.ofSeconds(1));

    assertThat(recordCounts).containsExactly(100);
    assertThat(fixture.damagedLogIds).isEmpty();
  }

  @Test
  void opensFromEitherManifestAfterACrashBetweenTheirWrites() {
    fixture.isStalled =
        (method, arguments) -> method.equals("write") && arguments.contains("manifest-b");
    IntStream.range(0, 100).forEach(_ -> appendToAllLogs());
    assertThat(fixture.disk.getContent("manifest-a"))
        .isNotEqualTo(fixture.disk.getContent("manifest-b"));
    fixture.isStalled = (_, _) -> false;
    var snapshot = fixture.disk.createSnapshot();

    for (String fileName : List.of("manifest-a", "manifest-b")) {
      fixture.disk.restoreSnapshot(snapshot);
      fixture.disk.getContent(fileName)[0] ^= 1;
      fixture.restartAfterPowerLoss();

      assertThat(fixture.store.hasLostState()).isFalse();
      assertAllRecordsAreReadable();
    }
  }

  @Test
  void keepsSpaceAndLogCountLevelWhileLogsAreCreatedAndRemoved() {
    for (int logNumber = 0; logNumber < 20_000; logNumber++) {
      fixture.appendRecords(fixture.getOrCreateLog(logNumber), 1);
      if (logNumber >= 10) {
        fixture.store.removeLog(fixture.getOrCreateLog(logNumber - 10));
      }
      fixture.waitUntilDurable();
      long reserveBytes = 8L * fixture.settings.fileBytes();
      assertThat(fixture.disk.getTotalBytes() - reserveBytes).isLessThan(capacityBytes / 4);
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

  private static StoreFixture createFixture(long seed) {
    return new StoreFixture(seed, StoreFixture.SMALL_SETTINGS, 400);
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

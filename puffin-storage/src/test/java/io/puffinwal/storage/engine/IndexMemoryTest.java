package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.index.StreamRanges;
import io.puffinwal.storage.stream.StreamId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexMemoryTest {
  private final StoreFixture fixture =
      new StoreFixture(1, StoreSettings.createDefault(4L << 30), 1000);

  @Test
  void keepsRootsSmallIfTheLogsAreManyForTheHeap() {
    StoreFixture small =
        new StoreFixture(1, StoreSettings.createDefault(64 << 20).withHeapBytes(128 << 20), 0);
    List<StoredLog> logs =
        IntStream.range(0, 20_000)
            .mapToObj(number -> small.store.createLog(TestRecords.createSegmentId(number)))
            .toList();
    IndexedLog log = (IndexedLog) logs.getFirst();

    for (int count = 0; count < 1000; count++) {
      small.appendRecords(log, 1);
      assertThat(log.getExtentCount()).isLessThan(20);
    }
  }

  @Test
  void chargesAWalkForTheEntriesOutsideItsRanges() {
    IndexedLog log = (IndexedLog) fixture.getOrCreateLog(1);
    IntStream.range(0, 31).forEach(_ -> fixture.appendRecords(log, 1));
    long offset = log.getExtent(0).offset();
    IndexWalk walk =
        new IndexWalk(
            StreamRanges.ofRange(StreamId.JOURNAL, offset, offset + 1),
            1 << 20,
            IndexWalk.Purpose.MEASURE);

    while (!walk.isFull()) {
      walk.addLog(log, 0);
    }

    assertThat(walk.getSnapshots().size() * log.getExtentCount()).isLessThan((1 << 20) / 90);
  }

  @Test
  void checkpointsBeforeAReplayWouldFillASmallHeap() {
    StoreFixture small = new StoreFixture(1, fixture.settings.withHeapBytes(1 << 20), 0);
    StoredLog log = small.getOrCreateLog(0);
    for (int count = 0; count < 20_000; count++) {
      small.appendRecords(log, 1);
      if (count % 100 == 0) {
        small.waitUntilDurable();
      }
    }

    small.openStore();

    assertThat(((IndexedLog) small.getOrCreateLog(0)).getExtentCount() * 48).isLessThan(1 << 18);
  }

  /** Like a directory of 0.3.0, whose checkpoints did not depend on the heap. */
  @Test
  void replaysTheJournalOfALargerHeapWithinItsOwn() throws IOException {
    StoredLog log = fixture.getOrCreateLog(0);
    for (int count = 0; count < 20_000; count++) {
      fixture.appendRecords(log, 1);
      if (count % 100 == 0) {
        fixture.waitUntilDurable();
      }
    }

    LogStore store =
        JournalStore.open(
            fixture.disk.open(fixture.loop), fixture.loop, fixture.settings.withHeapBytes(1 << 20));

    assertThat(((IndexedLog) store.listLogs().getFirst()).getExtentCount() * 48)
        .isLessThan(1 << 18);
  }

  @Test
  void packedReplayRetainsEveryRecord() {
    writeShortenedLogs();

    StoreFixture small = openWithSmallHeap();
    assertRetainedRecords(small, 0);
    small.store.beginIncarnation(2);
    small.waitUntilDurable();

    assertThat(((IndexedLog) small.getOrCreateLog(1)).getExtentCount()).isLessThan(100);
    assertThat(small.store.getStatistics().liveBytes())
        .isEqualTo(small.store.listLogs().stream().mapToLong(StoredLog::getRetainedBytes).sum());
    assertRetainedRecords(small, 1);
    small.loop.runFor(Duration.ofSeconds(1));
    small.disk.losePower();
    small.openStore();
    assertRetainedRecords(small, 0);
    assertRetainedRecords(small, 1);
    assertThat(small.damagedLogIds).isEmpty();
  }

  @Test
  void packedReplayLosesOnlyADamagedRecord() {
    writeShortenedLogs();
    QuorumLogId id = fixture.getOrCreateLog(0).getId();
    fixture.damageBytes(ByteBufUtil.getBytes(fixture.records.createBatch(id, 7001, 7002).data()));

    StoreFixture small = openWithSmallHeap();
    small.store.beginIncarnation(2);

    assertThat(small.countReadableRecords(small.getOrCreateLog(0))).isEqualTo(9000 - 4501 - 1);
    assertRetainedRecords(small, 1);
  }

  /** Logs 0 and 1 retain the records [4501, 9000). A trim and a shorter end each cut a chunk. */
  private void writeShortenedLogs() {
    for (int logNumber = 0; logNumber < 2; logNumber++) {
      StoredLog log = fixture.getOrCreateLog(logNumber);
      IntStream.range(0, 2900).forEach(_ -> fixture.appendRecords(log, 3));
      fixture.trimLog(log, 4501);
      fixture.writeState(log, TestRecords.createState(4501, 8000));
      IntStream.range(0, 500).forEach(_ -> fixture.appendRecords(log, 2));
      fixture.waitUntilDurable();
    }
    fixture.loop.runFor(Duration.ofSeconds(1));
  }

  private StoreFixture openWithSmallHeap() {
    StoreFixture small =
        new StoreFixture(
            fixture.random, fixture.disk, fixture.settings.withHeapBytes(1 << 16), 1000);
    small.openStore();
    return small;
  }

  private static void assertRetainedRecords(StoreFixture store, int logNumber) {
    StoredLog log = store.getOrCreateLog(logNumber);
    assertThat(log.findStoredIndex(0)).isEqualTo(4501);
    assertThat(log.findMissingIndex(4501)).isEqualTo(9000);
    assertThat(store.countReadableRecords(log)).isEqualTo(9000 - 4501);
  }

  @Test
  void foldsASparseLogAfter8ChunksAndADenseLogAfter32() {
    IndexedLog sparseLog = (IndexedLog) fixture.getOrCreateLog(1);
    IndexedLog denseLog = (IndexedLog) fixture.getOrCreateLog(2);
    for (int count = 0; count < 31; count++) {
      fixture.appendRecords(denseLog, 1);
    }
    assertThat(denseLog.getExtentCount()).isEqualTo(31);

    for (int count = 0; count < 31; count++) {
      fixture.appendRecords(sparseLog, 1);
      fixture.appendRecords(denseLog, 1000);
      fixture.waitUntilDurable();
    }

    assertThat(sparseLog.getExtentCount()).isEqualTo(3 + 7);
    fixture.restartAfterPowerLoss();
    assertThat(((IndexedLog) fixture.getOrCreateLog(1)).getExtentCount()).isEqualTo(3 + 7);
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(1))).isEqualTo(31);
  }
}

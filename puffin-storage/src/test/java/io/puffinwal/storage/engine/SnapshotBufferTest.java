package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.storage.LiveLogs;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.journal.JournalEntries;
import io.puffinwal.storage.stream.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SnapshotBufferTest {
  private static final int LOG_COUNT = 40;
  private static final long NO_IDLE_LOGS = -1;

  private final StoreFixture fixture =
      new StoreFixture(1, StoreSettings.createDefault(128 << 20), 10);
  private final LiveLogs liveLogs = fixture.store.getLiveLogs();
  private final List<IndexedLog> logs =
      IntStream.range(0, LOG_COUNT).mapToObj(this::createLogWithPendingChunk).toList();
  private final SnapshotBuffer buffer = new SnapshotBuffer(LOG_COUNT);

  @Test
  void rejectsExactlyTheLogsThatChangedAfterTheirEncoding() {
    List<Consumer<IndexedLog>> changes =
        List.of(
            this::appendFrame,
            log -> liveLogs.advanceCommit(liveLogs.getHandle(log), 4),
            log -> fixture.appendRecords(log, 1),
            log -> fixture.trimLog(log, 1),
            log -> fixture.writeState(log, log.getState().withPromise(1, 7)),
            log -> log.putExtent(Extent.ofChunk(0, 1, StreamId.ARCHIVE, 0, 10)),
            log -> log.removeRange(1, 2),
            log -> log.markUnreadable(log.getExtent(0)),
            IndexedLog::trimCapacity,
            fixture.store::removeLog);
    List<IndexedLog> changedLogs = logs.subList(0, changes.size());
    // Adding pending chunks changes the version too, and would hide a change that does not.
    changedLogs.forEach(IndexedLog::addPendingExtents);
    recordVersions();
    buffer.encodeSnapshots(NO_IDLE_LOGS);

    IntStream.range(0, changes.size()).forEach(index -> changes.get(index).accept(logs.get(index)));

    assertThat(copyAndVerifySnapshots()).isEqualTo(changedLogs);
  }

  @Test
  void rejectsIdleLogsUntilTheirRootsAreMinimized() {
    logs.get(0).addPendingExtents();
    logs.get(0).markMinimized();
    logs.get(1).addPendingExtents();
    recordVersions();

    buffer.encodeSnapshots(Long.MAX_VALUE);

    assertThat(copyAndVerifySnapshots()).isEqualTo(logs.subList(1, LOG_COUNT));
  }

  @Test
  void copiesOnlyCurrentSnapshotsOfAConcurrentEncoding() {
    for (int round = 0; round < 300; round++) {
      recordVersions();
      var encoding = CompletableFuture.runAsync(() -> buffer.encodeSnapshots(NO_IDLE_LOGS));
      for (int count = 0; count < 30; count++) {
        IndexedLog log = logs.get(4 * fixture.random.nextInt(LOG_COUNT / 4));
        appendFrame(log);
        if (count % 10 == 0) {
          fixture.trimLog(log, log.getState().commit().end());
        }
      }
      encoding.join();

      assertThat(copyAndVerifySnapshots()).isNotEmpty().allMatch(log -> log.slot % 4 == 0);
    }
  }

  private IndexedLog createLogWithPendingChunk(int logNumber) {
    IndexedLog log = (IndexedLog) fixture.getOrCreateLog(logNumber);
    fixture.appendRecords(log, 3);
    appendFrame(log);
    return log;
  }

  private void appendFrame(IndexedLog log) {
    assertThat(FrameWriterTest.appendFrame(fixture, new StoredLog[] {log})).isOne();
  }

  private void recordVersions() {
    buffer.selectLogs(logs);
    while (buffer.recordNextVersion()) {}
  }

  /** Compares the copied snapshots and extents with the current ones. Returns the other logs. */
  private List<IndexedLog> copyAndVerifySnapshots() {
    List<IndexedLog> rejectedLogs = new ArrayList<>();
    ByteBuf entries = Unpooled.buffer();
    while (buffer.copyNextSnapshot(entries, rejectedLogs::add)) {}
    List<Extent> extents = new ArrayList<>();
    buffer.visitCopiedExtents(extents::add);

    ByteBuf expectedEntries = Unpooled.buffer();
    List<Extent> expectedExtents = new ArrayList<>();
    for (IndexedLog log : logs) {
      if (!rejectedLogs.contains(log)) {
        JournalEntries.encodeSnapshot(
            expectedEntries, log.number, log.getId(), log.getState(), log, 0);
        IntStream.range(0, log.getExtentCount())
            .forEach(position -> expectedExtents.add(log.getExtent(position)));
      }
    }
    assertThat(entries).isEqualTo(expectedEntries);
    assertThat(extents).isEqualTo(expectedExtents);
    return rejectedLogs;
  }
}

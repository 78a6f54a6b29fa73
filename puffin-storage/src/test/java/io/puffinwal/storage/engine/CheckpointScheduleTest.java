package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.journal.Manifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CheckpointScheduleTest {
  private static final StoreSettings SETTINGS = StoreSettings.createDefault(64 << 20);

  @Test
  void storesWithTheSameWritesCheckpointAtDifferentOffsets() {
    List<Long> offsets =
        LongStream.range(0, 8).map(CheckpointScheduleTest::findCheckpointOffset).boxed().toList();

    long limitBytes = SETTINGS.checkpointBytes();
    assertThat(offsets).allMatch(offset -> offset > limitBytes / 2 && offset < limitBytes * 1.05);
    var statistics = offsets.stream().mapToLong(Long::longValue).summaryStatistics();
    assertThat(statistics.getMax() - statistics.getMin()).isGreaterThan(limitBytes / 10);
  }

  @Test
  void letsOtherTasksRunDuringACheckpoint() {
    StoreFixture fixture = openManyLogs();
    runTasksWithoutLatency(fixture);
    StoredLog log = fixture.getOrCreateLog(0);
    fixture.beginIncarnation();
    long initialOffset = fixture.store.getWriteOffset();

    // Each task writes after the snapshots that the checkpoint has added since the previous one.
    List<Long> addedBytes = new ArrayList<>();
    for (int count = 1; count <= 500; count++) {
      long offset = fixture.store.getWriteOffset();
      fixture.loop.execute(
          () -> {
            fixture.appendRecords(log, 1);
            addedBytes.add(fixture.store.getWriteOffset() - offset);
          });
      int expectedCount = count;
      fixture.loop.runUntil(() -> addedBytes.size() == expectedCount);
    }

    long totalBytes = fixture.store.getWriteOffset() - initialOffset;
    assertThat(totalBytes).isGreaterThan(12_800 * 20);
    assertThat(addedBytes).allMatch(bytes -> bytes < totalBytes / 20);
  }

  @Test
  void finishesACheckpointWhileAppendsSaturateTheLoop() {
    StoreFixture fixture = openManyLogs();
    runTasksWithoutLatency(fixture);
    StoredLog log = fixture.getOrCreateLog(0);
    fixture.beginIncarnation();
    long startOffset = fixture.store.getDurableOffset();

    // An append is always queued, until they total half of the limit.
    int[] remainingCount = {(int) (SETTINGS.checkpointBytes() / 2 / 2048)};
    fixture.loop.execute(
        new Runnable() {
          @Override
          public void run() {
            fixture.appendRecords(log, 150);
            if (--remainingCount[0] > 0) {
              fixture.loop.execute(this);
            }
          }
        });
    fixture.loop.runUntil(() -> remainingCount[0] == 0);
    long saturatedOffset = fixture.store.getWriteOffset();
    fixture.loop.runFor(Duration.ofMillis(50));

    Manifest.Checkpoint checkpoint = readCheckpoint(fixture);
    assertThat(checkpoint.startOffset()).isGreaterThanOrEqualTo(startOffset);
    assertThat(checkpoint.endOffset()).isLessThan(saturatedOffset + 1024);
  }

  @Test
  void boundsTheReplayWhileTheJournalGrowsFast() {
    StoreFixture fixture = openManyLogs();
    StoredLog log = fixture.getOrCreateLog(0);
    fixture.beginIncarnation();

    while (fixture.store.getWriteOffset() < 4 * SETTINGS.checkpointBytes()) {
      fixture.appendRecords(log, 10_000);
      fixture.loop.runFor(Duration.ofMillis(1));

      assertThat(fixture.store.getWriteOffset() - readCheckpoint(fixture).startOffset())
          .isLessThan(SETTINGS.checkpointBytes() * 5 / 4);
    }
  }

  /** Each health check and each probe of the disk writes an empty batch. */
  @Test
  void reclaimsTheEmptyBatchesOfAnIdleStore() {
    StoreFixture fixture = new StoreFixture(1, SETTINGS, 1000);
    fixture.appendRecords(fixture.getOrCreateLog(0), 1);
    fixture.waitUntilDurable();
    // The periodic checkpoints end once the last write is older than their interval.
    fixture.loop.runFor(SETTINGS.checkpointInterval().multipliedBy(4));

    // This ends before the scrub's next checkpoint.
    long endBytes = fixture.store.getStatistics().writtenBytes() + SETTINGS.capacityBytes() / 2;
    while (fixture.store.getStatistics().writtenBytes() < endBytes) {
      fixture.store.probeDisk();
      fixture.loop.runFor(Duration.ofMillis(1));

      assertThat(fixture.store.getStatistics().usedBytes())
          .isLessThan(2 * SETTINGS.checkpointBytes());
    }
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isEqualTo(1);
  }

  /** Simulated time does not advance while the loop is busy, but other threads would run. */
  @SuppressWarnings("unchecked")
  private static void runTasksWithoutLatency(StoreFixture fixture) {
    fixture.isStalled =
        (method, arguments) -> {
          if (method.equals("runTask")) {
            Object result = ((Supplier<?>) arguments.get(0)).get();
            fixture.loop.execute(() -> ((Consumer<Object>) arguments.get(1)).accept(result));
          }
          return method.equals("runTask");
        };
  }

  private static StoreFixture openManyLogs() {
    StoreFixture fixture = new StoreFixture(1, SETTINGS, 10);
    for (int logNumber = 0; logNumber < 12_800; logNumber++) {
      fixture.appendRecords(fixture.store.createLog(TestRecords.createSegmentId(logNumber)), 1);
    }
    fixture.waitUntilDurable();
    fixture.openStore();
    return fixture;
  }

  private static Manifest.Checkpoint readCheckpoint(StoreFixture fixture) {
    return Manifest.decode(fixture.disk.getContent("manifest-b")).checkpoint();
  }

  /** Returns the write offset at which a checkpoint that the writes caused reaches the manifest. */
  private static long findCheckpointOffset(long seed) {
    StoreFixture fixture = new StoreFixture(seed, SETTINGS, 1000);
    stallManifestWrites(fixture);
    StoredLog log = fixture.getOrCreateLog(1);
    while (fixture.stalledCalls.isEmpty()) {
      fixture.appendRecords(log, 50);
      fixture.waitUntilDurable();
    }
    return fixture.store.getWriteOffset();
  }

  private static void stallManifestWrites(StoreFixture fixture) {
    // A start writes the manifest too, before its first batch.
    long initialOffset = fixture.store.getDurableOffset();
    fixture.isStalled =
        (method, arguments) ->
            method.equals("write")
                && arguments.getFirst().toString().startsWith("manifest")
                && fixture.store.getDurableOffset() > initialOffset;
  }
}

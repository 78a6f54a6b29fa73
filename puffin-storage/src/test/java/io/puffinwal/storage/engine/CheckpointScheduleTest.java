package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
  void spreadsACheckpointOverTimeUnlessTheJournalGrowsFast() {
    // Simulated time; 12,800 logs are 200 paced steps of 1 ms.
    assertThat(measureCheckpointMillis(0)).isGreaterThanOrEqualTo(190);
    assertThat(measureCheckpointMillis(200)).isLessThan(100);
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

  /** Times the checkpoint that follows a restart. */
  private static int measureCheckpointMillis(int recordsPerMillisecond) {
    StoreFixture fixture = new StoreFixture(1, SETTINGS, 1000);
    List<StoredLog> logs = new ArrayList<>();
    for (int logNumber = 0; logNumber < 12_800; logNumber++) {
      logs.add(fixture.store.createLog(TestRecords.createSegmentId(logNumber)));
    }
    logs.forEach(log -> fixture.appendRecords(log, 1));
    fixture.waitUntilDurable();
    fixture.disk.losePower();
    fixture.openStore();
    stallManifestWrites(fixture);
    fixture.beginIncarnation();
    StoredLog log = fixture.getOrCreateLog(0);
    int elapsedMillis = 0;
    for (; fixture.stalledCalls.isEmpty(); elapsedMillis++) {
      if (recordsPerMillisecond > 0) {
        fixture.appendRecords(log, recordsPerMillisecond);
      }
      fixture.loop.runFor(Duration.ofMillis(1));
    }
    return elapsedMillis;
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

package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.storage.stream.StreamId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RecoveryTest {
  private static final String FIRST_FILE = "journal-000000000000";

  private final StoreFixture fixture = new StoreFixture(1, StoreFixture.SMALL_SETTINGS, 200);

  @Test
  void keepsPromisesMetadataEntriesAndTombstones() {
    QuorumLogId directoryId = QuorumLogId.ofMetadataLog(LogName.of("name"), 8);
    ReplicaState directory =
        ReplicaState.EMPTY.withPromise(9, -5).withPosition(new Position(3, 4), new byte[] {1, 2});
    fixture.writeState(fixture.getOrCreateLog(directoryId), directory);
    fixture.appendRecords(fixture.getOrCreateLog(1), 3);
    fixture.writeState(fixture.getOrCreateLog(1), ReplicaState.TOMBSTONE);
    fixture.waitUntilDurable();

    // The first restart replays the writes, the second a checkpoint.
    for (int restart = 0; restart < 2; restart++) {
      fixture.restartAfterPowerLoss();
      fixture.loop.runFor(Duration.ofSeconds(1));

      assertThat(fixture.getOrCreateLog(directoryId).getState()).isEqualTo(directory);
      assertThat(fixture.getOrCreateLog(1).getState()).isEqualTo(ReplicaState.TOMBSTONE);
      assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(1))).isZero();
    }
  }

  @Test
  void discardsALastWriteThatIsTornAtAnyOffset() {
    fixture.appendRecords(fixture.getOrCreateLog(0), 5);
    fixture.waitUntilDurable();
    byte[] before = fixture.disk.getContent(FIRST_FILE).clone();
    fixture.appendRecords(fixture.getOrCreateLog(0), 5);
    fixture.waitUntilDurable();
    byte[] after = fixture.disk.getContent(FIRST_FILE).clone();
    int endOffset = (int) fixture.store.getWriteOffset();
    MemoryDisk.Snapshot complete = fixture.disk.createSnapshot();

    for (int offset = Arrays.mismatch(before, after); offset < endOffset; offset++) {
      // The lost range is the suffix, the prefix or the rest of one block.
      int blockEnd = (offset | (StoreFixture.BLOCK_BYTES - 1)) + 1;
      for (int[] lost : new int[][] {{offset, endOffset}, {0, offset + 1}, {offset, blockEnd}}) {
        fixture.disk.restoreSnapshot(complete);
        byte[] content = fixture.disk.getContent(FIRST_FILE);
        System.arraycopy(before, lost[0], content, lost[0], lost[1] - lost[0]);
        if (Arrays.equals(content, after)) {
          continue;
        }

        fixture.restartAfterPowerLoss();
        assertThat(fixture.store.hasLostState()).isFalse();
        fixture.appendRecords(fixture.getOrCreateLog(0), 1);
        fixture.waitUntilDurable();
        fixture.restartAfterPowerLoss();

        assertThat(fixture.store.hasLostState()).isFalse();
        assertThat(fixture.getOrCreateLog(0).getState().position().end()).isEqualTo(6);
        assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isEqualTo(6);
      }
    }
  }

  @Test
  void handlesAFlippedBitAtEveryOffsetAsDamageOrIgnoresIt() {
    for (int batch = 0; batch < 12; batch++) {
      fixture.appendRecords(fixture.getOrCreateLog(batch % 2), 1);
      fixture.waitUntilDurable();
    }
    fixture.loop.runFor(Duration.ofSeconds(1));
    DiskMark mark = fixture.store.getDurableMark();
    MemoryDisk.Snapshot intact = fixture.disk.createSnapshot();
    int lostStateCount = 0;
    int damagedRecordCount = 0;

    for (String fileName : List.of(FIRST_FILE, "manifest-a", "manifest-b")) {
      for (int offset = 0; offset < fixture.disk.getContent(fileName).length; offset++) {
        fixture.disk.restoreSnapshot(intact);
        fixture.disk.getContent(fileName)[offset] ^= (byte) (1 << (offset % 8));
        fixture.openStore();
        long readableCount =
            fixture.store.listLogs().stream().mapToLong(fixture::countReadableRecords).sum();
        if (fixture.store.hasLostState()) {
          assertThat(fileName).isEqualTo(FIRST_FILE);
          lostStateCount++;
          continue;
        }
        assertThat(fixture.store.getDurableMark()).isEqualTo(mark);
        assertThat(fixture.store.listLogs())
            .extracting(StoredLog::getState)
            .containsExactly(TestRecords.createState(0, 6), TestRecords.createState(0, 6));
        assertThat(readableCount + fixture.store.getStatistics().damagedRecordCount())
            .isEqualTo(12);
        damagedRecordCount += readableCount < 12 ? 1 : 0;
      }
    }
    assertThat(lostStateCount).isPositive();
    assertThat(damagedRecordCount).isPositive();
  }

  @Test
  void reportsLostStateUntilALaterIncarnationIsDurableAndAgainForNewDamage() {
    ReplicaState firstSeal = ReplicaState.EMPTY.withPromise(5, 0x1122334455667788L);
    ReplicaState secondSeal = ReplicaState.EMPTY.withPromise(6, 0x1122334455667799L);
    fixture.writeState(fixture.getOrCreateLog(0), firstSeal);
    fixture.waitUntilDurable();
    fixture.appendRecords(fixture.getOrCreateLog(1), 4);
    fixture.waitUntilDurable();
    fixture.writeState(fixture.getOrCreateLog(2), secondSeal);
    fixture.loop.runFor(Duration.ofSeconds(1));
    fixture.damageBytes(Wire.encode(firstSeal::encode));

    for (int attempt = 0; attempt < 2; attempt++) {
      fixture.openStore();
      assertThat(fixture.store.hasLostState()).isTrue();
      assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(1))).isEqualTo(4);
    }
    // A complete checkpoint would move the replay past the second seal.
    long incarnation = fixture.store.getDurableMark().incarnation();
    fixture.isStalled =
        (_, arguments) ->
            arguments.getFirst().toString().startsWith("manifest")
                && fixture.store.getDurableMark().incarnation() > incarnation;
    fixture.restartAfterPowerLoss();
    fixture.openStore();
    assertThat(fixture.store.hasLostState()).isFalse();

    fixture.damageBytes(Wire.encode(secondSeal::encode));
    fixture.openStore();
    assertThat(fixture.store.hasLostState()).isTrue();
  }

  @Test
  void reportsLostStateIfTheCheckpointIsUnreadable() {
    fixture.appendRecords(fixture.getOrCreateLog(0), 4);
    fixture.waitUntilDurable();
    Arrays.fill(fixture.disk.getContent(FIRST_FILE), (byte) 0);

    fixture.openStore();

    assertThat(fixture.store.hasLostState()).isTrue();
  }

  @Test
  void neverRestoresRecordsThatALaterEpochDiscarded() {
    StoredLog log = fixture.getOrCreateLog(0);
    ReplicaState uncommitted = TestRecords.createState(0, 20).withCommit(Position.ZERO);
    fixture.store.write(log, uncommitted, fixture.records.createBatch(log.getId(), 0, 20));
    fixture.writeState(
        log, uncommitted.withPromise(2, 0).withPosition(new Position(2, 7), new byte[0]));
    fixture.writeState(log, log.getState().withPosition(new Position(2, 20), new byte[0]));
    fixture.waitUntilDurable();

    fixture.restartAfterPowerLoss();

    assertThat(fixture.getOrCreateLog(0).findMissingIndex(0)).isEqualTo(7);
    assertThat(fixture.getOrCreateLog(0).findStoredIndex(7)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void reportsTheAgeAndDurationOfASlowWrite() {
    long initialNanos = fixture.store.getStatistics().syncNanos();
    fixture.disk.setLatency(Duration.ofMillis(30), Duration.ofMillis(30));
    fixture.appendRecords(fixture.getOrCreateLog(0), 1);

    fixture.loop.runFor(Duration.ofMillis(20));
    assertThat(fixture.store.getStatistics().pendingSyncNanos()).isEqualTo(20_000_000);
    fixture.waitUntilDurable();

    assertThat(fixture.store.getStatistics().pendingSyncNanos()).isZero();
    assertThat(fixture.store.getStatistics().syncNanos() - initialNanos).isEqualTo(30_000_000);
  }

  @Test
  void stopsAtTheFirstFailedWrite() {
    long durableOffset = fixture.store.getDurableOffset();
    fixture.disk.failNextWrite();

    for (int attempt = 0; attempt < 3; attempt++) {
      fixture.appendRecords(fixture.getOrCreateLog(0), 1);
      fixture.loop.runFor(Duration.ofSeconds(1));
    }

    assertThat(fixture.failures).singleElement().isInstanceOf(IOException.class);
    assertThat(fixture.store.getDurableOffset()).isEqualTo(durableOffset);
  }

  @Test
  void makesUnsyncedBytesDurableBeforeReportingThem() {
    // One file holds all batches, so that each is a single write.
    StoreFixture fixture =
        new StoreFixture(1, StoreFixture.SMALL_SETTINGS.withFileBytes(32 << 10), 200);
    for (int end = 1; end <= 20; end++) {
      fixture.disk.failNextWrite();
      fixture.appendRecords(fixture.getOrCreateLog(0), 1);
      fixture.loop.runFor(Duration.ofMillis(5));
      fixture.openStore();
      assertThat(fixture.getOrCreateLog(0).getState().position().end()).isEqualTo(end);

      fixture.restartAfterPowerLoss();

      assertThat(fixture.getOrCreateLog(0).getState().position().end()).isEqualTo(end);
      fixture.loop.runFor(Duration.ofSeconds(1));
    }
  }

  /** A failed batch that spans two files is torn, so its records may be absent. */
  @Test
  void keepsTheReportedPositionIfAnUnsyncedBatchSpansTwoFiles() {
    int tornCount = 0;
    for (int round = 0; round < 60; round++) {
      long previousEnd = fixture.getOrCreateLog(0).getState().position().end();
      fixture.disk.failNextWrite();
      int recordCount = 1 + round % 12;
      List<String> writtenFiles = new ArrayList<>();
      fixture.isStalled =
          (_, arguments) -> {
            if (arguments.contains(Disk.IoClass.JOURNAL)) {
              writtenFiles.add((String) arguments.getFirst());
            }
            return false;
          };
      fixture.appendRecords(fixture.getOrCreateLog(0), recordCount);
      long lastFileNumber = (fixture.store.getWriteOffset() - 1) / fixture.settings.fileBytes();
      fixture.loop.runFor(Duration.ofMillis(5));
      boolean isTorn = StreamId.JOURNAL.parseFileNumber(writtenFiles.getFirst()) < lastFileNumber;
      fixture.openStore();
      long reportedEnd = fixture.getOrCreateLog(0).getState().position().end();
      assertThat(reportedEnd).isEqualTo(isTorn ? previousEnd : previousEnd + recordCount);
      tornCount += isTorn ? 1 : 0;

      fixture.restartAfterPowerLoss();

      assertThat(fixture.getOrCreateLog(0).getState().position().end()).isEqualTo(reportedEnd);
      assertThat(fixture.store.hasLostState()).isFalse();
      fixture.loop.runFor(Duration.ofSeconds(1));
    }
    assertThat(tornCount).as("batches at a file boundary").isBetween(1, 59);
  }

  @Test
  void modifiesNoFileBeforeAnIncarnationBegins() {
    fixture.appendRecords(fixture.getOrCreateLog(0), 4);
    fixture.loop.runFor(Duration.ofSeconds(1));
    List<String> expectedFiles = describeFiles();

    fixture.openStore();
    fixture.countReadableRecords(fixture.getOrCreateLog(0));
    fixture.loop.runFor(Duration.ofHours(2));

    assertThat(describeFiles()).isEqualTo(expectedFiles);
    assertThatThrownBy(() -> fixture.appendRecords(fixture.getOrCreateLog(0), 1))
        .hasMessageContaining("beginIncarnation");
  }

  private List<String> describeFiles() {
    return fixture.disk.listFiles().stream()
        .map(name -> name + ":" + Arrays.hashCode(fixture.disk.getContent(name)))
        .toList();
  }
}

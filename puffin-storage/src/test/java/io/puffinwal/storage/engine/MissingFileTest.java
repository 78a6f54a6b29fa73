package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.storage.journal.Manifest;
import io.puffinwal.storage.stream.StreamId;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that change while the store is closed. */
class MissingFileTest {
  enum Fault {
    DELETE,
    TRUNCATE,
    ZERO,
    COPY_OTHER_FILE
  }

  private final StoreFixture fixture = new StoreFixture(1, StoreFixture.SMALL_SETTINGS, 200);

  /** Leaves records in the archive, before the checkpoint and after it, and released files. */
  @BeforeEach
  void writeMixedLifetimes() {
    StoredLog shortLivedLog = fixture.getOrCreateLog(1);
    for (int round = 0; round < 300; round++) {
      fixture.appendRecords(shortLivedLog, 30);
      fixture.trimLog(shortLivedLog, Math.max(0, shortLivedLog.getState().position().end() - 100));
      fixture.appendRecords(fixture.getOrCreateLog(0), 1);
      fixture.loop.runFor(Duration.ofMillis(50));
    }
    fixture.loop.runFor(Duration.ofSeconds(1));
    assertThat(fixture.listFiles("archive-")).isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void knowsEveryLostRecordAtStartAndStoresItsRepair(Fault fault) {
    MemoryDisk.Snapshot intact = fixture.disk.createSnapshot();
    DiskMark mark = fixture.store.getDurableMark();
    byte[] otherContent = fixture.disk.getContent(fixture.listFiles("journal-").getFirst()).clone();
    int damagedFileCount = 0;

    for (String fileName : fixture.disk.listFiles()) {
      fixture.disk.restoreSnapshot(intact);
      switch (fault) {
        case DELETE -> fixture.disk.deleteFile(fileName);
        case TRUNCATE -> fixture.disk.truncateFile(fileName, 1000);
        case ZERO -> Arrays.fill(fixture.disk.getContent(fileName), (byte) 0);
        case COPY_OTHER_FILE -> fixture.disk.replaceFile(fileName, otherContent);
      }
      fixture.openStore();

      // Other content in the journal's last file is a rollback, which a store cannot detect.
      if (!fixture.store.hasLostState() && (fault == Fault.DELETE || fault == Fault.TRUNCATE)) {
        assertThat(fixture.store.getDurableMark()).as(fileName).isEqualTo(mark);
      }
      long initialDamagedCount = fixture.store.getStatistics().damagedRecordCount();
      fixture.store.listLogs().forEach(fixture::countReadableRecords);
      assertThat(fixture.store.getStatistics().damagedRecordCount())
          .as(fileName)
          .isEqualTo(initialDamagedCount);
      damagedFileCount += initialDamagedCount > 0 ? 1 : 0;
      assertRepairIsDurable();
    }
    assertThat(damagedFileCount).isGreaterThan(5);
  }

  private void assertRepairIsDurable() {
    fixture.beginIncarnation();
    StoredLog log = fixture.getOrCreateLog(0);
    fixture.store.write(
        log, TestRecords.createState(0, 1500), fixture.records.createBatch(log.getId(), 0, 1500));
    fixture.loop.runFor(Duration.ofSeconds(3));
    fixture.restartAfterPowerLoss();

    assertThat(fixture.failures).isEmpty();
    assertThat(fixture.store.hasLostState()).isFalse();
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isEqualTo(1500);
    assertThat(fixture.disk.listFiles())
        .contains("manifest-a", "manifest-b", "metadata-a", "metadata-b");
  }

  /** A zero payload makes a file's last block equal to that of the copy. */
  @ParameterizedTest
  @ValueSource(bytes = {0, 1})
  void findsAnOlderCopyOfAFileThatWasBeingWrittenWhenACheckpointStarted(byte payloadByte) {
    StoreFixture node = new StoreFixture(1, StoreFixture.SMALL_SETTINGS, 400);
    String fileName = "journal-000000000001";
    byte[] olderCopy = node.disk.getContent(fileName).clone();
    byte[] payload = new byte[5000];
    Arrays.fill(payload, payloadByte);
    StoredLog log = node.getOrCreateLog(0);
    // The completion of this batch starts the next, large one, and then a checkpoint.
    node.appendRecords(node.getOrCreateLog(1), 1);
    node.loop.runFor(Duration.ZERO);
    node.store.write(
        log,
        TestRecords.createState(0, 30),
        RecordBatch.create(log.getId(), 0, Collections.nCopies(30, payload)));
    node.loop.runFor(Duration.ofSeconds(1));
    node.disk.losePower();
    node.disk.replaceFile(fileName, olderCopy);

    node.openStore();

    assertThat(node.store.hasLostState()).isFalse();
    assertThat(node.getOrCreateLog(0).findMissingIndex(2)).isEqualTo(2);
  }

  @Test
  void findsTheDeletionOfAFileThatAnEarlierStartFoundTruncated() {
    StoreFixture node = new StoreFixture(1, StoreFixture.SMALL_SETTINGS, 400);
    for (int logNumber = 0; logNumber < 100; logNumber++) {
      node.appendRecords(node.getOrCreateLog(logNumber), 1);
    }
    node.waitUntilDurable();
    node.restartAfterPowerLoss();
    node.loop.runFor(Duration.ofSeconds(1));
    node.disk.truncateFile("journal-000000000000", 6000);
    node.restartAfterPowerLoss();
    node.loop.runFor(Duration.ofSeconds(1));
    assertThat(node.getOrCreateLog(0).findMissingIndex(0)).isOne();

    node.disk.deleteFile("journal-000000000000");
    node.openStore();

    assertThat(node.getOrCreateLog(0).findMissingIndex(0)).isZero();
  }

  @Test
  void reportsLostStateIfTheLastFilesAreDeletedWhereverTheJournalEnds() {
    for (int batch = 0; batch < 100; batch++) {
      fixture.appendRecords(fixture.getOrCreateLog(0), 1);
      fixture.waitUntilDurable();
      String lastFile = StreamId.JOURNAL.getFileName((fixture.store.getWriteOffset() - 1) / 8192);
      MemoryDisk.Snapshot intact = fixture.disk.createSnapshot();
      fixture.disk.losePower();
      fixture.listFiles("journal-").stream()
          .filter(name -> name.compareTo(lastFile) >= 0)
          .forEach(fixture.disk::deleteFile);

      fixture.openStore();

      assertThat(fixture.store.hasLostState()).isTrue();
      fixture.disk.restoreSnapshot(intact);
      fixture.restartAfterPowerLoss();
    }
  }

  @Test
  void reportsLostStateIfBothCopiesOfTheNodeMetadataAreMissing() {
    fixture.disk.deleteFile("metadata-a");
    fixture.disk.deleteFile("metadata-b");

    fixture.openStore();

    assertThat(fixture.store.hasLostState()).isTrue();
    assertRepairIsDurable();
  }

  @Test
  void replacesAManifestOfAnotherDirectory() {
    StoreFixture other = new StoreFixture(2, StoreFixture.SMALL_SETTINGS, 200);
    DiskMark mark = fixture.store.getDurableMark();
    fixture.disk.replaceFile("manifest-a", other.disk.getContent("manifest-a"));

    fixture.openStore();

    assertThat(fixture.store.hasLostState()).isFalse();
    assertThat(fixture.store.getDurableMark()).isEqualTo(mark);
    assertRepairIsDurable();
    assertThat(Manifest.decode(fixture.disk.getContent("manifest-a")).salt())
        .isEqualTo(Manifest.decode(fixture.disk.getContent("manifest-b")).salt());
  }

  @Test
  void refusesOneManifestAndOneMetadataCopyOfAnotherDirectory() {
    StoreFixture other = new StoreFixture(2, StoreFixture.SMALL_SETTINGS, 200);
    fixture.disk.replaceFile("manifest-a", other.disk.getContent("manifest-a"));
    fixture.disk.replaceFile("metadata-a", other.disk.getContent("metadata-a"));

    assertThatThrownBy(fixture::openStore).hasMessageContaining("different data directories");
  }
}

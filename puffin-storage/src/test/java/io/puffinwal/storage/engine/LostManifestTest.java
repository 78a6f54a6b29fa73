package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.storage.InspectionReport;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.storage.journal.ManifestFiles;
import io.puffinwal.storage.journal.NodeMetadataFiles;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both manifests are lost, long after the last write of the node metadata. */
class LostManifestTest {
  private static final int RECORD_COUNT = 400;

  private final StoreFixture fixture = new StoreFixture(1, StoreFixture.SMALL_SETTINGS, 400);

  @BeforeEach
  void writeUntilRecordsAreArchived() {
    fixture.store.writeNodeMetadata(new byte[] {1, 2, 3}, () -> {});
    StoredLog trimmedLog = fixture.getOrCreateLog(1);
    for (int index = 0; index < RECORD_COUNT; index++) {
      fixture.appendRecords(fixture.getOrCreateLog(0), 1);
      fixture.appendRecords(trimmedLog, 20);
      fixture.trimLog(trimmedLog, trimmedLog.getState().position().end());
      fixture.loop.runFor(Duration.ofMillis(20));
    }
    fixture.disk.losePower();
    assertThat(fixture.listFiles("archive-")).isNotEmpty();
    assertThat(fixture.listFiles("journal-")).doesNotContain("journal-000000000000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAllRecordsAndReportsLostState(boolean isDeleted) {
    var expectedStates = fixture.getStates();
    ManifestFiles.FILE_NAMES.forEach(isDeleted ? fixture.disk::deleteFile : this::flipBit);

    fixture.restartAfterPowerLoss();

    assertThat(fixture.store.hasLostState()).isTrue();
    assertThat(fixture.store.getNodeId()).isEqualTo("node");
    assertThat(fixture.store.getNodeMetadata()).containsExactly(1, 2, 3);
    assertThat(fixture.getStates()).isEqualTo(expectedStates);
    fixture.loop.runFor(Duration.ofSeconds(1));
    fixture.restartAfterPowerLoss();
    assertThat(fixture.store.hasLostState()).isFalse();
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isEqualTo(RECORD_COUNT);
  }

  @Test
  void keepsAllRecordsIfTheStartIsInterrupted() {
    ManifestFiles.FILE_NAMES.forEach(fixture.disk::deleteFile);
    MemoryDisk.Snapshot snapshot = fixture.disk.createSnapshot();
    for (long delayNanos = 0; delayNanos < 5_000_000; delayNanos += 100_000) {
      fixture.disk.restoreSnapshot(snapshot);
      fixture.openStore();
      fixture.beginIncarnation();
      fixture.loop.runFor(Duration.ofNanos(delayNanos));

      fixture.restartAfterPowerLoss();

      assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isEqualTo(RECORD_COUNT);
    }
  }

  @Test
  void readsAllRecordsOffline() throws IOException {
    ManifestFiles.FILE_NAMES.forEach(this::flipBit);

    InspectionReport report = Inspector.inspectDisk(fixture.disk.open(fixture.loop));

    assertThat(report.recordCount()).isEqualTo(RECORD_COUNT);
    assertThat(report.problems()).containsExactly("Both manifest copies are damaged or missing");
  }

  @Test
  void refusesToOpenIfTheNodeMetadataIsLostToo() {
    ManifestFiles.FILE_NAMES.forEach(this::flipBit);
    NodeMetadataFiles.FILE_NAMES.forEach(this::flipBit);

    assertThatThrownBy(fixture::openStore).hasMessageContaining("no intact manifest");
  }

  private void flipBit(String fileName) {
    fixture.disk.getContent(fileName)[20] ^= 1;
  }
}

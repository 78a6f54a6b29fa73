package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.Limits;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Operations that need space although the store's files already exist. */
class NoSpaceTest {
  private final StoreFixture fixture = new StoreFixture(1, StoreFixture.SMALL_SETTINGS, 200);

  @BeforeEach
  void writeRecords() {
    for (int count = 0; count < 200; count++) {
      fixture.appendRecords(fixture.getOrCreateLog(0), 10);
      fixture.waitUntilDurable();
    }
    fixture.loop.runFor(Duration.ofSeconds(2));
  }

  @Test
  void continuesIfRenamesFailOnAFullVolume() {
    fixture.disk.setVolumeBytes(fixture.disk.getTotalBytes());
    fixture.trimLog(fixture.getOrCreateLog(0), 2000);

    for (int round = 0; round < 6; round++) {
      fixture.disk.failNextRenames(2);
      assertAppendsAndTrimsSurviveARestart();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void startsOnSparseFilesThatTheVolumeCannotHold(int freeFileCount) {
    fixture.disk.losePower();
    fixture.disk.listFiles().stream()
        .filter(fileName -> fileName.matches("(journal|free)-.*"))
        .forEach(fixture.disk::makeSparse);
    fixture.disk.setVolumeBytes(fixture.disk.getTotalBytes() + (3L + freeFileCount) * 8192);

    fixture.restartAfterPowerLoss();

    assertThat(fixture.store.hasLostState()).isFalse();
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isEqualTo(2000);
    assertAppendsAndTrimsSurviveARestart();
  }

  @Test
  void deletesFreeFilesToReplaceAMissingMetadataCopy() {
    fixture.disk.losePower();
    fixture.disk.deleteFile("metadata-a");
    fixture.disk.setVolumeBytes(fixture.disk.getTotalBytes());

    fixture.restartAfterPowerLoss();

    assertThat(fixture.disk.listFiles()).contains("metadata-a");
    assertAppendsAndTrimsSurviveARestart();
  }

  @Test
  void namesTheRequiredSpaceIfNoFileCanProvideIt() {
    fixture.disk.losePower();
    fixture.disk.listFiles().forEach(fixture.disk::makeSparse);
    fixture.disk.setVolumeBytes(0);

    assertThatThrownBy(fixture::openStore).hasMessageContaining("maxRequiredBytes=");

    fixture.disk.setVolumeBytes(1 << 20);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.store.hasLostState()).isFalse();
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isEqualTo(2000);
  }

  /** Like a sparse file, a file that shares its blocks with a copy needs space for each write. */
  @Test
  void failsOnAFullVolumeAfterAReflinkCopyAndRestartsWithItsRecords() {
    fixture.listFiles("free-").forEach(fixture.disk::makeSparse);
    fixture.loop.runFor(Duration.ofSeconds(10));
    fixture.disk.setVolumeBytes(fixture.disk.getTotalBytes());

    StoredLog log = fixture.getOrCreateLog(0);
    for (int epoch = 2; epoch < 1000 && fixture.failures.isEmpty(); epoch++) {
      fixture.writeState(log, log.getState().withPromise(epoch, epoch));
      fixture.loop.runFor(Duration.ofMillis(2));
    }

    assertThat(fixture.failures).singleElement().isInstanceOf(IOException.class);

    fixture.failures.clear();
    fixture.disk.setVolumeBytes(2 * fixture.disk.getTotalBytes());
    fixture.restartAfterPowerLoss();

    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isEqualTo(2000);
    assertAppendsAndTrimsSurviveARestart();
  }

  @Test
  void writesTheAppendsThatItHasAcceptedWhenTheVolumeFills() {
    StoreFixture small = new StoreFixture(1, StoreSettings.createDefault(64 << 20), 2000);
    small.loop.runFor(Duration.ofSeconds(2));
    small.disk.setVolumeBytes(small.disk.getTotalBytes());
    StoredLog log = small.getOrCreateLog(0);

    // A node reads appends until its backlog exceeds 8 MiB, and the last may have 2 MiB.
    while (small.store.getWriteOffset() < 10 << 20) {
      assertThat(small.store.isFull()).isFalse();
      small.appendRecords(log, 100);
    }
    small.loop.runFor(Duration.ofSeconds(5));
    small.trimLog(log, log.getState().position().end());
    small.loop.runFor(Duration.ofSeconds(5));

    assertThat(small.store.getDurableOffset()).isEqualTo(small.store.getWriteOffset());
    assertThat(small.store.isFull()).isFalse();
  }

  /** Another program frees {@code freedInodeCount} inodes, which are fewer than the reserve. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void keepsItsReserveIfFileCreationFailsDespiteFreeBlocks(int freedInodeCount) {
    StoreFixture small = new StoreFixture(1, StoreSettings.createDefault(16 << 20), 2000);
    small.loop.runFor(Duration.ofSeconds(2));
    int maxFileCount = small.disk.listFiles().size();
    small.disk.setMaxFileCount(maxFileCount);
    StoredLog log = small.getOrCreateLog(0);

    for (int tick = 0; tick < 3000; tick++) {
      if (!small.store.isFull()) {
        small.appendRecords(log, 50);
      }
      small.disk.setMaxFileCount(maxFileCount + (tick < 1000 ? 0 : freedInodeCount));
      small.loop.runFor(Duration.ofMillis(10));
    }

    assertThat(small.store.isFull()).isTrue();
    assertThat(small.store.getDurableOffset()).isEqualTo(small.store.getWriteOffset());
    assertThat(small.listFiles("free-")).hasSizeGreaterThanOrEqualTo(4);

    small.disk.setMaxFileCount(Integer.MAX_VALUE);
    small.loop.runFor(Duration.ofSeconds(3));
    assertThat(small.store.isFull()).isFalse();
    assertThat(small.store.getStatistics().capacityBytes()).isEqualTo(16 << 20);
  }

  @Test
  void sealsAndTrimsAfterTheLargestTailThatItAdmits() {
    StoreFixture small = new StoreFixture(1, StoreSettings.createDefault(16 << 20), 2000);
    small.loop.runFor(Duration.ofSeconds(2));
    StoredLog log = small.getOrCreateLog(0);
    small.appendRecords(log, 500);
    small.loop.runFor(Duration.ofSeconds(2));
    small.disk.setVolumeBytes(0);
    small.loop.runFor(Duration.ofSeconds(2));
    long tailBytes = Limits.MAX_TAIL_BYTES;
    while (!small.store.hasSpaceForTail(tailBytes)) {
      tailBytes -= 4096;
      assertThat(tailBytes).isPositive();
    }

    long endOffset = small.store.getWriteOffset() + tailBytes;
    while (small.store.getWriteOffset() < endOffset) {
      small.appendRecords(log, 1);
    }
    small.loop.runFor(Duration.ofSeconds(5));
    small.writeState(log, log.getState().withPromise(2, 2));
    small.trimLog(log, log.getState().position().end());
    small.loop.runFor(Duration.ofSeconds(5));

    assertThat(small.store.getDurableOffset()).isEqualTo(small.store.getWriteOffset());
    assertThat(small.store.isVolumeExhausted()).isFalse();
  }

  /** Another program fills the volume when the store holds {@code storedMebibytes}. */
  @ParameterizedTest
  @CsvSource({"64, 0", "64, 24", "128, 4"})
  void storesAMaximalTailAfterTheLastAppendOnAFullVolume(
      long capacityMebibytes, long storedMebibytes) {
    StoreFixture small =
        new StoreFixture(1, StoreSettings.createDefault(capacityMebibytes << 20), 2000);
    StoredLog log = small.getOrCreateLog(0);
    appendBytes(small, log, storedMebibytes << 20);
    small.loop.runFor(Duration.ofSeconds(2));
    small.disk.setVolumeBytes(0);
    small.loop.runFor(Duration.ofSeconds(2));
    while (!small.store.isFull()) {
      appendBytes(small, log, 1);
    }
    // The last admitted append can start just below the soft limit.
    appendBytes(small, log, Limits.MAX_RECORD_BYTES);
    small.loop.runFor(Duration.ofSeconds(5));

    assertThat(small.store.hasSpaceForTail(Limits.MAX_TAIL_BYTES)).isTrue();

    appendBytes(small, log, Limits.MAX_TAIL_BYTES);
    small.writeState(log, log.getState().withPromise(2, 2));
    small.trimLog(log, log.getState().position().end());
    small.loop.runFor(Duration.ofSeconds(5));

    assertThat(small.store.getDurableOffset()).isEqualTo(small.store.getWriteOffset());
    assertThat(small.store.isFull()).isFalse();
  }

  @Test
  void acceptsAppendsOnAVolumeThatIsTooSmallForAMaximalTail() {
    StoreFixture small = new StoreFixture(1, StoreSettings.createDefault(64 << 20), 2000);
    small.disk.losePower();
    small.listFiles("free-").forEach(small.disk::deleteFile);
    small.disk.setVolumeBytes(8 << 20);

    small.restartAfterPowerLoss();
    small.loop.runFor(Duration.ofSeconds(2));

    assertThat(small.store.getStatistics().capacityBytes()).isLessThanOrEqualTo(8 << 20);
    assertThat(small.store.isFull()).isFalse();
  }

  private static void appendBytes(StoreFixture target, StoredLog log, long minBytes) {
    long endOffset = target.store.getWriteOffset() + minBytes;
    while (target.store.getWriteOffset() < endOffset) {
      target.appendRecords(log, 20);
    }
    target.waitUntilDurable();
  }

  private void assertAppendsAndTrimsSurviveARestart() {
    StoredLog log = fixture.getOrCreateLog(0);
    for (int count = 0; count < 200; count++) {
      fixture.trimLog(log, log.getState().position().end());
      fixture.appendRecords(log, 10);
      fixture.loop.runFor(Duration.ofMillis(50));
    }
    fixture.waitUntilDurable();
    long endIndex = log.getState().position().end();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.failures).isEmpty();
    assertThat(fixture.store.hasLostState()).isFalse();
    assertThat(fixture.getOrCreateLog(0).getState().position().end()).isEqualTo(endIndex);
    assertThat(fixture.countReadableRecords(fixture.getOrCreateLog(0))).isEqualTo(10);
  }
}

package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.InspectionReport;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.journal.JournalEntries;
import io.puffinwal.storage.journal.Manifest;
import io.puffinwal.storage.stream.StreamId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Migrates the directory of {@link FormatCompatibilityTest}. */
class MigrationTest {
  private static final int BLOCK_BYTES = 4096;
  private static final int FILE_BYTES = 8192;
  private static final int RECORD_COUNT = 85;

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryDisk disk = new MemoryDisk(random, BLOCK_BYTES);
  private final StoreFixture fixture =
      new StoreFixture(random, disk, StoreFixture.SMALL_SETTINGS, 200);

  private void loadDirectory(int formatVersion) throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/data/format-" + formatVersion))) {
      for (Path file : files.toList()) {
        disk.replaceFile(file.getFileName().toString(), Files.readAllBytes(file));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "2,false"})
  void keepsEverythingWhereverPowerLossesInterruptTheMigration(
      int formatVersion, boolean hasTornWrite) throws IOException {
    loadDirectory(formatVersion);
    fixture.openStore();
    Map<QuorumLogId, ReplicaState> expectedStates = fixture.getStates();
    if (hasTornWrite) {
      appendFormat1Removal(fixture.store.getDurableMark().incarnation()).setByte(48, 0);
    }
    assertThat(inspectDisk().hasTornWrite()).isEqualTo(hasTornWrite);
    MemoryDisk.Snapshot original = disk.createSnapshot();
    Set<String> manifestVersions = new TreeSet<>();

    for (int round = 0; round < 100; round++) {
      disk.restoreSnapshot(original);
      for (int incarnation = 10; incarnation < 13; incarnation++) {
        fixture.openStore();
        assertThat(fixture.store.hasLostState()).isFalse();
        assertThat(fixture.getStates()).isEqualTo(expectedStates);
        fixture.store.beginIncarnation(incarnation);
        fixture.loop.runFor(
            Duration.ofNanos(incarnation < 12 ? random.nextInt(4_000_000) : 1_000_000_000));
        disk.losePower();
        manifestVersions.add(
            disk.getContent("manifest-a")[15] + "," + disk.getContent("manifest-b")[15]);
      }
      InspectionReport report = inspectDisk();
      assertThat(report.formatVersion()).isEqualTo(3);
      assertThat(report.problems()).isEmpty();
      assertThat(report.recordCount()).isEqualTo(RECORD_COUNT);
    }
    assertThat(manifestVersions)
        .contains(formatVersion + "," + formatVersion, "3," + formatVersion, "3,3");
  }

  @Test
  void ignoresAFormat1BatchOfAnEarlierIncarnation() throws IOException {
    loadDirectory(1);
    InspectionReport expected = inspectDisk();
    assertThat(expected.formatVersion()).isEqualTo(1);

    appendFormat1Removal(expected.mark().incarnation() - 1);
    assertThat(inspectDisk()).isEqualTo(expected);

    appendFormat1Removal(expected.mark().incarnation());
    assertThat(inspectDisk().logCount()).isEqualTo(expected.logCount() - 1);
  }

  @Test
  void startsWithLostStateAfterAnInvalidEntryWithAValidChecksum() throws IOException {
    loadDirectory(1);
    ByteBuf batch = appendFormat1Removal(inspectDisk().mark().incarnation()).setByte(48, 63);
    batch.setInt(44, Wire.computeCrc32c(batch, 48, 2));
    long salt = Manifest.decode(disk.getContent("manifest-a")).salt();
    batch.setLong(0, Wire.mixBits(salt + Wire.computeCrc32c(batch, 8, 40)));

    fixture.openStore();

    assertThat(fixture.store.hasLostState()).isTrue();
    assertThat(inspectDisk().recordCount()).isEqualTo(RECORD_COUNT);
  }

  /** The discarded history's checkpoint lies after the snapshots of the real one. */
  @ParameterizedTest
  @CsvSource({"manifest-a", "manifest-b"})
  void keepsAllLogsIfOneFormat1ManifestComesFromADiscardedHistory(String fileName)
      throws IOException {
    loadDirectory(1);
    byte[] foreignManifest = appendForeignCheckpoint(0);
    fixture.openStore();
    Map<QuorumLogId, ReplicaState> expectedStates = fixture.getStates();
    disk.replaceFile(fileName, foreignManifest);

    assertThat(inspectDisk().logCount()).isEqualTo(expectedStates.size()).isPositive();
    for (int incarnation = 10; incarnation < 12; incarnation++) {
      fixture.openStore();
      assertThat(fixture.store.hasLostState()).isFalse();
      assertThat(fixture.getStates()).isEqualTo(expectedStates);
      fixture.store.beginIncarnation(incarnation);
      fixture.waitUntilDurable();
    }
  }

  @Test
  void losesStateIfBothFormat1ManifestsComeFromADiscardedHistory() throws IOException {
    loadDirectory(1);
    byte[] foreignManifest = appendForeignCheckpoint(1);
    disk.replaceFile("manifest-a", foreignManifest);
    disk.replaceFile("manifest-b", foreignManifest.clone());

    fixture.openStore();

    assertThat(fixture.store.hasLostState()).isTrue();
  }

  /** Appends a batch, and returns a manifest whose checkpoint is that batch. */
  private byte[] appendForeignCheckpoint(int markDifference) throws IOException {
    long incarnation = inspectDisk().mark().incarnation();
    long offset = appendFormat1Removal(incarnation).getLong(8);
    Manifest manifest = Manifest.decode(disk.getContent("manifest-a"));
    DiskMark mark = new DiskMark(incarnation, inspectDisk().mark().offset() - markDifference);
    return manifest
        .withCheckpoint(
            new Manifest.Checkpoint(
                offset, offset + BLOCK_BYTES, manifest.checkpoint().archiveEndOffset(), mark))
        .encode();
  }

  /** Writes a batch that removes log number 0 at the journal's end, and returns a view of it. */
  private ByteBuf appendFormat1Removal(long incarnation) throws IOException {
    Recovery recovery = Recovery.readDirectory(new RetryingReader(disk.open(fixture.loop)));
    long offset = recovery.scan().endOffset();
    ByteBuf entries = Unpooled.buffer();
    JournalEntries.encodeRemoval(entries, 0);
    byte[] content = disk.getContent(StreamId.JOURNAL.getFileName(offset / FILE_BYTES));
    ByteBuf batch =
        Unpooled.wrappedBuffer(content, (int) (offset % FILE_BYTES), BLOCK_BYTES).clear();
    batch.writeLong(0).writeLong(offset).writeLong(incarnation).writeLong(offset + 50);
    batch
        .writeInt(0)
        .writeInt(0)
        .writeInt(2)
        .writeInt(Wire.computeCrc32c(entries, 0, 2))
        .writeBytes(entries);
    long salt = recovery.manifestFiles().getManifest().salt();
    return batch.setLong(0, Wire.mixBits(salt + Wire.computeCrc32c(batch, 8, 40)));
  }

  private InspectionReport inspectDisk() throws IOException {
    return Inspector.inspectDisk(disk.open(fixture.loop));
  }
}

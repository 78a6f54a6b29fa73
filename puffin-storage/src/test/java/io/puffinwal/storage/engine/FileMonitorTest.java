package io.puffinwal.storage.engine;

import static io.netty.buffer.Unpooled.wrappedBuffer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Arrays;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real files that change while the store is running. */
class FileMonitorTest {
  private static final String FIRST_FILE = "journal-000000000000";
  private static final StoreSettings SETTINGS =
      StoreSettings.createDefault(8 << 20).withCacheBytes(0);
  private static final TestRecords RECORDS = new TestRecords(2000);
  private static final int RECORD_COUNT = 400;

  @TempDir Path root;
  private Path directory;
  private FileStore fileStore;

  @BeforeEach
  void writeRecords() throws IOException {
    directory = root.resolve("data");
    DataDirectory.format(directory, new UUID(1, 2), "node", SETTINGS);
    fileStore = new FileStore(directory, SETTINGS);
    fileStore.changeStore(
        store -> {
          store.beginIncarnation(1);
          store.createLog(TestRecords.createSegmentId(0));
        });
    for (int count = 0; count < RECORD_COUNT; count += 20) {
      appendRecords(0, 20);
    }
  }

  @AfterEach
  void closeStore() {
    fileStore.close();
  }

  @Test
  void stopsWithoutAnyRequestIfAFileIsDeleted() throws IOException {
    Files.delete(directory.resolve(FIRST_FILE));

    assertThatThrownBy(fileStore::waitForFailure)
        .hasMessageContaining(FIRST_FILE + " change=MISSING");
  }

  @ParameterizedTest
  @ValueSource(strings = {FIRST_FILE, "manifest-a", "metadata-b", "lock"})
  void stopsIfAFileIsReplacedByACopy(String fileName) throws IOException {
    Path copy = Files.copy(directory.resolve(fileName), root.resolve("copy"));
    Files.move(copy, directory.resolve(fileName), StandardCopyOption.ATOMIC_MOVE);

    assertThatThrownBy(fileStore::verifyDisk).hasMessageContaining(fileName + " change=REPLACED");
  }

  @Test
  void stopsIfAFileIsTruncated() throws IOException {
    Files.write(directory.resolve(FIRST_FILE), new byte[0]);

    assertThatThrownBy(fileStore::verifyDisk).hasMessageContaining(FIRST_FILE + " change=RESIZED");
  }

  @Test
  void stopsIfTheDirectoryIsReplacedByAnEmptyOne() throws IOException {
    Files.move(directory, root.resolve("moved"));
    Files.createDirectory(directory);

    assertThatThrownBy(fileStore::verifyDisk).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void findsTheRecordsOfAFileThatIsOverwrittenInPlace() throws IOException {
    fileStore.verifyDisk();
    fileStore.isDamageExpected = true;
    Path file = directory.resolve(FIRST_FILE);
    Files.write(file, new byte[SETTINGS.fileBytes()], StandardOpenOption.WRITE);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));

    fileStore.verifyDisk();

    StoredLog log = fileStore.store.listLogs().getFirst();
    assertThat(log.findStoredIndex(0)).isPositive();
    assertThat(fileStore.readRecords(log, log.findStoredIndex(0)).getEndIndex())
        .isEqualTo(RECORD_COUNT);
  }

  @Test
  void findsDamageFromBeforeTheStartAlsoAfterAStartWithoutACheck() throws IOException {
    // A checkpoint then follows the first file, so no start replays it.
    while (fileStore.store.getWriteOffset() < 3 * SETTINGS.checkpointBytes()) {
      appendRecords(0, 20);
    }
    fileStore.verifyDisk();
    fileStore.close();
    Path file = directory.resolve(FIRST_FILE);
    FileTime modificationTime = Files.getLastModifiedTime(file);
    byte[] content = Files.readAllBytes(file);
    Arrays.fill(content, content.length / 4, content.length / 2, (byte) 0);
    Files.write(file, content, StandardOpenOption.WRITE);
    Files.setLastModifiedTime(file, modificationTime);
    new FileStore(directory, SETTINGS).close();

    fileStore = new FileStore(directory, SETTINGS);
    fileStore.isDamageExpected = true;
    fileStore.changeStore(store -> store.beginIncarnation(2));
    fileStore.verifyDisk();

    assertThat(fileStore.store.getStatistics().damagedRecordCount()).isPositive();
    assertThat(fileStore.store.isVerifyingFiles()).isFalse();
  }

  @Test
  void findsDamageInACopyOfTheDirectory() throws IOException {
    closeAndDamageCheckpointedFile();
    Path copy = Files.createDirectory(root.resolve("copy"));
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        // The new modification times exceed the earlier copies' change times.
        Files.setLastModifiedTime(
            Files.copy(file, copy.resolve(file.getFileName())), FileTime.from(Instant.now()));
      }
    }
    directory = copy;

    assertThat(countRecordsAfterVerifiedStart(2)).isLessThan(countWrittenRecords());
  }

  @Test
  void keepsFindingsThroughRestarts() throws IOException {
    closeAndDamageCheckpointedFile();
    long expectedCount = countRecordsAfterVerifiedStart(2);
    assertThat(expectedCount).isLessThan(countWrittenRecords());

    for (int incarnation = 3; incarnation < 6; incarnation++) {
      fileStore.close();
      assertThat(countRecordsAfterVerifiedStart(incarnation)).isEqualTo(expectedCount);
    }
  }

  private void closeAndDamageCheckpointedFile() throws IOException {
    while (fileStore.store.getWriteOffset() < 3 * SETTINGS.checkpointBytes()) {
      appendRecords(0, 20);
    }
    fileStore.verifyDisk();
    fileStore.close();
    byte[] content = Files.readAllBytes(directory.resolve(FIRST_FILE));
    Arrays.fill(content, content.length / 4, content.length / 2, (byte) 0);
    Files.write(directory.resolve(FIRST_FILE), content, StandardOpenOption.WRITE);
  }

  /** Returns the number of consecutive records that the store claims to have from index 0 on. */
  private long countRecordsAfterVerifiedStart(long incarnation) throws IOException {
    fileStore = new FileStore(directory, SETTINGS);
    fileStore.isDamageExpected = true;
    fileStore.changeStore(store -> store.beginIncarnation(incarnation));
    // Later checks must not replace the evidence of the first.
    for (int count = 0; count < 100; count++) {
      fileStore.verifyDisk();
    }
    return fileStore.store.listLogs().getFirst().findMissingIndex(0);
  }

  private long countWrittenRecords() {
    return fileStore.store.listLogs().getFirst().getState().position().end();
  }

  @ParameterizedTest
  @ValueSource(ints = {-5000, -1, 1})
  void startsAndAcceptsRepairAfterAllFilesChangeToAnUnalignedSize(int addedBytes)
      throws IOException {
    fileStore.close();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        if (addedBytes > 0 || file.getFileName().toString().matches("(journal|free)-.*")) {
          byte[] content = Files.readAllBytes(file);
          Files.write(file, Arrays.copyOf(content, content.length + addedBytes));
        }
      }
    }

    fileStore = new FileStore(directory, SETTINGS);
    fileStore.isDamageExpected = true;
    assertThat(fileStore.store.hasLostState()).isEqualTo(addedBytes < 0);
    QuorumLogId id = TestRecords.createSegmentId(1);
    fileStore.changeStore(
        store -> {
          store.beginIncarnation(2);
          store.write(
              store.createLog(id),
              TestRecords.createState(0, 300),
              RECORDS.createBatch(id, 0, 300));
        });
    fileStore.verifyDisk();

    assertThat(fileStore.readRecords(fileStore.store.listLogs().getLast(), 0).count())
        .isEqualTo(300);
  }

  @Test
  void findsDamageInAReplayedFile() throws IOException {
    fileStore.close();
    Path file = directory.resolve("journal-000000000004");
    byte[] content = Files.readAllBytes(file);
    int payloadOffset =
        IntStream.range(0, RECORD_COUNT)
            .mapToObj(index -> RECORDS.createPayload(TestRecords.createSegmentId(0), index))
            .filter(payload -> payload.length > 100)
            .mapToInt(
                payload -> ByteBufUtil.indexOf(wrappedBuffer(payload), wrappedBuffer(content)))
            .max()
            .orElseThrow();
    content[payloadOffset] ^= 1;
    Files.write(file, content, StandardOpenOption.WRITE);

    fileStore = new FileStore(directory, SETTINGS);
    fileStore.isDamageExpected = true;
    fileStore.changeStore(store -> store.beginIncarnation(2));
    fileStore.verifyDisk();

    assertThat(fileStore.store.getStatistics().damagedRecordCount()).isOne();
  }

  @Test
  void continuesAfterATouchAndIgnoresFilesOfOtherPrograms() throws IOException {
    fileStore.close();
    Path notes = Files.writeString(directory.resolve("notes.txt"), "text");
    fileStore = new FileStore(directory, SETTINGS);
    fileStore.changeStore(store -> store.beginIncarnation(2));

    Files.delete(notes);
    Files.setLastModifiedTime(directory.resolve(FIRST_FILE), FileTime.fromMillis(0));
    fileStore.verifyDisk();

    assertThat(fileStore.readRecords(fileStore.store.listLogs().getFirst(), 0).count())
        .isEqualTo(RECORD_COUNT);
  }

  @Test
  void continuesWhileTheStoreRecyclesItsFiles() {
    while (Files.exists(directory.resolve(FIRST_FILE))
        || fileStore.store.getWriteOffset() < 4 << 20) {
      appendRecords(fileStore.store.listLogs().getFirst().getState().position().end(), 50);
      fileStore.verifyDisk();
    }

    assertThat(fileStore.store.getStatistics().damagedRecordCount()).isZero();
  }

  private void appendRecords(long trimIndex, int count) {
    fileStore.changeStore(
        store -> {
          StoredLog log = store.listLogs().getFirst();
          long endIndex = log.getState().position().end();
          store.write(
              log,
              TestRecords.createState(trimIndex, endIndex + count),
              RECORDS.createBatch(log.getId(), endIndex, endIndex + count));
        });
  }
}

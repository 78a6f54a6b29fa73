package io.puffinwal.storage.engine;

import static io.netty.buffer.Unpooled.wrappedBuffer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.UUID;
import java.util.stream.IntStream;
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

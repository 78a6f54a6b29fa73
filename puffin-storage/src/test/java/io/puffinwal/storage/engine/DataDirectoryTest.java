package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.Wire;
import io.puffinwal.storage.InspectionReport;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.OwnerOnlyFiles;
import io.puffinwal.storage.journal.Manifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final StoreSettings SETTINGS = StoreSettings.createDefault(128 << 20);

  @TempDir Path directory;

  @Test
  void readsRecordsThatSpanFilesAfterARestart() throws IOException {
    TestRecords records = new TestRecords(Limits.MAX_RECORD_BYTES);
    DataDirectory.format(directory.resolve("a/b"), CLUSTER_ID, "node-1", SETTINGS);
    try (FileStore fileStore = new FileStore(directory.resolve("a/b"), SETTINGS)) {
      fileStore.changeStore(
          store -> {
            store.beginIncarnation(1);
            StoredLog log = store.createLog(TestRecords.createSegmentId(0));
            store.write(log, TestRecords.createState(0, 6), records.createBatch(log.getId(), 0, 6));
          });
    }

    try (FileStore fileStore = new FileStore(directory.resolve("a/b"), SETTINGS)) {
      assertThat(fileStore.store.getClusterId()).isEqualTo(CLUSTER_ID);
      assertThat(fileStore.store.getNodeId()).isEqualTo("node-1");
      StoredLog log = fileStore.store.listLogs().getFirst();
      assertThat(fileStore.readRecords(log, 0).data())
          .isEqualTo(records.createBatch(log.getId(), 0, 6).data());
    }
  }

  @Test
  void createsEveryFileForItsOwnerOnly() throws IOException {
    Path data = directory.resolve("data");
    DataDirectory.format(data, CLUSTER_ID, "node-1", SETTINGS);
    assertThat(listModes(data)).containsOnly("rwx------", "rw-------");

    try (FileStore fileStore = new FileStore(data, SETTINGS)) {
      fileStore.changeStore(store -> store.beginIncarnation(1));
    }

    assertThat(listModes(data)).containsOnly("rwx------", "rw-------");
  }

  @Test
  void restrictsAnExistingDirectoryWithItsKeptCopiesButNoLinkTarget() throws IOException {
    Path data = directory.resolve("data");
    DataDirectory.format(data, CLUSTER_ID, "node-1", SETTINGS);
    Files.createFile(Files.createDirectory(data.resolve("kept-1")).resolve("journal"));
    Path linkTarget = Files.createFile(directory.resolve("other"));
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        String mode = Files.isDirectory(path) ? "rwxr-xr-x" : "rw-r--r--";
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
      }
    }
    Path link = Files.createSymbolicLink(data.resolve("link"), linkTarget);
    assertThat(OwnerOnlyFiles.hasExposedFile(data)).isTrue();

    new FileStore(Files.createSymbolicLink(directory.resolve("alias"), data), SETTINGS).close();

    assertThat(OwnerOnlyFiles.hasExposedFile(data)).isFalse();
    Files.delete(link);
    assertThat(listModes(data)).containsOnly("rwx------", "rw-------");
    assertThat(listModes(linkTarget)).containsOnly("rw-r--r--");
  }

  private static List<String> listModes(Path root) throws IOException {
    List<String> modes = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        modes.add(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)));
      }
    }
    return modes;
  }

  @Test
  void countsTheFilesOfARaisedCapacityAtTheirFormattedSize() throws IOException {
    DataDirectory.format(directory, CLUSTER_ID, "node-1", StoreSettings.createDefault(64 << 20));

    assertThat(DataDirectory.countMaxFiles(directory, StoreSettings.createDefault(1 << 30)))
        .isEqualTo(2048);
  }

  @Test
  void refusesASecondUserUntilTheFirstCloses() throws IOException {
    DataDirectory.format(directory, CLUSTER_ID, "node-1", SETTINGS);

    try (var _ = new FileStore(directory, SETTINGS)) {
      assertThatThrownBy(() -> DataDirectory.inspect(directory)).hasMessageContaining("is in use");
    }

    assertThat(DataDirectory.inspect(directory).problems()).isEmpty();
  }

  @Test
  void inspectsWithoutCreatingAFile() throws IOException {
    DataDirectory.format(directory, CLUSTER_ID, "node-1", SETTINGS);
    Files.delete(directory.resolve("lock"));

    assertThat(DataDirectory.inspect(directory).problems()).isEmpty();
    assertThat(directory.resolve("lock")).doesNotExist();
  }

  @Test
  void neitherFormatsByItselfNorFormatsTwice() throws IOException {
    assertThatThrownBy(() -> DataDirectory.inspect(directory))
        .hasMessageContaining("not formatted");
    assertThat(directory).isEmptyDirectory();
    DataDirectory.format(directory, CLUSTER_ID, "node-1", SETTINGS);

    assertThatThrownBy(() -> DataDirectory.format(directory, CLUSTER_ID, "node-2", SETTINGS))
        .hasMessageContaining("not empty");
    assertThat(DataDirectory.inspect(directory).nodeId()).isEqualTo("node-1");
  }

  @Test
  void limitsTheCapacityToTheFileSystem() throws IOException {
    DataDirectory.format(directory, CLUSTER_ID, "node-1", SETTINGS);

    try (FileStore fileStore = new FileStore(directory, SETTINGS.withCapacityBytes(1L << 60))) {
      assertThat(fileStore.store.getStatistics().capacityBytes())
          .isLessThan(Files.getFileStore(directory).getTotalSpace());
    }
  }

  @Test
  void refusesALaterFormatVersion() throws IOException {
    DataDirectory.format(directory, CLUSTER_ID, "node-1", SETTINGS);
    Path manifest = directory.resolve("manifest-a");
    ByteBuffer content =
        ByteBuffer.wrap(Files.readAllBytes(manifest)).putInt(12, Manifest.FORMAT_VERSION + 1);
    content.putInt(
        0, Wire.computeCrc32c(Unpooled.wrappedBuffer(content), 4, Manifest.SIZE_BYTES - 4));
    Files.write(manifest, content.array());

    assertThatThrownBy(() -> DataDirectory.inspect(directory))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("formatVersion=" + (Manifest.FORMAT_VERSION + 1));
  }

  @Test
  void reportsADeletedJournalFile() throws IOException {
    DataDirectory.format(directory, CLUSTER_ID, "node-1", SETTINGS);
    try (FileStore fileStore = new FileStore(directory, SETTINGS)) {
      fileStore.changeStore(
          store -> {
            store.beginIncarnation(1);
            StoredLog log = store.createLog(TestRecords.createSegmentId(0));
            store.write(
                log,
                TestRecords.createState(0, 1000),
                new TestRecords(4000).createBatch(log.getId(), 0, 1000));
          });
      StoredLog log = fileStore.store.listLogs().getFirst();
      for (int count = 0; count < 2; count++) {
        fileStore.changeStore(
            store -> store.write(log, log.getState(), log.getState().getEntryBatch()));
      }
    }
    Files.delete(directory.resolve("journal-000000000000"));

    InspectionReport report = DataDirectory.inspect(directory);

    assertThat(report.hasLostState() || report.damagedRecordCount() > 0).isTrue();
    assertThat(report.problems()).isNotEmpty();
  }
}

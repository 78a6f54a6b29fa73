package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.storage.InspectionReport;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.journal.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens a directory of each format, which is never regenerated after its release. It has a
 * checkpoint, every entry type after it, index nodes in both streams and recycled files.
 */
class FormatCompatibilityTest {
  static final byte[] NODE_METADATA = {7, 8, 9};
  static final QuorumLogId METADATA_LOG_ID = QuorumLogId.ofMetadataLog(LogName.of("log-0"), 8);
  static final ReplicaState METADATA_LOG_STATE =
      ReplicaState.EMPTY.withPromise(9, -5).withPosition(new Position(3, 4), new byte[] {1, 2});
  private static final TestRecords RECORDS = new TestRecords(200);

  @TempDir Path directory;

  static IntStream listFormatVersions() {
    return IntStream.rangeClosed(1, Manifest.FORMAT_VERSION);
  }

  private void copyDirectory(int formatVersion) throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/data/format-" + formatVersion))) {
      for (Path file : files.toList()) {
        Files.copy(file, directory.resolve(file.getFileName()));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listFormatVersions")
  void readsEveryStateAndRecord(int formatVersion) throws IOException {
    copyDirectory(formatVersion);
    try (FileStore fileStore = new FileStore(directory, StoreFixture.SMALL_SETTINGS)) {
      Map<QuorumLogId, ReplicaState> states = new TreeMap<>();
      for (StoredLog log : fileStore.store.listLogs()) {
        ReplicaState state = log.getState();
        states.put(log.getId(), state);
        if (!log.getId().isMetadataLog()) {
          assertThat(fileStore.readRecords(log, state.trimIndex()).data())
              .isEqualTo(
                  RECORDS
                      .createBatch(log.getId(), state.trimIndex(), state.position().end())
                      .data());
        }
      }

      assertThat(states)
          .isEqualTo(
              Map.of(
                  TestRecords.createSegmentId(0),
                  TestRecords.createState(5, 70),
                  TestRecords.createSegmentId(1),
                  TestRecords.createState(590, 610),
                  TestRecords.createSegmentId(2),
                  ReplicaState.TOMBSTONE,
                  METADATA_LOG_ID,
                  METADATA_LOG_STATE));
      assertThat(fileStore.store.getNodeMetadata())
          .isEqualTo(formatVersion == 1 ? new byte[0] : NODE_METADATA);
      fileStore.changeStore(store -> store.beginIncarnation(10));
    }
  }

  @ParameterizedTest
  @MethodSource("listFormatVersions")
  void findsNoProblem(int formatVersion) throws IOException {
    copyDirectory(formatVersion);

    InspectionReport report = DataDirectory.inspect(directory);

    assertThat(report.problems()).isEmpty();
    assertThat(report.formatVersion()).isEqualTo(formatVersion);
    assertThat(report.nodeId()).isEqualTo("node");
    assertThat(report.recordCount()).isEqualTo(85);
  }
}

package io.puffinwal.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.storage.InspectionReport;
import io.puffinwal.storage.StoredLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a directory that release 0.1 wrote, and that is never regenerated. It has a checkpoint,
 * every entry type after it, index nodes in both streams and recycled files.
 */
class FormatCompatibilityTest {
  private static final TestRecords RECORDS = new TestRecords(200);

  @TempDir Path directory;

  @BeforeEach
  void copyDirectory() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/data/format-1"))) {
      for (Path file : files.toList()) {
        Files.copy(file, directory.resolve(file.getFileName()));
      }
    }
  }

  @Test
  void readsEveryStateAndRecordOfFormat1() throws IOException {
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
                  QuorumLogId.ofMetadataLog(LogName.of("log-0"), 8),
                  ReplicaState.EMPTY
                      .withPromise(9, -5)
                      .withPosition(new Position(3, 4), new byte[] {1, 2})));
      fileStore.changeStore(store -> store.beginIncarnation(10));
    }
  }

  @Test
  void findsNoProblemInFormat1() throws IOException {
    InspectionReport report = DataDirectory.inspect(directory);

    assertThat(report.problems()).isEmpty();
    assertThat(report.nodeId()).isEqualTo("node");
    assertThat(report.recordCount()).isEqualTo(85);
  }
}

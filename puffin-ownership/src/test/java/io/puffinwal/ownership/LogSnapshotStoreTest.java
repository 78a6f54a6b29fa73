package io.puffinwal.ownership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.LogRange;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.ownership.internal.io.Message;
import io.puffinwal.ownership.internal.io.MessageAssembler;
import io.puffinwal.testkit.TestCluster;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogSnapshotStoreTest {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final String SNAPSHOT_LOG = "_snapshots/group/log";
  private static final String LONG_NAME = "ledger/" + "x".repeat(245);
  private static final String LEGACY_SNAPSHOT_LOG =
      "_snapshots/group/" + UUID.nameUUIDFromBytes(LONG_NAME.getBytes(UTF_8));

  @AutoClose private final TestCluster cluster = TestCluster.start();

  @AutoClose
  private final PuffinClient client =
      PuffinClient.createBuilder(cluster.getEndpoints())
          .setOperationTimeout(Duration.ofMinutes(1))
          .build();

  private final SnapshotStore store = SnapshotStore.createDefault(client, "group");

  @Test
  void keepsOnlyTheLatestSnapshotOfAnySize() {
    assertThat(store.loadSnapshot("log").join()).isEmpty();
    long endSequence = 0;
    for (int sizeBytes : new int[] {0, CHUNK_BYTES, CHUNK_BYTES + 1, 9 << 20, 1}) {
      Snapshot snapshot = createSnapshot(++endSequence, sizeBytes);
      store.saveSnapshot("log", snapshot).join();
      assertStored("log", snapshot);
    }

    LogRange range = client.openReader(SNAPSHOT_LOG).getRange().join();
    assertThat(range.endSequenceExclusive() - range.startSequenceInclusive()).isEqualTo(1);
  }

  @Test
  void saveOfAPausedOwnerDoesNotReplaceALaterSnapshot() {
    Snapshot later = createSnapshot(20, 100);
    store.saveSnapshot("log", later).join();

    store.saveSnapshot("log", createSnapshot(10, 100)).join();

    assertStored("log", later);
  }

  @Test
  void interruptedSavesLeaveThePreviousSnapshot() {
    Snapshot complete = createSnapshot(10, 2 * CHUNK_BYTES);
    store.saveSnapshot("log", complete).join();
    store.saveSnapshot("other", createSnapshot(30, 3 * CHUNK_BYTES)).join();
    LogWriter writer = client.openWriter(SNAPSHOT_LOG).join();
    for (long sequence : List.of(0L, 1L, 0L)) {
      var reader = client.openReader("_snapshots/group/other");
      writer.appendRecord(reader.readRecords(sequence, 3, 1).join().getFirst().payload()).join();
    }

    assertStored("log", complete);
    Snapshot next = createSnapshot(20, 1);
    store.saveSnapshot("log", next).join();
    assertStored("log", next);
  }

  @Test
  void keepsThePositionOfASnapshotOfAnySize() {
    long endSequence = 0;
    for (int sizeBytes : new int[] {0, CHUNK_BYTES, CHUNK_BYTES + 1, 1}) {
      Snapshot snapshot = addPosition(createSnapshot(++endSequence, sizeBytes));
      store.saveSnapshot("log", snapshot).join();
      assertStored("log", snapshot);
    }

    LogRange range = client.openReader(SNAPSHOT_LOG).getRange().join();
    assertThat(range.endSequenceExclusive() - range.startSequenceInclusive()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "KI-438: the position is padded to a whole chunk",
      withExceptions = AssertionError.class)
  void positionAddsAtMostASixthToALargeSnapshot() {
    int sizeBytes = CHUNK_BYTES + 1;
    store.saveSnapshot("log", addPosition(createSnapshot(1, sizeBytes))).join();

    assertThat(readRecords(SNAPSHOT_LOG).stream().mapToInt(record -> record.payload().length).sum())
        .isLessThan(sizeBytes + sizeBytes / 6);
  }

  /** Release 0.4.0 truncates at the stored snapshot's first chunk if its own is not later. */
  @Test
  @ExpectedToFail(
      value = "KI-438: the first chunk is in a batch with the position",
      withExceptions = CompletionException.class)
  void firstChunkIsATruncationPoint() {
    store.saveSnapshot("log", addPosition(createSnapshot(1, 100))).join();

    client.openWriter(SNAPSHOT_LOG).join().truncateLog(1).join();

    assertThat(store.loadSnapshot("log").join()).isPresent();
  }

  /** Release 0.4.0 loads the last complete message, wherever a save was interrupted. */
  @Test
  void positionNeverEndsABatchAsACompleteMessage() {
    for (int sizeBytes : new int[] {1, CHUNK_BYTES + 1}) {
      Snapshot snapshot = addPosition(createSnapshot(sizeBytes, sizeBytes));
      store.saveSnapshot("log", snapshot).join();

      var assembler = new MessageAssembler();
      List<Message> messages = new ArrayList<>();
      for (LogRecord record : readRecords(SNAPSHOT_LOG)) {
        Message message = assembler.addRecord(record.payload());
        if (message != null && record.endsBatch()) {
          messages.add(message);
        }
      }
      assertThat(messages).extracting(Message::tag).containsExactly(snapshot.endSequence());
      assertThat(messages.getFirst().body()).isEqualTo(snapshot.state());
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "3, false"})
  void continuesAnInterruptedSaveOnlyIfItsRecordsAreEqual(int storedCount, boolean isEqual) {
    Snapshot snapshot = addPosition(createSnapshot(30, 3 * CHUNK_BYTES));
    store.saveSnapshot("other", snapshot).join();
    store.saveSnapshot("log", createSnapshot(10, 1)).join();
    LogWriter writer = client.openWriter(SNAPSHOT_LOG).join();
    for (LogRecord record : readRecords("_snapshots/group/other").subList(0, storedCount)) {
      writer.appendRecord(record.payload()).join();
    }
    snapshot.state()[CHUNK_BYTES + 1] += (byte) (isEqual ? 0 : 1);

    store.saveSnapshot("log", snapshot).join();

    assertStored("log", snapshot);
    assertThat(client.openReader(SNAPSHOT_LOG).getRange().join().startSequenceInclusive())
        .isEqualTo(isEqual ? 1 : 1 + storedCount);
  }

  @Test
  void snapshotOfAnotherOpenReplacesOneWithTheSameEnd() {
    store.saveSnapshot("log", new Snapshot(5, new byte[] {1}, 0, 2, 1000)).join();
    var replacement = new Snapshot(5, new byte[] {2}, 0, 2, 2000);

    store.saveSnapshot("log", replacement).join();

    assertStored("log", replacement);
  }

  @Test
  void refusesASnapshotThatLacksItsFirstRecord() {
    store.saveSnapshot("log", createSnapshot(10, 2 * CHUNK_BYTES)).join();
    client.openWriter(SNAPSHOT_LOG).join().truncateLog(1).join();

    assertThatThrownBy(store.loadSnapshot("log")::join)
        .hasMessageContaining("truncated inside a snapshot");
  }

  @Test
  void separatesLogsWithTheLongestNames() {
    String prefix = "x".repeat(254);
    Snapshot first = createSnapshot(1, 10);
    store.saveSnapshot(prefix + "1", first).join();
    store.saveSnapshot(prefix + "2", createSnapshot(2, 10)).join();

    assertStored(prefix + "1", first);
  }

  @Test
  void migratesTheSnapshotOfALongNameAtFeatureLevel7() {
    Snapshot legacy = createSnapshot(10, 2 * CHUNK_BYTES);
    createLevel6Store().saveSnapshot(LONG_NAME, legacy).join();
    assertThat(client.listLogs("_snapshots/").join()).containsExactly(LEGACY_SNAPSHOT_LOG);

    assertThat(((LogSnapshotStore) store).trySaveSnapshot(LONG_NAME, createSnapshot(5, 10)).join())
        .isFalse();
    assertStored(LONG_NAME, legacy);

    Snapshot later = createSnapshot(20, 10);
    store.saveSnapshot(LONG_NAME, later).join();
    assertStored(LONG_NAME, later);
    assertThat(readRecords(LEGACY_SNAPSHOT_LOG)).isEmpty();
    assertThat(client.listLogs("_snapshots/group/ledger/").join()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"10,20", "30,30"})
  void loadsTheLaterSnapshotAfterASaveWithAStaleFeatureLevel(
      long staleEndSequence, long expectedEndSequence) {
    store.saveSnapshot(LONG_NAME, createSnapshot(20, 10)).join();

    createLevel6Store().saveSnapshot(LONG_NAME, createSnapshot(staleEndSequence, 10)).join();

    assertStored(LONG_NAME, createSnapshot(expectedEndSequence, 10));
  }

  private SnapshotStore createLevel6Store() {
    Object level6Client =
        Proxy.newProxyInstance(
            PuffinClient.class.getClassLoader(),
            new Class<?>[] {PuffinClient.class},
            (proxy, method, arguments) ->
                method.getName().equals("readFeatureLevel")
                    ? CompletableFuture.completedFuture(6)
                    : method.invoke(client, arguments));
    return SnapshotStore.createDefault((PuffinClient) level6Client, "group");
  }

  private void assertStored(String logName, Snapshot expected) {
    Snapshot loaded = store.loadSnapshot(logName).join().orElseThrow();
    assertThat(loaded.getPosition()).isEqualTo(expected.getPosition());
    assertThat(loaded.state()).isEqualTo(expected.state());
  }

  private List<LogRecord> readRecords(String logName) {
    var reader = client.openReader(logName);
    LogRange range = reader.getRange().join();
    List<LogRecord> records = new ArrayList<>();
    try (var iterator =
        reader.iterateRecords(range.startSequenceInclusive(), range.endSequenceExclusive())) {
      iterator.forEachRemaining(records::add);
    }
    return records;
  }

  private static Snapshot addPosition(Snapshot snapshot) {
    return new Snapshot(snapshot.endSequence(), snapshot.state(), 0, 7, 1234);
  }

  private static Snapshot createSnapshot(long endSequence, int sizeBytes) {
    byte[] state = new byte[sizeBytes];
    new Random(endSequence).nextBytes(state);
    return new Snapshot(endSequence, state);
  }
}

package io.puffinwal.cli.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.cli.export.ExportLine.RecordLine;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.protocol.metadatalog.Opening;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.replica.DeletedLogEvictor;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.storage.engine.JournalStore;
import io.puffinwal.storage.engine.OfflineStore;
import io.puffinwal.testing.ManualLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RecordExporterTest {
  private static final LogName DELETED_NAME = LogName.of("deleted");
  private static final LogName RETAINED_NAME = LogName.of("retained");
  private static final ConsumerExporter NO_CONSUMERS =
      new ConsumerExporter(ConsumerRegistry.EMPTY, _ -> {});
  private static final StoreSettings SETTINGS = StoreSettings.createDefault(32 << 20);

  @Test
  void omitsStaleSegmentOfLogWhoseDeletionWasEvictedToPage() throws IOException {
    Map<QuorumLogId, byte[]> segments =
        Map.of(
            new QuorumLogId(DELETED_NAME, 0, 1, 0), new byte[] {1},
            new QuorumLogId(RETAINED_NAME, 0, 1, 0), new byte[] {2});
    QuorumLogId pageId = new QuorumLogId(DELETED_NAME, 0, Long.MAX_VALUE, Integer.MAX_VALUE);

    try (OfflineStore staleStore = createStore(segments);
        OfflineStore pageStore = createStore(Map.of(pageId, encodeDeletionPage()))) {
      assertThat(exportLogNames(staleStore)).containsExactly("deleted", "retained");
      assertThat(exportLogNames(staleStore, pageStore)).containsExactly("retained");
    }
  }

  @Test
  void statesTheEndOfADeletedLogThatOnlyAPageLists() throws IOException {
    QuorumLogId pageId = new QuorumLogId(DELETED_NAME, 0, Long.MAX_VALUE, Integer.MAX_VALUE);
    List<RecordLine> lines = new ArrayList<>();

    try (OfflineStore store = createStore(Map.of(pageId, encodeDeletionPage()))) {
      for (String prefix : List.of("del", "other")) {
        assertThat(
                new RecordExporter(
                        List.of(store, store), (_, _) -> true, prefix, NO_CONSUMERS, lines::add)
                    .exportRecords())
            .isEmpty();
      }
    }

    assertThat(lines)
        .map(line -> "%s %d %b".formatted(line.log(), line.sequence(), line.deleted()))
        .containsExactly("deleted 1 true");
    assertThat(lines.getFirst().epoch()).isPositive();
  }

  @Test
  void reportsCommittedRecordsThatTheLatestEntryLacks() throws IOException {
    MetadataEntry first = MetadataEntry.NONE.startEpoch(10, 1, 0, 0);
    MetadataEntry second = MetadataEntry.NONE.startEpoch(20, 2, 0, 0).rollSegment(1, 0);

    try (OfflineStore firstStore = createHistory(first, 1, (byte) 1);
        OfflineStore secondStore = createHistory(second, 2, (byte) 2)) {
      assertThat(exportPayloads(List.of(), firstStore)).containsExactly((byte) 1);
      assertThat(exportPayloads(List.of(), secondStore)).containsExactly((byte) 2);
      assertThat(
              exportPayloads(
                  List.of("the sequences of", "from another history"), firstStore, secondStore))
          .containsExactly((byte) 2, (byte) 1);
    }
  }

  @Test
  void exportsAnUnlistedSegmentWhoseEpochWasGrantedAgain() throws IOException {
    QuorumLogId id = new QuorumLogId(RETAINED_NAME, 0, 1, 7);
    MetadataEntry entry = MetadataEntry.NONE.startEpoch(1, -1, 0, 0);

    try (OfflineStore entryStore = createHistory(entry, 1, (byte) 2);
        OfflineStore segmentStore = createStore(Map.of(id, new byte[] {1}))) {
      assertThat(exportPayloads(List.of("the sequences of"), entryStore, segmentStore))
          .containsExactly((byte) 1, (byte) 2);
    }
  }

  @Test
  void distinguishesAForeignSegmentFromAReleasedOneByItsTimestamp() {
    QuorumLogId id = new QuorumLogId(RETAINED_NAME, 0, 2, 7);
    MetadataEntry entry =
        MetadataEntry.NONE
            .startEpoch(1, 1, 0, 1, 0, new Opening(1000, ""))
            .startEpoch(2, 2, 5, 2, 0, new Opening(3000, ""));
    ReplicaState state = createCommittedState(ReplicaState.EMPTY.entry());

    assertThat(ForeignSegments.isForeign(id, state.raiseTimestamp(2000), entry, 9)).isTrue();
    assertThat(ForeignSegments.isForeign(id, state.raiseTimestamp(3000), entry, 9)).isFalse();
    assertThat(ForeignSegments.isForeign(id, state.raiseTimestamp(500), entry, 9)).isFalse();
  }

  @Test
  void omitsRecordsWhoseCopiesDiffer() throws IOException {
    MetadataEntry entry = MetadataEntry.NONE.startEpoch(10, 1, 0, 0);

    try (OfflineStore firstStore = createHistory(entry, 1, (byte) 1);
        OfflineStore equalStore = createHistory(entry, 1, (byte) 1);
        OfflineStore differentStore = createHistory(entry, 1, (byte) 2)) {
      assertThat(exportPayloads(List.of(), firstStore, equalStore)).containsExactly((byte) 1);
      assertThat(exportPayloads(List.of("records from index=0"), firstStore, differentStore))
          .isEmpty();
    }
  }

  @Test
  void reportsAMissingRecordAfterTheKnownCommitPosition() throws IOException {
    ReplicaState state =
        ReplicaState.EMPTY.withPromise(1, 1).withPosition(new Position(1, 2), new byte[0]);
    QuorumLogId id = new QuorumLogId(RETAINED_NAME, 0, 1, 0);

    try (OfflineStore store =
        createStore(writer -> writeRecord(writer, id, state, new byte[] {1}))) {
      assertThat(exportPayloads(List.of("the sequences of", "indexes=[1,2)"), store))
          .containsExactly((byte) 1);
    }
  }

  @Test
  void exportsArchivedSegmentsWithAndWithoutTheirArchive() throws IOException {
    MetadataEntry entry =
        MetadataEntry.NONE.startEpoch(1, 1, 0, 0).startEpoch(2, 2, 1, 1, 0, Opening.UNKNOWN);
    Archive.Content content = entry.selectContent(1);
    Archive archive = content.createReference(2, QuorumLogId.FIRST_ARCHIVE_ORDINAL);
    QuorumLogId archiveId = archive.getId(QuorumLogId.ofMetadataLog(RETAINED_NAME, 1));
    QuorumLogId segmentId = content.segments().getFirst().getId(RETAINED_NAME);

    try (OfflineStore entryStore = createHistory(entry.addArchive(1, archive), 2, (byte) 2);
        OfflineStore segmentStore = createStore(Map.of(segmentId, new byte[] {1}));
        OfflineStore archiveStore =
            createStore(Map.of(archiveId, MetadataEntryCodec.encodeArchive(content)))) {
      assertThat(exportPayloads(List.of(), entryStore, segmentStore, archiveStore))
          .containsExactly((byte) 1, (byte) 2);
      assertThat(
              exportPayloads(
                  List.of("sequences=[0,1)", "the sequences of"), entryStore, segmentStore))
          .containsExactly((byte) 1, (byte) 2);
    }
  }

  private static List<Byte> exportPayloads(List<String> expectedProblems, OfflineStore... stores) {
    List<Byte> payloads = new ArrayList<>();
    var exporter =
        new RecordExporter(
            List.of(stores),
            (_, _) -> true,
            "",
            NO_CONSUMERS,
            record -> payloads.add(requireNonNull(record.payloadBase64())[0]));
    assertThat(exporter.exportRecords())
        .zipSatisfy(
            expectedProblems, (problem, expected) -> assertThat(problem).contains(expected));
    return payloads;
  }

  /** Returns a store with {@code entry} and one committed record in its first segment. */
  private static OfflineStore createHistory(MetadataEntry entry, long entryCount, byte payload)
      throws IOException {
    QuorumLogId id = QuorumLogId.ofMetadataLog(RETAINED_NAME, 1);
    RecordBatch record =
        RecordBatch.create(id, entryCount - 1, List.of(MetadataEntryCodec.encode(entry)));
    ReplicaState promised = ReplicaState.EMPTY.withPromise(entry.epoch(), 1);
    Position end = new Position(entry.epoch(), 1);
    return createStore(
        store -> {
          store.write(
              store.createLog(id),
              promised.withPosition(
                  new Position(entry.epoch(), entryCount),
                  Wire.encode(out -> out.writeBytes(record.data()))),
              RecordBatch.createEmpty(0));
          writeRecord(
              store,
              entry.segments().getFirst().getId(RETAINED_NAME),
              promised.withPosition(end, new byte[0]).withCommit(end),
              new byte[] {payload});
        });
  }

  private static void writeRecord(
      LogStore store, QuorumLogId id, ReplicaState state, byte[] payload) {
    store.write(store.createLog(id), state, RecordBatch.create(id, 0, List.of(payload)));
  }

  private static List<String> exportLogNames(OfflineStore... stores) {
    List<String> logNames = new ArrayList<>();
    var exporter =
        new RecordExporter(
            List.of(stores),
            (_, _) -> true,
            "",
            NO_CONSUMERS,
            record -> {
              if (!record.deleted()) {
                logNames.add(record.log());
              }
            });
    assertThat(exporter.exportRecords())
        .hasSameSizeAs(logNames)
        .allMatch(problem -> problem.contains("the sequences of"));
    return logNames;
  }

  private static byte[] encodeDeletionPage() {
    QuorumLogId id = QuorumLogId.ofMetadataLog(DELETED_NAME, 1);
    MetadataEntry entry =
        MetadataEntry.NONE
            .startEpoch(1, 1, 0, 0)
            .deleteLog(1)
            .confirmTruncation(1)
            .removeSegments(_ -> true);
    RecordBatch record = RecordBatch.create(id, 0, List.of(MetadataEntryCodec.encode(entry)));
    ReplicaState state = createCommittedState(Wire.encode(out -> out.writeBytes(record.data())));
    assertThat(DeletedLogEvictor.isEvictable(id, state)).isTrue();
    return Wire.encode(
        out -> {
          DELETED_NAME.encode(out);
          Wire.writeBytes(out, Wire.encode(state::encode));
        });
  }

  private static ReplicaState createCommittedState(byte[] entry) {
    Position end = new Position(1, 1);
    return new ReplicaState(1, 1, end, end, 0, false, entry);
  }

  @Test
  void groupsDirectoriesByTheHistoryOfTheirClusterState() throws IOException {
    List<String> ids = List.of("a", "b", "c");
    TreeMap<String, NodeInfo> nodes = new TreeMap<>();
    ids.forEach(
        id ->
            nodes.put(
                id,
                new NodeInfo(
                    id, id, id + ":1", 0, NodeInfo.Mode.ACTIVE, NodeInfo.Condition.HEALTHY)));
    ClusterState state =
        new ClusterState(
            new UUID(1, 2), 1, 0, "", ids, nodes, List.of(Membership.createInitial(ids)));
    StoredClusterState ancestor = StoredClusterState.createFirst(state).createSuccessor(state, 1);
    Map<Path, OfflineStore> stores = new LinkedHashMap<>();
    stores.put(Path.of("old"), createStoreWithState(ancestor));
    stores.put(Path.of("left"), createStoreWithState(ancestor.createSuccessor(state, 2)));
    assertThat(new ExportSources(stores).listHistories()).hasToString("[[old, left]]");

    stores.put(Path.of("right"), createStoreWithState(ancestor.createSuccessor(state, 3)));

    assertThat(new ExportSources(stores).listHistories())
        .hasToString("[[old, left], [old, right]]");
  }

  private static OfflineStore createStoreWithState(StoredClusterState state) throws IOException {
    return createStore(store -> store.writeNodeMetadata(state.encodeValue(), () -> {}));
  }

  /** Returns a stopped store in which each log holds one committed record. */
  private static OfflineStore createStore(Map<QuorumLogId, byte[]> payloadsById)
      throws IOException {
    ReplicaState state = createCommittedState(ReplicaState.EMPTY.entry());
    return createStore(
        store -> payloadsById.forEach((id, payload) -> writeRecord(store, id, state, payload)));
  }

  private static OfflineStore createStore(Consumer<LogStore> writes) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    ManualLoop loop = new ManualLoop(random);
    MemoryDisk disk = new MemoryDisk(random, 4096);
    JournalStore.format(disk.open(loop), new UUID(1, 2), "node", SETTINGS, random);
    JournalStore store = JournalStore.open(disk.open(loop), loop, SETTINGS);
    store.setListener(
        new LogStore.Listener() {
          @Override
          public void handleDurable() {}

          @Override
          public void handleDamagedRecords(StoredLog log) {
            throw new AssertionError("Damaged records: id=" + log.getId());
          }

          @Override
          public void handleFailure(Throwable cause) {
            throw new AssertionError(cause);
          }
        });
    store.beginIncarnation(1);
    writes.accept(store);
    loop.runUntil(() -> store.getDurableOffset() == store.getWriteOffset());
    return new OfflineStore(disk.open(loop));
  }
}

package io.puffinwal.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.server.replica.DeletedLogEvictor;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.storage.engine.JournalStore;
import io.puffinwal.storage.engine.OfflineStore;
import io.puffinwal.testing.ManualLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RecordExporterTest {
  private static final LogName DELETED_NAME = LogName.of("deleted");
  private static final LogName RETAINED_NAME = LogName.of("retained");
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

  private static List<String> exportLogNames(OfflineStore... stores) {
    List<String> logNames = new ArrayList<>();
    var exporter = new RecordExporter(List.of(stores), "", record -> logNames.add(record.log()));
    assertThat(exporter.exportRecords()).isEmpty();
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

  /** Returns a stopped store in which each log holds one committed record. */
  private static OfflineStore createStore(Map<QuorumLogId, byte[]> payloadsById)
      throws IOException {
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
    payloadsById.forEach(
        (id, payload) ->
            store.write(
                store.createLog(id),
                createCommittedState(ReplicaState.EMPTY.entry()),
                RecordBatch.create(id, 0, List.of(payload))));
    loop.runUntil(() -> store.getDurableOffset() == store.getWriteOffset());
    return new OfflineStore(disk.open(loop));
  }
}

package io.puffinwal.storage.engine;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.journal.JournalEntries;
import io.puffinwal.storage.journal.JournalEntries.Gap;
import io.puffinwal.storage.journal.JournalScanner;
import io.puffinwal.storage.journal.Manifest;
import io.puffinwal.storage.journal.ManifestFiles;
import io.puffinwal.storage.journal.NodeMetadataFiles;
import io.puffinwal.storage.stream.FailureLatch;
import io.puffinwal.storage.stream.StreamFiles;
import io.puffinwal.storage.stream.StreamId;
import io.puffinwal.storage.stream.Streams;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a data directory holds after replaying its journal.
 *
 * @param hasLostState true if the journal has a gap that no later start has reported
 */
record Recovery(
    List<String> fileNames,
    ManifestFiles manifestFiles,
    NodeMetadataFiles nodeMetadata,
    LogTable table,
    JournalScanner.Result scan,
    boolean hasLostState) {

  /** Reads {@code disk} without modifying it. Blocks. */
  static Recovery readDirectory(Disk disk) throws IOException {
    List<String> fileNames = List.copyOf(disk.listFiles().keySet());
    ManifestFiles manifestFiles = ManifestFiles.read(disk, fileNames);
    Manifest manifest = manifestFiles.getManifest();
    if (manifest.blockBytes() != disk.getBlockBytes()) {
      throw new IOException(
          "Data directory has blockBytes=%d, but the disk has blockBytes=%d"
              .formatted(manifest.blockBytes(), disk.getBlockBytes()));
    }
    StreamFiles files = new StreamFiles(StreamId.JOURNAL, manifest.fileBytes(), fileNames);
    Replayer replayer = new Replayer();
    JournalScanner.Result scan = new JournalScanner(disk, files, manifest).replayEntries(replayer);
    boolean hasLostState = !replayer.reportedGaps.containsAll(scan.gaps());
    return new Recovery(
        fileNames,
        manifestFiles,
        new NodeMetadataFiles(disk, manifest),
        replayer.table,
        scan,
        hasLostState);
  }

  Streams openStreams(Disk disk, FailureLatch latch, long cacheBytes) {
    return Streams.open(
        disk,
        latch,
        fileNames,
        manifestFiles.getManifest().fileBytes(),
        cacheBytes,
        scan.endOffset(),
        manifestFiles.getManifest().checkpoint().archiveEndOffset());
  }

  /**
   * Rebuilds the log table. Entries before a log's first snapshot are part of that snapshot. Later
   * snapshots belong to an incomplete checkpoint and may refer to archive bytes that were lost.
   */
  static final class Replayer implements JournalEntries.Handler {
    private final LogTable table = new LogTable();
    private final Long2ObjectOpenHashMap<IndexedLog> logsByNumber = new Long2ObjectOpenHashMap<>();
    private final Map<QuorumLogId, IndexedLog> logsById = new HashMap<>();
    private List<Gap> reportedGaps = List.of();
    private @Nullable IndexedLog currentLog;

    @Override
    public void handleSnapshot(
        long logNumber, QuorumLogId id, ReplicaState state, List<Extent> extents) {
      if (logsByNumber.containsKey(logNumber)) {
        return;
      }
      IndexedLog previousLog = logsById.get(id);
      if (previousLog != null) {
        // Its removal was in a gap.
        handleRemoval(previousLog.number);
      }
      IndexedLog log = table.addLog(logNumber, id);
      log.isJournaled = true;
      logsByNumber.put(logNumber, log);
      logsById.put(id, log);
      extents.forEach(extent -> table.putExtent(log, extent));
      table.setState(log, state);
    }

    @Override
    public void handleState(long logNumber, ReplicaState state) {
      table.reserveLogNumber(logNumber);
      currentLog = logsByNumber.get(logNumber);
      if (currentLog != null) {
        table.setState(currentLog, state);
      }
    }

    @Override
    public void handleChunk(Extent chunk) {
      if (currentLog != null) {
        table.putExtent(currentLog, chunk);
      }
    }

    @Override
    public void handleRemoval(long logNumber) {
      table.reserveLogNumber(logNumber);
      IndexedLog log = logsByNumber.remove(logNumber);
      if (log != null) {
        logsById.remove(log.getId());
        table.removeLog(log);
      }
      currentLog = null;
    }

    @Override
    public void handleStart(List<Gap> gaps) {
      reportedGaps = gaps;
    }
  }
}

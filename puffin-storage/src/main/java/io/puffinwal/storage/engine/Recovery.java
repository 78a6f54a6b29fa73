package io.puffinwal.storage.engine;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.journal.JournalEntries;
import io.puffinwal.storage.journal.JournalEntries.Gap;
import io.puffinwal.storage.journal.JournalScanner;
import io.puffinwal.storage.journal.Manifest;
import io.puffinwal.storage.journal.ManifestFiles;
import io.puffinwal.storage.journal.NodeMetadataFiles;
import io.puffinwal.storage.stream.FailureLatch;
import io.puffinwal.storage.stream.Fingerprint;
import io.puffinwal.storage.stream.FingerprintCheck;
import io.puffinwal.storage.stream.StreamFiles;
import io.puffinwal.storage.stream.StreamId;
import io.puffinwal.storage.stream.Streams;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a data directory holds after replaying its journal.
 *
 * @param hasLostState true if the journal has a gap that no later start has reported, or the
 *     manifest or the node metadata is lost, or the journal lacks the manifest's checkpoint
 * @param fingerprints those of the checkpoint
 * @param verifiedStamps those of the checkpoint
 * @param unreadableRanges those of the checkpoint; a read error may have hidden their damage
 */
record Recovery(
    Map<String, Long> fileSizes,
    StreamFiles journalFiles,
    StreamFiles archiveFiles,
    ManifestFiles manifestFiles,
    NodeMetadataFiles nodeMetadata,
    LogTable table,
    ChunkPacker packer,
    JournalScanner.Result scan,
    List<Fingerprint> fingerprints,
    Set<Long> verifiedStamps,
    List<FileVerifier.Range> unreadableRanges,
    boolean hasLostState) {

  /** Reads the disk without modifying it. Blocks. */
  static Recovery readDirectory(RetryingReader reader) throws IOException {
    return readDirectory(reader, Long.MAX_VALUE);
  }

  /** Like {@link #readDirectory(RetryingReader)}, but uses a {@link ChunkPacker}. */
  static Recovery readDirectory(RetryingReader reader, long maxUnpackedCount) throws IOException {
    Disk disk = reader.disk();
    Map<String, Long> fileSizes = disk.listFiles();
    ManifestFiles manifestFiles = new ManifestFiles(reader);
    Manifest manifest = manifestFiles.getManifest();
    if (manifest.blockBytes() != disk.getBlockBytes()) {
      throw new IOException(
          "Data directory has blockBytes=%d, but the disk has blockBytes=%d"
              .formatted(manifest.blockBytes(), disk.getBlockBytes()));
    }
    NodeMetadataFiles nodeMetadata = new NodeMetadataFiles(reader, manifestFiles);
    StreamFiles files = new StreamFiles(StreamId.JOURNAL, manifest.fileBytes(), fileSizes);
    Replay replay = replayJournal(reader, files, manifest, maxUnpackedCount);
    boolean isCheckpointMissing = replay.isCheckpointMissing();
    Optional<Manifest> olderCopy = manifestFiles.findDivergentCopy();
    if (replay.scan().hasFormat1Batch() && olderCopy.isPresent()) {
      // Format 1 marks no checkpoint, so the newer copy may come from a discarded history.
      Replay olderReplay = replayJournal(reader, files, olderCopy.get(), maxUnpackedCount);
      if (!replay
          .replayer()
          .logsById
          .keySet()
          .containsAll(olderReplay.replayer().logsById.keySet())) {
        isCheckpointMissing =
            olderReplay.isCheckpointMissing() || !olderReplay.scan().gaps().isEmpty();
        if (!isCheckpointMissing) {
          manifestFiles.selectCopy(olderCopy.get());
          replay = olderReplay;
        }
      }
    }
    Replayer replayer = replay.replayer();
    JournalScanner.Result scan = replay.scan();
    if (!scan.gaps().isEmpty()) {
      replayer.table.reserveLogNumber(scan.endOffset());
    }
    boolean hasLostState =
        !replayer.reportedGaps.containsAll(scan.gaps())
            || isCheckpointMissing
            || manifestFiles.isRebuilt()
            || (scan.startCount() > 0 && nodeMetadata.getIntactCopyCount() == 0);
    return new Recovery(
        fileSizes,
        files,
        new StreamFiles(StreamId.ARCHIVE, manifest.fileBytes(), fileSizes),
        manifestFiles,
        nodeMetadata,
        replayer.table,
        replayer.packer,
        scan,
        replayer.fingerprints,
        replayer.verifiedStamps == null || !scan.gaps().isEmpty() || isCheckpointMissing
            ? Set.of()
            : replayer.verifiedStamps,
        replayer.unreadableRanges,
        hasLostState);
  }

  private static Replay replayJournal(
      RetryingReader reader, StreamFiles files, Manifest manifest, long maxUnpackedCount)
      throws IOException {
    JournalScanner scanner = new JournalScanner(reader, files, manifest);
    Replayer replayer = new Replayer(maxUnpackedCount);
    JournalScanner.Result scan = scanner.replayEntries(replayer, List.of());
    List<Gap> reportedGaps =
        replayer.reportedGaps.stream()
            .filter(gap -> gap.endOffset() > manifest.checkpoint().startOffset())
            .toList();
    if (!scan.gaps().containsAll(reportedGaps)) {
      // A gap's batches may have reappeared, but the later ones continue a history without them.
      replayer = new Replayer(maxUnpackedCount);
      scan = scanner.replayEntries(replayer, reportedGaps);
    }
    return new Replay(manifest.checkpoint(), replayer, scan);
  }

  /** The outcome of a replay from {@code checkpoint}. */
  private record Replay(
      Manifest.Checkpoint checkpoint, Replayer replayer, JournalScanner.Result scan) {
    /**
     * Returns true if the range of the checkpoint is intact but does not hold it. The manifest then
     * comes from a diverged copy of the directory, and the replay may have started after some
     * snapshots. The initial checkpoint and those of format 1 have no completion entry.
     */
    boolean isCheckpointMissing() {
      if (checkpoint.equals(Manifest.Checkpoint.INITIAL)
          || scan.gaps().stream().anyMatch(gap -> gap.startOffset() < checkpoint.endOffset())) {
        return false;
      }
      if (scan.hasFormat1Batch()) {
        return !scan.hasCheckpointMark()
            || (scan.gaps().isEmpty() && !replayer.undefinedLogNumbers.isEmpty());
      }
      return replayer.completedCheckpoints.stream()
          .noneMatch(
              completed ->
                  completed.startOffset() == checkpoint.startOffset()
                      && completed.archiveEndOffset() <= checkpoint.archiveEndOffset());
    }
  }

  /** Returns true if the replay has read the whole file, or the checkpoint has its stamp. */
  boolean isVerified(String fileName, long stamp) {
    long fileOffset = StreamId.JOURNAL.parseFileNumber(fileName) * journalFiles.getFileBytes();
    return fileOffset >= manifestFiles.getManifest().checkpoint().startOffset()
        || verifiedStamps.contains(stamp);
  }

  Streams openStreams(Disk disk, FailureLatch latch, long cacheBytes) {
    return Streams.open(
        disk,
        latch,
        fileSizes,
        journalFiles,
        archiveFiles,
        cacheBytes,
        scan.endOffset(),
        getArchiveEndOffset());
  }

  /**
   * Returns the data files that are missing or may not hold what was written to them, and the
   * unreadable ranges. Blocks.
   */
  FileVerifier.Suspects findSuspectFiles(Disk disk) {
    Set<String> fileNames = new TreeSet<>();
    scan.suspectFiles().forEach(number -> fileNames.add(StreamId.JOURNAL.getFileName(number)));
    FingerprintCheck.verifyFiles(disk, journalFiles, fingerprints, scan.endOffset())
        .forEach(number -> fileNames.add(StreamId.JOURNAL.getFileName(number)));
    FingerprintCheck.verifyFiles(disk, archiveFiles, fingerprints, getArchiveEndOffset())
        .forEach(number -> fileNames.add(StreamId.ARCHIVE.getFileName(number)));
    addMissingFiles(journalFiles, scan.endOffset(), fileNames);
    addMissingFiles(archiveFiles, getArchiveEndOffset(), fileNames);
    return new FileVerifier.Suspects(fileNames, unreadableRanges);
  }

  /**
   * A checkpoint lists every file that holds one of its records, so an absent file below the last
   * listed one was released, even if an index node spans it. Without that list, any may be needed.
   */
  private void addMissingFiles(StreamFiles files, long endOffset, Set<String> fileNames) {
    long[] listedNumbers =
        fingerprints.stream()
            .filter(entry -> entry.stream() == files.getId() && scan.gaps().isEmpty())
            .mapToLong(entry -> entry.blockOffset() / files.getFileBytes())
            .toArray();
    long unlistedNumber =
        Arrays.stream(listedNumbers)
            .max()
            .orElseGet(() -> findLowestOffset(files.getId()) / files.getFileBytes());
    Stream.of(
            Arrays.stream(listedNumbers),
            files.getFileNumbers().longStream(),
            LongStream.range(unlistedNumber, Math.ceilDiv(endOffset, files.getFileBytes())))
        .flatMapToLong(numbers -> numbers)
        .filter(number -> !files.isComplete(number))
        .forEach(number -> fileNames.add(files.getId().getFileName(number)));
  }

  private long findLowestOffset(StreamId stream) {
    return table.listLogs().stream()
        .flatMap(log -> IntStream.range(0, log.getExtentCount()).mapToObj(log::getExtent))
        .filter(extent -> extent.stream() == stream)
        .mapToLong(Extent::getLowOffset)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  long getArchiveEndOffset() {
    return manifestFiles.getManifest().checkpoint().archiveEndOffset();
  }

  /**
   * Rebuilds the log table. Entries before a log's first snapshot are part of that snapshot. Later
   * snapshots belong to an incomplete checkpoint and may refer to archive bytes that were lost.
   */
  static final class Replayer implements JournalEntries.Handler {
    private final LogTable table = new LogTable();
    private final ChunkPacker packer;
    private final Long2ObjectOpenHashMap<IndexedLog> logsByNumber = new Long2ObjectOpenHashMap<>();
    private final Map<QuorumLogId, IndexedLog> logsById = new HashMap<>();
    private final List<FileVerifier.Range> unreadableRanges = new ArrayList<>();
    private final List<Manifest.Checkpoint> completedCheckpoints = new ArrayList<>();

    /** The logs that have had entries, but neither a snapshot nor a removal so far. */
    private final LongSet undefinedLogNumbers = new LongOpenHashSet();

    private List<Gap> reportedGaps = List.of();
    private List<Fingerprint> fingerprints = List.of();
    private @Nullable Set<Long> verifiedStamps;
    private @Nullable IndexedLog currentLog;

    Replayer(long maxUnpackedCount) {
      packer = new ChunkPacker(table, maxUnpackedCount);
    }

    @Override
    public void handleSnapshot(
        long logNumber, QuorumLogId id, ReplicaState state, List<Extent> extents) {
      IndexedLog previousLog = logsById.get(id);
      if (previousLog != null && previousLog.number == logNumber) {
        return;
      }
      // Only batches from a diverged copy of the directory can have used the number for another
      // log.
      handleRemoval(logNumber);
      if (previousLog != null) {
        // Its removal was in a gap.
        handleRemoval(previousLog.number);
      }
      IndexedLog log = table.createLog(id);
      log.number = logNumber;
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
      } else {
        undefinedLogNumbers.add(logNumber);
      }
    }

    @Override
    public void handleChunk(Extent chunk) {
      if (currentLog != null) {
        packer.putChunk(currentLog, chunk);
      }
    }

    @Override
    public void handleAppend(long logNumber, long commitEnd, long timestampMillis, Extent chunk) {
      table.reserveLogNumber(logNumber);
      IndexedLog log = logsByNumber.get(logNumber);
      if (log == null || log.isMetadataLog) {
        return;
      }
      long epoch = log.getId().epoch();
      ReplicaState state = log.getState();
      // Only after a gap, which loses state, can the log be anything but open at the chunk's start.
      if (state.isDeleted()
          || state.promisedEpoch() > epoch
          || state.position().end() > chunk.firstIndex()) {
        return;
      }
      Position commit =
          commitEnd > state.commit().end()
              ? new Position(epoch, commitEnd, state.commit().truncationIndex())
              : state.commit();
      Position position = new Position(epoch, chunk.endIndex(), state.position().truncationIndex());
      log.setState(
          new ReplicaState(
                  epoch, state.ownerId(), position, commit, state.trimIndex(), false, state.entry())
              .raiseTimestamp(
                  Math.max(
                      state.maxTimestampMillis(),
                      log.getId().hasTimestamps() ? timestampMillis : 0)));
      packer.putChunk(log, chunk);
    }

    @Override
    public void handleRemoval(long logNumber) {
      table.reserveLogNumber(logNumber);
      undefinedLogNumbers.remove(logNumber);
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

    @Override
    public void handleVerifiedFiles(List<Long> stamps) {
      if (verifiedStamps == null) {
        verifiedStamps = Set.copyOf(stamps);
      }
    }

    @Override
    public void handleUnreadable(long logNumber, long startIndex, long endIndex) {
      IndexedLog log = logsByNumber.get(logNumber);
      if (log != null) {
        unreadableRanges.add(new FileVerifier.Range(log, startIndex, endIndex));
      }
    }

    @Override
    public void handleCheckpoint(
        Manifest.Checkpoint checkpoint, List<Fingerprint> checkpointFingerprints) {
      completedCheckpoints.add(checkpoint);
      if (fingerprints.isEmpty()) {
        fingerprints = checkpointFingerprints;
      }
    }
  }
}

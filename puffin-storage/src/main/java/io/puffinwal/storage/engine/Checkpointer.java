package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.journal.JournalEntries;
import io.puffinwal.storage.journal.Manifest;
import io.puffinwal.storage.journal.ManifestFiles;
import io.puffinwal.storage.stream.DataStream;
import io.puffinwal.storage.stream.Fingerprint;
import io.puffinwal.storage.stream.StreamId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes one checkpoint: a snapshot of every log, a few at a time, between the other journal
 * entries. Once both streams and both manifests are durable, it releases the files that no snapshot
 * refers to, and those that a pass had emptied before it started. Only {@link JournalReclaimer}
 * also releases files, and neither uses a stored summary.
 */
final class Checkpointer {
  /** About 0.1 ms of work. */
  private static final int STEP_LOG_COUNT = 64;

  private static final int STEP_EXTENT_COUNT = 512;

  /** Keeps a checkpoint below a tenth of the loop's time. See journal/storage-index.md. */
  private static final long PACED_STEP_DELAY_NANOS = 1_000_000;

  /** A checkpoint that is behind its schedule takes steps this many times larger. */
  private static final int CATCH_UP_FACTOR = 4;

  /** What a complete checkpoint measured. {@code discardedBytes} is the total at its start. */
  record Result(
      long startOffset,
      StreamUsage journal,
      StreamUsage archive,
      long snapshotBytes,
      long discardedBytes) {}

  private final StoreContext context;
  private final ManifestFiles manifestFiles;
  private final long idleWriteOffset;
  private final Victims emptiedFiles;
  private final long discardedBytes;
  private final Consumer<Result> onComplete;
  private final long startOffset;
  private final long spreadBytes;
  private final List<IndexedLog> logs;
  private final StreamUsage journalUsage;
  private final StreamUsage archiveUsage;
  private int nextPosition;
  private long snapshotBytes;

  /**
   * Starts the checkpoint at the journal's end.
   *
   * @param idleWriteOffset logs whose last write is at or below it are treated as idle
   * @param spreadBytes the snapshots should be written before the journal has grown by this much
   * @param archiveOffset the archive above it is retained, because a running relocation may not
   *     have added its output to the index yet
   */
  Checkpointer(
      StoreContext context,
      ManifestFiles manifestFiles,
      long idleWriteOffset,
      long spreadBytes,
      Victims emptiedFiles,
      long archiveOffset,
      Consumer<Result> onComplete) {
    this.emptiedFiles = emptiedFiles;
    discardedBytes = context.table().getDiscardedBytes();
    this.context = context;
    this.manifestFiles = manifestFiles;
    this.idleWriteOffset = idleWriteOffset;
    this.spreadBytes = spreadBytes;
    this.onComplete = onComplete;
    startOffset = context.journal().openBatch();
    logs = context.table().listLogs();
    int fileBytes = context.settings().fileBytes();
    journalUsage = new StreamUsage(context.streams().journal(), fileBytes, startOffset);
    archiveUsage = new StreamUsage(context.streams().archive(), fileBytes, archiveOffset);
  }

  void writeSnapshots() {
    int initialEntryBytes = context.journal().getEntries().writerIndex();
    long writtenBytes = context.streams().journal().getEndOffset() - startOffset;
    boolean isBehind = writtenBytes >= spreadBytes * (nextPosition + 1.0) / (logs.size() + 1);
    int stepFactor = isBehind ? CATCH_UP_FACTOR : 1;
    int endPosition = Math.min(logs.size(), nextPosition + stepFactor * STEP_LOG_COUNT);
    int extentCount = 0;
    while (nextPosition < endPosition && extentCount < stepFactor * STEP_EXTENT_COUNT) {
      IndexedLog log = logs.get(nextPosition++);
      if (log.isJournaled() && !log.isRemoved()) {
        extentCount += log.getExtentCount();
        writeSnapshot(log);
      }
    }
    snapshotBytes += context.journal().getEntries().writerIndex() - initialEntryBytes;
    if (nextPosition < logs.size()) {
      context.scheduleStep(
          isBehind ? StoreContext.STEP_DELAY_NANOS : PACED_STEP_DELAY_NANOS, this::writeSnapshots);
    } else {
      context.streams().archive().runAfterFlushes(this::writeFingerprints);
    }
  }

  private void writeSnapshot(IndexedLog log) {
    if (log.lastWriteOffset <= idleWriteOffset) {
      context.writer().foldIdleIndex(log);
    }
    context.writer().writeSnapshot(log);
    for (int position = 0; position < log.getExtentCount(); position++) {
      Extent extent = log.getExtent(position);
      getUsage(extent).addExtent(extent);
    }
    for (Extent extent = log.findUnreadable(0);
        extent != null;
        extent = log.findUnreadable(extent.endIndex())) {
      getUsage(extent).addUnreadableExtent(extent);
    }
  }

  private StreamUsage getUsage(Extent extent) {
    return extent.stream() == StreamId.JOURNAL ? journalUsage : archiveUsage;
  }

  /** A start requires the listed files, so those that this checkpoint releases are left out. */
  private void writeFingerprints() {
    int fileBytes = context.settings().fileBytes();
    List<Fingerprint> fingerprints =
        context.streams().listFingerprints().stream()
            .filter(
                entry ->
                    !emptiedFiles.containsFile(entry.stream(), entry.blockOffset() / fileBytes))
            .toList();
    context.journal().runWhenDurable(this::writeManifest);
    JournalEntries.encodeFingerprints(context.journal().getEntries(), fingerprints);
  }

  private void writeManifest() {
    Manifest.Checkpoint checkpoint =
        new Manifest.Checkpoint(
            startOffset,
            context.streams().journal().getDurableOffset(),
            context.streams().archive().getDurableOffset(),
            context.journal().getDurableMark());
    manifestFiles.writeCheckpoint(checkpoint, context.latch(), this::releaseFiles);
  }

  private void releaseFiles() {
    DataStream stream = context.streams().getStream(emptiedFiles.stream());
    Arrays.stream(emptiedFiles.fileNumbers()).filter(stream::hasFile).forEach(stream::releaseFile);
    journalUsage.releaseUnreferencedFiles();
    archiveUsage.releaseUnreferencedFiles();
    onComplete.accept(
        new Result(startOffset, journalUsage, archiveUsage, snapshotBytes, discardedBytes));
  }
}

package io.puffinwal.storage.engine;

import io.netty.buffer.ByteBuf;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.journal.JournalEntries;
import io.puffinwal.storage.journal.Manifest;
import io.puffinwal.storage.journal.ManifestFiles;
import io.puffinwal.storage.journal.ScrubProgress;
import io.puffinwal.storage.stream.DataStream;
import io.puffinwal.storage.stream.Fingerprint;
import io.puffinwal.storage.stream.StreamId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes one checkpoint: a snapshot of every log, a few at a time, between the other journal
 * entries. Once both streams and both manifests are durable, it releases the files that no snapshot
 * refers to, and those that a pass had emptied before it started.
 */
final class Checkpointer {

  /** What a complete checkpoint measured. {@code discardedBytes} is the total at its start. */
  record Result(
      StreamUsage journal,
      StreamUsage archive,
      long snapshotBytes,
      long discardedBytes,
      boolean hasLongLivedRecords) {}

  private final StoreContext context;

  private final ManifestFiles manifestFiles;
  private final long idleWriteOffset;
  private final Victims emptiedFiles;
  private final ScrubProgress scrubProgress;
  private final long discardedBytes;
  private final Consumer<Result> onComplete;
  private final long startOffset;

  private final List<IndexedLog> logs;

  private final StreamUsage journalUsage;
  private final StreamUsage archiveUsage;

  private long snapshotBytes;
  private boolean hasLongLivedRecords;

  /**
   * Starts the checkpoint at the journal's end.
   *
   * @param idleWriteOffset logs whose last write is at or below it are treated as idle
   * @param archiveOffset the archive above it is retained, because a running relocation may not
   *     have added its output to the index yet
   */
  Checkpointer(
      StoreContext context,
      ManifestFiles manifestFiles,
      long idleWriteOffset,
      Victims emptiedFiles,
      long archiveOffset,
      ScrubProgress scrubProgress,
      Consumer<Result> onComplete) {
    this.emptiedFiles = emptiedFiles;
    this.scrubProgress = scrubProgress;
    discardedBytes = context.table().getDiscardedBytes();
    this.context = context;

    this.manifestFiles = manifestFiles;
    this.idleWriteOffset = idleWriteOffset;

    this.onComplete = onComplete;
    startOffset = context.journal().openBatch();
    logs = context.table().listLogs();

    int fileBytes = context.settings().fileBytes();
    journalUsage = new StreamUsage(context.streams().journal(), fileBytes, startOffset);
    archiveUsage = new StreamUsage(context.streams().archive(), fileBytes, archiveOffset);
  }

  void writeSnapshots(List<Long> verifiedStamps) {
    JournalEntries.encodeVerifiedFiles(context.journal().getEntries(), verifiedStamps);
    context.visitInSteps(logs, this::writeSnapshot, this::waitForPendingWrites);
  }

  /** Fingerprints cover only durable bytes, and a start replays nothing below the checkpoint. */
  private void waitForPendingWrites() {
    DataStream archive = context.streams().archive();
    context.journal().runWhenDurable(() -> archive.runAfterFlushes(this::writeFingerprints));
  }

  private void writeSnapshot(IndexedLog log) {
    if (!log.isJournaled() || log.isRemoved()) {
      return;
    }
    if (log.getLastWriteOffset() <= idleWriteOffset) {
      context.writer().foldIdleIndex(log);
    }
    ByteBuf entries = context.journal().getEntries();
    int initialEntryBytes = entries.writerIndex();
    context.writer().writeSnapshot(log);
    snapshotBytes += entries.writerIndex() - initialEntryBytes;
    hasLongLivedRecords =
        hasLongLivedRecords
            || (log.getExtentCount() > 0
                && !context.table().isShortLived(log, context.loop().getNanoTime()));
    for (int position = 0; position < log.getExtentCount(); position++) {
      Extent extent = log.getExtent(position);
      getUsage(extent).addExtent(extent);
    }
    for (Extent extent = log.findUnreadable(0);
        extent != null;
        extent = log.findUnreadable(extent.endIndex())) {
      getUsage(extent).addUnreadableExtent(extent);
      JournalEntries.encodeUnreadable(entries, log.number, extent);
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
    JournalEntries.encodeCheckpoint(
        context.journal().getEntries(), createCheckpoint(), fingerprints);
  }

  private void writeManifest() {
    manifestFiles.writeCheckpoint(
        createCheckpoint(), scrubProgress, context.latch(), this::releaseFiles);
  }

  private Manifest.Checkpoint createCheckpoint() {
    return new Manifest.Checkpoint(
        startOffset,
        context.streams().journal().getDurableOffset(),
        context.streams().archive().getDurableOffset(),
        context.journal().getDurableMark());
  }

  private void releaseFiles() {
    DataStream stream = context.streams().getStream(emptiedFiles.stream());
    Arrays.stream(emptiedFiles.fileNumbers()).filter(stream::hasFile).forEach(stream::releaseFile);
    journalUsage.releaseUnreferencedFiles();
    archiveUsage.releaseUnreferencedFiles();
    onComplete.accept(
        new Result(journalUsage, archiveUsage, snapshotBytes, discardedBytes, hasLongLivedRecords));
  }
}

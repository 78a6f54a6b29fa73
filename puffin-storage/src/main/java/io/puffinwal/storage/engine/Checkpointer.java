package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.journal.Manifest;
import io.puffinwal.storage.journal.ManifestFiles;
import io.puffinwal.storage.stream.StreamId;
import java.util.Iterator;
import java.util.function.Consumer;

/**
 * Writes one checkpoint: a snapshot of every log, a few at a time, between the other journal
 * entries. Once both streams and both manifests are durable, it releases the files that no snapshot
 * refers to. Nothing else releases files, and no stored summary is involved.
 */
final class Checkpointer {
  private static final int STEP_LOG_COUNT = 256;
  private static final int STEP_EXTENT_COUNT = 2048;

  /** What a complete checkpoint measured. */
  record Result(StreamUsage journal, StreamUsage archive, long snapshotBytes) {}

  private final StoreContext context;
  private final ManifestFiles manifestFiles;
  private final long idleWriteOffset;
  private final Consumer<Result> onComplete;
  private final long startOffset;
  private final Iterator<IndexedLog> logs;
  private final StreamUsage journalUsage;
  private final StreamUsage archiveUsage;
  private long snapshotBytes;

  /** Logs whose last write is at or below {@code idleWriteOffset} are treated as idle. */
  Checkpointer(
      StoreContext context,
      ManifestFiles manifestFiles,
      long idleWriteOffset,
      Consumer<Result> onComplete) {
    this.context = context;
    this.manifestFiles = manifestFiles;
    this.idleWriteOffset = idleWriteOffset;
    this.onComplete = onComplete;
    startOffset = context.journal().openBatch();
    logs = context.table().listLogs().iterator();
    int fileBytes = context.settings().fileBytes();
    var archive = context.streams().archive();
    journalUsage = new StreamUsage(context.streams().journal(), fileBytes, startOffset);
    archiveUsage = new StreamUsage(archive, fileBytes, archive.getEndOffset());
  }

  void writeSnapshots() {
    int initialEntryBytes = context.journal().getEntries().writerIndex();
    int extentCount = 0;
    for (int count = 0;
        count < STEP_LOG_COUNT && extentCount < STEP_EXTENT_COUNT && logs.hasNext();
        count++) {
      IndexedLog log = logs.next();
      if (log.isJournaled && !log.isRemoved()) {
        extentCount += log.getExtentCount();
        writeSnapshot(log);
      }
    }
    snapshotBytes += context.journal().getEntries().writerIndex() - initialEntryBytes;
    if (logs.hasNext()) {
      context.scheduleStep(StoreContext.STEP_DELAY_NANOS, this::writeSnapshots);
    } else {
      context
          .streams()
          .archive()
          .flush(() -> context.journal().runWhenDurable(this::writeManifest));
    }
  }

  private void writeSnapshot(IndexedLog log) {
    if (log.lastWriteOffset <= idleWriteOffset) {
      context.writer().foldIdleIndex(log);
    }
    context.writer().writeSnapshot(log);
    for (int position = 0; position < log.getExtentCount(); position++) {
      Extent extent = log.getExtent(position);
      (extent.stream() == StreamId.JOURNAL ? journalUsage : archiveUsage).addExtent(extent);
    }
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
    journalUsage.releaseUnreferencedFiles();
    archiveUsage.releaseUnreferencedFiles();
    onComplete.accept(new Result(journalUsage, archiveUsage, snapshotBytes));
  }
}

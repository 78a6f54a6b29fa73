package io.puffinwal.storage.engine;

import io.puffinwal.storage.journal.ManifestFiles;
import io.puffinwal.storage.stream.DataStream;
import java.util.Arrays;

/**
 * Releases the oldest journal files between checkpoints, once no index root refers to them. See
 * journal/prefix-release.md. Used only on the event loop.
 *
 * <p>A restart does not need such a file, because it precedes the checkpoint, the trims of its
 * records are durable, and the checkpoint includes their relocations, which are not journaled.
 */
final class PrefixReclaimer {
  private static final int STEP_SLOT_COUNT = 16;

  private final StoreContext context;
  private final ManifestFiles manifestFiles;
  private final DataStream stream;
  private final long fileBytes;
  private long nextSweepOffset;

  /** Without further relocations, a restart needs nothing below this offset but live records. */
  private long releasableOffset;

  /** The logs that the running sweep has visited depend on no journal byte below this offset. */
  private long lowOffset;

  /** The sweep descends, because a removal moves a log to a lower slot. */
  private int remainingSlotCount;

  PrefixReclaimer(StoreContext context, ManifestFiles manifestFiles) {
    this.context = context;
    this.manifestFiles = manifestFiles;
    stream = context.streams().journal();
    fileBytes = context.settings().fileBytes();
  }

  void handleCheckpointStart() {
    releasableOffset = getReleasableOffset();
    context.table().minRelocatedOffset = Long.MAX_VALUE;
  }

  void handleCheckpointEnd() {
    releasableOffset = manifestFiles.getManifest().checkpoint().startOffset();
  }

  private long getReleasableOffset() {
    return Math.min(releasableOffset, context.table().minRelocatedOffset);
  }

  void startDueSweep() {
    if (stream.getEndOffset() < nextSweepOffset) {
      return;
    }
    nextSweepOffset = Long.MAX_VALUE;
    lowOffset = getReleasableOffset();
    remainingSlotCount = context.table().getLogCount();
    context.runSteps(this::visitSlots, this::finishSweep);
  }

  private boolean visitSlots() {
    int endSlot = remainingSlotCount;
    remainingSlotCount = Math.max(0, endSlot - STEP_SLOT_COUNT);
    lowOffset =
        context
            .table()
            .findLowOffset(remainingSlotCount, endSlot, lowOffset, stream.getEndOffset());
    return remainingSlotCount > 0 && canReleaseFile();
  }

  private void finishSweep() {
    nextSweepOffset = stream.getEndOffset() + fileBytes;
    lowOffset = Math.min(lowOffset, getReleasableOffset());
    if (remainingSlotCount == 0 && canReleaseFile()) {
      long endOffset = lowOffset;
      context.journal().runWhenDurable(() -> releaseFiles(endOffset));
    }
  }

  private boolean canReleaseFile() {
    return lowOffset >= stream.getStartOffset() + fileBytes;
  }

  private void releaseFiles(long endOffset) {
    Arrays.stream(stream.listFilesBelow(endOffset)).forEach(stream::releaseFile);
  }
}

package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.DataStream;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Releases the journal's oldest files between checkpoints, once their records have been trimmed. It
 * reads nothing from the disk. See journal/disk-footprint.md. Used only on the event loop.
 *
 * <p>It records a {@link Watermark} at intervals. A sweep verifies that no log has a record below
 * the oldest one, and waits at each log that has. If few such records remain for unusually long,
 * they are forwarded to the journal's end. A file is released only if all of this holds:
 *
 * <ol>
 *   <li>A sweep has passed it. A node follows its chunks, so no live record needs a node in it. No
 *       relocation restores a reference to it, because of {@link IndexSnapshot#isCurrent}.
 *   <li>The writes up to the end of that sweep are durable, so a restart repeats their trims.
 *   <li>It precedes the checkpoint in both manifests, so a restart does not replay it.
 *   <li>That checkpoint includes all relocations of its records, which are not journaled.
 * </ol>
 */
final class JournalReclaimer {
  /** Each watermark takes 4 bytes per log. */
  private static final int MAX_WATERMARK_COUNT = 24;

  /** Recording and sweeping visit every log, so watermarks are this many bytes per log apart. */
  private static final long MIN_SPACING_BYTES_PER_LOG = 512;

  /** Bounds the long-term cost of forwarding. A burst may reach a quarter of the journal. */
  private static final long WRITTEN_BYTES_PER_FORWARDED_BYTE = 32;

  private static final long NO_CHECKPOINT = -1;
  private static final int STEP_SLOT_COUNT = 64;

  private final StoreContext context;
  private final SpacePolicy policy;
  private final ReadBatcher reads;
  private final LogTable table;
  private final List<Watermark> watermarks;
  private final DataStream stream;
  private final long fileBytes;
  private long newestWatermarkOffset;

  /** True while a step of a sweep is scheduled, or the sweep waits for the journal. */
  private boolean isSweepRunning;

  /**
   * The slots that the sweep of the oldest watermark has yet to pass. It descends, because a
   * removal moves a log to a lower slot.
   */
  private int remainingSlotCount = Integer.MAX_VALUE;

  /** The journal's end when the last sweep finished. */
  private long sweptEndOffset;

  /** No records are forwarded until the journal has reached this offset. */
  private long forwardingRetryOffset;

  /** The journal's end at which the bytes forwarded so far are within their long-term share. */
  private long amortizedOffset;

  /** Conditions 1 and 2 hold below this offset. */
  private long trimmedOffset;

  /** Condition 3 holds below this offset. */
  private long checkpointOffset = NO_CHECKPOINT;

  /** Conditions 1, 2 and 4 hold below this offset. */
  private long releasableOffset;

  /** The lowest source offset of the relocations that the running checkpoint makes durable. */
  private long pendingRelocatedOffset = Long.MAX_VALUE;

  JournalReclaimer(StoreContext context, SpacePolicy policy, ReadBatcher reads) {
    this.policy = policy;
    this.reads = reads;
    this.context = context;
    table = context.table();
    watermarks = table.getWatermarks();
    stream = context.streams().journal();
    fileBytes = context.settings().fileBytes();
    newestWatermarkOffset = stream.getEndOffset();
    sweptEndOffset = stream.getEndOffset();
  }

  /** Reports the start of a checkpoint. The result takes its start offset once it is complete. */
  LongConsumer trackCheckpoint() {
    long initialTrimmedOffset = trimmedOffset;
    pendingRelocatedOffset = table.getMinRelocatedOffset();
    table.resetMinRelocatedOffset();
    return startOffset -> {
      checkpointOffset = startOffset;
      pendingRelocatedOffset = Long.MAX_VALUE;
      releasableOffset = Math.max(releasableOffset, initialTrimmedOffset);
      releaseFiles();
    };
  }

  /** Returns the journal bytes that hold no record and are kept until the next checkpoint. */
  long getReplayOnlyBytes() {
    return checkpointOffset == NO_CHECKPOINT
        ? 0
        : Math.max(0, trimmedOffset - Math.min(releasableOffset, checkpointOffset));
  }

  /** Returns true if the oldest files are being trimmed much more slowly than the journal grows. */
  boolean isStalled() {
    return stream.getEndOffset() - sweptEndOffset >= getSpacingBytes() * 3 / 2;
  }

  /** Returns true if trims are expected to release the oldest files, without any compaction. */
  boolean isOnSchedule() {
    return !watermarks.isEmpty() && !(isStalled() && isOverdue(watermarks.getFirst()));
  }

  /** Frees the watermarks' memory. Only checkpoints release the files that they covered. */
  void discardWatermarks() {
    if (!isSweepRunning) {
      watermarks.clear();
      remainingSlotCount = Integer.MAX_VALUE;
    }
  }

  /** Records a watermark if one is due, and continues the sweep. */
  void handleTick() {
    if (!isSweepRunning) {
      sweepNextLogs();
    }
    long offset = stream.getEndOffset() & -fileBytes;
    if (offset - newestWatermarkOffset >= getSpacingBytes()) {
      newestWatermarkOffset = offset;
      Watermark watermark =
          new Watermark(offset, context.loop().getNanoTime(), table.getLogCount());
      watermarks.add(watermark);
      if (watermarks.size() > MAX_WATERMARK_COUNT) {
        removeDensestWatermark();
      }
      recordEndIndexes(watermark);
    }
  }

  private long getSpacingBytes() {
    long journalBytes = stream.getEndOffset() - Math.max(trimmedOffset, stream.getStartOffset());
    long spacingBytes =
        Math.max(
            journalBytes / MAX_WATERMARK_COUNT, table.getLogCount() * MIN_SPACING_BYTES_PER_LOG);
    return Math.max(fileBytes, spacingBytes);
  }

  /** Keeps the oldest, which is being swept, and the newest. */
  private void removeDensestWatermark() {
    int densestPosition = 1;
    for (int position = 2; position < watermarks.size() - 1; position++) {
      if (getNeighborDistance(position) < getNeighborDistance(densestPosition)) {
        densestPosition = position;
      }
    }
    watermarks.remove(densestPosition);
  }

  private long getNeighborDistance(int position) {
    return watermarks.get(position + 1).offset - watermarks.get(position - 1).offset;
  }

  /** Descends, because a removal moves a log to a lower slot. */
  private void recordEndIndexes(Watermark watermark) {
    int[] slot = {watermark.getSlotCount()};
    context.runSteps(
        () -> {
          int endSlot = Math.min(slot[0], table.getLogCount());
          slot[0] = Math.max(0, endSlot - STEP_SLOT_COUNT);
          for (int next = endSlot - 1; next >= slot[0]; next--) {
            watermark.recordEndIndex(next, table.getEndIndexBound(next));
          }
          return slot[0] > 0;
        },
        () -> {});
  }

  /** If a log blocks the sweep, the next tick checks that log again. */
  private void sweepNextLogs() {
    isSweepRunning = !watermarks.isEmpty();
    if (isSweepRunning) {
      context.runSteps(this::tryPassNextLogs, this::finishSweepSteps);
    }
  }

  private boolean tryPassNextLogs() {
    Watermark watermark = watermarks.getFirst();
    remainingSlotCount =
        Math.min(remainingSlotCount, Math.min(watermark.getSlotCount(), table.getLogCount()));
    int startSlot = Math.max(0, remainingSlotCount - STEP_SLOT_COUNT);
    for (; remainingSlotCount > startSlot; remainingSlotCount--) {
      if (!watermark.listEarlierExtents(table, remainingSlotCount - 1).isEmpty()) {
        return false;
      }
    }
    return startSlot > 0;
  }

  private void finishSweepSteps() {
    isSweepRunning = remainingSlotCount == 0;
    if (isSweepRunning) {
      // After a second batch, a restart cannot discard a damaged first one as a torn write.
      context.journal().runWhenDurable(() -> context.journal().runWhenDurable(this::finishSweep));
    } else if (isForwardingDue(watermarks.getFirst())) {
      isSweepRunning = true;
      forwardIfSparse(watermarks.getFirst());
    }
  }

  /** Returns true if {@code watermark} is older than the records that trims usually remove. */
  private boolean isOverdue(Watermark watermark) {
    long ageNanos = context.loop().getNanoTime() - watermark.creationNanos;
    return ageNanos >= table.getMeanLifetimeNanos() * 17 / 16;
  }

  private boolean isForwardingDue(Watermark watermark) {
    return isOverdue(watermark)
        && stream.getEndOffset() >= forwardingRetryOffset
        && stream.getEndOffset() - watermark.offset >= policy.getMinForwardingLagBytes()
        && context.streams().getUsedBytes() < policy.getNearlyFullBytes();
  }

  private long computeForwardingBudgetBytes(Watermark watermark) {
    long startOffset = Math.max(trimmedOffset, stream.getStartOffset());
    long spanBytes = watermark.offset - startOffset;
    // A record outside memory costs a disk request.
    long sparseBytes = spanBytes / (startOffset >= stream.getCachedOffset() ? 3 : 32);
    long burstBytes = (stream.getEndOffset() - startOffset) / 4;
    long unamortizedBytes =
        Math.max(0, amortizedOffset - stream.getEndOffset()) / WRITTEN_BYTES_PER_FORWARDED_BYTE;
    return Math.max(0, Math.min(sparseBytes, burstBytes - unamortizedBytes));
  }

  private void forwardIfSparse(Watermark watermark) {
    long budgetBytes = computeForwardingBudgetBytes(watermark);
    int[] slot = {remainingSlotCount};
    var forwarder = new RecordForwarder(context, reads, this::finishForwarding);
    context.runSteps(
        () -> {
          slot[0] = Math.min(slot[0], table.getLogCount());
          if (--slot[0] >= 0) {
            for (Extent extent : watermark.listEarlierExtents(table, slot[0])) {
              forwarder.addExtent(table.getLog(slot[0]), extent);
            }
          }
          return slot[0] > 0 && forwarder.getRecordBytes() <= budgetBytes;
        },
        () -> {
          if (forwarder.getRecordBytes() > budgetBytes) {
            finishForwarding(false);
          } else {
            amortizedOffset =
                Math.max(amortizedOffset, stream.getEndOffset())
                    + forwarder.getRecordBytes() * WRITTEN_BYTES_PER_FORWARDED_BYTE;
            forwarder.forwardRanges();
          }
        });
  }

  private void finishForwarding(boolean hasWritten) {
    forwardingRetryOffset = hasWritten ? 0 : stream.getEndOffset() + getSpacingBytes();
    sweepNextLogs();
  }

  private void finishSweep() {
    forwardingRetryOffset = 0;
    trimmedOffset = watermarks.removeFirst().offset;
    sweptEndOffset = stream.getEndOffset();
    remainingSlotCount = Integer.MAX_VALUE;
    releaseFiles();
    sweepNextLogs();
  }

  private void releaseFiles() {
    long relocatedOffset = Math.min(pendingRelocatedOffset, table.getMinRelocatedOffset());
    releasableOffset = Math.max(releasableOffset, Math.min(trimmedOffset, relocatedOffset));
    for (long fileNumber : stream.listFilesBelow(Math.min(releasableOffset, checkpointOffset))) {
      stream.releaseFile(fileNumber);
    }
  }
}

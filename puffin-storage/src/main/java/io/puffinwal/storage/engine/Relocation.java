package io.puffinwal.storage.engine;

import io.puffinwal.storage.engine.IndexSnapshot.Entry;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.StreamRanges;
import io.puffinwal.storage.stream.DataStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Moves the records that some logs have in some stream ranges to the archive, sorted by log. It
 * follows the index and never parses a file, so a damaged file cannot stop it. An unreadable extent
 * stays where it is. The next checkpoint makes the moves durable. One relocation runs at a time.
 */
final class Relocation extends IndexSweep {
  private static final long MAX_TASK_BYTES = 3 << 20;

  private final ExtentReader reader;
  private final Supplier<StreamRanges> ranges;
  private final LongSupplier maxUsedBytes;
  private final IndexWalk.Purpose purpose;
  private final DataStream archive;
  private final List<Extent> unreadableExtents = new ArrayList<>();
  private long availableBytes;
  private boolean isOutOfSpace;

  /** Prepares a relocation that empties {@code ranges}. */
  Relocation(
      StoreContext context,
      ExtentReader reader,
      List<IndexedLog> logs,
      StreamRanges ranges,
      LongSupplier maxUsedBytes) {
    this(context, reader, logs, () -> ranges, IndexWalk.Purpose.EMPTY_RANGES, maxUsedBytes);
  }

  /**
   * Prepares a relocation.
   *
   * @param ranges evaluated for each task
   * @param maxUsedBytes the relocation ends early instead of raising the used space above this
   */
  Relocation(
      StoreContext context,
      ExtentReader reader,
      List<IndexedLog> logs,
      Supplier<StreamRanges> ranges,
      IndexWalk.Purpose purpose,
      LongSupplier maxUsedBytes) {
    super(context, logs);
    this.purpose = purpose;
    this.reader = reader;
    this.ranges = ranges;
    this.maxUsedBytes = maxUsedBytes;
    archive = context.streams().archive();
  }

  /** What remains in the ranges: the unreadable extents, and anything if it ended early. */
  record Outcome(boolean isOutOfSpace, List<Extent> unreadableExtents) {}

  void startRelocation(Consumer<Outcome> onComplete) {
    startSweep(() -> onComplete.accept(new Outcome(isOutOfSpace, unreadableExtents)));
  }

  @Override
  IndexWalk createWalk() {
    availableBytes = Math.max(0, maxUsedBytes.getAsLong() - context.streams().getUsedBytes());
    return new IndexWalk(
        ranges.get(), Math.min(MAX_TASK_BYTES, context.settings().capacityBytes() / 32), purpose);
  }

  @Override
  void handleSnapshot(IndexedLog log) {
    log.isRelocating = true;
  }

  @Override
  void processWalk(IndexWalk walk) {
    List<Entry> chunks = walk.findChunks(reader);
    List<Extent> extents = new ArrayList<>(chunks.size());
    long recordBytes = 0;
    for (Entry chunk : chunks) {
      extents.add(chunk.extent);
      recordBytes += chunk.extent.getRecordBytes();
    }
    if (recordBytes > availableBytes) {
      isOutOfSpace = true;
      return;
    }
    LoadedExtents loaded = reader.loadExtents(extents);
    int offset = 0;
    for (Entry chunk : chunks) {
      if (!chunk.snapshot.findings.addIfUnreadable(chunk.extent, loaded, offset)) {
        chunk.contentOffset = offset;
        chunk.markReplaced();
      }
      offset += chunk.extent.length();
    }
    walk.getSnapshots()
        .forEach(new ArchiveWriter(archive, context.settings(), loaded.content())::rewriteLog);
    reader.releaseContent(loaded.content());
  }

  @Override
  boolean applyOutcome(IndexSnapshot snapshot) {
    IndexedLog log = snapshot.log;
    log.isRelocating = false;
    if (!snapshot.isCurrent()) {
      return false;
    }
    if (!snapshot.findings.isEmpty()) {
      unreadableExtents.addAll(snapshot.findings.listUnreadableExtents());
    }
    if (!snapshot.replacements.isEmpty() && log.findUnreadable(0) != null) {
      context.damageHandler().handleReadable(log);
    }
    for (Extent extent : snapshot.replacements) {
      if (extent.endIndex() > log.getTrimIndex()) {
        context.table().putRelocatedExtent(log, extent.clipTo(log.getTrimIndex(), Long.MAX_VALUE));
      }
    }
    if (snapshot.nextIndex == IndexSnapshot.COMPLETE) {
      context.writer().foldIndex(log);
    }
    return true;
  }

  /** A checkpoint waits only for flushes, so the flush must precede any reference from a root. */
  @Override
  void handleTaskEnd(Runnable applyOutcomes) {
    // The next task runs while the disk writes this one's output.
    archive.runAfterFlushes(() -> context.executeStep(applyOutcomes));
    archive.flush(() -> {});
  }

  @Override
  boolean isAborted() {
    return isOutOfSpace;
  }
}

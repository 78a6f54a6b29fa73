package io.puffinwal.storage.engine;

import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.storage.engine.IndexSnapshot.Entry;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.StreamRanges;
import io.puffinwal.storage.stream.DataStream;
import io.puffinwal.storage.stream.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Moves the records that some logs have in some stream ranges to the archive, sorted by log. It
 * follows the index and never parses a file, so a damaged file cannot stop it. An unreadable extent
 * stays where it is. The next checkpoint makes the moves durable. One relocation runs at a time.
 */
final class Relocation extends IndexSweep {
  /** Tasks that load records concurrently. */
  static final int PARALLELISM = 3;

  private static final long MAX_TASK_BYTES = 3 << 20;

  private record LoadedWalk(LoadedExtents extents, long recordBytes) {}

  private final ExtentReader reader;
  private final Supplier<StreamRanges> ranges;
  private final LongSupplier maxUsedBytes;
  private final IndexWalk.Purpose purpose;
  private final DataStream archive;
  private final List<Extent> unreadableExtents = new ArrayList<>();
  private final Map<IndexWalk, LoadedWalk> loadedWalks = new ConcurrentHashMap<>();

  /** Held from the start of a task that appends to the archive until its flush. */
  private final AsyncSemaphore.Requester archiveLock;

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
    archiveLock = new AsyncSemaphore(context.loop(), 1).createRequester();
  }

  /** What remains in the ranges: the unreadable extents, and anything if it ended early. */
  record Outcome(boolean isOutOfSpace, List<Extent> unreadableExtents) {}

  void startRelocation(Consumer<Outcome> onComplete) {
    startSweep(() -> onComplete.accept(new Outcome(isOutOfSpace, unreadableExtents)));
  }

  @Override
  int getParallelism() {
    return PARALLELISM;
  }

  @Override
  IndexWalk createWalk() {
    long maxBytes = Math.min(MAX_TASK_BYTES, context.settings().capacityBytes() / 32);
    return new IndexWalk(
        ranges.get(), IndexWalk.limitBudget(maxBytes, context.settings()), purpose);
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
    LoadedExtents loaded = reader.loadExtents(extents);
    int offset = 0;
    for (Entry chunk : chunks) {
      if (!chunk.snapshot.findings.addIfUnreadable(chunk.extent, loaded, offset)) {
        chunk.contentOffset = offset;
        chunk.markReplaced();
      }
      offset += chunk.extent.length();
    }
    loadedWalks.put(walk, new LoadedWalk(loaded, recordBytes));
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
    if (!snapshot.replacements.isEmpty()) {
      LogTable table = context.table();
      table.minRelocatedOffset =
          Math.min(table.minRelocatedOffset, log.findLowOffset(StreamId.JOURNAL));
    }
    putReplacements(snapshot);
    if (snapshot.nextIndex == IndexSnapshot.COMPLETE) {
      context.writer().foldIndex(log);
    }
    return true;
  }

  private void putReplacements(IndexSnapshot snapshot) {
    IndexedLog log = snapshot.log;
    LogTable table = context.table();
    long initialLiveBytes = table.getLiveBytes();
    long recordCount = 0;
    for (Extent extent : snapshot.replacements) {
      if (extent.endIndex() > log.getTrimIndex()) {
        table.putRelocatedExtent(log, extent.clipTo(log.getTrimIndex(), Long.MAX_VALUE));
        recordCount += extent.getRecordCount();
      }
    }
    // Beyond rounding, a difference shows that a clipped child has replaced its measured parent.
    long differenceBytes = Math.abs(table.getLiveBytes() - initialLiveBytes);
    if (differenceBytes > 2 * recordCount) {
      table.clippedExtents.addRange(
          log,
          snapshot.replacements.getFirst().firstIndex(),
          snapshot.replacements.getLast().endIndex(),
          differenceBytes);
    }
  }

  @Override
  void handleTaskEnd(IndexWalk walk, Runnable applyOutcomes) {
    archiveLock.acquirePermit(
        SchedulingGroup.MAINTENANCE,
        1,
        new RequestScope(),
        lock -> appendRecords(walk, lock, applyOutcomes));
  }

  /** A checkpoint waits only for flushes, so the flush must precede any reference from a root. */
  private void appendRecords(IndexWalk walk, AsyncSemaphore.Permit lock, Runnable applyOutcomes) {
    if (context.latch().isStopped()) {
      return;
    }
    LoadedWalk loaded = Objects.requireNonNull(loadedWalks.remove(walk));
    byte[] content = loaded.extents().content();
    long availableBytes = Math.max(0, maxUsedBytes.getAsLong() - context.streams().getUsedBytes());
    isOutOfSpace |= loaded.recordBytes() > availableBytes;
    List<IndexSnapshot> snapshots = isOutOfSpace ? List.of() : walk.getSnapshots();
    context
        .tasks()
        .runTask(
            () -> {
              snapshots.forEach(
                  new ArchiveWriter(archive, context.settings(), content)::rewriteLog);
              return content;
            },
            _ -> {
              reader.releaseContent(content);
              // The next task runs while the disk writes this one's output.
              archive.runAfterFlushes(() -> context.executeStep(applyOutcomes));
              archive.flush(() -> {});
              lock.release();
            });
  }

  @Override
  boolean isAborted() {
    return isOutOfSpace;
  }
}

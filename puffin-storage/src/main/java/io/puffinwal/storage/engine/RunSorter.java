package io.puffinwal.storage.engine;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.storage.index.StreamRanges;
import io.puffinwal.storage.stream.DataStream;
import io.puffinwal.storage.stream.StreamId;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Rewrites long-lived records in runs that are sorted by log, so that reading them costs per byte.
 * See journal/sorted-runs.md. Used only on the event loop; tasks do the copying.
 *
 * <p>When a log's oldest journal record is about to leave the memory tier, all of that log's
 * records in memory move to the archive. Each run of a log thus spans most of the tier, unless
 * space is short. Records that left it unsorted, as after a restart, are a backlog: they are loaded
 * sequentially into a part of the tier and sorted from there.
 */
final class RunSorter {
  /** Repair copies logs in this order, so it reads a run sequentially. */
  private static final Comparator<IndexedLog> RUN_ORDER =
      Comparator.comparing(
          IndexedLog::getId,
          Comparator.comparingInt(QuorumLogId::partition).thenComparing(id -> id));

  /** A scan visits every log, so scans are at least this many journal bytes per log apart. */
  private static final long MIN_SCAN_SPACING_BYTES_PER_LOG = 256;

  private static final long BACKLOG_PAUSE_NANOS = 5_000_000_000L;

  /** Bounds a backlog pass that needs a disk request per chunk to about a second. */
  private static final long MAX_SPARSE_CHUNK_COUNT = 32_768;

  /** Nothing is sorted until the first trims of a new load may have shown its retention. */
  private static final long FIRST_TRIM_DELAY_NANOS = 4_000_000_000L;

  private final StoreContext context;
  private final SpacePolicy policy;
  private final DataStream journal;
  private final RetentionEstimator retention;
  private final long cacheBytes;

  /** The part of the memory tier that the backlog uses, or will use after the next pass. */
  private long borrowedBytes;

  /** Advances through the backlog, so that an unreadable extent does not block the rest. */
  private long backlogOffset;

  /** True if the last scan found a long-lived log whose last record is in the journal. */
  private boolean hasLongLivedLogs = true;

  /**
   * The tier's size if it has evicted lately. It does so early while new memory is slow to touch.
   */
  private long evictingTierBytes = Long.MAX_VALUE;

  private long observedCachedOffset;
  private long evictionEndOffset;
  private final long initialOffset;
  private long loadStartNanos;
  private long scanOffset;
  private long backlogDueNanos;

  RunSorter(StoreContext context, SpacePolicy policy) {
    this.context = context;
    this.policy = policy;
    journal = context.streams().journal();
    retention = new RetentionEstimator(context.loop()::getNanoTime);
    cacheBytes = context.settings().cacheBytes();
    initialOffset = journal.getEndOffset();
    scanOffset = initialOffset + context.settings().fileBytes();
    observedCachedOffset = journal.getCachedOffset();
  }

  /** A restart's backlog waits until trims may have shown that it is short-lived. */
  void startObserving() {
    context.table().setRetentionEstimator(retention);
    loadStartNanos = context.loop().getNanoTime();
    backlogDueNanos = context.loop().getNanoTime() + BACKLOG_PAUSE_NANOS;
  }

  boolean isPassDue() {
    if (cacheBytes == 0
        || context.streams().getUsedBytes() + context.settings().fileBytes()
            >= policy.getNearlyFullBytes()) {
      return false;
    }
    observeEvictions();

    if (journal.getEndOffset() - initialOffset < context.settings().fileBytes()) {
      loadStartNanos = context.loop().getNanoTime();
    } else if (context.loop().getNanoTime() - loadStartNanos < FIRST_TRIM_DELAY_NANOS) {
      return false;
    }
    long spacingBytes =
        Math.max(
            getWindowBytes() / 16, context.table().getLogCount() * MIN_SCAN_SPACING_BYTES_PER_LOG);
    // Without long-lived logs, a late scan only adds a little to the backlog.
    spacingBytes *= hasLongLivedLogs ? 1 : 8;
    return journal.getStartOffset() < Math.max(journal.getCachedOffset(), getExpiryOffset())
        && (journal.getEndOffset() - scanOffset >= spacingBytes || isBacklogDue());
  }

  private void observeEvictions() {
    // The eviction of released files does not indicate that the tier is full.
    if (Math.max(observedCachedOffset, journal.getStartOffset()) < journal.getCachedOffset()) {
      observedCachedOffset = journal.getCachedOffset();
      evictionEndOffset = journal.getEndOffset();
      evictingTierBytes = evictionEndOffset - observedCachedOffset;
    } else if (journal.getEndOffset() - evictionEndOffset > evictingTierBytes / 4) {
      evictingTierBytes = Long.MAX_VALUE;
    }
  }

  private boolean isBacklogDue() {
    return context.loop().getNanoTime() - backlogDueNanos >= 0;
  }

  private long getWindowBytes() {
    return cacheBytes - borrowedBytes;
  }

  /** The last quarter of the window is for the appends that arrive until a pass reaches a log. */
  private long getExpiryOffset() {
    return journal.getEndOffset() - Math.min(getWindowBytes(), evictingTierBytes) * 3 / 4;
  }

  /**
   * Sorted records exist twice until their journal files are released, so runs are shorter when
   * space is short. They still start at the expiry offset, because younger records may be trimmed
   * in memory.
   */
  private long getRunEndOffset() {
    long spareBytes = policy.getNearlyFullBytes() - context.table().getLiveBytes();
    long maxRunBytes = Math.max(spareBytes / 4, policy.getCapacityBytes() / 64);
    return Math.min(journal.getEndOffset(), getExpiryOffset() + maxRunBytes);
  }

  /** Sorts the expiring logs, and one buffer of the backlog. No other relocation may be running. */
  void startPass(Runnable onComplete) {
    scanOffset = journal.getEndOffset();
    hasLongLivedLogs = false;
    long nowNanos = context.loop().getNanoTime();
    boolean includesBacklog = isBacklogDue();
    long cachedOffset = journal.getCachedOffset();
    long startOffset =
        includesBacklog ? Math.max(backlogOffset, journal.getStartOffset()) : cachedOffset;
    SortCandidates candidates = new SortCandidates(startOffset, cachedOffset, getExpiryOffset());
    Runnable continuePass =
        includesBacklog
            ? () -> sortBacklog(candidates, startOffset, cachedOffset, onComplete)
            : onComplete;
    context.visitInSteps(
        context.table().listPossiblyLongLivedLogs(nowNanos),
        log -> {
          if (!retention.isShortLived(log, nowNanos) && log.getExtentCount() > 0) {
            hasLongLivedLogs =
                hasLongLivedLogs
                    || log.getExtent(log.getExtentCount() - 1).stream() == StreamId.JOURNAL;
            candidates.addLog(log);
          }
        },
        () -> sortFromMemory(candidates.expiringLogs, continuePass));
  }

  private void sortFromMemory(List<IndexedLog> logs, Runnable onComplete) {
    Supplier<StreamRanges> cachedRange =
        () -> StreamRanges.ofRange(StreamId.JOURNAL, journal.getCachedOffset(), getRunEndOffset());
    orderLogs(
        logs,
        ordered ->
            new Relocation(
                    context,
                    context.reader(),
                    ordered,
                    cachedRange,
                    IndexWalk.Purpose.MOVE_RECORDS,
                    policy::getNearlyFullBytes)
                .startRelocation(_ -> onComplete.run()));
  }

  private void sortBacklog(
      SortCandidates candidates, long minOffset, long maxOffset, Runnable onComplete) {
    if (candidates.backlogLogs.isEmpty()) {
      pauseBacklog();
      onComplete.run();
      return;
    }
    long startOffset = Math.max(minOffset, candidates.backlogStartOffset);
    long backlogBytes = maxOffset - startOffset;
    boolean isDense = SequentialRelocation.isDense(backlogBytes, candidates.backlogChunkCount);
    long defaultBytes = SequentialRelocation.getDefaultBufferBytes(context.settings());
    long neededBytes =
        isDense ? SequentialRelocation.computeBorrowedBytes(context.settings(), backlogBytes) : 0;
    boolean isBufferReady = neededBytes <= borrowedBytes;
    borrowedBytes = neededBytes;
    if (!isBufferReady) {
      // The next pass first sorts the records that the smaller window evicts.
      onComplete.run();
      return;
    }
    journal.setCacheBytes(getWindowBytes());
    long bufferBytes = borrowedBytes + defaultBytes;
    long sparseBytes = backlogBytes / (1 + candidates.backlogChunkCount / MAX_SPARSE_CHUNK_COUNT);
    long endOffset = Math.min(maxOffset, startOffset + (isDense ? bufferBytes : sparseBytes));

    Consumer<Relocation.Outcome> finishPass =
        outcome -> {
          backlogOffset = endOffset;
          if (outcome.isOutOfSpace() || endOffset == maxOffset) {
            pauseBacklog();
          }
          onComplete.run();
        };
    orderLogs(
        candidates.backlogLogs,
        logs -> {
          if (isDense) {
            new SequentialRelocation(
                    context, logs, bufferBytes, policy::getNearlyFullBytes, finishPass)
                .relocateRange(startOffset, endOffset);
          } else {
            StreamRanges range = StreamRanges.ofRange(StreamId.JOURNAL, startOffset, endOffset);
            new Relocation(context, context.reader(), logs, range, policy::getNearlyFullBytes)
                .startRelocation(finishPass);
          }
        });
  }

  /** Lets a backlog accumulate, because a larger one gives longer runs. */
  private void pauseBacklog() {
    backlogOffset = 0;
    borrowedBytes = 0;
    journal.setCacheBytes(cacheBytes);
    backlogDueNanos = context.loop().getNanoTime() + BACKLOG_PAUSE_NANOS;
  }

  private void orderLogs(List<IndexedLog> logs, Consumer<List<IndexedLog>> onOrdered) {
    context.tasks().runTask(() -> logs.stream().sorted(RUN_ORDER).toList(), onOrdered);
  }
}

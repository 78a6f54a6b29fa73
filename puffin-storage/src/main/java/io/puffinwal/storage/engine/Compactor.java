package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.StreamRanges;
import io.puffinwal.storage.stream.DataStream;
import io.puffinwal.storage.stream.StreamId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Reclaims space. After a checkpoint it selects the files with the largest share of garbage and
 * relocates their records; the next checkpoint releases them. See journal/space-reclamation.md.
 *
 * <p>Estimates only select victims. A file is released only after a relocation has followed every
 * log's index through it, and a checkpoint that started later is complete.
 */
final class Compactor {
  /** Each gives one candidate range of the journal. */
  private static final double[] GARBAGE_SHARES = {
    Victims.SPARSE_GARBAGE_SHARE, 0.75, 0.5, 0.25, Victims.MIN_GARBAGE_SHARE
  };

  private static final int MAX_INEFFECTIVE_PASS_COUNT = 3;

  private final StoreContext context;
  private final SpacePolicy policy;
  private final int fileBytes;

  /** The last {@link LivenessScan}'s result. */
  private SortedMap<Long, Long> archiveLiveBytes = new TreeMap<>();

  /** The discarded bytes at the start of that scan. */
  private long scanDiscardedBytes = Long.MIN_VALUE / 2;

  /** The garbage that was left when last no pass was worthwhile. */
  private long residualGarbageBytes;

  /** The archive's end offset at the start of the pass whose files are not yet released, or -1. */
  private long passStartOffset = -1;

  private Victims emptiedFiles = Victims.NONE;

  // As of the last pass that lowered the garbage or followed appends or trims.
  private long progressGarbageBytes = Long.MAX_VALUE;
  private long progressChangedBytes;

  /** The passes since then. One may gain nothing because only whole files are released. */
  private int ineffectivePassCount;

  Compactor(StoreContext context, SpacePolicy policy) {
    this.context = context;
    this.policy = policy;
    fileBytes = context.settings().fileBytes();
    residualGarbageBytes = getGarbageBytes();
  }

  /**
   * Trimmed records stop counting at once, so appends need not wait until their space is reclaimed.
   */
  boolean isFull() {
    long usedBytes = getUsedBytesWithoutPass();
    return usedBytes >= policy.getHardLimitBytes()
        || Math.min(usedBytes, context.table().getLiveBytes() + residualGarbageBytes)
            >= policy.getSoftLimitBytes();
  }

  boolean isAwaitingReclamation() {
    return getUsedBytesWithoutPass() >= policy.getThrottleLimitBytes()
        && context.table().getLiveBytes() + residualGarbageBytes < policy.getNearlyFullBytes();
  }

  /** Returns the used space without the output of the current pass, which has its own reserve. */
  private long getUsedBytesWithoutPass() {
    long outputBytes =
        passStartOffset < 0 ? 0 : context.streams().archive().getEndOffset() - passStartOffset;
    return context.streams().getUsedBytes() - outputBytes;
  }

  private long getMinGainBytes() {
    return policy.getMinPassGainBytes(context.streams().getUsedBytes());
  }

  private long getGarbageBytes() {
    return Math.max(0, context.streams().getUsedBytes() - context.table().getLiveBytes());
  }

  /** Returns the files that a checkpoint that starts now may release. */
  Victims getEmptiedFiles() {
    return emptiedFiles;
  }

  /** Reports that a checkpoint has released {@link #getEmptiedFiles}. */
  void handleRelease() {
    emptiedFiles = Victims.NONE;
    passStartOffset = -1;
    residualGarbageBytes = Math.min(residualGarbageBytes, getGarbageBytes());
    // A pass's index nodes and checkpoint create garbage too, which must not cause further passes.
    if (hasRecordChanges() || getGarbageBytes() <= progressGarbageBytes - getMinGainBytes()) {
      progressGarbageBytes = getGarbageBytes();
      progressChangedBytes = getChangedBytes();
      ineffectivePassCount = 0;
    } else {
      ineffectivePassCount++;
    }
  }

  private boolean hasRecordChanges() {
    return getChangedBytes() - progressChangedBytes >= getMinGainBytes();
  }

  /** Returns the total size of the records that have been stored, plus that of those discarded. */
  private long getChangedBytes() {
    return context.table().getLiveBytes() + 2 * context.table().getDiscardedBytes();
  }

  /**
   * Runs one pass if it is worthwhile, then {@code onComplete}. {@link #getEmptiedFiles} must be
   * empty.
   */
  void compactFiles(Checkpointer.Result checkpoint, Runnable onComplete) {
    long usedBytes = context.streams().getUsedBytes();
    long targetBytes =
        policy.computeTargetBytes(
            checkpoint.journal().getGarbageBytes() + checkpoint.archive().getGarbageBytes(),
            checkpoint.journal().getLiveBytes() + checkpoint.archive().getLiveBytes(),
            usedBytes,
            !checkpoint.hasLongLivedRecords());
    if (targetBytes == 0) {
      Victims sparseFiles =
          checkpoint
              .journal()
              .selectRange(
                  Victims.SPARSE_GARBAGE_SHARE, Long.MAX_VALUE, policy.getMaxPassBytes(usedBytes));
      boolean isWorthwhile = sparseFiles.garbageBytes() >= policy.getMinSparseBytes();
      startPass(checkpoint, isWorthwhile ? sparseFiles : Victims.NONE, onComplete);
    } else {
      long passTargetBytes = Math.max(targetBytes, getMinGainBytes());
      measureArchive(
          checkpoint.archive(),
          () -> startPass(checkpoint, selectVictims(checkpoint, passTargetBytes), onComplete));
    }
  }

  /** Scans the index only if much of the archive's garbage has not been located. */
  private void measureArchive(StreamUsage usage, Runnable onMeasured) {
    long[] fileNumbers = usage.listMovableFiles();
    archiveLiveBytes.keySet().removeIf(number -> Arrays.binarySearch(fileNumbers, number) < 0);
    long locatedBytes =
        archiveLiveBytes.values().stream().mapToLong(bytes -> fileBytes - bytes).sum();
    long discardedBytes = context.table().getDiscardedBytes();
    long unlocatedBytes =
        Math.min(usage.getGarbageBytes() - locatedBytes, discardedBytes - scanDiscardedBytes);
    if (unlocatedBytes < Math.max(getMinGainBytes(), (long) fileNumbers.length * fileBytes / 64)) {
      onMeasured.run();
      return;
    }
    scanDiscardedBytes = discardedBytes;
    new LivenessScan(context, fileNumbers)
        .startScan(
            result -> {
              archiveLiveBytes = result;
              onMeasured.run();
            });
  }

  private Victims selectVictims(Checkpointer.Result checkpoint, long targetBytes) {
    long maxLiveBytes = policy.getMaxPassBytes(context.streams().getUsedBytes());
    List<Victims> candidates = new ArrayList<>();
    candidates.add(
        Victims.selectArchiveFiles(archiveLiveBytes, fileBytes, targetBytes, maxLiveBytes));
    for (double share : GARBAGE_SHARES) {
      candidates.add(checkpoint.journal().selectRange(share, targetBytes, maxLiveBytes));
    }
    // Sparse files cost little to empty, so a pass takes all of them, whatever the target.
    candidates.add(
        checkpoint
            .journal()
            .selectRange(Victims.SPARSE_GARBAGE_SHARE, Long.MAX_VALUE, maxLiveBytes));
    // A pass visits every log and needs a checkpoint, so a small one is not free even if it moves
    // nothing. That checkpoint is also new garbage, so emptying only the last one gains nothing.
    double fixedCostBytes = getMinGainBytes() + targetBytes / 4.0;
    return candidates.stream()
        .filter(victims -> victims.garbageBytes() >= getMinGainBytes())
        .max(
            Comparator.comparingDouble(
                victims ->
                    (victims.garbageBytes() - checkpoint.snapshotBytes())
                        / (victims.liveBytes() + fixedCostBytes)))
        .orElse(Victims.NONE);
  }

  private void startPass(Checkpointer.Result checkpoint, Victims victims, Runnable onComplete) {
    if (victims.isEmpty()
        || (ineffectivePassCount >= MAX_INEFFECTIVE_PASS_COUNT && !hasRecordChanges())) {

      long unmeasuredBytes = context.table().getDiscardedBytes() - checkpoint.discardedBytes();
      residualGarbageBytes = Math.max(0, getGarbageBytes() - unmeasuredBytes);
      if (context.streams().getUsedBytes() < policy.getNearlyFullBytes()) {
        // The rest was tolerated, and can be reclaimed when space is short.
        residualGarbageBytes =
            Math.min(
                residualGarbageBytes,
                (long) (Victims.MIN_GARBAGE_SHARE * context.streams().getUsedBytes()));
      }
      onComplete.run();
      return;
    }
    passStartOffset = context.streams().archive().getEndOffset();

    Consumer<Relocation.Outcome> finishPass =
        outcome -> {
          context.streams().journal().setCacheBytes(context.settings().cacheBytes());
          emptiedFiles =
              outcome.isOutOfSpace()
                  ? Victims.NONE
                  : victims.excludeExtents(outcome.unreadableExtents(), fileBytes);
          if (emptiedFiles.isEmpty()) {
            handleRelease();
          }
          onComplete.run();
        };
    long[] fileNumbers = victims.fileNumbers();
    long startOffset = fileNumbers[0] * fileBytes;
    long endOffset = (fileNumbers[fileNumbers.length - 1] + 1) * fileBytes;
    List<IndexedLog> logs = context.table().listLogs();
    long usedBytes = context.streams().getUsedBytes();
    LongSupplier maxUsedBytes = () -> policy.getPassLimitBytes(usedBytes);
    if (victims.stream() == StreamId.JOURNAL
        && SequentialRelocation.isDense(
            endOffset - startOffset, checkpoint.journal().estimateChunkCount(victims))) {
      // A larger buffer gives longer runs. Nothing else sorts from the cache of a nearly full
      // store.
      DataStream journal = context.streams().journal();
      long diskBytes = Math.min(endOffset, journal.getCachedOffset()) - startOffset;
      long borrowedBytes =
          usedBytes < policy.getNearlyFullBytes()
              ? 0
              : SequentialRelocation.computeBorrowedBytes(context.settings(), diskBytes);
      long bufferBytes =
          borrowedBytes + SequentialRelocation.getDefaultBufferBytes(context.settings());
      journal.setCacheBytes(context.settings().cacheBytes() - borrowedBytes);
      new SequentialRelocation(context, logs, bufferBytes, maxUsedBytes, finishPass)
          .relocateRange(startOffset, endOffset);
    } else {
      StreamRanges ranges = StreamRanges.ofFiles(victims.stream(), fileNumbers, fileBytes);
      new Relocation(context, context.reader(), logs, ranges, maxUsedBytes)
          .startRelocation(finishPass);
    }
  }
}

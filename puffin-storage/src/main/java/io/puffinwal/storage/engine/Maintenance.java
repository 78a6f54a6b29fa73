package io.puffinwal.storage.engine;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.journal.ManifestFiles;
import io.puffinwal.storage.stream.DataStream;
import io.puffinwal.storage.stream.FilePool;
import org.jspecify.annotations.Nullable;

/**
 * Starts checkpoints, the scrub, size corrections, and compaction and sorting passes, and prepares
 * and deletes files.
 */
final class Maintenance {
  private static final long TICK_NANOS = 100_000_000;

  /** Files are released in bursts, so spare ones are deleted only after 10 s without demand. */
  private static final int MAX_SPARE_TICK_COUNT = 100;

  /** 30 MB/s. */
  private static final long MAX_PREALLOCATING_TICK_BYTES = 3_000_000;

  /** With small records, the time and memory of a restart follow the writes, not the bytes. */
  private static final long MAX_REPLAYED_WRITE_COUNT = 2_000_000;

  /** A replay cannot fold, so each write takes up to 48 bytes: an eighth of the heap in all. */
  private static final long HEAP_BYTES_PER_REPLAYED_WRITE = 8 * 48;

  /**
   * Replicas receive the same writes, so equal limits would make them checkpoint together, which no
   * quorum hides. Each checkpoint starts at a random share of the limits, at least this one.
   */
  private static final double MIN_LIMIT_SHARE = 0.7;

  private final StoreContext context;

  private final ManifestFiles manifestFiles;
  private final FileMonitor fileMonitor;
  private final Compactor compactor;
  private final RunSorter sorter;
  private final SpacePolicy policy;
  private final PrefixReclaimer reclaimer;
  private final SizeCorrector corrector;
  private final Scrubber scrubber;

  private final DataStream journalStream;
  private final long initialJournalOffset;
  private boolean isCheckpointing;
  private boolean isCheckpointRequested = true;
  private boolean isCompacting;
  private boolean isSorting;

  /** The last checkpoint, until the compactor has seen it. */
  private Checkpointer.@Nullable Result unusedCheckpoint;

  /** The archive's end when the running pass started. */
  private long passArchiveOffset;

  private long checkpointArchiveOffset;
  private boolean wasFullAtCheckpoint;
  private double limitShare = 1;
  private long checkpointWriteOffset;
  private long checkpointEndOffset;
  private long checkpointWriteCount;
  private long checkpointDiscardedBytes;
  private long checkpointIdleWriteOffset;
  private long tickWriteOffset;
  private long spareTickCount;

  /** The bytes written per tick: the recent maximum, which decays by a tenth per tick. */
  private long peakTickBytes;

  private long intervalStartNanos;
  private long intervalWriteOffset;

  /** The write offset of at least one checkpoint interval ago. */
  private long idleWriteOffset = -1;

  Maintenance(
      StoreContext context,
      ManifestFiles manifestFiles,
      SpacePolicy policy,
      FileMonitor fileMonitor,
      ReadBatcher uncachedReads) {
    this.fileMonitor = fileMonitor;

    this.context = context;
    this.manifestFiles = manifestFiles;
    this.policy = policy;
    compactor = new Compactor(context, policy);
    sorter = new RunSorter(context, policy);
    reclaimer = new PrefixReclaimer(context, manifestFiles);
    corrector = new SizeCorrector(context, policy);
    scrubber = new Scrubber(context, uncachedReads, this::requestCheckpoint);

    journalStream = context.streams().journal();
    initialJournalOffset = journalStream.getEndOffset();
  }

  boolean isFull() {
    return compactor.isFull();
  }

  boolean isAwaitingReclamation() {
    return compactor.isAwaitingReclamation();
  }

  void startTimer() {
    sorter.startObserving();
    scrubber.resumeFrom(manifestFiles.getManifest().scrubProgress());
    context.table().listLogs().forEach(corrector::addRecoveredLog);
    long intervalNanos = context.settings().checkpointInterval().toNanos();
    intervalStartNanos =
        context.loop().getNanoTime() - (long) ((1 - drawLimitShare()) * intervalNanos);
    intervalWriteOffset = context.journal().getWriteOffset();
    tickWriteOffset = intervalWriteOffset;
    context.scheduleStep(0, this::handleTick);
  }

  void requestCheckpoint() {
    isCheckpointRequested = true;
    startDueWork();
  }

  /** Called after every group commit. */
  void startDueWork() {
    long fileBytes = context.settings().fileBytes();
    // A node that has written little prepares little.
    long writtenBytes = journalStream.getEndOffset() - initialJournalOffset;
    boolean isSpaceShort = context.streams().getUsedBytes() >= policy.getHardLimitBytes();
    journalStream.prepareFiles(
        isSpaceShort
            ? fileBytes
            : Math.min(fileBytes + 16 * writtenBytes, SpacePolicy.LOOKAHEAD_FILE_COUNT * fileBytes),
        // Under load, preallocation doubles the disk traffic and raises the tail latency.
        peakTickBytes < MAX_PREALLOCATING_TICK_BYTES);
    // The tier saves a disk request per write, which costs about as much as touching 8 KiB of it.
    journalStream.setCacheGrowthLimitBytes(context.journal().getWriteCount() * 8192);
    if (!isCheckpointing && (isCheckpointRequested || isCheckpointDue())) {
      startCheckpoint();
    }
    reclaimer.startDueSweep();
    corrector.startDueBatch();
    startDuePass();
  }

  private boolean isCheckpointDue() {
    long usedBytes = context.streams().getUsedBytes();
    double limitBytes = limitShare * policy.getCheckpointBytes(usedBytes);
    long discardedBytes = context.table().getDiscardedBytes() - checkpointDiscardedBytes;
    return context.journal().getWriteOffset() - checkpointWriteOffset >= limitBytes
        || context.journal().getWriteCount() - checkpointWriteCount
            >= limitShare * getMaxReplayedWriteCount()
        || getArchivedBytes() >= limitBytes
        || getEmptyBatchBytes() >= Math.max(limitBytes, context.settings().fileBytes())
        || discardedBytes
            >= (usedBytes >= policy.getSoftLimitBytes()
                ? policy.getMinCheckpointBytes()
                : limitBytes)
        || (isFull() && !wasFullAtCheckpoint);
  }

  private long getMaxReplayedWriteCount() {
    return Math.min(
        Math.max(MAX_REPLAYED_WRITE_COUNT, 8L * context.table().getLogCount()),
        getMaxUnpackedChunkCount(context.settings()));
  }

  /** Returns how many chunks a replay may hold without a {@link ChunkPacker}. */
  static long getMaxUnpackedChunkCount(StoreSettings settings) {
    return settings.heapBytes() / HEAP_BYTES_PER_REPLAYED_WRITE;
  }

  /** Returns the size of the relocations whose sources only the next checkpoint can release. */
  private long getArchivedBytes() {
    return context.streams().archive().getDurableOffset() - checkpointArchiveOffset;
  }

  /**
   * Returns the size of the batches since the last write or checkpoint. They are empty, so the
   * write offset does not count them, but only a checkpoint releases their files.
   */
  private long getEmptyBatchBytes() {
    return journalStream.getEndOffset()
        - Math.max(context.journal().getWriteOffset(), checkpointEndOffset);
  }

  private double drawLimitShare() {
    return context.loop().getRandom().nextDouble(MIN_LIMIT_SHARE, 1);
  }

  private void handleTick() {
    context.scheduleStep(TICK_NANOS, this::handleTick);
    long writeOffset = context.journal().getWriteOffset();
    if (writeOffset == tickWriteOffset) {
      context.journal().confirmLastBatch();
    }
    peakTickBytes = Math.max(writeOffset - tickWriteOffset, peakTickBytes * 9 / 10);
    tickWriteOffset = writeOffset;
    long nowNanos = context.loop().getNanoTime();
    if (nowNanos - intervalStartNanos >= context.settings().checkpointInterval().toNanos()) {
      intervalStartNanos = nowNanos;

      idleWriteOffset = intervalWriteOffset;
      intervalWriteOffset = writeOffset;
      isCheckpointRequested |= checkpointIdleWriteOffset < writeOffset || getArchivedBytes() > 0;
    }

    FilePool pool = context.streams().pool();
    spareTickCount =
        pool.getSpareBytes() > 2 * context.settings().checkpointBytes() ? spareTickCount + 1 : 0;
    pool.deleteExcessFile(spareTickCount > MAX_SPARE_TICK_COUNT);
    startDueWork();
  }

  private void startCheckpoint() {
    isCheckpointing = true;
    isCheckpointRequested = false;
    limitShare = drawLimitShare();
    checkpointWriteOffset = context.journal().getWriteOffset();
    checkpointWriteCount = context.journal().getWriteCount();
    checkpointDiscardedBytes = context.table().getDiscardedBytes();
    checkpointIdleWriteOffset = idleWriteOffset;
    checkpointArchiveOffset = context.streams().archive().getDurableOffset();
    wasFullAtCheckpoint = isFull();
    boolean overlapsPass = isCompacting;
    Victims emptiedFiles = compactor.getEmptiedFiles();
    reclaimer.handleCheckpointStart();
    new Checkpointer(
            context,
            manifestFiles,
            idleWriteOffset,
            emptiedFiles,
            isCompacting || isSorting
                ? passArchiveOffset
                : context.streams().archive().getEndOffset(),
            scrubber.getProgress(),
            result -> {
              if (!emptiedFiles.isEmpty()) {
                compactor.handleRelease();
              }
              // Measurements that were taken during a pass still include the files that it empties.
              unusedCheckpoint = overlapsPass ? null : result;
              finishCheckpoint(result);
            })
        .writeSnapshots(fileMonitor.listVerifiedStamps());
  }

  private void finishCheckpoint(Checkpointer.Result result) {
    isCheckpointing = false;
    checkpointEndOffset = journalStream.getEndOffset();
    reclaimer.handleCheckpointEnd();
    policy.setSnapshotBytes(result.snapshotBytes());
    // A checkpoint that counted its own bytes could make the next one due.
    checkpointWriteOffset += result.snapshotBytes();
    startDuePass();
    // A large trim that followed its log's snapshot need not wait for a group commit or a tick.
    startDueWork();
  }

  /** One pass runs at a time, and reclaiming space comes first. */
  private void startDuePass() {
    if (isCompacting || isSorting || !compactor.getEmptiedFiles().isEmpty()) {
      return;
    }
    passArchiveOffset = context.streams().archive().getEndOffset();
    Checkpointer.Result checkpoint = unusedCheckpoint;
    if (checkpoint != null && !isCheckpointing) {
      unusedCheckpoint = null;
      isCompacting = true;
      compactor.compactFiles(checkpoint, this::finishCompaction);
    } else if (sorter.isPassDue()) {
      isSorting = true;
      sorter.startPass(() -> isSorting = false);
    }
  }

  private void finishCompaction() {
    isCompacting = false;
    if (!compactor.getEmptiedFiles().isEmpty()) {
      requestCheckpoint();
    }
  }
}

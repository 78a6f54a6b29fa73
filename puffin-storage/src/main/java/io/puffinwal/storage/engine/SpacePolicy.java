package io.puffinwal.storage.engine;

import io.puffinwal.protocol.Limits;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.journal.Manifest;
import io.puffinwal.storage.journal.NodeMetadataFiles;
import io.puffinwal.storage.stream.FilePool;

/**
 * Divides the capacity. In ascending order of used space, its limits are:
 *
 * <ol>
 *   <li>the soft limit, for live records and for garbage that is not worth reclaiming;
 *   <li>the hard limit, up to which appends continue while garbage is being reclaimed;
 *   <li>the compaction limit, for the output of a pass and for recovered tails;
 *   <li>the capacity, for state changes, checkpoints, and prepared and partly used files.
 * </ol>
 */
final class SpacePolicy {
  /** Journal files that are prepared before they are needed. */
  static final int LOOKAHEAD_FILE_COUNT = 3;

  private static final long MAX_TOLERATED_GARBAGE_BYTES = 4L << 30;

  /** Space for the appends that arrive during a compaction pass and the checkpoint after it. */
  private static final long MAX_HEADROOM_BYTES = 2L << 30;

  /**
   * The appends that a node may have accepted when it learns that the volume is full. The reserve
   * holds them, unless the capacity is too small to spare that much.
   */
  private static final long BACKLOG_BYTES = 10 << 20;

  /** The last admitted append, the tail of one takeover, and 256 KiB for headers and states. */
  private static final long TAKEOVER_BYTES =
      Limits.MAX_RECORD_BYTES + Limits.MAX_TAIL_BYTES + (256 << 10);

  private final StoreSettings settings;
  private final FilePool pool;
  private final long fileBytes;

  /** The manifests and the node metadata. */
  private final long fixedBytes;

  private long volumeBytes = Long.MAX_VALUE;
  private long snapshotBytes;

  SpacePolicy(StoreSettings settings, FilePool pool) {
    this.settings = settings;
    this.pool = pool;
    fileBytes = settings.fileBytes();
    fixedBytes =
        2L * (NodeMetadataFiles.getReservedBytes(settings.fileBytes()) + Manifest.SIZE_BYTES);
  }

  /** Sets the size of the last checkpoint. */
  void setSnapshotBytes(long newSnapshotBytes) {
    snapshotBytes = newSnapshotBytes;
  }

  /**
   * Records the file system's free space at a time when the data files had {@code allocatedBytes}.
   */
  void setUsableBytes(long usableBytes, long allocatedBytes) {
    long marginBytes = Math.min(usableBytes, (allocatedBytes + usableBytes) / 50);
    volumeBytes = fixedBytes + allocatedBytes + usableBytes - marginBytes;
  }

  /** Returns the configured capacity, or what the file system can hold now if that is less. */
  long getCapacityBytes() {
    return Math.min(settings.capacityBytes(), getVolumeBytes());
  }

  private long getVolumeBytes() {
    return pool.isCreationSuspended() ? fixedBytes + pool.getAllocatedBytes() : volumeBytes;
  }

  /** Ignores a suspended creation of files, so that the pool can retry it. */
  long getPoolLimitBytes() {
    return Math.min(settings.capacityBytes(), volumeBytes) - fixedBytes;
  }

  long getMaxDataFileBytes() {
    return getCapacityBytes() - fixedBytes;
  }

  /**
   * Returns the free files that keep the used space below the compaction limit on a full volume.
   */
  long getReserveBytes() {
    long backlogBytes = settings.capacityBytes() < 3 * BACKLOG_BYTES ? 0 : BACKLOG_BYTES;
    return Math.max((LOOKAHEAD_FILE_COUNT + 5) * fileBytes, backlogBytes + 3 * fileBytes)
        + (3 * snapshotBytes & -fileBytes);
  }

  long getCompactionLimitBytes() {
    return getMaxDataFileBytes() - (LOOKAHEAD_FILE_COUNT + 4) * fileBytes - 2 * snapshotBytes;
  }

  long getHardLimitBytes() {
    return getCompactionLimitBytes() - getPassReserveBytes();
  }

  /** Returns the used space from which appends should wait, so that none reaches the hard limit. */
  long getThrottleLimitBytes() {
    return getHardLimitBytes() - Math.min(getCapacityBytes() / 48, BACKLOG_BYTES);
  }

  long getSoftLimitBytes() {
    long marginBytes = Math.max(getCapacityBytes() / 12, 2 * fileBytes);
    return getCompactionLimitBytes() - Math.max(marginBytes, getTakeoverMarginBytes());
  }

  /**
   * Returns the margin below the compaction limit that puts {@link #TAKEOVER_BYTES} between the
   * soft limit and {@link #getTailLimitBytes}. It never exceeds a twelfth of the configured
   * capacity, so it has an effect only if the volume reduces the capacity. A third of the
   * compaction limit always remains for appends.
   */
  private long getTakeoverMarginBytes() {
    long marginBytes = TAKEOVER_BYTES - 2 * fileBytes;
    return marginBytes > settings.capacityBytes() / 12
        ? 0
        : Math.min(marginBytes, getCompactionLimitBytes() * 2 / 3);
  }

  /** Returns the used space from which any worthwhile garbage is reclaimed. */
  long getNearlyFullBytes() {
    return getSoftLimitBytes() - getCapacityBytes() / 16;
  }

  /** Returns true if appends could fill the store before a starved pass has freed anything. */
  boolean isSpaceShort(long usedBytes) {
    return usedBytes
        >= getSoftLimitBytes() - Math.min(getCapacityBytes() / 3, 2 * MAX_HEADROOM_BYTES);
  }

  private long getPassReserveBytes() {
    return Math.max(getCapacityBytes() / 24, 2 * fileBytes);
  }

  /**
   * Returns the most that a pass may move, so that appends up to the hard limit leave room for it.
   * Above that limit it is what {@link #getPassLimitBytes} reserves, less one file.
   */
  long getMaxPassBytes(long usedBytes) {
    return Math.max(
        fileBytes + getPassAllowanceBytes(usedBytes),
        Math.min(getCompactionLimitBytes() - usedBytes, getPassReserveBytes()));
  }

  /**
   * Returns the limit of a pass that starts at {@code usedBytes}. It leaves room for the checkpoint
   * after the pass. A store above its capacity must compact too, as far as its volume allows.
   */
  long getPassLimitBytes(long usedBytes) {
    return Math.clamp(usedBytes, getCompactionLimitBytes(), getVolumeLimitBytes())
        + 2 * fileBytes
        + getPassAllowanceBytes(usedBytes);
  }

  /**
   * Index nodes can keep the files of a pass's checkpoint, so a pass that gains less than that
   * raises the used space. Passes therefore grow with the excess over the capacity.
   */
  private long getPassAllowanceBytes(long usedBytes) {
    long excessBytes =
        Math.min(usedBytes - getMaxDataFileBytes(), getVolumeLimitBytes() - usedBytes);
    return snapshotBytes + Math.clamp(excessBytes, 0, 8 * snapshotBytes);
  }

  /** Returns what the compaction limit would be without a configured capacity. */
  long getVolumeLimitBytes() {
    return getCompactionLimitBytes() + (getVolumeBytes() - getCapacityBytes());
  }

  /**
   * Returns the used space at which a tail that starts below {@link #getVolumeLimitBytes} must end.
   * The remaining files are for seals, truncations and checkpoints.
   */
  long getTailLimitBytes() {
    return getVolumeLimitBytes() + 2 * fileBytes;
  }

  /** Returns the used space that leaves room for the tail of one takeover. */
  long getDeferrableTailLimitBytes() {
    return getVolumeLimitBytes() - Math.min(Limits.MAX_TAIL_BYTES, getCapacityBytes() / 24);
  }

  /**
   * Returns the least gain that justifies a pass and its checkpoint. A pass of the maximum size can
   * always reach it.
   */
  long getMinPassGainBytes(long usedBytes) {
    return Math.min(fileBytes / 8 + 2 * snapshotBytes, getMaxPassBytes(usedBytes) / 16);
  }

  /**
   * Returns the least size of sparse journal files that justifies a pass while space is plentiful.
   */
  long getMinSparseBytes() {
    return Math.max(settings.checkpointBytes() / 2, 8 * snapshotBytes);
  }

  /** Returns the least change that justifies a checkpoint when space is short. */
  long getMinCheckpointBytes() {
    return Math.max(fileBytes, snapshotBytes);
  }

  /** Returns how many bytes may be written or discarded before the next checkpoint. */
  long getCheckpointBytes(long usedBytes) {
    if (usedBytes < getNearlyFullBytes()) {
      // A snapshot byte costs the event loop about as much as 16 appended bytes.
      long amortizingBytes = Math.min(64 * snapshotBytes, getCapacityBytes() / 8);
      return Math.max(Math.max(settings.checkpointBytes(), 8 * snapshotBytes), amortizingBytes);
    }
    long spareBytes = Math.max(getMinCheckpointBytes(), getCompactionLimitBytes() - usedBytes);
    return Math.min(spareBytes, Math.max(settings.checkpointBytes() / 4, 2 * snapshotBytes));
  }

  /**
   * Returns how much of {@code garbageBytes} the next pass should reclaim, which may be nothing.
   *
   * @param isTrimmedOnSchedule true if a pass would copy records that are about to be trimmed, so
   *     that none starts merely to keep headroom
   */
  long computeTargetBytes(
      long garbageBytes, long liveBytes, long usedBytes, boolean isTrimmedOnSchedule) {
    if (usedBytes >= getNearlyFullBytes()) {
      return Math.min(garbageBytes, Math.max(getCapacityBytes() / 12, 4 * snapshotBytes));
    }
    long quarterBytes = getCapacityBytes() / 4;
    // Sorted records are garbage in the journal until its memory tier has passed them.
    long maxBytes = Math.max(MAX_TOLERATED_GARBAGE_BYTES, settings.cacheBytes());
    long boundBytes = liveBytes * 2 / 5 + Math.min(quarterBytes, maxBytes);
    long spareBytes = getSoftLimitBytes() - liveBytes;
    long headroomBytes =
        isTrimmedOnSchedule
            ? 0
            : Math.min(Math.min(quarterBytes, MAX_HEADROOM_BYTES), spareBytes * 2 / 3);
    long toleratedBytes =
        Math.min(boundBytes, Math.max(usedBytes / 32 + fileBytes, spareBytes - headroomBytes));
    // The denser half of the garbage lies among records that are likely to be trimmed soon.
    return garbageBytes <= toleratedBytes
        ? 0
        : Math.min(garbageBytes - toleratedBytes * 3 / 4, garbageBytes / 2);
  }
}

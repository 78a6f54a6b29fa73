package io.puffinwal.storage.engine;

import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.index.StreamPrefix;
import io.puffinwal.storage.journal.NodeMetadataFiles;
import io.puffinwal.storage.stream.DataStream;
import io.puffinwal.storage.stream.StreamId;

/** Decides when the store is full, and what compaction empties next. */
final class SpacePolicy {
  /** Journal files that are prepared before they are needed. */
  static final int LOOKAHEAD_FILE_COUNT = 3;

  private static final long MAX_TOLERATED_GARBAGE_BYTES = 4L << 30;

  /** Space for the appends that arrive during a compaction pass and the checkpoint after it. */
  private static final long MAX_HEADROOM_BYTES = 2L << 30;

  private static final long MAX_READ_AHEAD_BYTES = 64 << 20;

  /** Up to this distance between chunks, reading all bytes is faster than a request per chunk. */
  private static final long MAX_SEQUENTIAL_SPACING_BYTES = 24 << 10;

  /** A file is sparse if at most one part in this many is live. See journal/disk-footprint.md. */
  private static final int SPARSE_FILE_DIVISOR = 32;

  private final StoreSettings settings;

  /** The most that one compaction pass moves; this much is reserved for it. */
  private final long maxPassBytes;

  private long snapshotBytes;

  /** The distance from the journal's end beyond which the last checkpoint found sparse files. */
  private long sparseAgeBytes;

  /** The journal below has at most {@link #maxPassBytes} of records; 0 if no file was sparse. */
  private long maxSparseEndOffset;

  SpacePolicy(StoreSettings settings) {
    this.settings = settings;
    maxPassBytes = Math.max(settings.capacityBytes() / 12, 2L * settings.fileBytes());
  }

  /** Sets the size of the last checkpoint. */
  void setSnapshotBytes(long newSnapshotBytes) {
    snapshotBytes = newSnapshotBytes;
  }

  /** Returns the used bytes at which new records are refused. */
  long getFullBytes() {
    return getCompactionLimitBytes() - maxPassBytes;
  }

  /**
   * Leaves room for prepared and partly used files, node metadata, two checkpoints and state
   * changes.
   */
  private long getCompactionLimitBytes() {
    return settings.capacityBytes()
        - (LOOKAHEAD_FILE_COUNT + 4L) * settings.fileBytes()
        - 2L * NodeMetadataFiles.getReservedBytes(settings.fileBytes())
        - 2 * snapshotBytes;
  }

  boolean isNearlyFull(long usedBytes) {
    return usedBytes >= getFullBytes() - settings.capacityBytes() / 16;
  }

  /** Returns how many bytes may be written or discarded before the next checkpoint. */
  long getCheckpointBytes(long usedBytes) {
    return isNearlyFull(usedBytes)
        ? Math.max(settings.checkpointBytes() / 4, 2 * snapshotBytes)
        : Math.max(settings.checkpointBytes(), 8 * snapshotBytes);
  }

  /**
   * Returns how many journal bytes may be kept only for a restart to replay. A checkpoint releases
   * them, and then costs at most 0.4% of what it releases.
   */
  long getMaxReplayOnlyBytes() {
    return Math.max(4L * settings.fileBytes(), 256 * snapshotBytes);
  }

  /** Returns the writes over which a checkpoint is spread. Only its end releases space. */
  long getCheckpointSpreadBytes(long usedBytes) {
    return Math.min(getCheckpointBytes(usedBytes) / 4, (getFullBytes() - usedBytes) / 64);
  }

  /**
   * Returns the buffer size for reading {@code prefix} sequentially, or 0 to read only its live
   * chunks. A sequential pass sorts only one buffer at a time, which makes later replay slower, so
   * it is used only when space is short. See journal/compaction.md.
   */
  long selectReadAheadBytes(Checkpointer.Result checkpoint, StreamPrefix prefix, long usedBytes) {
    StreamUsage usage =
        prefix.stream() == StreamId.JOURNAL ? checkpoint.journal() : checkpoint.archive();
    boolean isSequential =
        usedBytes >= getFullBytes() * 2 / 3
            && usage.estimateChunkSpacingBytes(prefix) <= MAX_SEQUENTIAL_SPACING_BYTES;
    return isSequential ? Math.min(MAX_READ_AHEAD_BYTES, settings.capacityBytes() / 16) : 0;
  }

  /** Returns the garbage above which compaction starts. */
  private long computeToleratedBytes(long liveBytes, long usedBytes) {
    long minBytes = usedBytes / 32 + settings.fileBytes();
    if (isNearlyFull(usedBytes)) {
      return minBytes;
    }
    long quarterBytes = settings.capacityBytes() / 4;
    long boundBytes = liveBytes * 2 / 5 + Math.min(quarterBytes, MAX_TOLERATED_GARBAGE_BYTES);
    long spareBytes = getFullBytes() - liveBytes;
    long headroomBytes = Math.min(Math.min(quarterBytes, MAX_HEADROOM_BYTES), spareBytes * 2 / 3);
    return Math.min(boundBytes, Math.max(minBytes, spareBytes - headroomBytes));
  }

  /** Returns the prefix to compact after {@code checkpoint}, which may be empty. */
  StreamPrefix selectPrefix(Checkpointer.Result checkpoint, long usedBytes) {
    long journalGarbageBytes = checkpoint.journal().getGarbageBytes();
    long archiveGarbageBytes = checkpoint.archive().getGarbageBytes();
    long liveBytes = checkpoint.journal().getLiveBytes() + checkpoint.archive().getLiveBytes();
    long toleratedBytes = computeToleratedBytes(liveBytes, usedBytes);
    long garbageBytes = journalGarbageBytes + archiveGarbageBytes;
    if (garbageBytes <= toleratedBytes) {
      return StreamPrefix.EMPTY;
    }
    StreamUsage usage =
        journalGarbageBytes >= archiveGarbageBytes ? checkpoint.journal() : checkpoint.archive();
    // The newer half of the garbage lies among records that are likely to be trimmed soon.
    return usage.selectPrefix(
        Math.min(garbageBytes - toleratedBytes * 3 / 4, usage.getGarbageBytes() / 2),
        Math.min(maxPassBytes, getCompactionLimitBytes() - usedBytes));
  }

  /** Records the age at which {@code checkpoint} found the journal's files to be sparse. */
  void measureSparseAge(Checkpointer.Result checkpoint) {
    StreamUsage usage = checkpoint.journal();
    long endOffset = usage.findSparseEndOffset(settings.fileBytes() / SPARSE_FILE_DIVISOR);
    sparseAgeBytes = checkpoint.startOffset() - endOffset;
    maxSparseEndOffset =
        endOffset == 0 ? 0 : usage.selectPrefix(Long.MAX_VALUE, maxPassBytes).endOffset();
  }

  /** Must precede a pass, which outdates the measurement. */
  void clearSparseAge() {
    maxSparseEndOffset = 0;
  }

  /**
   * Returns the journal files that have passed the sparse age, if they are enough to justify a pass
   * and its checkpoint, or else an empty prefix.
   *
   * @param limitShare scales the minimum size, so that replicas do not compact together
   */
  StreamPrefix selectSparsePrefix(DataStream journal, long usedBytes, double limitShare) {
    long endOffset =
        Math.min(
            maxSparseEndOffset, (journal.getEndOffset() - sparseAgeBytes) & -settings.fileBytes());
    long minBytes = Math.max(settings.checkpointBytes() * 3 / 4, 8 * snapshotBytes);
    return endOffset - journal.getStartOffset() < limitShare * minBytes || isNearlyFull(usedBytes)
        ? StreamPrefix.EMPTY
        : new StreamPrefix(StreamId.JOURNAL, endOffset);
  }
}

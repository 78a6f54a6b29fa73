package io.puffinwal.storage.engine;

import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.storage.LiveLogs;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.ExtentList;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the store keeps in memory for one quorum log. It extends its index root instead
 * of referring to it, which saves a cache miss per append. {@link LogTable} modifies it.
 *
 * <p>The protocol state is copied into fields. A retained {@link ReplicaState} per append would
 * make each garbage collection copy one object per active log (journal/garbage-collection.md).
 */
final class IndexedLog extends ExtentList implements StoredLog {
  static final int REMOVED = -1;
  private static final long NO_NUMBER = -1;

  /** Stands for the log in journal entries, from its first snapshot on. */
  long number = NO_NUMBER;

  private final QuorumLogId id;
  final boolean isMetadataLog;
  long lastWriteOffset;

  /** The position in the log table, or {@link #REMOVED}. */
  int slot;

  /**
   * Changes unless every index keeps its record or is trimmed. While it is unchanged, a copy of the
   * records that was made meanwhile may replace them.
   */
  int rewriteCount;

  /**
   * Changes when an extent replaces stored records, as repair can. The files of the replaced
   * extents may then be released, so an earlier {@link IndexSnapshot} is invalid.
   */
  int overwriteCount;

  long discardedBytes;

  // For ClippedExtentQueue. The range is absent while its end is 0.
  boolean isFirstExtentClipped;

  long clippedStartIndex;
  long clippedEndIndex;

  // For RetentionEstimator.
  long lastTrimNanos;

  RetentionEstimator.Retention retention = RetentionEstimator.Retention.UNKNOWN;

  /** Prevents folds, because a new node would keep a reference to the records' old location. */
  boolean isRelocating;

  /** The number of extents added since the last fold. */
  int unfoldedCount;

  /**
   * The ranges whose last read failed, or null if there are none. They count as not stored, so that
   * repair replaces them, but they stay in the index and in checkpoints until it does.
   */
  private @Nullable ExtentList unreadableExtents;

  /** Holds this log's {@link LiveRow}, which may be ahead of the fields and extents here. */
  private long @Nullable [] livePage;

  private int liveBase;
  private boolean isLivePathSuspended;

  private long promisedEpoch;
  private long ownerId;
  private long positionEpoch;
  private long positionEnd;
  private long commitEpoch;
  private long commitEnd;
  private long truncationIndex = Position.NO_TRUNCATION;
  private long committedTruncationIndex = Position.NO_TRUNCATION;
  private long trimIndex;
  private long maxTimestampMillis;
  private boolean isDeleted;
  private byte[] entry = ReplicaState.EMPTY.entry();
  private Cursors cursors = Cursors.NONE;

  IndexedLog(QuorumLogId id) {
    this.id = id;
    isMetadataLog = id.isMetadataLog();
  }

  @Override
  public QuorumLogId getId() {
    return id;
  }

  @Override
  public ReplicaState getState() {
    long liveEnd = positionEnd;
    long liveCommitEnd = commitEnd;
    long liveTimestampMillis = maxTimestampMillis;
    if (livePage != null && livePage[liveBase + LiveRow.LIVE_END] != LiveRow.NOT_LIVE) {
      liveEnd = livePage[liveBase + LiveRow.LIVE_END];
      liveCommitEnd = Math.max(commitEnd, livePage[liveBase + LiveRow.COMMIT_END]);
      liveTimestampMillis = Math.max(0, livePage[liveBase + LiveRow.MAX_TIMESTAMP]);
    }
    return new ReplicaState(
        promisedEpoch,
        ownerId,
        new Position(positionEpoch, liveEnd, truncationIndex),
        new Position(
            liveCommitEnd > commitEnd ? positionEpoch : commitEpoch,
            liveCommitEnd,
            committedTruncationIndex),
        trimIndex,
        isDeleted,
        entry,
        cursors,
        liveTimestampMillis);
  }

  @SuppressWarnings("ReferenceEquality")
  void setState(ReplicaState state) {
    addPendingExtents();
    promisedEpoch = state.promisedEpoch();
    ownerId = state.ownerId();
    positionEpoch = state.position().epoch();
    positionEnd = state.position().end();
    commitEpoch = state.commit().epoch();
    commitEnd = state.commit().end();
    truncationIndex = state.position().truncationIndex();
    committedTruncationIndex = state.commit().truncationIndex();
    trimIndex = state.trimIndex();
    maxTimestampMillis = state.maxTimestampMillis();
    isDeleted = state.isDeleted();
    updateLiveRow();
    // Even an unchanged reference would mark this object for the collector to scan.
    if (entry != state.entry()) {
      entry = state.entry();
    }
    if (cursors != state.cursors()) {
      cursors = state.cursors();
    }
  }

  long getLiveHandle() {
    return livePage == null ? LiveLogs.NO_HANDLE : livePage[liveBase + LiveRow.HANDLE];
  }

  void attachLiveRow(long[] page, int base) {
    livePage = page;
    liveBase = base;
    page[base + LiveRow.STABLE_ID_HASH] = id.getStableHash();
    updateLiveRow();
  }

  void detachLiveRow() {
    setState(getState());
    livePage = null;
  }

  private void updateLiveRow() {

    if (livePage != null) {
      boolean isOpen =
          promisedEpoch == id.epoch() && positionEpoch == id.epoch() && !isLivePathSuspended;
      livePage[liveBase + LiveRow.LIVE_END] = isOpen ? positionEnd : LiveRow.NOT_LIVE;
      livePage[liveBase + LiveRow.COMMIT_END] = commitEnd;
      livePage[liveBase + LiveRow.LOG_NUMBER] = number;
      livePage[liveBase + LiveRow.MAX_TIMESTAMP] =
          id.hasTimestamps() ? maxTimestampMillis : LiveRow.NO_TIMESTAMPS;
    }
  }

  @Override
  protected void addPendingExtents() {
    if (livePage != null && livePage[liveBase + LiveRow.PENDING_COUNT] != 0) {
      unfoldedCount += (int) livePage[liveBase + LiveRow.PENDING_COUNT];
      lastWriteOffset = Math.max(lastWriteOffset, LiveRow.copyChunks(livePage, liveBase, this));
      livePage[liveBase + LiveRow.PENDING_COUNT] = 0;
    }
  }

  @Override
  public void setObserved(boolean isObserved) {
    if (livePage != null) {
      livePage[liveBase + LiveRow.IS_OBSERVED] = isObserved ? 1 : 0;
    }
  }

  void setLivePathSuspended(boolean isSuspended) {
    isLivePathSuspended = isSuspended;
    setState(getState());
  }

  @Override
  public long getRetainedBytes() {
    return sumRecordBytes();
  }

  @Override
  public long getDiscardedBytes() {
    return discardedBytes;
  }

  @Override
  public long getLastWriteOffset() {
    addPendingExtents();
    return lastWriteOffset;
  }

  @Override
  public long findMissingIndex(long startIndex) {
    long index = super.findMissingIndex(startIndex);
    return unreadableExtents == null
        ? index
        : Math.min(index, unreadableExtents.findStoredIndex(startIndex));
  }

  @Override
  public long findStoredIndex(long startIndex) {
    long index = super.findStoredIndex(startIndex);
    while (unreadableExtents != null && unreadableExtents.findMissingIndex(index) > index) {
      index = super.findStoredIndex(unreadableExtents.findMissingIndex(index));
    }
    return index;
  }

  @Override
  public long findUnreadableIndex(long startIndex) {
    Extent range = findUnreadable(startIndex);
    return range == null ? Long.MAX_VALUE : range.firstIndex();
  }

  /** Returns the first unreadable range at or after {@code startIndex}. */
  @Nullable Extent findUnreadable(long startIndex) {
    if (unreadableExtents == null || startIndex >= unreadableExtents.getStoredEndIndex()) {
      return null;
    }
    return unreadableExtents
        .getExtent(unreadableExtents.findPosition(startIndex))
        .clipTo(startIndex, Long.MAX_VALUE);
  }

  long getTrimIndex() {
    return trimIndex;
  }

  void markUnreadable(Extent extent) {
    if (unreadableExtents == null) {
      unreadableExtents = new ExtentList();
    }
    unreadableExtents.putExtent(extent);
  }

  /** Returns true if a record of [startIndex, endIndex) was marked as unreadable. */
  boolean clearUnreadable(long startIndex, long endIndex) {
    if (unreadableExtents == null || unreadableExtents.removeRange(startIndex, endIndex) == 0) {
      return false;
    }
    if (unreadableExtents.getExtentCount() == 0) {
      unreadableExtents = null;
    }
    return true;
  }

  /** Returns true once the journal has a snapshot entry that defines {@link #number}. */
  boolean isJournaled() {
    return number != NO_NUMBER;
  }

  boolean isRemoved() {
    return slot == REMOVED;
  }

  @Override
  public String toString() {
    return id + " " + getState();
  }
}

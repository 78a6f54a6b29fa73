package io.puffinwal.storage.engine;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.index.ExtentList;

/**
 * Everything that the store keeps in memory for one quorum log. It extends its index root instead
 * of referring to it, which saves a cache miss per append. {@link LogTable} modifies it.
 *
 * <p>The protocol state is copied into fields. A retained {@link ReplicaState} per append would
 * make each garbage collection copy one object per active log (journal/garbage-collection.md).
 */
final class IndexedLog extends ExtentList implements StoredLog {
  static final int REMOVED = -1;

  final long number;
  private final QuorumLogId id;
  final boolean isMetadataLog;
  long lastWriteOffset;

  /** The position in the log table, or {@link #REMOVED}. */
  int slot;

  /** Changes whenever stored records are discarded or replaced. */
  int removalCount;

  /** The number of extents added since the last fold. */
  int unfoldedCount;

  /** True once the journal has a snapshot entry that defines {@link #number}. */
  boolean isJournaled;

  private long promisedEpoch;
  private long ownerId;
  private long positionEpoch;
  private long positionEnd;
  private long commitEpoch;
  private long commitEnd;
  private long trimIndex;
  private boolean isDeleted;
  private byte[] entry = ReplicaState.EMPTY.entry();

  IndexedLog(long number, QuorumLogId id) {
    this.number = number;
    this.id = id;
    isMetadataLog = id.isMetadataLog();
  }

  @Override
  public QuorumLogId getId() {
    return id;
  }

  @Override
  public ReplicaState getState() {
    return new ReplicaState(
        promisedEpoch,
        ownerId,
        new Position(positionEpoch, positionEnd),
        new Position(commitEpoch, commitEnd),
        trimIndex,
        isDeleted,
        entry);
  }

  @SuppressWarnings("ReferenceEquality")
  void setState(ReplicaState state) {
    promisedEpoch = state.promisedEpoch();
    ownerId = state.ownerId();
    positionEpoch = state.position().epoch();
    positionEnd = state.position().end();
    commitEpoch = state.commit().epoch();
    commitEnd = state.commit().end();
    trimIndex = state.trimIndex();
    isDeleted = state.isDeleted();
    // Even an unchanged reference would mark this object for the collector to scan.
    if (entry != state.entry()) {
      entry = state.entry();
    }
  }

  @Override
  public long getLastWriteOffset() {
    return lastWriteOffset;
  }

  @Override
  public long prefetchIndex() {
    return readNextWord() + promisedEpoch + trimIndex;
  }

  boolean isRemoved() {
    return slot == REMOVED;
  }

  @Override
  public String toString() {
    return id + " " + getState();
  }
}

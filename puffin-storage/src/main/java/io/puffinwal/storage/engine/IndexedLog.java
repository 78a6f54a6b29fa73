package io.puffinwal.storage.engine;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.index.ExtentList;

/**
 * Everything that the store keeps in memory for one quorum log. It extends its index root instead
 * of referring to it, which saves a cache miss per append. {@link LogTable} modifies it.
 */
final class IndexedLog extends ExtentList implements StoredLog {
  static final int REMOVED = -1;

  final long number;
  private final QuorumLogId id;
  ReplicaState state = ReplicaState.EMPTY;
  long lastWriteOffset;

  /** The position in the log table, or {@link #REMOVED}. */
  int slot;

  /** Changes whenever stored records are discarded or replaced. */
  int removalCount;

  /** The number of extents added since the last fold. */
  int unfoldedCount;

  /** True once the journal has a snapshot entry that defines {@link #number}. */
  boolean isJournaled;

  IndexedLog(long number, QuorumLogId id) {
    this.number = number;
    this.id = id;
  }

  @Override
  public QuorumLogId getId() {
    return id;
  }

  @Override
  public ReplicaState getState() {
    return state;
  }

  @Override
  public long getLastWriteOffset() {
    return lastWriteOffset;
  }

  @Override
  public long prefetchIndex() {
    return readNextWord() + id.epoch();
  }

  boolean isRemoved() {
    return slot == REMOVED;
  }

  @Override
  public String toString() {
    return id + " " + state;
  }
}

package io.puffinwal.storage;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;

/** One quorum log in a {@link LogStore}. Reflects every write so far, durable or not. */
public interface StoredLog {
  QuorumLogId getId();

  ReplicaState getState();

  /** Returns the write offset that must be durable before this log's state may be reported. */
  long getLastWriteOffset();

  /** Sets {@link LiveLogs#isObserved}, which has no meaning to the store. */
  default void setObserved(boolean isObserved) {}

  /**
   * Returns the encoded size of the stored records, with their mean rounded up. After a trim it is
   * an estimate until a background measurement has corrected it. Reads no disk.
   */
  default long getRetainedBytes() {
    return 0;
  }

  /** Like {@link #getRetainedBytes}, for the records discarded since the store was opened. */
  default long getDiscardedBytes() {
    return 0;
  }

  /**
   * Returns the first index at or after {@code startIndex} whose record is not stored. Skipped,
   * discarded, damaged and currently unreadable records are not stored. Reads no disk.
   */
  long findMissingIndex(long startIndex);

  /** Returns the first stored index at or after {@code startIndex}, or Long.MAX_VALUE. */
  long findStoredIndex(long startIndex);

  /**
   * Returns the first index at or after {@code startIndex} that counts as not stored only because
   * of a read error, or Long.MAX_VALUE. Its record may be intact, so no decision may assume its
   * loss.
   */
  default long findUnreadableIndex(long startIndex) {
    return Long.MAX_VALUE;
  }
}

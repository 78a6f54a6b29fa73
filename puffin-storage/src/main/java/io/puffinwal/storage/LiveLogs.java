package io.puffinwal.storage;

import io.puffinwal.protocol.message.AppendFrame;
import org.jspecify.annotations.Nullable;

/**
 * The live path of a {@link LogStore}. It names a log by a handle, and touches no object per log.
 * It changes only <em>open</em> logs: those whose promise and position have the epoch that created
 * them. Its changes are visible through {@link StoredLog} at once.
 */
public interface LiveLogs {
  /** Names no log. Every method accepts it, and the handle of a removed log too. */
  long NO_HANDLE = 0;

  /** Returns a small number that no two current handles share, for use as an array index. */
  static int getRow(long handle) {
    return (int) handle;
  }

  /** Returns the handle of a segment that has been written. It never names another log. */
  long getHandle(StoredLog log);

  @Nullable StoredLog findLog(long handle);

  /**
   * Loads the logs' state into the processor's cache, so that their cache misses overlap. See
   * journal/row-prefetch.md.
   */
  void prefetchLogs(long[] handles);

  /** Returns the stable hash of the log's id, or any value if there is no log. */
  long getStableIdHash(long handle);

  /** Returns the last {@link StoredLog#setObserved} since the log got its handle. */
  boolean isObserved(long handle);

  /**
   * Stores the entries of {@code frame} from {@code startEntry} on, as {@link LogStore#write}
   * would, for as long as each has records and starts at the position of an open log. Raises each
   * log's position to the end of its entry, and its commit position to that of the entry.
   *
   * @param handles the log of each entry
   * @param endEntry exclusive, and above {@code startEntry}; the caller has verified the records
   * @param committedCounts receives the number of records that each stored entry newly committed
   * @return the first entry that was not stored, or {@code endEntry}
   */
  int appendEntries(
      AppendFrame frame, long[] handles, int startEntry, int endEntry, long[] committedCounts);

  /**
   * Raises the commit position of an open log to {@code commitEnd}, but not beyond its position.
   * Writes nothing. Returns the number of newly committed records.
   */
  long advanceCommit(long handle, long commitEnd);
}

package io.puffinwal.backup;

import io.puffinwal.backup.read.ShardView;
import io.puffinwal.ownership.internal.io.Chunk;
import io.puffinwal.restore.SourceLog;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot that an owner group will load from a restored snapshot log.
 *
 * @param snapshotLogName the log that holds it
 * @param endSequence its end in that log, or 0 if the snapshot log has no complete snapshot
 * @param hasSuccessor whether the restore omits later records of the snapshot log
 */
record RestoredSnapshot(String snapshotLogName, long endSequence, boolean hasSuccessor) {
  /** Returns null if {@code snapshotLog} ends with a record that no group has written. */
  static @Nullable RestoredSnapshot readSnapshot(
      ShardView view, SourceLog snapshotLog, boolean hasSuccessor) throws IOException {
    long sequence = snapshotLog.endSequence() - 1;
    while (sequence >= snapshotLog.truncationPoint()) {
      byte[] payload = view.readRecord(snapshotLog.name(), sequence).record().payload();
      Chunk chunk;
      try {
        chunk = Chunk.decodeHeader(payload);
      } catch (IllegalArgumentException e) {
        return null;
      }
      if (chunk.isLast()) {
        return new RestoredSnapshot(snapshotLog.name(), chunk.tag(), hasSuccessor);
      }
      sequence -= chunk.index() + 1;
    }
    return new RestoredSnapshot(snapshotLog.name(), 0, hasSuccessor);
  }

  /** Returns what a group loads if {@code other} is under another name of the same snapshot log. */
  RestoredSnapshot mergeSnapshot(RestoredSnapshot other) {
    return new RestoredSnapshot(
        snapshotLogName,
        Math.max(endSequence, other.endSequence),
        hasSuccessor || other.hasSuccessor);
  }

  /**
   * Returns true if the restore's time separates it from the range of {@code log}. Without a
   * successor, a snapshot before the range is that of a group which no longer owns the log.
   */
  boolean isOutsideRange(SourceLog log) {
    return !log.isDeleted()
        && (endSequence > log.endSequence()
            || (hasSuccessor && endSequence < log.truncationPoint()));
  }
}

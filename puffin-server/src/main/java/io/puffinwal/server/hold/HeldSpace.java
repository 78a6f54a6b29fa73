package io.puffinwal.server.hold;

import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.server.replica.Replica;

/**
 * Truncated records that a node stores for a consumer. Their size is an estimate.
 *
 * @param lagRecordCount the records after the cursor in the same segments, truncated or not
 */
public record HeldSpace(long segmentCount, long recordCount, long sizeBytes, long lagRecordCount) {
  static final HeldSpace NONE = new HeldSpace(0, 0, 0, 0);

  /** Returns the truncated records from {@code cursorIndex} on, at the segment's mean size. */
  public static HeldSpace measureSegment(Replica segment, long cursorIndex) {
    ReplicaState state = segment.getState();
    long startIndex = Math.max(cursorIndex, state.trimIndex());
    if (state.commit().truncationIndex() <= startIndex) {
      return NONE;
    }
    long recordCount = state.commit().truncationIndex() - startIndex;
    double share = (double) recordCount / (state.position().end() - state.trimIndex());
    long sizeBytes = (long) (share * segment.getLog().getRetainedBytes());
    return new HeldSpace(1, recordCount, sizeBytes, state.commit().end() - startIndex);
  }

  /** Adds {@code factor} times {@code other}. */
  HeldSpace add(HeldSpace other, int factor) {
    return new HeldSpace(
        segmentCount + factor * other.segmentCount,
        recordCount + factor * other.recordCount,
        sizeBytes + factor * other.sizeBytes,
        lagRecordCount + factor * other.lagRecordCount);
  }
}

package io.puffinwal.server.hold;

import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.server.replica.Replica;

/** Truncated records that a node stores for a consumer. Their size is an estimate. */
public record HeldSpace(long recordCount, long sizeBytes) {
  static final HeldSpace NONE = new HeldSpace(0, 0);

  /** Returns the truncated records of {@code segment}, at the mean size of its records. */
  static HeldSpace measureSegment(Replica segment) {
    ReplicaState state = segment.getState();
    long recordCount = state.commit().truncationIndex() - state.trimIndex();
    double share = (double) recordCount / (state.position().end() - state.trimIndex());
    return new HeldSpace(recordCount, (long) (share * segment.getLog().getRetainedBytes()));
  }

  HeldSpace add(HeldSpace other) {
    return new HeldSpace(recordCount + other.recordCount, sizeBytes + other.sizeBytes);
  }

  HeldSpace negate() {
    return new HeldSpace(-recordCount, -sizeBytes);
  }
}

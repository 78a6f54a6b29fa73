package io.puffinwal.simulation.oracle;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoredLog;
import java.util.BitSet;

/**
 * The content of one replica in a store.
 *
 * @param indexes the stored records; never modified
 */
record ReplicaImage(ReplicaState state, BitSet indexes) {
  static final ReplicaImage ABSENT = new ReplicaImage(ReplicaState.EMPTY, new BitSet());

  static ReplicaImage fromStoredLog(StoredLog log) {
    BitSet indexes = new BitSet();
    for (long start = log.findStoredIndex(0); start != Long.MAX_VALUE; ) {
      long end = log.findMissingIndex(start);
      indexes.set((int) start, (int) end);
      start = log.findStoredIndex(end);
    }
    return new ReplicaImage(log.getState(), indexes);
  }

  /** Returns the content after {@link LogStore#write} of the records in [start, end). */
  ReplicaImage applyWrite(ReplicaState newState, long start, long end) {
    if (start == end && indexes.isEmpty()) {
      return new ReplicaImage(newState, indexes);
    }
    BitSet newIndexes = (BitSet) indexes.clone();
    newIndexes.set((int) start, (int) end);
    newIndexes.clear(0, (int) newState.trimIndex());
    newIndexes.clear((int) newState.position().end(), Integer.MAX_VALUE);
    return new ReplicaImage(newState, newIndexes);
  }

  /** Compares the states except for the commit position, which a store need not persist. */
  boolean matchesState(ReplicaImage other) {
    return state.withCommit(Position.ZERO).equals(other.state.withCommit(Position.ZERO));
  }

  /** Returns true if {@code other} has the same state, and no record that this image lacks. */
  boolean includesContent(ReplicaImage other) {
    return matchesState(other) && other.indexes.stream().allMatch(indexes::get);
  }

  boolean matchesContent(ReplicaImage other) {
    return matchesState(other) && indexes.equals(other.indexes);
  }
}

package io.puffinwal.storage.engine;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The expected content of a store, with the history that a crash can roll back. */
final class StoreModel {
  /** {@code state} is the last one written; {@code storedIndexes} is never modified. */
  record LogModel(ReplicaState state, BitSet storedIndexes) {}

  private record Change(long writeOffset, QuorumLogId id, LogModel previous) {}

  final Map<QuorumLogId, LogModel> logs = new TreeMap<>();
  private final List<Change> changes = new ArrayList<>();

  void recordWrite(long writeOffset, QuorumLogId id, ReplicaState state, long start, long end) {
    LogModel previous = logs.get(id);
    BitSet stored = previous == null ? new BitSet() : (BitSet) previous.storedIndexes().clone();
    stored.set((int) start, (int) end);
    stored.clear(0, (int) state.trimIndex());
    stored.clear((int) state.position().end(), Integer.MAX_VALUE);
    logs.put(id, new LogModel(state, stored));
    changes.add(new Change(writeOffset, id, previous));
  }

  void recordRemoval(long writeOffset, QuorumLogId id) {
    changes.add(new Change(writeOffset, id, logs.remove(id)));
  }

  void rollBackTo(long durableOffset) {
    while (!changes.isEmpty() && changes.getLast().writeOffset() > durableOffset) {
      Change change = changes.removeLast();
      logs.compute(change.id(), (id, current) -> change.previous());
    }
    changes.clear();
  }
}

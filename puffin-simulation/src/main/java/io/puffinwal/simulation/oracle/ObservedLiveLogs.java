package io.puffinwal.simulation.oracle;

import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.storage.LiveLogs;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoredLog;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Forwards every call to the store's live path, and reports its changes to a history. */
record ObservedLiveLogs(DiskHistory history, LogStore store) implements LiveLogs {
  /** Stores a run of entries in one call, as in production, and reports each as a write. */
  @Override
  public int appendEntries(
      AppendFrame frame, long[] handles, int startEntry, int endEntry, long[] committedCounts) {
    Map<StoredLog, ReplicaState> states = new LinkedHashMap<>();
    for (int entry = startEntry; entry < endEntry; entry++) {
      StoredLog log = Objects.requireNonNull(findLog(handles[entry]));
      states.put(log, log.getState());
    }
    int storedEnd =
        store.getLiveLogs().appendEntries(frame, handles, startEntry, endEntry, committedCounts);
    for (int entry = startEntry; entry < storedEnd; entry++) {
      StoredLog log = Objects.requireNonNull(findLog(handles[entry]));
      Append append = frame.expandEntry(entry, log.getId());
      states.computeIfPresent(
          log, (_, previous) -> history.addLiveAppend(append, previous, store.getWriteOffset()));
    }
    states.forEach(history::checkLiveState);
    return storedEnd;
  }

  @Override
  public long advanceCommit(long handle, long commitEnd) {
    StoredLog log = findLog(handle);
    ReplicaState previous = log == null ? ReplicaState.EMPTY : log.getState();
    long addedCount = store.getLiveLogs().advanceCommit(handle, commitEnd);
    if (log != null && !log.getState().equals(previous)) {
      history.checkTransition(log.getId(), previous, log.getState());
    }
    return addedCount;
  }

  @Override
  public long getHandle(StoredLog log) {
    return store.getLiveLogs().getHandle(log);
  }

  @Override
  public @Nullable StoredLog findLog(long handle) {
    return store.getLiveLogs().findLog(handle);
  }

  @Override
  public void prefetchLogs(long[] handles) {
    store.getLiveLogs().prefetchLogs(handles);
  }

  @Override
  public long getStableIdHash(long handle) {
    return store.getLiveLogs().getStableIdHash(handle);
  }

  @Override
  public boolean isObserved(long handle) {
    return store.getLiveLogs().isObserved(handle);
  }
}

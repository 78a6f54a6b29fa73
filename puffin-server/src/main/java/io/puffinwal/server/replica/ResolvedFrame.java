package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoredLog;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that a frame's entries name, and the live path's loops over them. It outlives the
 * frame's bytes, until the commit watermark passes it. Not thread-safe.
 *
 * <p>The loops allocate nothing. They handle only appends that continue an open segment, and leave
 * at any other entry by the exit that ends every frame, so a fault reaches no untaken branch here.
 */
final class ResolvedFrame {
  final AppendStream stream;
  final long sequence;
  private final PartitionDigests digests;

  /** Null for an unbound slot, and after the last entry. */
  private final @Nullable Replica[] replicas;

  private final StoredLog[] logs;
  private final long[] endIndexes;
  private boolean hasSubscribers;

  ResolvedFrame(AppendStream stream, PartitionDigests digests, AppendFrame frame) {
    this.digests = digests;
    this.stream = stream;
    sequence = frame.getHeader().sequence();
    replicas = new Replica[frame.getEntryCount() + 1];
    logs = new StoredLog[frame.getEntryCount()];
    endIndexes = new long[frame.getEntryCount()];
    for (int entry = 0; entry < endIndexes.length; entry++) {
      replicas[entry] = stream.findReplica(frame.getSlot(entry));
      endIndexes[entry] = frame.getEndIndex(entry);
    }
    // No slot is negative, so every frame also executes the lookup's branch for an unbound slot.
    replicas[endIndexes.length] = stream.findReplica((int) sequence | Integer.MIN_VALUE);
  }

  int getEntryCount() {
    return endIndexes.length;
  }

  @Nullable Replica getReplica(int entry) {
    return replicas[entry];
  }

  /** Valid for the entries that {@link #loadLogs} has passed. */
  StoredLog[] getLogs() {
    return logs;
  }

  /** Valid for the entries that {@link #loadLogs} has passed. */
  boolean hasSubscribers() {
    return hasSubscribers;
  }

  /** Returns the first unbound entry from {@code startEntry} on, or the entry count. */
  int loadLogs(int startEntry) {
    for (int entry = startEntry; ; entry++) {
      Replica replica = replicas[entry];
      if (replica == null) {
        return entry;
      }
      logs[entry] = replica.getLog();
      hasSubscribers |= replica.isObserved;
    }
  }

  /** Returns the first unbound or corrupt entry from {@code startEntry} on, or the entry count. */
  int verifyRecords(AppendFrame frame, int startEntry) {
    for (int entry = startEntry; ; entry++) {
      Replica replica = replicas[entry];
      if (replica == null || !frame.areRecordsIntact(entry, replica.stableIdHash)) {
        return entry;
      }
    }
  }

  /** Reports that the store has appended the entries [startEntry, endEntry). */
  void recordAppends(
      AppendFrame frame,
      int startEntry,
      int endEntry,
      long[] committedCounts,
      NodeMetrics metrics) {
    for (int entry = startEntry; entry < endEntry; entry++) {
      digests.recordProgress(
          Objects.requireNonNull(replicas[entry]).stableIdHash,
          frame.getRecordCount(entry),
          committedCounts[entry]);
      metrics.recordAppend(
          frame.getRecordCount(entry),
          frame.getRecordOffset(entry + 1) - frame.getRecordOffset(entry));
    }
  }

  /**
   * Applies the writer's statement that all entries are committed, from {@code startEntry} on.
   * Returns the first unbound entry, or the entry count.
   *
   * @param observedReplicas receives the observed replicas whose commit position has advanced
   */
  int commitEntries(int startEntry, LogStore store, List<Replica> observedReplicas) {
    for (int entry = startEntry; ; entry++) {
      Replica replica = replicas[entry];
      if (replica == null) {
        return entry;
      }
      long addedCount = store.advanceCommit(replica.getLog(), endIndexes[entry]);
      digests.recordProgress(replica.stableIdHash, 0, addedCount);
      if (replica.isObserved && addedCount > 0) {
        observedReplicas.add(replica);
      }
    }
  }
}

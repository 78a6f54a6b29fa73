package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.storage.LiveLogs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * The logs that a frame's entries name, and the live path's loops over them. It outlives the
 * frame's bytes, until the commit watermark passes it. Not thread-safe.
 */
final class ResolvedFrame {
  final AppendStream stream;
  final long sequence;

  /** The entries without records, whose end is a truncation index. */
  final IntList truncationEntries = new IntArrayList(0);

  private final LiveLogs logs;
  private final PartitionDigests digests;

  /** {@link LiveLogs#NO_HANDLE} for an unbound slot. */
  private final long[] handles;

  private final long[] stableIdHashes;
  private final long[] endIndexes;
  private boolean hasSubscribers;

  ResolvedFrame(AppendStream stream, LiveLogs logs, PartitionDigests digests, AppendFrame frame) {
    this.stream = stream;
    this.logs = logs;
    this.digests = digests;
    sequence = frame.getHeader().sequence();
    handles = new long[frame.getEntryCount()];
    stableIdHashes = new long[frame.getEntryCount()];
    endIndexes = new long[frame.getEntryCount()];
    for (int entry = 0; entry < endIndexes.length; entry++) {
      handles[entry] = stream.findHandle(frame.getSlot(entry));
      endIndexes[entry] = frame.getEndIndex(entry);
      hasSubscribers |= logs.isObserved(handles[entry]);
      stableIdHashes[entry] = logs.getStableIdHash(handles[entry]);
    }
  }

  int getEntryCount() {
    return endIndexes.length;
  }

  long[] getHandles() {
    return handles;
  }

  long getEndIndex(int entry) {
    return endIndexes[entry];
  }

  boolean hasSubscribers() {
    return hasSubscribers;
  }

  /** Returns the first unbound or corrupt entry from {@code startEntry} on, or the entry count. */
  int verifyRecords(AppendFrame frame, int startEntry) {
    int entry = startEntry;
    while (entry < handles.length
        && handles[entry] != LiveLogs.NO_HANDLE
        && frame.areRecordsIntact(entry, stableIdHashes[entry])) {
      entry++;
    }
    return entry;
  }

  /** Reports that the store has appended the entries [startEntry, endEntry). */
  void recordAppends(
      AppendFrame frame,
      int startEntry,
      int endEntry,
      long[] committedCounts,
      NodeMetrics metrics) {
    for (int entry = startEntry; entry < endEntry; entry++) {
      int recordCount = frame.getRecordCount(entry);
      digests.recordProgress(stableIdHashes[entry], recordCount, committedCounts[entry]);
    }
    metrics.recordAppends(
        endEntry - startEntry,
        frame.countRecords(startEntry, endEntry),
        frame.getRecordOffset(endEntry) - frame.getRecordOffset(startEntry));
  }

  /**
   * Applies the writer's statement that all entries are committed.
   *
   * @param observedHandles receives the observed logs whose commit position has advanced
   */
  void commitEntries(LongList observedHandles) {

    for (int entry = 0; entry < endIndexes.length; entry++) {
      long handle = handles[entry];
      long addedCount = logs.advanceCommit(handle, endIndexes[entry]);
      digests.recordProgress(stableIdHashes[entry], 0, addedCount);
      if (logs.isObserved(handle) && addedCount > 0) {
        observedHandles.add(handle);
      }
    }
  }
}

package io.puffinwal.server.replica;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.storage.LiveLogs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * The logs that a frame's entries name, and the live path's loops over them. It outlives the
 * frame's bytes, until the commit watermark passes it. Not thread-safe.
 */
final class ResolvedFrame {
  private static final int OVERHEAD_BYTES = 288;
  private static final int ENTRY_BYTES = 3 * Long.BYTES;
  private static final int COPY_OVERHEAD_BYTES = 128;

  final InboundStream stream;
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

  /** By entry, the stored records of observed logs. A read costs ten times as much as this copy. */
  private @Nullable RecordBatch @Nullable [] copies;

  private int copiedBytes;

  ResolvedFrame(InboundStream stream, LiveLogs logs, PartitionDigests digests, AppendFrame frame) {
    this.stream = stream;
    this.logs = logs;
    this.digests = digests;
    sequence = frame.getHeader().sequence();
    handles = new long[frame.getEntryCount()];
    stableIdHashes = new long[frame.getEntryCount()];
    endIndexes = new long[frame.getEntryCount()];
    for (int entry = 0; entry < endIndexes.length; entry++) {
      handles[entry] = stream.findHandle(frame.getSlot(entry));
    }
    logs.prefetchLogs(handles);
    for (int entry = 0; entry < endIndexes.length; entry++) {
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

  /** Keeps the records of the observed logs among the stored entries [startEntry, endEntry). */
  void copyRecords(AppendFrame frame, int startEntry, int endEntry) {
    copies = copies == null ? new RecordBatch[handles.length] : copies;
    for (int entry = startEntry; entry < endEntry; entry++) {
      if (logs.isObserved(handles[entry])) {
        byte[] bytes = new byte[frame.getRecordOffset(entry + 1) - frame.getRecordOffset(entry)];
        frame.getBuffer().get(frame.getRecordOffset(entry), bytes);
        copies[entry] =
            new RecordBatch(
                frame.getFirstIndex(entry),
                frame.getRecordCount(entry),
                Unpooled.wrappedBuffer(bytes));
        copiedBytes += COPY_OVERHEAD_BYTES + bytes.length;
      }
    }
  }

  @Nullable RecordBatch findRecords(int entry) {
    return copies == null ? null : copies[entry];
  }

  /** Estimates the heap that this frame retains. */
  int getSizeBytes() {
    return OVERHEAD_BYTES + ENTRY_BYTES * handles.length + copiedBytes;
  }

  /** Applies the writer's statement that all entries are committed. Returns the observed ones. */
  IntList commitEntries() {
    logs.prefetchLogs(handles);
    IntList observedEntries = new IntArrayList();
    for (int entry = 0; entry < endIndexes.length; entry++) {
      long handle = handles[entry];
      long addedCount = logs.advanceCommit(handle, endIndexes[entry]);
      digests.recordProgress(stableIdHashes[entry], 0, addedCount);
      if (logs.isObserved(handle)) {
        observedEntries.add(entry);
      }
    }
    return observedEntries;
  }
}

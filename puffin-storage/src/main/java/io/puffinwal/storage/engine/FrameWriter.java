package io.puffinwal.storage.engine;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.RecordTrailer;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.storage.LiveLogs;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.journal.JournalEntries;
import io.puffinwal.storage.journal.JournalWriter;
import io.puffinwal.storage.stream.DataStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The store's live path. Seals, markers, repair and metadata logs use {@link LogUpdater} instead,
 * so they never invalidate this class's compiled code.
 */
final class FrameWriter implements LiveLogs {
  private final LiveRowTable rows;
  private final LogTable table;
  private final DataStream stream;
  private final JournalWriter journal;
  private final LogUpdater updater;
  private final List<IndexedLog> foldCandidates = new ArrayList<>(AppendFrame.MAX_ENTRY_COUNT);

  private long batchOffset;

  /** No chunk of a later batch starts here, because a header precedes it. */
  private long lastChunkEndOffset;

  /** The journal offset that corresponds to offset 0 of the current frame's buffer. */
  private long frameOffset;

  /** The value of the open batch's last timestamp entry, or 0. */
  private long batchTimestampMillis;

  @SuppressWarnings("UnusedVariable") // The compiler would otherwise remove the prefetching loads.
  private long prefetchedSum;

  FrameWriter(LogTable table, DataStream stream, JournalWriter journal, LogUpdater updater) {
    rows = table.liveRows;
    this.table = table;
    this.stream = stream;
    this.journal = journal;
    this.updater = updater;
  }

  @Override
  public long getHandle(StoredLog log) {
    return rows.getHandle((IndexedLog) log);
  }

  @Override
  public @Nullable StoredLog findLog(long handle) {
    return rows.findLog(handle);
  }

  @Override
  public void prefetchLogs(long[] handles) {
    for (long handle : handles) {
      prefetchedSum +=
          getWord(handle, LiveRow.STABLE_ID_HASH) + getWord(handle, LiveRow.MAX_TIMESTAMP);
    }
  }

  @Override
  public long getStableIdHash(long handle) {
    return getWord(handle, LiveRow.STABLE_ID_HASH);
  }

  @Override
  public boolean isObserved(long handle) {
    return getWord(handle, LiveRow.IS_OBSERVED) != 0;
  }

  @Override
  public long advanceCommit(long handle, long commitEnd) {
    return isCurrent(handle)
        ? LiveRow.advanceCommit(rows.getPage(handle), LiveRowTable.getBase(handle), commitEnd)
        : 0;
  }

  @Override
  public int appendEntries(
      AppendFrame frame, long[] handles, int startEntry, int endEntry, long[] committedCounts) {
    if (!continuesLog(frame, startEntry, handles[startEntry])) {
      return startEntry;
    }

    long previousBatchOffset = batchOffset;
    batchOffset = journal.openBatch();
    batchTimestampMillis = batchOffset == previousBatchOffset ? batchTimestampMillis : 0;
    int startOffset = frame.getRecordOffset(startEntry);
    frameOffset = stream.getEndOffset() - startOffset;
    int storedEnd = startEntry;
    for (;
        storedEnd < endEntry && continuesLog(frame, storedEnd, handles[storedEnd]);
        storedEnd++) {
      committedCounts[storedEnd] = indexEntry(frame, storedEnd, handles[storedEnd]);
    }
    int length = frame.getRecordOffset(storedEnd) - startOffset;
    stream.appendBytes(Unpooled.wrappedBuffer(frame.getBuffer()), startOffset, length);
    // Index nodes go to the journal too, so they are written only after the frame's records.
    for (IndexedLog log : foldCandidates) {
      updater.foldIndexIfDue(log);
    }
    foldCandidates.clear();
    journal.finishWrites(storedEnd - startEntry);
    return storedEnd;
  }

  /** Returns false for the handle of a removed log. */
  private boolean isCurrent(long handle) {
    return getWord(handle, LiveRow.HANDLE) == handle;
  }

  private boolean continuesLog(AppendFrame frame, int entry, long handle) {
    return frame.getRecordCount(entry) > 0
        && isCurrent(handle)
        && getWord(handle, LiveRow.LIVE_END) == frame.getFirstIndex(entry);
  }

  /** Returns the number of newly committed records. */
  private long indexEntry(AppendFrame frame, int entry, long handle) {
    long[] page = rows.getPage(handle);
    int base = LiveRowTable.getBase(handle);
    long committedCount = LiveRow.advanceCommit(page, base, frame.getCommitEnd(entry));
    if (page[base + LiveRow.MAX_TIMESTAMP] != LiveRow.NO_TIMESTAMPS) {
      long lastWord = frame.getBuffer().getLong(frame.getRecordOffset(entry + 1) - Long.BYTES);
      raiseTimestamp(page, base, RecordTrailer.getTimestampMillis(lastWord));
    }
    int remainingCount = frame.getRecordCount(entry);
    int offset = frame.getRecordOffset(entry);
    do {
      int recordCount = 0;
      int length = 0;
      do {
        length += getRecordBytes(frame, offset + length);
        recordCount++;
      } while (recordCount < remainingCount
          && length + getRecordBytes(frame, offset + length) <= LogUpdater.MAX_CHUNK_BYTES);
      addChunk(page, base, recordCount, frameOffset + offset, length);
      offset += length;
      remainingCount -= recordCount;
    } while (remainingCount > 0);
    return committedCount;
  }

  /** Most appends of a batch have the timestamp of their predecessor, and add no entry. */
  private void raiseTimestamp(long[] page, int base, long timestampMillis) {
    long maxMillis = Math.max(page[base + LiveRow.MAX_TIMESTAMP], timestampMillis);
    page[base + LiveRow.MAX_TIMESTAMP] = maxMillis;
    if (maxMillis != batchTimestampMillis) {
      batchTimestampMillis = maxMillis;
      JournalEntries.encodeTimestamp(journal.getEntries(), maxMillis);
    }
  }

  private void addChunk(long[] page, int base, int recordCount, long offset, int length) {
    long firstIndex = page[base + LiveRow.LIVE_END];
    JournalEntries.encodeAppend(
        journal.getEntries(),
        page[base + LiveRow.LOG_NUMBER],
        firstIndex - page[base + LiveRow.COMMIT_END],
        firstIndex,
        recordCount,
        offset == lastChunkEndOffset ? JournalEntries.ADJACENT : offset - batchOffset,
        length);
    lastChunkEndOffset = offset + length;
    table.adjustLiveBytes((long) recordCount * Extent.computeMeanRecordBytes(length, recordCount));
    LiveRow.addChunk(page, base, recordCount, offset, length);
    if (++page[base + LiveRow.UNCHECKED_COUNT] == LiveRow.MAX_PENDING_COUNT) {
      page[base + LiveRow.UNCHECKED_COUNT] = 0;
      IndexedLog log = Objects.requireNonNull(rows.findLog(page[base + LiveRow.HANDLE]));
      log.addPendingExtents();
      foldCandidates.add(log);
    }
  }

  private long getWord(long handle, int field) {
    return rows.getPage(handle)[LiveRowTable.getBase(handle) + field];
  }

  private static int getRecordBytes(AppendFrame frame, int offset) {
    return RecordBatch.RECORD_HEADER_BYTES + frame.getBuffer().getInt(offset);
  }
}

package io.puffinwal.storage.engine;

import io.netty.buffer.Unpooled;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.journal.JournalEntries;
import io.puffinwal.storage.journal.JournalWriter;
import io.puffinwal.storage.stream.DataStream;

/**
 * The store's live path; see {@link LogStore#appendEntries}. Seals, markers, repair and metadata
 * logs use {@link LogUpdater} instead, so they never invalidate this class's compiled code.
 */
final class FrameWriter {
  private final LogTable table;
  private final DataStream stream;
  private final JournalWriter journal;
  private final LogUpdater updater;
  private long batchOffset;

  /** The journal offset that corresponds to offset 0 of the current frame's buffer. */
  private long frameOffset;

  /** Keeps the compiler from eliminating the loads of {@link #prefetchLogs}. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  FrameWriter(LogTable table, DataStream stream, JournalWriter journal, LogUpdater updater) {
    this.table = table;
    this.stream = stream;
    this.journal = journal;
    this.updater = updater;
  }

  /** Each loop reads one link of a chain of cache misses for all logs, so the misses overlap. */
  void prefetchLogs(StoredLog[] logs, int startEntry, int endEntry) {
    long sum = 0;
    for (int entry = startEntry; entry < endEntry; entry++) {
      sum += ((IndexedLog) logs[entry]).prefetchFields();
    }
    for (int entry = startEntry; entry < endEntry; entry++) {
      sum += logs[entry].prefetchIndex();
    }
    loadedSum = sum;
  }

  int appendEntries(
      AppendFrame frame, StoredLog[] logs, int startEntry, int endEntry, long[] committedCounts) {
    if (computeMismatch(frame, startEntry, (IndexedLog) logs[startEntry]) != 0) {
      return startEntry;
    }
    batchOffset = journal.openBatch();
    int startOffset = frame.getRecordOffset(startEntry);
    frameOffset = stream.getEndOffset() - startOffset;
    int storedEnd = indexEntries(frame, logs, startEntry, endEntry, committedCounts);
    stream.appendBytes(
        Unpooled.wrappedBuffer(frame.getBuffer()),
        startOffset,
        frame.getRecordOffset(storedEnd) - startOffset);
    foldIndexes(logs, startEntry, storedEnd);
    journal.finishWrites(storedEnd - startEntry);
    return storedEnd;
  }

  /** Returns 0 if the entry has records and they continue {@code log}. Has no branch. */
  private static long computeMismatch(AppendFrame frame, int entry, IndexedLog log) {
    return (log.getLiveEnd() ^ frame.getFirstIndex(entry))
        | ((frame.getRecordCount(entry) - 1) >>> 31);
  }

  /**
   * The loop has one exit, which every call takes: after the last entry it tests that entry again,
   * which no longer continues its log. A refused entry therefore reaches no untaken branch.
   */
  private int indexEntries(
      AppendFrame frame, StoredLog[] logs, int startEntry, int endEntry, long[] committedCounts) {
    for (int next = startEntry; ; next++) {
      int entry = Math.min(next, endEntry - 1);
      IndexedLog log = (IndexedLog) logs[entry];
      if (computeMismatch(frame, entry, log) != 0) {
        return next;
      }
      committedCounts[entry] = log.advanceCommit(frame.getCommitEnd(entry));
      indexEntry(frame, entry, log);
    }
  }

  private void indexEntry(AppendFrame frame, int entry, IndexedLog log) {
    long index = frame.getFirstIndex(entry);
    long endIndex = frame.getEndIndex(entry);
    log.advancePosition(endIndex);
    int offset = frame.getRecordOffset(entry);
    do {
      long firstIndex = index;
      int length = 0;
      do {
        length += getRecordBytes(frame, offset + length);
      } while (++index != endIndex
          && length + getRecordBytes(frame, offset + length) <= LogUpdater.MAX_CHUNK_BYTES);
      int recordCount = (int) (index - firstIndex);
      long chunkOffset = frameOffset + offset;
      table.adjustLiveBytes(log.appendJournalChunk(firstIndex, recordCount, chunkOffset, length));
      log.unfoldedCount++;
      JournalEntries.encodeAppend(
          journal.getEntries(),
          log.number,
          firstIndex - log.getCommitEnd(),
          firstIndex,
          recordCount,
          chunkOffset - batchOffset,
          length);
      offset += length;
    } while (index != endIndex);
    log.lastWriteOffset = frameOffset + offset;
  }

  /** Index nodes go to the journal too, so they are written only after the frame's records. */
  private void foldIndexes(StoredLog[] logs, int startEntry, int endEntry) {
    for (int entry = startEntry; entry < endEntry; entry++) {
      updater.foldIndexIfDue((IndexedLog) logs[entry]);
    }
  }

  private static int getRecordBytes(AppendFrame frame, int offset) {
    return RecordBatch.RECORD_HEADER_BYTES + frame.getBuffer().getInt(offset);
  }
}

package io.puffinwal.storage.engine;

import io.netty.buffer.ByteBuf;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.NodeWriter;
import io.puffinwal.storage.journal.JournalEntries;
import io.puffinwal.storage.journal.JournalWriter;
import io.puffinwal.storage.stream.DataStream;
import io.puffinwal.storage.stream.StreamId;
import io.puffinwal.storage.stream.Streams;
import java.util.ArrayList;
import java.util.List;

/** Applies changes of logs to the log table and to the journal. */
final class LogUpdater {
  /** A read transfers whole chunks, and a damaged length field costs the rest of its chunk. */
  static final int MAX_CHUNK_BYTES = 64 << 10;

  /** Trades longer index paths for less memory. Also used for the nodes of a sparse log. */
  private static final int IDLE_FANOUT = 4;

  /**
   * Most logs get a chunk only now and then, and their roots are most of the index's memory. Each
   * such chunk is a disk request anyway, so a node per 8 adds little to a read.
   */
  static final int SPARSE_FANOUT = 8;

  /** Few logs can have a mean distance between chunks below this. */
  private static final long MIN_SPARSE_SPACING_BYTES = 256 << 10;

  /** A smaller store holds little history and compacts often, which has to read every node. */
  private static final long MIN_SPARSE_CAPACITY_BYTES = 4L << 30;

  /** With less heap per log, all logs fold as sparse ones: a normal root takes 2 KiB and more. */
  private static final long MIN_HEAP_BYTES_PER_LOG = 8 << 10;

  private final LogTable table;
  private final Streams streams;
  private final JournalWriter journal;
  private final NodeWriter nodeWriter = new NodeWriter(StreamId.JOURNAL, this::openJournal);
  private final int fanout;
  private final boolean foldsSparseLogs;
  private final long maxNormalLogCount;

  LogUpdater(LogTable table, Streams streams, JournalWriter journal, StoreSettings settings) {
    this.table = table;
    this.streams = streams;
    this.journal = journal;
    fanout = settings.indexFanout();
    maxNormalLogCount = settings.heapBytes() / MIN_HEAP_BYTES_PER_LOG;
    foldsSparseLogs =
        fanout > SPARSE_FANOUT && settings.capacityBytes() >= MIN_SPARSE_CAPACITY_BYTES;
  }

  void writeRecords(IndexedLog log, ReplicaState state, RecordBatch records) {
    if (!log.isJournaled()) {
      table.assignLogNumber(log);
      writeSnapshot(log);
    }
    journal.openBatch();
    boolean isTrim = state.trimIndex() > log.getStoredStartIndex();
    table.setState(log, state);
    if (isTrim) {
      narrowIndex(log);
    }
    JournalEntries.encodeState(journal.getEntries(), log.number, state);
    if (records.count() > 0 && !state.isDeleted() && !log.isMetadataLog) {
      writeChunks(log, records.slice(state.trimIndex(), state.position().end()));
    }
    log.lastWriteOffset = journal.finishWrites(1);
  }

  /** A partly trimmed node would otherwise keep the files of its trimmed records. */
  private void narrowIndex(IndexedLog log) {
    if (log.getExtentCount() > 0 && log.getExtent(0).isNode()) {
      Extent node = log.getExtent(0);
      log.replaceExtents(0, 1, node.withLowOffset(findLowOffset(log, node)));
    }
    table.updateLowOffset(log, streams.journal().getEndOffset());
  }

  /** Returns an offset below which {@code extent} depends on no byte, from the nodes in memory. */
  private long findLowOffset(IndexedLog log, Extent extent) {
    if (!extent.isNode()
        || extent.stream() != StreamId.JOURNAL
        || extent.offset() < streams.journal().getCachedOffset()) {
      return extent.getLowOffset();
    }
    byte[] content = new byte[extent.length()];
    streams
        .journal()
        .addReads(extent.offset(), content.length, content, 0, true, new ArrayList<>());
    List<Extent> children =
        new ReadFindings()
            .decodeNode(log.getId(), extent, new LoadedExtents(content, List.of()), 0);
    if (children.isEmpty()) {
      return extent.getLowOffset();
    }
    long lowOffset = findLowOffset(log, children.getFirst());
    for (Extent child : children.subList(1, children.size())) {
      lowOffset = Math.min(lowOffset, child.getLowOffset());
    }
    return Math.max(lowOffset, extent.getLowOffset());
  }

  void writeRemoval(IndexedLog log) {
    table.removeLog(log);

    if (log.isJournaled()) {
      journal.openBatch();
      JournalEntries.encodeRemoval(journal.getEntries(), log.number);
      log.lastWriteOffset = journal.finishWrites(1);
    }
  }

  void writeSnapshot(IndexedLog log) {
    journal.openBatch();
    JournalEntries.encodeSnapshot(
        journal.getEntries(), log.number, log.getId(), log.getState(), log);
  }

  void foldIndex(IndexedLog log) {
    int chunkFanout = selectFanout(log);
    foldIndex(log, chunkFanout, chunkFanout < fanout ? IDLE_FANOUT : fanout);
    if (isHeapShort()) {
      log.trimCapacity();
    }
  }

  private boolean isHeapShort() {
    return table.getLogCount() > maxNormalLogCount;
  }

  /** Minimizes the memory of a log that is not being written. */
  void foldIdleIndex(IndexedLog log) {
    foldIndex(log);
    int idleFanout = Math.min(fanout, IDLE_FANOUT);
    foldIndex(log, idleFanout, idleFanout);
    log.trimCapacity();
  }

  private int selectFanout(IndexedLog log) {
    if (isHeapShort()) {
      return Math.min(fanout, SPARSE_FANOUT);
    }
    int count = log.getExtentCount();
    if (!foldsSparseLogs || count < SPARSE_FANOUT) {
      return fanout;
    }
    long spanBytes =
        log.getExtent(count - 1).offset() - log.getExtent(count - SPARSE_FANOUT).offset();
    return spanBytes >= SPARSE_FANOUT * MIN_SPARSE_SPACING_BYTES ? SPARSE_FANOUT : fanout;
  }

  private void foldIndex(IndexedLog log, int chunkFanout, int nodeFanout) {
    if (log.isRelocating) {
      return;
    }
    log.unfoldedCount = 0;
    table.adjustLiveBytes(nodeWriter.foldExtents(log.getId(), log, chunkFanout, nodeFanout));
  }

  private void writeChunks(IndexedLog log, RecordBatch records) {
    DataStream stream = streams.journal();
    ByteBuf data = records.data();
    int start = data.readerIndex();
    for (long index = records.firstIndex(); index < records.getEndIndex(); ) {
      int count = (int) (records.getEndIndex() - index);
      int length = data.writerIndex() - start;
      if (length > MAX_CHUNK_BYTES) {
        count = 0;
        length = 0;
        do {
          length += getRecordBytes(data, start + length);
          count++;
        } while (index + count < records.getEndIndex()
            && length + getRecordBytes(data, start + length) <= MAX_CHUNK_BYTES);
      }
      long offset = stream.appendBytes(data, start, length);
      Extent chunk = Extent.ofChunk(index, count, StreamId.JOURNAL, offset, length);
      table.putExtent(log, chunk);
      JournalEntries.encodeChunk(journal.getEntries(), journal.openBatch(), chunk);
      start += length;
      index += count;
    }
    // Selecting the fanout reads extents that are no longer in the processor's cache.
    if (log.unfoldedCount >= fanout || log.unfoldedCount % SPARSE_FANOUT == 0) {
      foldIndexIfDue(log);
    }
  }

  void foldIndexIfDue(IndexedLog log) {
    if (log.unfoldedCount >= selectFanout(log)) {
      foldIndex(log);
    }
  }

  private static int getRecordBytes(ByteBuf data, int offset) {
    return RecordBatch.RECORD_HEADER_BYTES + data.getInt(offset);
  }

  private DataStream openJournal() {
    journal.openBatch();
    return streams.journal();
  }
}

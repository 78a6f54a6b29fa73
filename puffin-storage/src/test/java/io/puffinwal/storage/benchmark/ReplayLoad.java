package io.puffinwal.storage.benchmark;

import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoredLog;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Reads ranges of logs, in turns, with a bounded number of outstanding reads, and fails if a record
 * is missing. The store verifies each record's checksum, which covers its log and index.
 */
final class ReplayLoad {
  private static final int READ_BYTES = 1 << 20;

  record Range(StoredLog log, long startIndex, long endIndex) {}

  long readBytes;

  private final EventLoop loop;
  private final LogStore store;
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();
  private int activeCount;

  ReplayLoad(EventLoop loop, LogStore store, List<Range> logRanges, int concurrency) {
    this.loop = loop;
    this.store = store;
    // A log is split into pages, as a client's read-ahead does.
    long pageCount =
        Math.max(1, READ_BYTES / (AppendLoad.PAYLOAD_BYTES + RecordBatch.RECORD_HEADER_BYTES));
    for (Range range : logRanges) {
      for (long index = range.startIndex(); index < range.endIndex(); index += pageCount) {
        ranges.add(new Range(range.log(), index, Math.min(range.endIndex(), index + pageCount)));
      }
    }
    activeCount = concurrency;
    for (int count = 0; count < concurrency; count++) {
      loop.execute(this::readNextRange);
    }
  }

  boolean isFinished() {
    return activeCount == 0;
  }

  private void readNextRange() {
    Range range = ranges.poll();
    if (range == null) {
      activeCount--;
      return;
    }
    store.readRecords(
        range.log(),
        range.startIndex(),
        range.endIndex(),
        READ_BYTES,
        SchedulingGroup.BULK,
        new RequestScope(),
        records -> {
          if (records.count() == 0) {
            throw new IllegalStateException("Record is not stored: " + range);
          }
          readBytes +=
              records.getSizeBytes() - (long) records.count() * RecordBatch.RECORD_HEADER_BYTES;
          if (records.getEndIndex() < range.endIndex()) {
            ranges.addFirst(new Range(range.log(), records.getEndIndex(), range.endIndex()));
          }
          loop.executeInGroup(SchedulingGroup.BULK, this::readNextRange);
        });
  }
}

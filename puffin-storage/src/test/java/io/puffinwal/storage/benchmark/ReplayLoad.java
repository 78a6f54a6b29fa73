package io.puffinwal.storage.benchmark;

import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoredLog;
import java.util.ArrayDeque;
import java.util.List;

/** Reads logs from start to end, in turns, with a bounded number of outstanding reads. */
final class ReplayLoad {
  private static final int READ_BYTES = 1 << 20;

  private record Range(StoredLog log, long startIndex, long endIndex) {}

  long readBytes;
  private final EventLoop loop;
  private final LogStore store;
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();
  private int activeCount;

  ReplayLoad(EventLoop loop, LogStore store, List<StoredLog> logs, int concurrency) {
    this.loop = loop;
    this.store = store;
    for (StoredLog log : logs) {
      // One log is split into ranges, as a client's prefetching does.
      long endIndex = log.getState().commit().end();
      long rangeLength = logs.size() == 1 ? endIndex / concurrency + 1 : endIndex;
      for (long index = log.getState().trimIndex(); index < endIndex; index += rangeLength) {
        ranges.add(new Range(log, index, Math.min(endIndex, index + rangeLength)));
      }
    }
    for (activeCount = 0; activeCount < concurrency; activeCount++) {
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
          readBytes += records.getSizeBytes();
          if (records.count() > 0 && records.getEndIndex() < range.endIndex()) {
            ranges.add(new Range(range.log(), records.getEndIndex(), range.endIndex()));
          }
          loop.schedule(0, this::readNextRange);
        });
  }
}

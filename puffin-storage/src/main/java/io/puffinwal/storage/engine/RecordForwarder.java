package io.puffinwal.storage.engine;

import io.puffinwal.protocol.RecordBatch;
import java.util.ArrayDeque;

/**
 * Writes stored records again at the journal's end. Unlike a relocation this is journaled, so their
 * old files can be released without a checkpoint. Only space depends on it. Single use.
 */
final class RecordForwarder {
  /** Bounds what one group commit gains to about 1 MiB. */
  private static final int MAX_READ_COUNT = 16;

  private record Range(IndexedLog log, long startIndex, long endIndex) {}

  private final StoreContext context;
  private final ReadBatcher reads;
  private final Runnable onComplete;
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();
  private int pendingReadCount;

  RecordForwarder(StoreContext context, ReadBatcher reads, Runnable onComplete) {
    this.context = context;
    this.reads = reads;
    this.onComplete = onComplete;
  }

  void addRange(IndexedLog log, long startIndex, long endIndex) {
    Range last = ranges.peekLast();
    boolean isAdjacent = last != null && last.log().equals(log) && last.endIndex() == startIndex;
    ranges.add(
        new Range(log, isAdjacent ? ranges.removeLast().startIndex() : startIndex, endIndex));
  }

  /** Forwards the readable records of all ranges. */
  void forwardRanges() {
    if (ranges.isEmpty()) {
      onComplete.run();
      return;
    }
    pendingReadCount = Math.min(MAX_READ_COUNT, ranges.size());
    for (int count = pendingReadCount; count > 0; count--) {
      readRange(ranges.remove());
    }
  }

  private void readRange(Range range) {
    int rewriteCount = range.log().rewriteCount;
    reads.submitRead(
        new ReadBatcher.Request(
            range.log(),
            range.startIndex(),
            range.endIndex(),
            LogUpdater.MAX_CHUNK_BYTES,
            (records, _) -> {
              if (records.count() > 0
                  && !range.log().isRemoved()
                  && range.log().rewriteCount == rewriteCount) {
                writeRecords(range, records);
              }
              if (--pendingReadCount == 0) {
                context.journal().runWhenDurable(() -> context.executeStep(this::forwardRanges));
              }
            }));
  }

  private void writeRecords(Range range, RecordBatch records) {
    context.writer().writeRecords(range.log(), range.log().getState(), records);
    if (records.getEndIndex() < range.endIndex()) {
      ranges.push(new Range(range.log(), records.getEndIndex(), range.endIndex()));
    }
  }
}

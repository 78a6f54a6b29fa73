package io.puffinwal.storage.engine;

import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.storage.index.Extent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes stored records again at the journal's end. Unlike a relocation this is journaled, so their
 * old files can be released without a checkpoint. Only space depends on it. Single use.
 */
final class RecordForwarder {
  /** Bounds what one group commit gains. */
  private static final int MAX_ROUND_BYTES = 256 << 10;

  private record Range(IndexedLog log, long startIndex, long endIndex, long recordBytes) {}

  private final StoreContext context;
  private final ReadBatcher reads;
  private final Consumer<Boolean> onComplete;
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();
  private int pendingReadCount;
  private long recordBytes;
  private boolean hasWritten;

  /** {@code onComplete} receives true if any record was written. */
  RecordForwarder(StoreContext context, ReadBatcher reads, Consumer<Boolean> onComplete) {
    this.context = context;
    this.reads = reads;
    this.onComplete = onComplete;
  }

  void addExtent(IndexedLog log, Extent extent) {
    long startIndex = extent.firstIndex();
    long rangeBytes = extent.getRecordBytes();
    recordBytes += rangeBytes;
    Range last = ranges.peekLast();
    if (last != null && last.log().equals(log) && last.endIndex() == startIndex) {
      startIndex = ranges.removeLast().startIndex();
      rangeBytes += last.recordBytes();
    }
    ranges.add(new Range(log, startIndex, extent.endIndex(), rangeBytes));
  }

  /** Returns the estimated size of all added extents. */
  long getRecordBytes() {
    return recordBytes;
  }

  /** Forwards the readable records of all ranges. */
  void forwardRanges() {
    if (ranges.isEmpty()) {
      onComplete.accept(hasWritten);
      return;
    }
    List<Range> roundRanges = new ArrayList<>();
    for (long roundBytes = 0; roundBytes < MAX_ROUND_BYTES && !ranges.isEmpty(); ) {
      roundBytes += Math.min(ranges.element().recordBytes(), LogUpdater.MAX_CHUNK_BYTES);
      roundRanges.add(ranges.remove());
    }
    pendingReadCount = roundRanges.size();
    context.visitInSteps(roundRanges, this::readRange, () -> {});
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
    hasWritten = true;
    range.log().isTrimOverdue = true;
    context.writer().writeRecords(range.log(), range.log().getState(), records);
    if (records.getEndIndex() < range.endIndex()) {
      ranges.push(
          new Range(range.log(), records.getEndIndex(), range.endIndex(), range.recordBytes()));
    }
  }
}

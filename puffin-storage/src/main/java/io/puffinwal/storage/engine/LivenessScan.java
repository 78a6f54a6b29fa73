package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.StreamRanges;
import io.puffinwal.storage.stream.StreamId;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Measures the live bytes of archive files by reading the index nodes that span them. Records only
 * leave a closed file, so each result stays an upper bound.
 */
final class LivenessScan extends IndexSweep {
  private static final long TASK_COST_BYTES = 4 << 20;

  private final long[] fileNumbers;
  private final long[] liveBytes;
  private final int fileBytes;
  private final StreamRanges ranges;

  /** {@code fileNumbers} is ascending. */
  LivenessScan(StoreContext context, long[] fileNumbers) {
    super(context, context.table().listLogs());
    this.fileNumbers = fileNumbers;
    liveBytes = new long[fileNumbers.length];
    fileBytes = context.settings().fileBytes();
    ranges = StreamRanges.ofFiles(StreamId.ARCHIVE, fileNumbers, fileBytes);
  }

  /** Passes the bytes that emptying each file would move, by file number, to {@code onComplete}. */
  void startScan(Consumer<SortedMap<Long, Long>> onComplete) {
    startSweep(
        () -> {
          SortedMap<Long, Long> result = new TreeMap<>();
          for (int position = 0; position < fileNumbers.length; position++) {
            result.put(fileNumbers[position], liveBytes[position]);
          }
          onComplete.accept(result);
        });
  }

  @Override
  IndexWalk createWalk() {
    return new IndexWalk(
        ranges,
        IndexWalk.limitBudget(TASK_COST_BYTES, context.settings()),
        IndexWalk.Purpose.MEASURE);
  }

  @Override
  void processWalk(IndexWalk walk) {
    for (IndexSnapshot.Entry entry : walk.findChunks(context.reader())) {
      Extent chunk = entry.extent;
      for (long number = chunk.offset() / fileBytes;
          number * fileBytes < chunk.getEndOffset();
          number++) {
        int position = Arrays.binarySearch(fileNumbers, number);
        if (position >= 0) {
          liveBytes[position] += entry.estimateRecordBytes();
        }
      }
    }
  }
}

package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.index.StreamRanges;
import io.puffinwal.storage.stream.StreamId;
import java.util.ArrayList;
import java.util.List;

/**
 * The logs whose journal records are due for sorting. Filled on the event loop, one log at a time.
 */
final class SortCandidates {
  /** From this size on, a chunk's disk request costs little more than its bytes. */
  private static final int MIN_LARGE_CHUNK_BYTES = 32 << 10;

  private static final int MIN_CONTIGUOUS_BYTES = 512 << 10;

  /** Logs with a record that is about to leave the memory tier. */
  final List<IndexedLog> expiringLogs = new ArrayList<>();

  /** Logs with a record that has left it unsorted. */
  final List<IndexedLog> backlogLogs = new ArrayList<>();

  long backlogStartOffset = Long.MAX_VALUE;
  long backlogChunkCount;

  private final StreamRanges backlogRange;
  private final StreamRanges expiringRange;

  /** The backlog is [startOffset, cachedOffset), and [cachedOffset, expiryOffset) is expiring. */
  SortCandidates(long startOffset, long cachedOffset, long expiryOffset) {
    backlogRange = StreamRanges.ofRange(StreamId.JOURNAL, startOffset, cachedOffset);
    expiringRange = StreamRanges.ofRange(StreamId.JOURNAL, cachedOffset, expiryOffset);
  }

  void addLog(IndexedLog log) {
    boolean isExpiring = false;
    long backlogOffset = Long.MAX_VALUE;
    long chunkCount = 0;
    for (int position = 0; position < log.getExtentCount(); position++) {
      Extent extent = log.getExtent(position);
      if (backlogRange.overlaps(extent)) {
        backlogOffset = Math.min(backlogOffset, extent.getLowOffset());
        double share = (double) backlogRange.estimateRecordBytes(extent) / extent.getRecordBytes();
        chunkCount += Math.round(share * extent.estimateChunkCount());
      }
      isExpiring |= expiringRange.overlaps(extent);
    }
    if ((isExpiring || backlogOffset != Long.MAX_VALUE) && isScattered(log)) {
      if (isExpiring) {
        expiringLogs.add(log);
      }
      if (backlogOffset != Long.MAX_VALUE) {
        backlogLogs.add(log);
        backlogStartOffset = Math.min(backlogStartOffset, backlogOffset);
        backlogChunkCount += chunkCount;
      }
    }
  }

  /**
   * Returns false if the journal records of {@code log} are mostly contiguous already, or in large
   * chunks, as repair writes them.
   */
  private static boolean isScattered(IndexedLog log) {
    long recordBytes = 0;
    long chunkCount = 0;
    long lowOffset = Long.MAX_VALUE;
    long endOffset = 0;
    for (int position = 0; position < log.getExtentCount(); position++) {
      Extent extent = log.getExtent(position);
      if (extent.stream() == StreamId.JOURNAL) {
        recordBytes += extent.getRecordBytes();
        chunkCount += extent.estimateChunkCount();
        lowOffset = Math.min(lowOffset, extent.getLowOffset());
        endOffset = Math.max(endOffset, extent.getEndOffset());
      }
    }
    // A few contiguous records would keep a whole file.
    boolean isContiguous =
        recordBytes >= Math.max((endOffset - lowOffset) / 2, MIN_CONTIGUOUS_BYTES);
    return !isContiguous && recordBytes < chunkCount * MIN_LARGE_CHUNK_BYTES;
  }
}

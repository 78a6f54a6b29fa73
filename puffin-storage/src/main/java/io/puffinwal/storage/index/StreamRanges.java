package io.puffinwal.storage.index;

import io.puffinwal.storage.stream.StreamId;
import java.util.Arrays;

/** Ascending, disjoint byte ranges of one stream. Immutable. */
public final class StreamRanges {
  private final StreamId stream;
  private final long[] startOffsets;
  private final long rangeBytes;

  private StreamRanges(StreamId stream, long[] startOffsets, long rangeBytes) {
    this.stream = stream;
    this.startOffsets = startOffsets;
    this.rangeBytes = rangeBytes;
  }

  /** Returns [startOffset, endOffset), which is empty unless the end is above the start. */
  public static StreamRanges ofRange(StreamId stream, long startOffset, long endOffset) {
    return new StreamRanges(stream, new long[] {startOffset}, Math.max(0, endOffset - startOffset));
  }

  /** {@code fileNumbers} is ascending. */
  public static StreamRanges ofFiles(StreamId stream, long[] fileNumbers, int fileBytes) {
    return new StreamRanges(
        stream, Arrays.stream(fileNumbers).map(number -> number * fileBytes).toArray(), fileBytes);
  }

  /** Returns true if {@code extent} may depend on a byte of these ranges. */
  public boolean overlaps(Extent extent) {
    return extent.stream() == stream
        && countBytes(extent.getLowOffset(), extent.getEndOffset()) > 0;
  }

  /**
   * Returns the size of the records of {@code extent} in these ranges, if they are spread evenly.
   */
  public long estimateRecordBytes(Extent extent) {
    long lowOffset = extent.getLowOffset();
    double spanBytes = (double) (extent.getEndOffset() - lowOffset);
    return (long)
        (extent.getRecordBytes() * (countBytes(lowOffset, extent.getEndOffset()) / spanBytes));
  }

  /** Returns how many bytes of [startOffset, endOffset) are in these ranges. */
  public long countBytes(long startOffset, long endOffset) {
    return countBytesBelow(endOffset) - countBytesBelow(startOffset);
  }

  private long countBytesBelow(long offset) {
    int found = Arrays.binarySearch(startOffsets, offset);
    int index = found >= 0 ? found : -found - 2;
    return index < 0 ? 0 : index * rangeBytes + Math.min(rangeBytes, offset - startOffsets[index]);
  }
}

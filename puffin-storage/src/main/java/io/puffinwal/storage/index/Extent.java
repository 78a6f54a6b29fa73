package io.puffinwal.storage.index;

import io.puffinwal.storage.stream.StreamId;

/**
 * Locates the records [firstIndex, endIndex) of one log, all of which are stored. At level 0 the
 * stream range holds a chunk of consecutive records; above, an index node that lists extents of
 * lower levels in the same stream. The chunk or node may cover more records than the extent.
 *
 * @param detail at level 0, the number of the chunk's records that precede {@code firstIndex};
 *     above, the number of 4 KiB units between the lowest offset in the subtree and the node
 * @param meanRecordBytes mean encoded record size in the whole chunk or subtree, rounded up. For a
 *     clipped extent it is wrong until a measurement replaces it with that of the remaining
 *     records.
 */
public record Extent(
    long firstIndex,
    long endIndex,
    StreamId stream,
    long offset,
    int length,
    int level,
    long detail,
    int meanRecordBytes) {
  static final int MAX_LEVEL = 31;
  static final int MAX_LENGTH = (1 << 24) - 1;
  static final long MAX_DETAIL = (1L << 40) - 1;
  static final int UNIT_SHIFT = 12;

  /** Returns the extent of a whole chunk. */
  public static Extent ofChunk(
      long firstIndex, int recordCount, StreamId stream, long offset, int length) {
    int meanRecordBytes = computeMeanRecordBytes(length, recordCount);
    return new Extent(
        firstIndex, firstIndex + recordCount, stream, offset, length, 0, 0, meanRecordBytes);
  }

  /** Returns the {@link #meanRecordBytes} of a whole chunk. */
  public static int computeMeanRecordBytes(int length, int recordCount) {
    return (length - 1) / recordCount + 1;
  }

  public boolean isNode() {
    return level > 0;
  }

  /** Returns true if this is a chunk whose length is its records' size, up to rounding. */
  public boolean isWholeChunk() {
    return (level | detail) == 0
        && Long.compareUnsigned(getRecordBytes() - length, getRecordCount()) < 0;
  }

  public long getRecordCount() {
    return endIndex - firstIndex;
  }

  /** Returns an estimate of the records' encoded size. */
  public long getRecordBytes() {
    return getRecordCount() * meanRecordBytes;
  }

  /** Returns an offset in the first file that the extent depends on. */
  public long getLowOffset() {
    return isNode() ? ((offset >>> UNIT_SHIFT) - detail) << UNIT_SHIFT : offset;
  }

  /** Returns this node with a subtree that depends on no byte below {@code lowOffset}. */
  public Extent withLowOffset(long lowOffset) {
    long unitCount = Math.max(0, (offset >>> UNIT_SHIFT) - (lowOffset >>> UNIT_SHIFT));
    return new Extent(
        firstIndex, endIndex, stream, offset, length, level, unitCount, meanRecordBytes);
  }

  public Extent withMeanRecordBytes(int meanBytes) {
    return new Extent(firstIndex, endIndex, stream, offset, length, level, detail, meanBytes);
  }

  /** Returns the offset after the last byte that the extent depends on. */
  public long getEndOffset() {
    return offset + length;
  }

  /**
   * Assumes the usual fanouts: 8 in the archive, and 32 in the journal, where a log with a lower
   * one has about one record per chunk.
   */
  public long estimateChunkCount() {
    int fanoutShift = stream == StreamId.JOURNAL ? 5 : 3;
    return Math.min(getRecordCount(), 1L << Math.min(fanoutShift * level, Integer.SIZE));
  }

  /** Returns the part within [start, end), which must overlap this extent. */
  public Extent clipTo(long start, long end) {
    if (start <= firstIndex && end >= endIndex) {
      return this;
    }
    long newFirstIndex = Math.max(start, firstIndex);
    return new Extent(
        newFirstIndex,
        Math.min(end, endIndex),
        stream,
        offset,
        length,
        level,
        isNode() ? detail : detail + newFirstIndex - firstIndex,
        meanRecordBytes);
  }
}

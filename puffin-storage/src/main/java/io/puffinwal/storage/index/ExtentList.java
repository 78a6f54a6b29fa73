package io.puffinwal.storage.index;

import io.puffinwal.storage.stream.StreamId;
import java.util.Arrays;

/**
 * The root of one log's index: ascending, disjoint extents. Each takes four words of one array, so
 * that appending creates no long-lived object.
 *
 * <pre>
 * firstIndex:64 | offset:63 isArchive:1 | recordCount:32 length:24 level:8 | detail:40 mean:24
 * </pre>
 */
public class ExtentList {
  private static final int STRIDE = 4;
  private static final long[] NO_WORDS = {};
  private static final StreamId[] STREAM_BY_BIT = {StreamId.JOURNAL, StreamId.ARCHIVE};

  private long[] words = NO_WORDS;
  private int size;

  // The bounds of all extents, so that an append reads nothing from the array.
  private long firstIndex = Long.MAX_VALUE;
  private long endIndex;

  /** Runs before every access. A subclass that defers appends calls {@link #appendJournalChunk}. */
  protected void addPendingExtents() {}

  public final int getExtentCount() {
    addPendingExtents();
    return size;
  }

  /** Returns the sum of {@link Extent#getRecordBytes}. */
  public final long sumRecordBytes() {
    long sum = 0;
    for (int position = getExtentCount() - 1; position >= 0; position--) {
      sum += getRecordBytes(position);
    }
    return sum;
  }

  /** Returns the lowest {@link Extent#getLowOffset} in {@code stream}, or Long.MAX_VALUE. */
  public final long findLowOffset(StreamId stream) {
    long lowOffset = Long.MAX_VALUE;
    for (int position = getExtentCount() - 1; position >= 0; position--) {
      if (getStream(position) == stream) {
        lowOffset = Math.min(lowOffset, getLowOffset(position));
      }
    }
    return lowOffset;
  }

  /** Returns the first covered index, or Long.MAX_VALUE. */
  public final long getStoredStartIndex() {
    // Pending extents follow all others.
    if (size == 0) {
      addPendingExtents();
    }
    return firstIndex;
  }

  /** Returns the index after the last covered one, or 0. */
  public final long getStoredEndIndex() {
    addPendingExtents();
    return endIndex;
  }

  public final Extent getExtent(int position) {
    return new Extent(
        getFirstIndex(position),
        getEndIndex(position),
        getStream(position),
        getOffset(position),
        getLength(position),
        getLevel(position),
        getDetail(position),
        (int) words[position * STRIDE + 3] & Extent.MAX_LENGTH);
  }

  /** Returns the position of the first extent that ends after {@code index}, or the count. */
  public final int findPosition(long index) {
    addPendingExtents();
    int low = 0;
    int high = size;
    // Tailing reads ask for the last extent.
    if (size > 0 && index >= words[(size - 1) * STRIDE]) {
      return index < endIndex ? size - 1 : size;
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getEndIndex(middle) > index) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns true if one extent covers both {@code index - 1} and {@code index}. */
  public final boolean isInsideExtent(long index) {
    return index < getStoredEndIndex() && getFirstIndex(findPosition(index)) < index;
  }

  /** Returns the first index at or after {@code startIndex} that no extent covers. */
  public long findMissingIndex(long startIndex) {
    long index = startIndex;
    for (int position = findPosition(index);
        position < size && words[position * STRIDE] <= index;
        position++) {
      index = getEndIndex(position);
    }
    return index;
  }

  /** Returns the first covered index at or after {@code startIndex}, or Long.MAX_VALUE. */
  public long findStoredIndex(long startIndex) {
    int position = findPosition(startIndex);
    return position == size ? Long.MAX_VALUE : Math.max(startIndex, words[position * STRIDE]);
  }

  /** Adds {@code extent}, replacing what it overlaps. Returns the record bytes that it replaced. */
  public final long putExtent(Extent extent) {
    addPendingExtents();
    if (extent.firstIndex() >= endIndex) {
      prepareModification(size + 1);
      setExtent(size++, extent);
      firstIndex = Math.min(firstIndex, extent.firstIndex());
      endIndex = extent.endIndex();
      return 0;
    }
    long removedBytes = removeRange(extent.firstIndex(), extent.endIndex());
    int position = findPosition(extent.firstIndex());
    replaceExtents(position, position, extent);
    return removedBytes;
  }

  /** Adds a journal chunk that follows all extents, without creating an {@link Extent}. */
  public final void appendJournalChunk(
      long chunkFirstIndex, int recordCount, long offset, int length) {
    prepareModification(size + 1);
    int base = size++ * STRIDE;
    words[base] = chunkFirstIndex;
    words[base + 1] = offset << 1;
    words[base + 2] = (long) recordCount << 32 | (long) length << 8;
    words[base + 3] = Extent.computeMeanRecordBytes(length, recordCount);
    firstIndex = Math.min(firstIndex, chunkFirstIndex);
    endIndex = chunkFirstIndex + recordCount;
  }

  /** Removes the records [start, end) and returns their record bytes. */
  public final long removeRange(long start, long end) {
    addPendingExtents();
    return end <= firstIndex || start >= endIndex ? 0 : removeOverlap(start, end);
  }

  private long removeOverlap(long start, long end) {
    int from = findPosition(start);
    int to = from;
    long removedBytes = 0;
    while (to < size && words[to * STRIDE] < end) {
      removedBytes += getExtent(to++).clipTo(start, end).getRecordBytes();
    }
    if (to > from) {
      Extent first = getExtent(from);
      Extent last = getExtent(to - 1);
      Extent[] remainders = new Extent[2];
      int count = 0;
      if (first.firstIndex() < start) {
        remainders[count++] = first.clipTo(0, start);
      }
      if (last.endIndex() > end) {
        remainders[count++] = last.clipTo(end, Long.MAX_VALUE);
      }
      replaceExtents(from, to, Arrays.copyOf(remainders, count));
    }
    return removedBytes;
  }

  /** Frees unused capacity. */
  public final void trimCapacity() {
    if (words.length > size * STRIDE) {

      words = size == 0 ? NO_WORDS : Arrays.copyOf(words, size * STRIDE);
    }
  }

  /** Replaces the positions [from, to); the result must be ascending and disjoint. */
  public final void replaceExtents(int from, int to, Extent... extents) {
    int newTo = from + extents.length;
    prepareModification(size + newTo - to);
    System.arraycopy(words, to * STRIDE, words, newTo * STRIDE, (size - to) * STRIDE);
    size += newTo - to;
    for (int index = 0; index < extents.length; index++) {
      setExtent(from + index, extents[index]);
    }
    firstIndex = size == 0 ? Long.MAX_VALUE : words[0];
    endIndex = size == 0 ? 0 : getEndIndex(size - 1);
  }

  /** Has no branch, so a store's first archive extent does not deoptimize the live path's folds. */
  static int getArchiveBit(Extent extent) {
    return Math.abs(extent.stream().compareTo(StreamId.JOURNAL));
  }

  /** Omits pending extents, and for the same reason does not depend on the subclass. */
  final int getAddedExtentCount() {
    return size;
  }

  // These read one field without creating an Extent.

  final long getFirstIndex(int position) {
    return words[position * STRIDE];
  }

  final long getOffset(int position) {
    return words[position * STRIDE + 1] >>> 1;
  }

  final long getLowOffset(int position) {
    return getLevel(position) == 0 ? getOffset(position) : getExtent(position).getLowOffset();
  }

  final StreamId getStream(int position) {
    return STREAM_BY_BIT[(int) words[position * STRIDE + 1] & 1];
  }

  final int getLevel(int position) {
    return (int) words[position * STRIDE + 2] & 0xff;
  }

  final int getLength(int position) {
    return (int) (words[position * STRIDE + 2] >>> 8) & Extent.MAX_LENGTH;
  }

  final long getDetail(int position) {
    return words[position * STRIDE + 3] >>> 24;
  }

  final long getRecordBytes(int position) {
    int base = position * STRIDE;
    return (words[base + 2] >>> 32) * (words[base + 3] & Extent.MAX_LENGTH);
  }

  final long getEndIndex(int position) {
    return words[position * STRIDE] + (words[position * STRIDE + 2] >>> 32);
  }

  /** Precedes every change of the extents. */
  private void prepareModification(int extentCount) {

    if (extentCount * STRIDE > words.length) {
      // Most roots stay small, and their unused capacity would be a third of the index.
      int spareCount = extentCount <= 16 ? -extentCount & 3 : extentCount / 2;
      words = Arrays.copyOf(words, (extentCount + spareCount) * STRIDE);
    }
  }

  private void setExtent(int position, Extent extent) {
    int base = position * STRIDE;
    words[base] = extent.firstIndex();
    words[base + 1] = extent.offset() << 1 | getArchiveBit(extent);
    words[base + 2] = extent.getRecordCount() << 32 | (long) extent.length() << 8 | extent.level();
    words[base + 3] = extent.detail() << 24 | extent.meanRecordBytes();
  }
}

package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.Extent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The root extents whose mean record size may be wrong because they were clipped, for {@link
 * SizeCorrector}. A log has at most one entry for its first extent, and one for all others.
 *
 * <p>An extent's estimated size bounds its error, so each KiB of it passes one earlier entry, up to
 * a limit that prevents starvation.
 */
final class ClippedExtentQueue {
  private static final long MAX_PASSED_COUNT = 1 << 16;

  private record Entry(IndexedLog log, boolean isFirstExtent, long rank) {}

  /** Clipped extents of one log. */
  record Extents(IndexedLog log, List<Extent> extents) {}

  private final PriorityQueue<Entry> entries =
      new PriorityQueue<>(Comparator.comparingLong(Entry::rank));
  private long addedCount;

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Adds the extent that is the first of {@code log} when the entry is taken. */
  void addFirstExtent(IndexedLog log) {
    if (!log.isFirstExtentClipped && log.getExtentCount() > 0) {
      log.isFirstExtentClipped = true;
      addEntry(log, true, log.getExtent(0).getRecordBytes());
    }
  }

  /** Adds the extents that hold a record of [startIndex, endIndex) when the entry is taken. */
  void addRange(IndexedLog log, long startIndex, long endIndex, long estimatedBytes) {
    if (log.clippedEndIndex == 0) {
      log.clippedStartIndex = startIndex;
      addEntry(log, false, estimatedBytes);
    }
    log.clippedStartIndex = Math.min(log.clippedStartIndex, startIndex);
    log.clippedEndIndex = Math.max(log.clippedEndIndex, endIndex);
  }

  /** Adds the extent that a change at {@code index} is about to split, if there is one. */
  void addSplitExtent(IndexedLog log, long index) {
    if (log.isInsideExtent(index)) {
      addRange(log, index - 1, index + 1, log.getExtent(log.findPosition(index)).getRecordBytes());
    }
  }

  private void addEntry(IndexedLog log, boolean isFirstExtent, long estimatedBytes) {
    long rank = addedCount++ - Math.min(estimatedBytes >> 10, MAX_PASSED_COUNT);
    entries.add(new Entry(log, isFirstExtent, rank));
  }

  /** Drops the entries of removed logs once they could be the majority. */
  void handleRemoval(int logCount) {
    if (entries.size() > 4 * logCount) {
      entries.removeIf(entry -> entry.log().isRemoved());
    }
  }

  /** Removes the next entry. Its extents may be none. */
  Extents takeExtents() {
    Entry entry = entries.remove();
    IndexedLog log = entry.log();
    int from = 0;
    int to = 1;
    if (entry.isFirstExtent()) {
      log.isFirstExtentClipped = false;
    } else {
      from = log.findPosition(log.clippedStartIndex);
      to = log.findPosition(log.clippedEndIndex - 1) + 1;
      log.clippedEndIndex = 0;
    }
    List<Extent> extents = new ArrayList<>();
    for (int position = from; position < Math.min(to, log.getExtentCount()); position++) {
      if (!log.getExtent(position).isWholeChunk()) {
        extents.add(log.getExtent(position));
      }
    }
    return new Extents(log, extents);
  }
}

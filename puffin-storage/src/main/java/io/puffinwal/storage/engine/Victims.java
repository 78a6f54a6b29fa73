package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.StreamId;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * The files that one compaction pass empties.
 *
 * @param fileNumbers ascending
 * @param liveBytes an estimate of what the pass moves
 * @param garbageBytes an estimate of what it gains
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Victims(StreamId stream, long[] fileNumbers, long liveBytes, long garbageBytes) {
  static final Victims NONE = new Victims(StreamId.JOURNAL, new long[0], 0, 0);

  /** No pass moves more than 15 bytes per byte that it gains. */
  static final double MIN_GARBAGE_SHARE = 1.0 / 16;

  /** Emptying a file with this share costs almost nothing. See journal/disk-footprint.md. */
  static final double SPARSE_GARBAGE_SHARE = 31.0 / 32;

  /**
   * Selects the emptiest archive files until they have {@code targetBytes} of garbage, and all
   * sparse ones, as far as they have at most {@code maxLiveBytes} of records.
   */
  static Victims selectArchiveFiles(
      SortedMap<Long, Long> liveBytesByFile, int fileBytes, long targetBytes, long maxLiveBytes) {
    LongSortedSet fileNumbers = new LongAVLTreeSet();
    long liveBytes = 0;
    long garbageBytes = 0;
    for (var file :
        liveBytesByFile.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
      double minShare = garbageBytes < targetBytes ? MIN_GARBAGE_SHARE : SPARSE_GARBAGE_SHARE;
      long fileGarbageBytes = fileBytes - file.getValue();
      if (fileGarbageBytes < minShare * fileBytes || liveBytes + file.getValue() > maxLiveBytes) {
        break;
      }
      fileNumbers.add(file.getKey().longValue());
      liveBytes += file.getValue();
      garbageBytes += fileGarbageBytes;
    }
    return new Victims(StreamId.ARCHIVE, fileNumbers.toLongArray(), liveBytes, garbageBytes);
  }

  boolean isEmpty() {
    return fileNumbers.length == 0;
  }

  boolean containsFile(StreamId otherStream, long fileNumber) {
    return otherStream == stream && Arrays.binarySearch(fileNumbers, fileNumber) >= 0;
  }

  /** Removes the files that any of {@code extents} may depend on. */
  Victims excludeExtents(List<Extent> extents, int fileBytes) {
    LongSortedSet remaining = new LongAVLTreeSet(fileNumbers);
    for (Extent extent : extents) {
      remaining
          .subSet(extent.getLowOffset() / fileBytes, Math.ceilDiv(extent.getEndOffset(), fileBytes))
          .clear();
    }
    return new Victims(stream, remaining.toLongArray(), liveBytes, garbageBytes);
  }
}

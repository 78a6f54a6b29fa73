package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.DataStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** How a checkpoint's snapshots use the closed files of one stream: a mark phase, then a sweep. */
final class StreamUsage {
  private final DataStream stream;
  private final int fileBytes;
  private final int fileShift;

  /** Ascending. The other arrays and sets are indexed by position in this one. */
  private final long[] fileNumbers;

  private final BitSet referencedFiles = new BitSet();

  /** The files that an unreadable extent may depend on, which no pass can empty. */
  private final BitSet pinnedFiles = new BitSet();

  /**
   * The size of the extents by their first and by their last file; they bound a range's live bytes.
   */
  private final long[] startingBytes;

  private final long[] endingBytes;

  /**
   * The differences between the live bytes, and the chunk counts, of consecutive files, if each
   * extent is spread evenly over its files.
   */
  private final double[] spreadByteDeltas;

  private final double[] spreadChunkDeltas;
  private final long firstOpenFileNumber;
  private long liveBytes;
  private double closedLiveBytes;

  /** Files that end at or below {@code startOffset} are closed; all others are retained. */
  StreamUsage(DataStream stream, int fileBytes, long startOffset) {
    this.stream = stream;
    this.fileBytes = fileBytes;
    fileShift = Integer.numberOfTrailingZeros(fileBytes);
    fileNumbers = stream.listFilesBelow(startOffset);
    firstOpenFileNumber = startOffset >>> fileShift;
    startingBytes = new long[fileNumbers.length];
    endingBytes = new long[fileNumbers.length];
    spreadByteDeltas = new double[fileNumbers.length + 1];
    spreadChunkDeltas = new double[fileNumbers.length + 1];
  }

  long getLiveBytes() {
    return liveBytes;
  }

  /** Marks every file from the extent's lowest offset to its own end. */
  void addExtent(Extent extent) {
    liveBytes += extent.getRecordBytes();
    long firstFileNumber = extent.getLowOffset() >>> fileShift;
    long endFileNumber = ((extent.getEndOffset() - 1) >>> fileShift) + 1;
    int from = findPosition(firstFileNumber);
    int to = findPosition(endFileNumber);
    if (from < to) {
      referencedFiles.set(from, to);
      startingBytes[from] += extent.getRecordBytes();
      endingBytes[to - 1] += extent.getRecordBytes();
      double fileCount = (double) (to - from + Math.max(0, endFileNumber - firstOpenFileNumber));
      double spreadBytes = extent.getRecordBytes() / fileCount;
      double spreadChunks = extent.estimateChunkCount() / fileCount;
      spreadByteDeltas[from] += spreadBytes;
      spreadByteDeltas[to] -= spreadBytes;
      spreadChunkDeltas[from] += spreadChunks;
      spreadChunkDeltas[to] -= spreadChunks;
      closedLiveBytes += spreadBytes * (to - from);
    }
  }

  void addUnreadableExtent(Extent extent) {
    pinnedFiles.set(
        findPosition(extent.getLowOffset() >>> fileShift),
        findPosition(Math.ceilDiv(extent.getEndOffset(), fileBytes)));
  }

  /** Returns the position of the first closed file at or after {@code fileNumber}. */
  private int findPosition(long fileNumber) {
    int count = fileNumbers.length;
    if (count == 0 || fileNumber > fileNumbers[count - 1]) {
      return count;
    }
    // The newest files, which most extents are in, usually have consecutive numbers.
    int position = (int) Math.max(0, count - 1 - (fileNumbers[count - 1] - fileNumber));
    if (fileNumbers[position] != fileNumber) {
      position = Arrays.binarySearch(fileNumbers, fileNumber);
    }
    return position >= 0 ? position : -position - 1;
  }

  void releaseUnreferencedFiles() {
    for (int position = 0; position < fileNumbers.length; position++) {
      if (!stream.hasFile(fileNumbers[position])) {
        // It was released during the checkpoint.
        referencedFiles.clear(position);
      } else if (!referencedFiles.get(position)) {
        stream.releaseFile(fileNumbers[position]);
      }
    }
  }

  /** Returns an estimate of the dead bytes in the referenced files. */
  long getGarbageBytes() {
    return Math.max(0, (long) referencedFiles.cardinality() * fileBytes - (long) closedLiveBytes);
  }

  /** Returns the numbers of the referenced files that a pass can empty, in ascending order. */
  long[] listMovableFiles() {
    return listMovableFiles(0, fileNumbers.length);
  }

  private long[] listMovableFiles(int from, int to) {
    return IntStream.range(from, to)
        .filter(position -> referencedFiles.get(position) && !pinnedFiles.get(position))
        .mapToLong(position -> fileNumbers[position])
        .toArray();
  }

  long estimateChunkCount(Victims victims) {
    double[] chunkCounts = sumDeltas(spreadChunkDeltas);
    return (long)
        Arrays.stream(victims.fileNumbers())
            .mapToDouble(number -> chunkCounts[findPosition(number)])
            .sum();
  }

  /**
   * Finds the consecutive files whose garbage most exceeds {@code minGarbageShare}. Returns as many
   * of them as have {@code targetBytes} of garbage and certainly at most {@code maxLiveBytes} of
   * records.
   */
  Victims selectRange(double minGarbageShare, long targetBytes, long maxLiveBytes) {
    double[] fileLiveBytes = sumDeltas(spreadByteDeltas);
    int bestFrom = 0;
    int bestTo = 0;
    double bestMarginBytes = 0;
    double marginBytes = 0;
    int from = 0;
    for (int position : referencedFiles.stream().toArray()) {
      marginBytes += (1 - minGarbageShare) * fileBytes - fileLiveBytes[position];
      if (marginBytes <= 0 || pinnedFiles.get(position)) {
        marginBytes = 0;
        from = position + 1;
      } else if (marginBytes > bestMarginBytes) {
        bestMarginBytes = marginBytes;
        bestFrom = from;
        bestTo = position + 1;
      }
    }
    return limitRange(bestFrom, bestTo, fileLiveBytes, targetBytes, maxLiveBytes);
  }

  private Victims limitRange(
      int from, int maxTo, double[] fileLiveBytes, long targetBytes, long maxLiveBytes) {
    long overlappingBytes =
        Arrays.stream(startingBytes, 0, from).sum() - Arrays.stream(endingBytes, 0, from).sum();
    long rangeBytes = 0;
    long rangeLiveBytes = 0;
    int to = from;
    for (; to < maxTo && rangeBytes - rangeLiveBytes < targetBytes; to++) {
      overlappingBytes += startingBytes[to];
      if (referencedFiles.get(to)) {
        if (Math.min(rangeBytes + fileBytes, overlappingBytes) > maxLiveBytes) {
          break;
        }
        rangeBytes += fileBytes;
        rangeLiveBytes += Math.min(fileBytes, Math.round(fileLiveBytes[to]));
      }
    }
    return new Victims(
        stream.getId(), listMovableFiles(from, to), rangeLiveBytes, rangeBytes - rangeLiveBytes);
  }

  private static double[] sumDeltas(double[] deltas) {
    double[] sums = deltas.clone();
    for (int position = 1; position < sums.length; position++) {
      sums[position] += sums[position - 1];
    }
    return sums;
  }
}

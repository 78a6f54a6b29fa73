package io.puffinwal.storage.engine;

import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.DataStream;
import java.util.Arrays;
import java.util.BitSet;

/** The files of one stream that a checkpoint depends on: a mark phase, then a sweep. */
final class StreamUsage {
  private final DataStream stream;
  private final int fileBytes;
  private final int fileShift;
  private final long startOffset;
  private final long firstFileNumber;
  private final BitSet referencedFiles = new BitSet();
  private long liveBytes;

  /** Files that end after {@code startOffset} are retained whether referenced or not. */
  StreamUsage(DataStream stream, int fileBytes, long startOffset) {
    this.stream = stream;
    this.fileBytes = fileBytes;
    this.startOffset = startOffset;
    fileShift = Integer.numberOfTrailingZeros(fileBytes);
    // Files from the durable offset on may not exist yet.
    long durableOffset = stream.getDurableOffset();
    firstFileNumber =
        Arrays.stream(stream.listFilesBelow(durableOffset))
            .min()
            .orElse(durableOffset >>> fileShift);
  }

  DataStream getStream() {
    return stream;
  }

  long getLiveBytes() {
    return liveBytes;
  }

  /** Marks every file from the extent's lowest offset to its own end. */
  void addExtent(Extent extent) {
    liveBytes += extent.getRecordBytes();
    long first = Math.max(extent.getLowOffset() >>> fileShift, firstFileNumber);
    long last = Math.min(extent.offset() + extent.length() - 1, startOffset) >>> fileShift;
    if (first <= last) {
      referencedFiles.set((int) (first - firstFileNumber), (int) (last - firstFileNumber) + 1);
    }
  }

  void releaseUnreferencedFiles() {
    stream.releaseFilesBelow(
        startOffset, fileNumber -> referencedFiles.get((int) (fileNumber - firstFileNumber)));
  }

  /** Returns the files that precede the checkpoint; compaction may empty them. */
  long[] listClosedFiles() {
    return stream.listFilesBelow(startOffset);
  }

  /** Returns a lower bound of the dead bytes in those files. */
  long getGarbageBytes() {
    return Math.max(0, (long) listClosedFiles().length * fileBytes - liveBytes);
  }
}

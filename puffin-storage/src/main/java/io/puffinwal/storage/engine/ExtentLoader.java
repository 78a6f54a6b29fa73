package io.puffinwal.storage.engine;

import io.puffinwal.storage.disk.Disk.Read;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Fetches the unverified bytes of extents from the cache or the disk. */
final class ExtentLoader {

  private final Streams streams;
  private final BufferPool buffers;
  private final boolean isCacheAllowed;
  private final RetryingReader reader;

  private long diskReadCount;

  ExtentLoader(Streams streams, BufferPool buffers, boolean isCacheAllowed, RetryingReader reader) {
    this.streams = streams;
    this.buffers = buffers;
    this.isCacheAllowed = isCacheAllowed;
    this.reader = reader;
  }

  long getDiskReadCount() {
    return diskReadCount;
  }

  /** Returns a value that changes if the bytes of {@code log} may have changed during a load. */
  long getVersion(IndexedLog log) {
    return log.removalCount + streams.pool().getReleaseCount();
  }

  /** Loads {@code extents}. {@code callback} runs during this call if all are cached. */
  void loadExtents(List<Extent> extents, Consumer<LoadedExtents> callback) {
    int totalLength = 0;
    for (Extent extent : extents) {
      totalLength += extent.length();
    }
    byte[] content = buffers.acquireBuffer(totalLength);
    List<Read> reads = new ArrayList<>();
    int contentOffset = 0;
    for (Extent extent : extents) {

      streams
          .getStream(extent.stream())
          .addReads(
              extent.offset(), extent.length(), content, contentOffset, isCacheAllowed, reads);
      contentOffset += extent.length();
    }
    if (reads.isEmpty()) {
      callback.accept(new LoadedExtents(content, List.of()));
      return;
    }
    diskReadCount += reads.size();
    reader.readRanges(reads, failures -> callback.accept(new LoadedExtents(content, failures)));
  }

  void releaseContent(byte[] content) {
    buffers.releaseBuffer(content);
  }
}

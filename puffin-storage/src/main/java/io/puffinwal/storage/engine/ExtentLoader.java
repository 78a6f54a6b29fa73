package io.puffinwal.storage.engine;

import io.puffinwal.storage.disk.Disk.Read;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.StreamId;
import io.puffinwal.storage.stream.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches the unverified bytes of extents from the cache or the disk. */
final class ExtentLoader {
  private final Streams streams;
  private final BufferPool buffers;
  private final boolean isCacheAllowed;
  private final BiConsumer<List<Read>, Runnable> readFromDisk;

  /** Kept between passes, because allocating them for each one makes the heap grow. */
  private final List<byte[]> readAheadPages = new ArrayList<>();

  private @Nullable ReadAheadBuffer readAhead;
  private long diskReadCount;

  ExtentLoader(
      Streams streams,
      BufferPool buffers,
      boolean isCacheAllowed,
      BiConsumer<List<Read>, Runnable> readFromDisk) {
    this.streams = streams;
    this.buffers = buffers;
    this.isCacheAllowed = isCacheAllowed;
    this.readFromDisk = readFromDisk;
  }

  /** Returns a new, empty buffer that this loader consults until {@link #stopReadAhead}. */
  ReadAheadBuffer startReadAhead(StreamId stream) {
    readAhead = new ReadAheadBuffer(streams.getStream(stream), readFromDisk, readAheadPages);
    return readAhead;
  }

  void stopReadAhead() {
    readAhead = null;
  }

  long getDiskReadCount() {
    return diskReadCount;
  }

  /** Returns a value that changes if the bytes of {@code log} may have changed during a load. */
  long getVersion(IndexedLog log) {
    return log.removalCount + streams.pool().getReleaseCount();
  }

  /**
   * Passes the concatenated chunks or nodes to {@code callback}, during this call if all are
   * cached. Unreadable bytes are zero. The array may be longer, and the receiver should pass it to
   * {@link #releaseContent} when it no longer needs it.
   */
  void loadExtents(List<Extent> extents, Consumer<byte[]> callback) {
    int totalLength = 0;
    for (Extent extent : extents) {
      totalLength += extent.length();
    }
    byte[] content = buffers.acquireBuffer(totalLength);
    List<Read> reads = new ArrayList<>();
    int contentOffset = 0;
    for (Extent extent : extents) {
      if (readAhead == null || !readAhead.copyExtent(extent, content, contentOffset)) {
        streams
            .getStream(extent.stream())
            .addReads(
                extent.offset(), extent.length(), content, contentOffset, isCacheAllowed, reads);
      }
      contentOffset += extent.length();
    }
    if (reads.isEmpty()) {
      callback.accept(content);
    } else {
      diskReadCount += reads.size();
      readFromDisk.accept(reads, () -> callback.accept(content));
    }
  }

  void releaseContent(byte[] content) {
    buffers.releaseBuffer(content);
  }
}

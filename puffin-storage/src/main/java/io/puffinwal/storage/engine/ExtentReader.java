package io.puffinwal.storage.engine;

import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.PageBuffer;
import io.puffinwal.storage.stream.StreamId;
import io.puffinwal.storage.stream.Streams;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the unverified bytes of extents from memory or, blocking, from the disk. Thread-safe.
 *
 * @param isCacheAllowed false to read every durable byte from the disk
 * @param readAhead a copy of a journal range, which is consulted first
 */
record ExtentReader(
    Disk disk,
    Streams streams,
    BufferPool buffers,
    boolean isCacheAllowed,
    @Nullable PageBuffer readAhead) {

  ExtentReader(Disk disk, Streams streams, long heapBytes) {
    this(disk, streams, new BufferPool(heapBytes), true, null);
  }

  ExtentReader withoutCache() {
    return new ExtentReader(disk, streams, buffers, false, null);
  }

  /** Returns the journal offset from which a load needs no disk request. */
  long getCachedOffset() {
    return isCacheAllowed
        ? streams.journal().getCachedOffset()
        : streams.journal().getDurableOffset();
  }

  ExtentReader withReadAhead(PageBuffer buffer) {
    return new ExtentReader(disk, streams, buffers, isCacheAllowed, buffer);
  }

  /** The caller should pass the result's content to {@link #releaseContent}. */
  LoadedExtents loadExtents(List<Extent> extents) {
    int totalLength = 0;
    for (Extent extent : extents) {
      totalLength += extent.length();
    }
    byte[] content = buffers.acquireBuffer(totalLength);
    List<Disk.Read> reads = new ArrayList<>();
    int contentOffset = 0;
    for (Extent extent : extents) {
      if (readAhead == null
          || extent.stream() != StreamId.JOURNAL
          || !readAhead.tryCopyBytes(extent.offset(), extent.length(), content, contentOffset)) {
        streams
            .getStream(extent.stream())
            .addReads(
                extent.offset(), extent.length(), content, contentOffset, isCacheAllowed, reads);
      }
      contentOffset += extent.length();
    }
    return new LoadedExtents(content, RetryingReader.readRanges(disk, reads));
  }

  void releaseContent(byte[] content) {
    buffers.releaseBuffer(content);
  }
}

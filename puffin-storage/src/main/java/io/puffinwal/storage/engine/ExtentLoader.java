package io.puffinwal.storage.engine;

import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.disk.Disk.Read;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.StreamId;
import io.puffinwal.storage.stream.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches the unverified bytes of extents from the cache or the disk. */
final class ExtentLoader {
  /**
   * Concatenated chunks or nodes. Bytes of a missing or truncated file are zero.
   *
   * @param content may be longer; the receiver should pass it to {@link #releaseContent}
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Result(byte[] content, List<Disk.ReadFailure> failures) {
    /** Returns the error that makes the content of {@code extent}, at {@code offset}, unknown. */
    Disk.@Nullable ReadFailure findFailure(int offset, Extent extent) {
      for (Disk.ReadFailure failure : failures) {
        int failedOffset = failure.read().destinationOffset();
        if (failedOffset >= offset && failedOffset < offset + extent.length()) {
          return failure;
        }
      }
      return null;
    }
  }

  private final Streams streams;
  private final BufferPool buffers;
  private final boolean isCacheAllowed;
  private final RetryingReader reader;

  /** Kept between passes, because allocating them for each one makes the heap grow. */
  private final List<byte[]> readAheadPages = new ArrayList<>();

  private @Nullable ReadAheadBuffer readAhead;
  private long diskReadCount;

  ExtentLoader(Streams streams, BufferPool buffers, boolean isCacheAllowed, RetryingReader reader) {
    this.streams = streams;
    this.buffers = buffers;
    this.isCacheAllowed = isCacheAllowed;
    this.reader = reader;
  }

  /** Returns a new, empty buffer that this loader consults until {@link #stopReadAhead}. */
  ReadAheadBuffer startReadAhead(StreamId stream) {
    readAhead = new ReadAheadBuffer(streams.getStream(stream), reader, readAheadPages);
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

  /** Loads {@code extents}. {@code callback} runs during this call if all are cached. */
  void loadExtents(List<Extent> extents, Consumer<Result> callback) {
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
      callback.accept(new Result(content, List.of()));
      return;
    }
    diskReadCount += reads.size();
    long releaseCount = streams.pool().getReleaseCount();
    reader.readRanges(
        reads,
        failures -> {
          // A read also fails if its file has just been released.
          if (releaseCount == streams.pool().getReleaseCount()) {
            failures.forEach(failure -> streams.pool().markDefective(failure.read().fileName()));
          }
          callback.accept(new Result(content, failures));
        });
  }

  void releaseContent(byte[] content) {
    buffers.releaseBuffer(content);
  }
}

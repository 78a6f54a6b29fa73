package io.puffinwal.storage.engine;

import io.puffinwal.storage.disk.Disk.Read;
import io.puffinwal.storage.disk.RetryingReader;
import io.puffinwal.storage.index.Extent;
import io.puffinwal.storage.stream.DataStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An unverified copy of a durable range of one stream, loaded with large sequential requests. It
 * ends before the first request that fails. Not thread-safe.
 */
final class ReadAheadBuffer {
  private static final int PAGE_BYTES = 128 << 10;

  /** Bounds the bytes in the device queue, which a group commit may have to wait behind. */
  private static final int REQUEST_PAGE_COUNT = 16;

  private final DataStream stream;
  private final RetryingReader reader;
  private final List<byte[]> pages;
  private long startOffset;
  private long endOffset;

  /** Overwrites the arrays in {@code pages}, and adds more as needed. */
  ReadAheadBuffer(DataStream stream, RetryingReader reader, List<byte[]> pages) {
    this.pages = pages;
    this.stream = stream;
    this.reader = reader;
  }

  /** Replaces the content with the stream range [newStartOffset, newEndOffset). */
  void loadRange(long newStartOffset, long newEndOffset, Runnable onLoaded) {
    startOffset = newStartOffset;
    endOffset = newStartOffset;
    loadNextPages(newEndOffset, onLoaded);
  }

  private void loadNextPages(long targetOffset, Runnable onLoaded) {
    if (endOffset == targetOffset) {
      onLoaded.run();
      return;
    }
    List<Read> reads = new ArrayList<>();
    long requestEndOffset = Math.min(targetOffset, endOffset + REQUEST_PAGE_COUNT * PAGE_BYTES);
    for (long offset = endOffset; offset < requestEndOffset; offset += PAGE_BYTES) {
      int length = (int) Math.min(PAGE_BYTES, requestEndOffset - offset);
      byte[] page = prepareEmptyPage((int) ((offset - startOffset) / PAGE_BYTES));
      stream.addReads(offset, length, page, 0, true, reads);
    }
    reader.readRanges(
        reads,
        failures -> {
          if (failures.isEmpty()) {
            endOffset = requestEndOffset;
            loadNextPages(targetOffset, onLoaded);
          } else {
            onLoaded.run();
          }
        });
  }

  private byte[] prepareEmptyPage(int pageIndex) {
    if (pageIndex == pages.size()) {
      pages.add(new byte[PAGE_BYTES]);
    } else {
      Arrays.fill(pages.get(pageIndex), (byte) 0);
    }
    return pages.get(pageIndex);
  }

  /** Returns false, and copies nothing, unless the buffer holds all of {@code extent}. */
  boolean copyExtent(Extent extent, byte[] destination, int destinationOffset) {
    if (extent.stream() != stream.getId()
        || extent.offset() < startOffset
        || extent.offset() + extent.length() > endOffset) {
      return false;
    }
    for (int copiedBytes = 0; copiedBytes < extent.length(); ) {
      int offset = (int) (extent.offset() - startOffset) + copiedBytes;
      int length = Math.min(extent.length() - copiedBytes, PAGE_BYTES - offset % PAGE_BYTES);
      byte[] page = pages.get(offset / PAGE_BYTES);
      System.arraycopy(
          page, offset % PAGE_BYTES, destination, destinationOffset + copiedBytes, length);
      copiedBytes += length;
    }
    return true;
  }
}

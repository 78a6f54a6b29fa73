package io.puffinwal.storage.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.storage.stream.PagePool.Page;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A range of a stream, [startOffset, endOffset), in aligned pages. For the journal it is both the
 * write buffer and the read cache. Only appending adds to it, so reads never evict anything.
 *
 * <p>One thread at a time appends. Any thread may call {@link #tryCopyBytes} for a range whose
 * append happened before the call. It takes no lock: the start offset passes a page before that
 * page is reused, and a reader checks the start offset again after copying.
 */
public final class PageBuffer {
  /** Below this size the buffer grows even if it has to allocate. */
  private static final long MIN_RETAINED_BYTES = 32 << 20;

  private final PagePool pool;
  private final int pageBytes;
  private final int pageShift;

  /** A ring that is indexed by page number. Its length is a power of two. */
  @SuppressWarnings("VolatileArray") // Only a replacement of the ring must be published.
  private volatile Page[] pages;

  private volatile long startOffset;
  private volatile long durableOffset;
  private long retainedBytes;
  private long growthLimitBytes = Long.MAX_VALUE;
  private ByteBuf lastPage = Unpooled.EMPTY_BUFFER;
  private long lastPageEndOffset;
  private long endOffset;

  /**
   * Creates an empty buffer at {@code offset} that keeps at least its last {@code retainedBytes}.
   */
  public PageBuffer(PagePool pool, long retainedBytes, long offset) {
    this.pool = pool;
    this.retainedBytes = retainedBytes;
    pageBytes = pool.getPageBytes();
    pageShift = Integer.numberOfTrailingZeros(pageBytes);
    pages = new Page[Math.toIntExact(2 * Long.highestOneBit(retainedBytes / pageBytes + 2))];
    lastPageEndOffset = offset;
    startOffset = offset;
    endOffset = offset;
    durableOffset = offset;
  }

  long getStartOffset() {
    return startOffset;
  }

  public long getEndOffset() {
    return endOffset;
  }

  long getDurableOffset() {
    return durableOffset;
  }

  /** Allows the pages below {@code offset} to be reused. */
  void setDurableOffset(long offset) {
    durableOffset = offset;
  }

  /** Evicts at once if the buffer holds more. */
  void setRetainedBytes(long sizeBytes) {
    retainedBytes = sizeBytes;
    evictPagesBelow(Math.min(durableOffset, endOffset - retainedBytes));
  }

  public void appendBytes(ByteBuf source, int sourceIndex, int length) {
    for (int done = 0; done < length; ) {
      if (endOffset == lastPageEndOffset) {
        addPage();
      }
      int partLength = (int) Math.min(length - done, lastPageEndOffset - endOffset);
      lastPage.setBytes(getIndexInPage(endOffset), source, sourceIndex + done, partLength);
      endOffset += partLength;
      done += partLength;
    }
  }

  /** Overwrites a range within one page. */
  void setBytes(long offset, ByteBuf source) {
    getPage(offset).nettyView().setBytes(getIndexInPage(offset), source, 0, source.writerIndex());
  }

  /**
   * Returns false unless the buffer holds the whole range. The destination range is then unchanged
   * or zero.
   */
  public boolean tryCopyBytes(long offset, int length, byte[] destination, int destinationOffset) {
    // A ring that was current while the range was buffered has a page at each of its indexes.
    Page[] ring = pages;
    if (offset < startOffset || offset + length > endOffset) {
      return false;
    }
    for (int done = 0; done < length; ) {
      int index = getIndexInPage(offset + done);
      int partLength = Math.min(length - done, pageBytes - index);
      ring[getRingIndex(ring, offset + done)]
          .nioView()
          .get(index, destination, destinationOffset + done, partLength);
      done += partLength;
    }
    VarHandle.acquireFence();
    if (offset < startOffset) {
      Arrays.fill(destination, destinationOffset, destinationOffset + length, (byte) 0);
      return false;
    }
    return true;
  }

  /** Returns views of [start, end), which is not durable. */
  ByteBuffer[] sliceRange(long start, long end) {
    List<ByteBuffer> slices = new ArrayList<>(2);
    for (long offset = start; offset < end; ) {
      int index = getIndexInPage(offset);
      int partLength = (int) Math.min(end - offset, pageBytes - index);
      slices.add(getPage(offset).nioView().slice(index, partLength));
      offset += partLength;
    }
    return slices.toArray(ByteBuffer[]::new);
  }

  /** Returns all pages to the pool. The buffer must not be used afterwards. */
  public void releasePages() {
    evictPagesBelow(lastPageEndOffset);
  }

  /** Returns the pages that end at or below {@code offset} to the pool. */
  void evictPagesBelow(long offset) {
    for (long start = startOffset; getPageEndOffset(start) <= offset; ) {
      Page page = getPage(start);
      start = getPageEndOffset(start);
      startOffset = start;
      VarHandle.storeStoreFence();
      pool.releasePage(page);
    }
  }

  /** Limits the size further, from the next page on. */
  void setGrowthLimitBytes(long sizeBytes) {
    growthLimitBytes = Math.max(sizeBytes, MIN_RETAINED_BYTES);
  }

  private void addPage() {
    evictPagesBelow(Math.min(durableOffset, endOffset - Math.min(retainedBytes, growthLimitBytes)));
    if (!pool.hasReadyPage()) {
      // Touching new memory can take longer than writing it to the disk, so the buffer grows only
      // as fast as another thread supplies pages.
      long evictableOffset = Math.min(durableOffset, endOffset - MIN_RETAINED_BYTES);
      evictPagesBelow(Math.min(evictableOffset, getPageEndOffset(startOffset)));
    }
    Page[] ring = pages;
    if ((endOffset >>> pageShift) - (startOffset >>> pageShift) == ring.length) {
      ring = new Page[2 * ring.length];
      for (long offset = startOffset; offset < endOffset; offset = getPageEndOffset(offset)) {
        ring[getRingIndex(ring, offset)] = getPage(offset);
      }
      pages = ring;
    }
    Page page = pool.acquirePage();
    ring[getRingIndex(ring, endOffset)] = page;
    lastPage = page.nettyView();
    lastPageEndOffset = getPageEndOffset(endOffset);
  }

  private Page getPage(long offset) {
    Page[] ring = pages;
    return ring[getRingIndex(ring, offset)];
  }

  private int getRingIndex(Page[] ring, long offset) {
    return (int) (offset >>> pageShift) & (ring.length - 1);
  }

  private int getIndexInPage(long offset) {
    return (int) offset & (pageBytes - 1);
  }

  private long getPageEndOffset(long offset) {
    return (offset | (pageBytes - 1)) + 1;
  }
}

package io.puffinwal.storage.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.puffinwal.storage.disk.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** The reusable pages of one store's buffers. They are never freed. Thread-safe. */
public final class PagePool {
  private static final int MAX_PAGE_BYTES = 256 << 10;

  /** Two views of the same memory. */
  record Page(ByteBuffer nioView, ByteBuf nettyView) {}

  private final Disk disk;
  private final int pageBytes;
  private final ArrayDeque<Page> freePages = new ArrayDeque<>();

  PagePool(Disk disk, int fileBytes) {
    this.disk = disk;
    pageBytes = Math.min(fileBytes, MAX_PAGE_BYTES);
  }

  int getPageBytes() {
    return pageBytes;
  }

  /** Returns false if {@link #acquirePage} would have to allocate. */
  synchronized boolean hasReadyPage() {
    return !freePages.isEmpty() || disk.hasSparePage(pageBytes);
  }

  /** Returns a page with arbitrary content. */
  Page acquirePage() {
    synchronized (this) {
      if (!freePages.isEmpty()) {
        return freePages.removeLast();
      }
    }
    ByteBuffer buffer = disk.allocatePage(pageBytes);
    return new Page(buffer, Unpooled.wrappedBuffer(buffer.duplicate()));
  }

  synchronized void releasePage(Page page) {
    freePages.add(page);
  }
}

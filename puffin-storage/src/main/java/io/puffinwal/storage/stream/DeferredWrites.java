package io.puffinwal.storage.stream;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Writes to a stream's pages that the event loop leaves to the first thread that needs the bytes,
 * normally the journal's. They run one at a time, in order. Thread-safe.
 */
final class DeferredWrites {
  private record Write(long startOffset, Runnable action) {}

  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();

  /** {@code startOffset} is at least that of every earlier write. */
  void addWrite(long startOffset, Runnable action) {
    writes.add(new Write(startOffset, action));
  }

  /** A write that throws stays queued, so no caller returns while its bytes are missing. */
  synchronized void finishWritesBelow(long endOffset) {
    for (Write write = writes.peek();
        write != null && write.startOffset < endOffset;
        write = writes.peek()) {
      write.action.run();
      writes.remove();
    }
  }
}

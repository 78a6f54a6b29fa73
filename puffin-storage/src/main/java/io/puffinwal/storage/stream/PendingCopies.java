package io.puffinwal.storage.stream;

import io.puffinwal.protocol.message.AppendFrame.RetainedRecords;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Copies into a stream's pages that the event loop leaves to receive threads. A thread that needs
 * the bytes earlier copies them itself. Thread-safe. See journal/receive-threads.md.
 */
final class PendingCopies {
  private final Queue<Copy> copies = new ConcurrentLinkedQueue<>();

  /** {@code offset} is that of {@code destination}, and above that of every earlier copy. */
  void startCopy(RetainedRecords source, long offset, ByteBuffer[] destination) {
    Copy copy = new Copy(source, offset, destination);
    copies.add(copy);
    source.receiveThread().execute(copy::copyOnce);
  }

  /** Returns when all copies that start below {@code endOffset} are complete. */
  void finishCopiesBelow(long endOffset) {
    // The first pass works in parallel with the receive threads, and the second waits for them.
    for (Copy copy : copies) {
      if (copy.offset < endOffset && !copy.isStarted) {
        copy.copyOnce();
      }
    }
    for (Iterator<Copy> iterator = copies.iterator(); iterator.hasNext(); ) {
      Copy copy = iterator.next();
      if (copy.offset < endOffset) {
        copy.copyOnce();
        iterator.remove();
      }
    }
  }

  private static final class Copy {
    private final RetainedRecords source;
    private final long offset;
    private final ByteBuffer[] destination;
    private volatile boolean isStarted;
    private boolean isComplete;

    Copy(RetainedRecords source, long offset, ByteBuffer[] destination) {
      this.source = source;
      this.offset = offset;
      this.destination = destination;
    }

    synchronized void copyOnce() {
      if (!isComplete) {
        isStarted = true;
        int sourceIndex = 0;
        for (ByteBuffer slice : destination) {
          slice.put(0, source.bytes(), sourceIndex, slice.capacity());
          sourceIndex += slice.capacity();
        }
        isComplete = true;
        source.receiveBuffer().release();
      }
    }
  }
}

package io.puffinwal.storage.disk;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Allocates aligned buffers ahead of their use, on another thread. Zeroing a new buffer faults in
 * its pages, which can block for milliseconds in a virtual machine. Thread-safe.
 */
final class BufferPreallocator {
  private static final int SPARE_COUNT_PER_SIZE = 16;

  private final Executor executor;
  private final Map<Integer, Queue<ByteBuffer>> sparesBySize = new ConcurrentHashMap<>();

  /** {@code executor} runs one task at a time. */
  BufferPreallocator(Executor executor) {
    this.executor = executor;
  }

  /** Returns a new zeroed buffer, and allocates it during the call only if no spare is ready. */
  ByteBuffer takeBuffer(int sizeBytes) {
    Queue<ByteBuffer> spares =
        sparesBySize.computeIfAbsent(sizeBytes, _ -> new ConcurrentLinkedQueue<>());
    ByteBuffer spare = spares.poll();
    executor.execute(
        () -> {
          while (spares.size() < SPARE_COUNT_PER_SIZE) {
            spares.add(DirectIo.allocateAlignedBuffer(sizeBytes));
          }
        });
    return spare != null ? spare : DirectIo.allocateAlignedBuffer(sizeBytes);
  }
}

package io.puffinwal.storage.disk;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Allocates aligned buffers ahead of their use, on another thread. Zeroing a new buffer faults in
 * its pages, which can block for milliseconds in a virtual machine. Thread-safe.
 */
final class BufferPreallocator {
  /**
   * Buffers are slices of one allocation, which amortizes its alignment and the thread's wakeup.
   */
  private static final int SLAB_BUFFER_COUNT = 16;

  private static final int MIN_SPARE_COUNT = 3 * SLAB_BUFFER_COUNT;

  private final Executor executor;
  private final Map<Integer, Queue<ByteBuffer>> sparesBySize = new ConcurrentHashMap<>();
  private final AtomicBoolean isAllocating = new AtomicBoolean();

  BufferPreallocator(Executor executor) {
    this.executor = executor;
  }

  /** Returns a new zeroed buffer, and allocates it during the call only if no spare is ready. */
  ByteBuffer takeBuffer(int sizeBytes) {
    Queue<ByteBuffer> spares =
        sparesBySize.computeIfAbsent(sizeBytes, _ -> new LinkedBlockingQueue<>());
    ByteBuffer spare = spares.poll();
    if (spares.size() < MIN_SPARE_COUNT && isAllocating.compareAndSet(false, true)) {
      executor.execute(() -> allocateSpares(spares, sizeBytes));
    }
    return spare != null ? spare : DirectIo.allocateAlignedBuffer(sizeBytes);
  }

  private void allocateSpares(Queue<ByteBuffer> spares, int sizeBytes) {
    try {
      while (spares.size() < MIN_SPARE_COUNT) {
        ByteBuffer slab = NativeMemory.allocateHugePages(SLAB_BUFFER_COUNT * sizeBytes);
        for (int index = 0; index < SLAB_BUFFER_COUNT; index++) {
          spares.add(slab.slice(index * sizeBytes, sizeBytes));
        }
      }
    } finally {
      isAllocating.set(false);
    }
  }

  boolean hasBuffer(int sizeBytes) {
    Queue<ByteBuffer> spares = sparesBySize.get(sizeBytes);
    return spares != null && !spares.isEmpty();
  }
}

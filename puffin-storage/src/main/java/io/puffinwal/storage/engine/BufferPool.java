package io.puffinwal.storage.engine;

import java.util.ArrayDeque;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reuses the arrays that reads load into; otherwise a replay causes a young collection every
 * second. An array that is never released is simply collected. Thread-safe.
 */
final class BufferPool {
  private static final int MIN_BUFFER_BYTES = 4 << 10;
  private static final int MAX_IDLE_BYTES = 32 << 20;

  /** Up to this size, lengths are powers of two. Above it, they are its multiples. */
  private static final int LARGE_UNIT_BYTES = 512 << 10;

  private final TreeMap<Integer, ArrayDeque<byte[]>> idleBuffersByLength = new TreeMap<>();
  private final long maxIdleBytes;
  private long idleBytes;

  BufferPool(long heapBytes) {
    maxIdleBytes = Math.min(MAX_IDLE_BYTES, heapBytes / 24);
  }

  /** Returns an array of at least {@code length} arbitrary bytes. */
  byte[] acquireBuffer(int length) {
    int sizeBytes =
        length > LARGE_UNIT_BYTES
            ? Math.ceilDiv(length, LARGE_UNIT_BYTES) * LARGE_UNIT_BYTES
            : Integer.highestOneBit(Math.max(length, MIN_BUFFER_BYTES) * 2 - 1);
    byte[] buffer = takeIdleBuffer(sizeBytes);
    return buffer == null ? new byte[sizeBytes] : buffer;
  }

  private synchronized byte @Nullable [] takeIdleBuffer(int sizeBytes) {
    byte[] buffer = getIdleBuffers(sizeBytes).pollLast();
    idleBytes -= buffer == null ? 0 : sizeBytes;
    return buffer;
  }

  /** The caller must not use {@code buffer} afterwards. */
  synchronized void releaseBuffer(byte[] buffer) {
    // Buffers of a size that is no longer in use must not keep this one out of the pool.
    for (int length : idleBuffersByLength.keySet()) {
      if (idleBytes + buffer.length <= maxIdleBytes) {
        break;
      }
      if (length != buffer.length) {
        var _ = takeIdleBuffer(length);
      }
    }
    if (idleBytes + buffer.length <= maxIdleBytes) {
      idleBytes += buffer.length;
      getIdleBuffers(buffer.length).add(buffer);
    }
  }

  private ArrayDeque<byte[]> getIdleBuffers(int sizeBytes) {
    return idleBuffersByLength.computeIfAbsent(sizeBytes, _ -> new ArrayDeque<>());
  }
}

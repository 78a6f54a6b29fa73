package io.puffinwal.storage.engine;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reuses the arrays that reads load into; otherwise a replay causes a young collection every
 * second. An array that is never released is simply collected. Thread-safe.
 */
final class BufferPool {
  private static final int MIN_BUFFER_BYTES = 4 << 10;
  private static final int MAX_IDLE_BYTES = 32 << 20;

  /** Indexed by the number of trailing zeros of the length, which is a power of two. */
  private final List<ArrayDeque<byte[]>> idleBuffers =
      Stream.generate(() -> new ArrayDeque<byte[]>(0)).limit(Integer.SIZE).toList();

  private long idleBytes;

  /** Returns an array of at least {@code length} arbitrary bytes. */
  byte[] acquireBuffer(int length) {
    int sizeBytes = Integer.highestOneBit(Math.max(length, MIN_BUFFER_BYTES) * 2 - 1);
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
    for (int index = 0;
        index < Integer.SIZE && idleBytes + buffer.length > MAX_IDLE_BYTES;
        index++) {
      if (1 << index != buffer.length) {
        var _ = takeIdleBuffer(1 << index);
      }
    }
    if (idleBytes + buffer.length <= MAX_IDLE_BYTES) {
      idleBytes += buffer.length;
      getIdleBuffers(buffer.length).add(buffer);
    }
  }

  private ArrayDeque<byte[]> getIdleBuffers(int sizeBytes) {
    return idleBuffers.get(Integer.numberOfTrailingZeros(sizeBytes));
  }
}

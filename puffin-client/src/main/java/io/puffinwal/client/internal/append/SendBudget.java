package io.puffinwal.client.internal.append;

/**
 * Limits the memory of the frames of all streams of one event loop. It counts their capacity, which
 * may be many times the payload that {@link MemoryBudget} counts. Not thread-safe.
 */
final class SendBudget {
  private static final int MAX_STREAM_BYTES = 32 << 20;

  private final MemoryBudget pendingBudget;
  private long frameBytes;

  SendBudget(MemoryBudget pendingBudget) {
    this.pendingBudget = pendingBudget;
  }

  /** {@code byteCount} is negative for a frame that has released its buffer. */
  void addFrameBytes(int byteCount) {
    frameBytes += byteCount;
  }

  /**
   * Returns true if a stream with {@code streamBytes} in flight may not allocate another frame. One
   * stream gets at most half of the limit, so a stalled partition does not block the others.
   */
  boolean areFramesExhausted(long streamBytes) {
    long limitBytes = pendingBudget.getLimitBytes();
    return frameBytes > limitBytes || streamBytes > Math.min(MAX_STREAM_BYTES, limitBytes / 2);
  }

  /** No acknowledgement releases an empty frame, so empty frames must not exhaust the limit. */
  boolean permitsEmptyFrame() {
    return frameBytes < pendingBudget.getLimitBytes() / 2;
  }
}

package io.puffinwal.client.internal.writer;

import java.util.ArrayList;
import java.util.List;
import org.jctools.queues.atomic.SpmcAtomicArrayQueue;

/**
 * Reuses the arrays that hold pending payloads, which would otherwise be most of a writer's garbage
 * (journal/garbage-collection.md). Any thread acquires; only the event loop releases.
 *
 * <p>There are four size classes per power of two, so an array is at most a quarter too long.
 */
final class PayloadPool {
  private static final int MIN_POOLED_BYTES = 129;
  private static final int MAX_POOLED_BYTES = 16 << 10;

  /** Each queue rounds its capacity up to a power of two, so all hold less than 7 MiB. */
  private static final int FREE_BYTES_PER_CLASS = 128 << 10;

  private final List<SpmcAtomicArrayQueue<byte[]>> freeArraysByClass = new ArrayList<>();

  PayloadPool() {
    for (int size = MIN_POOLED_BYTES; isPooled(size); size = getArrayLength(size) + 1) {
      freeArraysByClass.add(
          new SpmcAtomicArrayQueue<>(FREE_BYTES_PER_CLASS / getArrayLength(size)));
    }
  }

  /** Returns the length of the array that {@link #acquireArray} returns. */
  static int getArrayLength(int payloadBytes) {
    return isPooled(payloadBytes)
        ? ((payloadBytes - 1) | ((1 << getStepShift(payloadBytes)) - 1)) + 1
        : payloadBytes;
  }

  /** Returns an array of at least {@code payloadBytes}, with arbitrary content. */
  byte[] acquireArray(int payloadBytes) {
    byte[] array = isPooled(payloadBytes) ? getFreeArrays(payloadBytes).relaxedPoll() : null;
    return array != null ? array : new byte[getArrayLength(payloadBytes)];
  }

  /** Takes back the array that was acquired for {@code payloadBytes}. */
  void releaseArray(byte[] array, int payloadBytes) {
    if (isPooled(payloadBytes)) {
      getFreeArrays(payloadBytes).relaxedOffer(array);
    }
  }

  private static boolean isPooled(int payloadBytes) {
    return payloadBytes >= MIN_POOLED_BYTES && payloadBytes <= MAX_POOLED_BYTES;
  }

  /** Returns log2 of the distance between the size classes around {@code payloadBytes}. */
  private static int getStepShift(int payloadBytes) {
    return Integer.SIZE - 3 - Integer.numberOfLeadingZeros(payloadBytes - 1);
  }

  private SpmcAtomicArrayQueue<byte[]> getFreeArrays(int payloadBytes) {
    int shift = getStepShift(payloadBytes);
    return freeArraysByClass.get(
        4 * (shift - getStepShift(MIN_POOLED_BYTES)) + (((payloadBytes - 1) >> shift) & 3));
  }
}

package io.puffinwal.client.writer;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds the memory of one event loop's pending appends. Any thread reserves; only the loop
 * releases. The two totals are separate, so neither side writes the other's cache line per record.
 */
final class MemoryBudget {
  private final long limitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();
  private final LongAdder refusalCount = new LongAdder();
  private final ArrayDeque<AppendQueue> waitingQueues = new ArrayDeque<>();
  private final AtomicLong releasedBytes = new AtomicLong();

  /** A lower bound of {@link #releasedBytes}, refreshed only when it seems insufficient. */
  private volatile long cachedReleasedBytes;

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean tryReserve(int byteCount) {
    while (true) {
      long reserved = reservedBytes.get();
      if (reserved + byteCount - cachedReleasedBytes > limitBytes) {
        long released = releasedBytes.get();
        cachedReleasedBytes = released;
        if (reserved + byteCount - released > limitBytes) {
          return false;
        }
      }
      if (reservedBytes.compareAndSet(reserved, reserved + byteCount)) {
        return true;
      }
    }
  }

  boolean hasCapacity(int byteCount) {
    return getUsedBytes() + byteCount <= limitBytes;
  }

  long getUsedBytes() {
    long released = releasedBytes.get();
    return reservedBytes.get() - released;
  }

  void countRefusal() {
    refusalCount.increment();
  }

  long getRefusalCount() {
    return refusalCount.sum();
  }

  /** Runs on the event loop. */
  void release(int byteCount) {
    releasedBytes.setRelease(releasedBytes.getPlain() + byteCount);
  }

  /** Runs on the event loop. */
  void addWaitingQueue(AppendQueue queue) {
    waitingQueues.add(queue);
  }

  /** Notifies the waiting queues in order, until one still lacks memory. Runs on the event loop. */
  void notifyWaitingQueues() {
    while (!waitingQueues.isEmpty() && waitingQueues.getFirst().handleReleasedMemory()) {
      waitingQueues.removeFirst();
    }
  }
}

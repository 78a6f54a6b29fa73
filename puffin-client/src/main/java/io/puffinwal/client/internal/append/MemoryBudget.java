package io.puffinwal.client.internal.append;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds the memory of one event loop's pending appends and queued outcomes. Any thread reserves;
 * only the loop releases. The two totals are separate, so neither side writes the other's cache
 * line per record.
 *
 * <p>The last quarter of the limit goes to the logs that have the fewest pending bytes: the more a
 * log holds, the more it must leave free. Logs with a backlog therefore converge to equal amounts,
 * and those with less are still accepted. See journal/fairness.md.
 *
 * <p>Outcomes never refuse a log without pending appends. Their release depends on the
 * application's callbacks, which may be waiting for that append.
 */
public final class MemoryBudget {
  /** The waits of one log, or of the blocking appends, for released memory. */
  public interface Waiter {
    /** Completes the waits that fit. Returns the payload size to wait for, or {@link #NO_WAIT}. */
    int completeWaits();
  }

  public static final int NO_WAIT = Integer.MAX_VALUE;

  /** An estimate of the memory that an append uses besides its payload. */
  static final int OVERHEAD_BYTES_PER_APPEND = 96;

  // Indexes of the two totals, 128 bytes from each other and from other objects.
  private static final int RESERVED = 16;
  private static final int RELEASED = 32;

  /**
   * Keeps the free memory well above the size of a release, which would otherwise go to the fastest
   * log.
   */
  private static final int FREE_BYTES_PER_PENDING_BYTE = 1024;

  private volatile long limitBytes;
  private final AtomicLongArray totals = new AtomicLongArray(RELEASED + 17);

  /** The part of the used bytes that outcomes hold. */
  private final AtomicLong outcomeBytes = new AtomicLong();

  private final LongAdder refusalCount = new LongAdder();
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  /** No waiter needs less, so a release that does not make this size fit visits none. */
  private int minWaitingBytes = NO_WAIT;

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  /** A limit below the used bytes refuses reservations until enough are released. */
  public void setLimitBytes(long byteCount) {
    limitBytes = byteCount;
  }

  /** {@code logPendingBytes} is the memory that the requesting log already holds. */
  boolean tryReserve(int byteCount, long logPendingBytes) {
    long requiredBytes = byteCount + getHeadroomBytes(logPendingBytes);
    while (true) {
      long reserved = totals.get(RESERVED);
      if (reserved + requiredBytes - totals.get(RELEASED) > limitBytes) {
        return false;
      }
      if (totals.compareAndSet(RESERVED, reserved, reserved + byteCount)) {
        return true;
      }
    }
  }

  /** Reserves without regard to the limit. */
  void chargeOutcomes(int byteCount) {
    outcomeBytes.addAndGet(byteCount);
    totals.addAndGet(RESERVED, byteCount);
  }

  /** Thread-safe. */
  void releaseOutcomes(int byteCount) {
    cancelReservation(byteCount);
    outcomeBytes.addAndGet(-byteCount);
  }

  /** Reverts a reservation. Thread-safe. */
  void cancelReservation(int byteCount) {
    totals.addAndGet(RESERVED, -byteCount);
  }

  boolean hasCapacity(int byteCount, long logPendingBytes) {
    return getUsedBytes() + byteCount + getHeadroomBytes(logPendingBytes) <= limitBytes;
  }

  /** Returns true if a record fits, for a log without pending appends. */
  public boolean hasMemory(int payloadBytes) {
    return hasCapacity(payloadBytes + OVERHEAD_BYTES_PER_APPEND, 0);
  }

  /** Returns true if a record needs the last quarter of the limit. */
  public boolean isScarce(int payloadBytes) {
    return getUsedBytes() + payloadBytes + OVERHEAD_BYTES_PER_APPEND > limitBytes - limitBytes / 4;
  }

  /** Returns true if so much is pending that a further copy of a large body is worth its cost. */
  boolean hasBacklog() {
    return getUsedBytes() > limitBytes / 8;
  }

  private long getHeadroomBytes(long logPendingBytes) {
    return logPendingBytes == 0
        ? -outcomeBytes.get()
        : Math.min(limitBytes / 4, logPendingBytes * FREE_BYTES_PER_PENDING_BYTE);
  }

  public long getUsedBytes() {
    long released = totals.get(RELEASED);
    return totals.get(RESERVED) - released;
  }

  public void countRefusal() {
    refusalCount.increment();
  }

  public long getRefusalCount() {
    return refusalCount.sum();
  }

  /** Runs on the event loop. */
  void release(int byteCount) {
    totals.setRelease(RELEASED, totals.getPlain(RELEASED) + byteCount);
  }

  /**
   * Completes the waits of {@code waiter} now, and after later releases. Runs on the event loop.
   */
  public void updateWaiter(Waiter waiter) {
    int payloadBytes = waiter.completeWaits();
    if (payloadBytes == NO_WAIT) {
      waiters.remove(waiter);
    } else {
      waiters.add(waiter);
      minWaitingBytes = Math.min(minWaitingBytes, payloadBytes);
    }
  }

  /** Notifies the waiters in order, while any of them may fit. Runs on the event loop. */
  void notifyWaitingQueues() {
    if (waiters.isEmpty()) {
      return;
    }
    int remainingBytes = NO_WAIT;
    for (Iterator<Waiter> iterator = waiters.iterator(); iterator.hasNext(); ) {
      if (!hasMemory(minWaitingBytes)) {
        return;
      }
      int payloadBytes = iterator.next().completeWaits();
      if (payloadBytes == NO_WAIT) {
        iterator.remove();
      }
      remainingBytes = Math.min(remainingBytes, payloadBytes);
    }
    minWaitingBytes = remainingBytes;
  }
}

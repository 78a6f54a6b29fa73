package io.puffinwal.runtime.transport;

import io.puffinwal.protocol.message.TrafficClass;
import java.util.List;

/**
 * Decides which connections write at the end of a loop iteration. Used only on the loop.
 *
 * <ul>
 *   <li>Acknowledgements of appends never wait: the writers' batches and the group commit already
 *       limit their number of writes.
 *   <li>Appends and control traffic are paced separately, so that a takeover does not wait for the
 *       interval of a busy writer.
 *   <li>Bulk connections share a byte budget per iteration, which bounds the time that their
 *       copying and encryption add to an append.
 * </ul>
 */
final class FlushScheduler {
  private static final int BULK_BYTES_PER_ITERATION = 256 << 10;

  private final FlushQueue acknowledgements = new FlushQueue();
  private final FlushQueue appends = new FlushQueue();
  private final FlushQueue control = new FlushQueue();
  private final FlushQueue bulk = new FlushQueue();
  private int bulkReadBudgetBytes = BULK_BYTES_PER_ITERATION;
  private boolean isAppendFlushPending;

  FlushQueue selectQueue(TrafficClass trafficClass, boolean isIncoming) {
    return switch (trafficClass) {
      case APPEND -> isIncoming ? acknowledgements : appends;
      case CONTROL -> control;
      case BULK -> bulk;
    };
  }

  /** Returns the bytes that bulk connections may still read in this iteration; may be negative. */
  int getBulkReadBudgetBytes() {
    return bulkReadBudgetBytes;
  }

  void recordBulkRead(int byteCount) {
    bulkReadBudgetBytes -= byteCount;
  }

  /** Returns true if the last iteration left appends waiting for a flush. */
  boolean isAppendFlushPending() {
    return isAppendFlushPending;
  }

  /** Ends an iteration. Returns the time until the next, or {@link FlushQueue#NOTHING_PENDING}. */
  long flushDue(long nowNanos) {
    bulkReadBudgetBytes = BULK_BYTES_PER_ITERATION;
    long delayNanos = appends.flushPaced(nowNanos);
    isAppendFlushPending = delayNanos != FlushQueue.NOTHING_PENDING;
    delayNanos = Math.min(delayNanos, acknowledgements.flushNow());
    delayNanos = Math.min(delayNanos, control.flushPaced(nowNanos));
    return Math.min(delayNanos, bulk.flushInTurn(BULK_BYTES_PER_ITERATION));
  }

  void flushAll() {
    List.of(appends, acknowledgements, control, bulk).forEach(FlushQueue::flushNow);
  }
}

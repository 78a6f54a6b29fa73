package io.puffinwal.runtime.transport;

import io.puffinwal.runtime.TaskScheduler;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * Writes the queued frames at the end of each loop iteration. Nothing waits for a timer: senders
 * that want larger writes batch above the transport. Append connections write first, so that an
 * acknowledgement does not wait for the pushes to many readers. Bulk connections write last and
 * share a byte budget per iteration, which bounds the time that their copying and encryption add to
 * an append. Used only on the loop.
 */
final class FlushScheduler {
  private static final int BULK_BYTES_PER_ITERATION = 256 << 10;
  private static final int MAX_WRITE_BYTES = 1 << 20;

  /** The bytes that a bulk write is charged for its fixed cost. */
  private static final int WRITE_OVERHEAD_BYTES = 8 << 10;

  /** An iteration of this length has missed the latency target of appends anyway. */
  private static final long OVERLOADED_ITERATION_NANOS = 15_000_000;

  private static final long EXCESS_NANOS_PER_CONTROL_READ = 4 * TaskScheduler.SLICE_NANOS;

  private final ArrayDeque<NettyConnection> appendConnections = new ArrayDeque<>();
  private final ArrayDeque<NettyConnection> controlConnections = new ArrayDeque<>();
  private final ArrayDeque<NettyConnection> bulkConnections = new ArrayDeque<>();

  /**
   * One resumes per iteration, so an append does not wait for a read of every busy connection. On
   * an overloaded loop more do, or each request of a takeover would wait for many long iterations.
   */
  private final ArrayDeque<NettyConnection> yieldedConnections = new ArrayDeque<>();

  /** The number of leading {@link #controlConnections} that the previous flush has deferred. */
  private int deferredControlCount;

  private long controlReadNanos;
  private long resumeNanos;
  private boolean hasResumed;
  private int bulkReadBudgetBytes = BULK_BYTES_PER_ITERATION;

  private boolean hasUnreadBytes;
  private boolean hasReadBacklog;

  /** Adds a connection that has queued bytes and can write, and has not been added yet. */
  void addConnection(NettyConnection connection) {
    if (connection.isControl()) {
      controlConnections.add(connection);
    } else {
      (connection.isBulk() ? bulkConnections : appendConnections).add(connection);
    }
  }

  /** Returns the bytes that bulk connections may still read in this iteration; may be negative. */
  int getBulkReadBudgetBytes() {
    return bulkReadBudgetBytes;
  }

  void recordBulkRead(int byteCount) {
    bulkReadBudgetBytes -= byteCount;
  }

  /** Reports a read that filled its buffer. */
  void recordFullRead(boolean isBulk) {
    hasUnreadBytes = true;
    hasReadBacklog |= !isBulk;
  }

  /** Returns true if this iteration has left bytes unread on a connection that is not bulk. */
  boolean hasReadBacklog() {
    return hasReadBacklog;
  }

  /**
   * Counts the time that the messages of one control read took. Returns true if the control reads
   * of this iteration have exceeded a time slice; {@code connection} must then stop reading until
   * it is resumed.
   */
  boolean recordControlRead(NettyConnection connection, long durationNanos) {
    controlReadNanos += durationNanos;
    return controlReadNanos > TaskScheduler.SLICE_NANOS && yieldedConnections.add(connection);
  }

  private void resumeControlReads() {
    long resumedCount = 1;
    if (!yieldedConnections.isEmpty()) {
      long nowNanos = System.nanoTime();
      // After a resumption the loop does not block, so this is the length of the iteration.
      long excessNanos = hasResumed ? nowNanos - resumeNanos - OVERLOADED_ITERATION_NANOS : 0;
      resumedCount += Math.max(0, excessNanos) / EXCESS_NANOS_PER_CONTROL_READ;
      resumeNanos = nowNanos;
    }
    hasResumed = !yieldedConnections.isEmpty();
    hasUnreadBytes |= hasResumed;
    for (; resumedCount > 0 && !yieldedConnections.isEmpty(); resumedCount--) {
      yieldedConnections.remove().resumeReading();
    }
  }

  /**
   * Ends an iteration. Returns true if a connection may have bytes left to read or write.
   *
   * @param shouldYield checked before each write of a control connection. If it is true, the
   *     remaining ones are deferred to the next call, which writes them unconditionally
   */
  boolean flushConnections(BooleanSupplier shouldYield) {
    controlReadNanos = 0;
    resumeControlReads();
    bulkReadBudgetBytes = BULK_BYTES_PER_ITERATION;
    for (int count = appendConnections.size(); count > 0; count--) {
      appendConnections.remove().flush(MAX_WRITE_BYTES);
    }
    flushControlConnections(shouldYield);
    int remainingBytes = BULK_BYTES_PER_ITERATION;
    while (remainingBytes > 0 && !bulkConnections.isEmpty()) {
      remainingBytes -=
          bulkConnections.remove().flush(BULK_BYTES_PER_ITERATION) + WRITE_OVERHEAD_BYTES;
    }

    boolean mayRead = hasUnreadBytes;
    hasUnreadBytes = false;
    hasReadBacklog = false;
    return mayRead
        || !appendConnections.isEmpty()
        || !controlConnections.isEmpty()
        || !bulkConnections.isEmpty();
  }

  private void flushControlConnections(BooleanSupplier shouldYield) {
    int connectionCount = controlConnections.size();
    for (int index = 0;
        index < connectionCount && (index < deferredControlCount || !shouldYield.getAsBoolean());
        index++) {
      controlConnections.remove().flush(MAX_WRITE_BYTES);
    }
    deferredControlCount = controlConnections.size();
  }
}

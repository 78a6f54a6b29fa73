package io.puffinwal.protocol.transport;

import java.util.ArrayDeque;

/**
 * Decides which connections write at the end of a loop iteration, and how much. Used only on the
 * loop.
 *
 * <p>Latency-sensitive connections flush together, when {@link FlushPacer} allows it. Bulk
 * connections take turns within a byte budget per iteration, which bounds the time that their
 * copying and encryption add to an append.
 */
final class FlushScheduler {
  static final long NOTHING_PENDING = Long.MAX_VALUE;

  /** A queue of this size gains nothing from waiting for more frames. */
  static final int FULL_BATCH_BYTES = 256 << 10;

  private static final int MAX_WRITE_BYTES = 1 << 20;
  private static final int BULK_BYTES_PER_ITERATION = 256 << 10;

  /** The bytes charged for a bulk write's fixed cost. */
  private static final int BULK_WRITE_OVERHEAD_BYTES = 8 << 10;

  private final ArrayDeque<NettyConnection> pacedConnections = new ArrayDeque<>();
  private final ArrayDeque<NettyConnection> bulkConnections = new ArrayDeque<>();
  private final FlushPacer pacer = new FlushPacer(System.nanoTime());
  private long frameCount;
  private boolean hasFullBatch;
  private int bulkReadBudgetBytes = BULK_BYTES_PER_ITERATION;

  /** Registers a connection that has queued bytes, can write and is not registered yet. */
  void addConnection(NettyConnection connection) {
    (connection.isBulk() ? bulkConnections : pacedConnections).add(connection);
  }

  /** Notes that a registered, latency-sensitive connection now has {@code queuedBytes}. */
  void recordFrame(long queuedBytes) {
    frameCount++;
    hasFullBatch |= queuedBytes >= FULL_BATCH_BYTES;
  }

  /** Returns the bytes that bulk connections may still read in this iteration; may be negative. */
  int getBulkReadBudgetBytes() {
    return bulkReadBudgetBytes;
  }

  void recordBulkRead(int byteCount) {
    bulkReadBudgetBytes -= byteCount;
  }

  /** Ends an iteration. Returns the time until the next flush, or {@link #NOTHING_PENDING}. */
  long flushDue(long nowNanos) {
    bulkReadBudgetBytes = BULK_BYTES_PER_ITERATION;
    long delayNanos = NOTHING_PENDING;
    if (!pacedConnections.isEmpty()) {
      delayNanos = hasFullBatch ? 0 : pacer.getDelayNanos(nowNanos, frameCount);
      if (delayNanos == 0) {
        // A flush that was forced by its size is not charged: it would delay later small ones.
        pacer.recordFlush(nowNanos, hasFullBatch ? 0 : pacedConnections.size(), frameCount);
        hasFullBatch = false;
        flushConnections(pacedConnections);
        delayNanos = pacedConnections.isEmpty() ? NOTHING_PENDING : 0;
      }
    }
    int budgetBytes = BULK_BYTES_PER_ITERATION;
    while (budgetBytes > 0 && !bulkConnections.isEmpty()) {
      budgetBytes -=
          bulkConnections.remove().flush(BULK_BYTES_PER_ITERATION) + BULK_WRITE_OVERHEAD_BYTES;
    }
    return bulkConnections.isEmpty() ? delayNanos : 0;
  }

  void flushAll() {
    flushConnections(pacedConnections);
    flushConnections(bulkConnections);
  }

  /** Flushes each connection once; one with bytes left over registers again. */
  private static void flushConnections(ArrayDeque<NettyConnection> connections) {
    for (int count = connections.size(); count > 0; count--) {
      connections.remove().flush(MAX_WRITE_BYTES);
    }
  }
}

package io.puffinwal.runtime.transport;

import java.util.ArrayDeque;

/** Connections that have bytes to write and flush together. Used only on the loop. */
final class FlushQueue {
  static final long NOTHING_PENDING = Long.MAX_VALUE;

  /** A send queue of this size gains nothing from waiting for more frames. */
  private static final int FULL_BATCH_BYTES = 256 << 10;

  private static final int MAX_WRITE_BYTES = 1 << 20;

  /** The bytes that {@link #flushInTurn} charges for a write's fixed cost. */
  private static final int WRITE_OVERHEAD_BYTES = 8 << 10;

  private final ArrayDeque<NettyConnection> connections = new ArrayDeque<>();
  private final FlushPacer pacer = new FlushPacer(System.nanoTime());
  private long frameCount;
  private long maxRoundTripNanos;
  private boolean hasFullBatch;

  /** Adds a connection that has queued bytes, can write and is in no queue. */
  void addConnection(NettyConnection connection) {
    connections.add(connection);
    maxRoundTripNanos = Math.max(maxRoundTripNanos, connection.getRoundTripNanos());
    hasFullBatch |= connection.getQueuedBytes() >= FULL_BATCH_BYTES;
  }

  /** Notes that a connection in this queue has got another frame and has {@code queuedBytes}. */
  void recordFrame(long queuedBytes) {
    frameCount++;
    hasFullBatch |= queuedBytes >= FULL_BATCH_BYTES;
  }

  // Each flush method returns the time until it must be called again, or NOTHING_PENDING.

  /** Flushes each connection once; one with bytes left over adds itself again. */
  long flushNow() {
    hasFullBatch = false;
    maxRoundTripNanos = 0;
    for (int count = connections.size(); count > 0; count--) {
      connections.remove().flush(MAX_WRITE_BYTES);
    }
    return connections.isEmpty() ? NOTHING_PENDING : 0;
  }

  /** Flushes if a batch is full or the {@link FlushPacer} allows it. */
  long flushPaced(long nowNanos) {
    if (connections.isEmpty()) {
      return NOTHING_PENDING;
    }
    if (!hasFullBatch) {
      long delayNanos = pacer.getDelayNanos(nowNanos, frameCount);
      if (delayNanos > 0) {
        return delayNanos;
      }
      long intervalNanos = FlushPacer.computeIntervalNanos(connections.size(), maxRoundTripNanos);
      pacer.recordFlush(nowNanos, intervalNanos, frameCount);
    }
    return flushNow();
  }

  /** Flushes connections in round-robin order until about {@code budgetBytes} are written. */
  long flushInTurn(int budgetBytes) {
    int remainingBytes = budgetBytes;
    while (remainingBytes > 0 && !connections.isEmpty()) {
      remainingBytes -= connections.remove().flush(budgetBytes) + WRITE_OVERHEAD_BYTES;
    }
    return connections.isEmpty() ? NOTHING_PENDING : 0;
  }
}

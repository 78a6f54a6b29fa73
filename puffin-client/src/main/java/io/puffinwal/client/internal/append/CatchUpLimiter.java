package io.puffinwal.client.internal.append;

import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.ReadWindow;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Limits the bytes that newly opened logs have in flight on one stream. After a failover, all new
 * owners send the requests that have waited for them, and no scheduler reaches the queues in the
 * network, where those would delay the other logs (journal/bursts-at-full-size.md). Not
 * thread-safe.
 */
final class CatchUpLimiter {
  /** Several writers share a node's link, which this occupies for about a millisecond. */
  static final int MIN_WINDOW_BYTES = 128 << 10;

  /** The limit applies for this long after an open, so an overload starves no new log. */
  static final long PERIOD_TICKS = Duration.ofSeconds(2).dividedBy(NodeChannel.TICK);

  private record Send(long endSequence, int byteCount) {}

  private final ReadWindow window;
  private final ArrayDeque<Send> sends = new ArrayDeque<>();
  private long inFlightBytes;

  /** {@code window} follows the commit latency, and is shared by the streams of an event loop. */
  CatchUpLimiter(ReadWindow window) {
    this.window = window;
  }

  /** Records {@code byteCount} bytes in the frames below {@code endSequence}. */
  void recordSend(long endSequence, int byteCount) {
    sends.addLast(new Send(endSequence, byteCount));
    inFlightBytes += byteCount;
    window.recordPage(byteCount);
  }

  /** {@code startSequence} is that of the stream's oldest unsettled frame. */
  boolean isExhausted(long startSequence, long nowNanos) {
    while (!sends.isEmpty() && sends.getFirst().endSequence <= startSequence) {
      inFlightBytes -= sends.removeFirst().byteCount;
    }
    return inFlightBytes >= window.getWindowBytes(nowNanos);
  }
}

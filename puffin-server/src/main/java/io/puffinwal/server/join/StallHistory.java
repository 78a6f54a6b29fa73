package io.puffinwal.server.join;

import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Detects nodes whose connections stall repeatedly, as when a link drops only large packets. Such a
 * channel is responsive after each reconnection, so its silence is never long. Not thread-safe.
 */
public final class StallHistory {
  private static final Duration MIN_STALL_PERIOD = Duration.ofSeconds(5);

  /** Only a large message can show that stalls have ended, so direct requests resume after this. */
  private static final Duration STALL_RETENTION = Duration.ofSeconds(30);

  private record StallPeriod(long firstNanos, long lastNanos) {}

  private final EventLoop loop;
  private final Map<String, StallPeriod> periodByNodeId = new HashMap<>();

  public StallHistory(EventLoop loop) {
    this.loop = loop;
  }

  /** Ignores a {@code stallNanos} that does not follow the node's last recorded stall. */
  public void recordStall(String nodeId, long stallNanos) {
    StallPeriod period = periodByNodeId.get(nodeId);
    if (period == null || stallNanos - period.lastNanos() >= STALL_RETENTION.toNanos()) {
      periodByNodeId.put(nodeId, new StallPeriod(stallNanos, stallNanos));
    } else if (stallNanos - period.lastNanos() > 0) {
      periodByNodeId.put(nodeId, new StallPeriod(period.firstNanos(), stallNanos));
    }
  }

  /** Returns true if the node's stalls span at least 5 s, and the last is less than 30 s old. */
  public boolean hasRepeatedStalls(String nodeId) {
    StallPeriod period = periodByNodeId.get(nodeId);
    return period != null
        && period.lastNanos() - period.firstNanos() >= MIN_STALL_PERIOD.toNanos()
        && loop.getNanoTime() - period.lastNanos() < STALL_RETENTION.toNanos();
  }

  void clearStalls(String nodeId) {
    periodByNodeId.remove(nodeId);
  }
}

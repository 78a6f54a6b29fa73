package io.puffinwal.client.internal.placement;

import java.util.HashMap;
import java.util.Map;

/**
 * The latencies that a writer's commits had on the nodes that it left for a delay. A probe cannot
 * replace them, because it neither loads a node nor waits for its disk. Not thread-safe.
 */
final class PathMemory {
  private static final int RECOVERY_EXPIRY_TICKS = 10 * AffinityPlacement.TICKS_PER_SECOND;
  private static final int BALANCING_EXPIRY_TICKS = 60 * AffinityPlacement.TICKS_PER_SECOND;

  private record Entry(long latencyNanos, long tick) {}

  private final Map<String, Entry> entryByNodeId = new HashMap<>();
  private int undelayedTickCount;

  /** The end of the last whole second without a delay. */
  private long undelayedTick;

  void recordLatency(String nodeId, long latencyNanos, long tick) {
    entryByNodeId.values().removeIf(entry -> tick - entry.tick > BALANCING_EXPIRY_TICKS);
    entryByNodeId.put(nodeId, new Entry(latencyNanos, tick));
  }

  /** Call it once per tick, with {@code isDelayed} true if any working voter has a delay. */
  void recordTick(boolean isDelayed, long tick) {
    undelayedTickCount =
        isDelayed ? 0 : Math.min(undelayedTickCount + 1, AffinityPlacement.TICKS_PER_SECOND);
    if (undelayedTickCount == AffinityPlacement.TICKS_PER_SECOND) {
      undelayedTick = tick;
    }
  }

  /**
   * Returns the latency on the node, or 0 if it is unknown or outdated.
   *
   * @param isRecovery true if the writer needs another node. Only the measurements of its current
   *     delay count then, which keep it from alternating between equally slow nodes
   */
  long getLatencyNanos(String nodeId, boolean isRecovery, long tick) {
    Entry entry = entryByNodeId.get(nodeId);
    long minTick =
        isRecovery
            ? Math.max(undelayedTick, tick - RECOVERY_EXPIRY_TICKS)
            : tick - BALANCING_EXPIRY_TICKS;
    return entry == null || entry.tick < minTick ? 0 : entry.latencyNanos;
  }
}

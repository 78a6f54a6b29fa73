package io.puffinwal.client.internal.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Limits the rate of moves for delays in one zone. A node's delay is summed over the ticks, and
 * shares may leave once the sum exceeds a threshold that grows with each recent move. A long delay
 * therefore always causes a move soon, however many have preceded it. Not thread-safe.
 */
final class ShareBudget {
  private static final long MIN_THRESHOLD_NANOS = Duration.ofMillis(8).toNanos();

  /** Each level multiplies the threshold by 4. At this one, a delay of 100 ms needs 4 s. */
  private static final int MAX_THRESHOLD_LEVEL = 5;

  private static final int MAX_LEVEL = 7;

  private static final long TICKS_PER_LEVEL = 20L * SharePlacement.TICKS_PER_SECOND;

  /** Further shares that leave the same node within this time belong to the same move. */
  private static final long CONTINUATION_TICKS = 4L * SharePlacement.TICKS_PER_SECOND;

  // The sums that permit a destination with one mean load more than the source.
  private static final double SUM_PER_LOAD_NANOS = Duration.ofSeconds(2).toNanos();
  private static final double REPORTED_SUM_PER_LOAD_NANOS = Duration.ofMillis(400).toNanos();

  private final Map<String, Long> totalNanosByNodeId = new HashMap<>();
  private long levelEndTick;
  private String lastNodeId = "";
  private long lastMoveTick;

  void retainNodes(Set<String> nodeIds) {
    totalNanosByNodeId.keySet().retainAll(nodeIds);
  }

  /** Call it once per tick in which the node has a sample. A delay of 0 lowers the sum. */
  void addDelay(String nodeId, long delayNanos) {
    long totalNanos = getTotalNanos(nodeId);
    totalNanosByNodeId.put(nodeId, delayNanos > 0 ? totalNanos + delayNanos : totalNanos * 7 / 8);
  }

  /** {@code minLevel} is higher for a delay that matters less, or is likely to end by itself. */
  boolean isExceeded(String nodeId, int minLevel, long tick) {
    int level =
        isContinuation(nodeId, tick)
            ? 1
            : Math.max(minLevel, Math.min(MAX_THRESHOLD_LEVEL, getLevel(tick)));
    return getTotalNanos(nodeId) >= MIN_THRESHOLD_NANOS << (2 * level);
  }

  /**
   * Returns by how many KiB/s the destination's load may exceed the source's. It falls with each
   * recent move, so that under a general overload the moves end in an even load.
   *
   * @param isReported true if the node reports the delay, so that less load is unlikely to end it
   * @param initialKibPerSecond the limit before any delay has been summed
   */
  double computeMaxExcessKibPerSecond(
      String nodeId,
      boolean isReported,
      double initialKibPerSecond,
      double meanKibPerSecond,
      long tick) {
    double meanLoadCount =
        getTotalNanos(nodeId) / (isReported ? REPORTED_SUM_PER_LOAD_NANOS : SUM_PER_LOAD_NANOS);
    int level = Math.max(0, getLevel(tick) - (isContinuation(nodeId, tick) ? 1 : 0));
    return (initialKibPerSecond + meanLoadCount * meanKibPerSecond) / StrictMath.pow(3, level);
  }

  private long getTotalNanos(String nodeId) {
    return totalNanosByNodeId.getOrDefault(nodeId, 0L);
  }

  void recordMove(String nodeId, long tick) {
    if (!isContinuation(nodeId, tick)) {
      levelEndTick =
          Math.min(
              Math.max(tick, levelEndTick) + TICKS_PER_LEVEL, tick + MAX_LEVEL * TICKS_PER_LEVEL);
    }
    totalNanosByNodeId.remove(nodeId);
    lastNodeId = nodeId;
    lastMoveTick = tick;
  }

  int getLevel(long tick) {
    return (int) ((Math.max(0, levelEndTick - tick) + TICKS_PER_LEVEL - 1) / TICKS_PER_LEVEL);
  }

  private boolean isContinuation(String nodeId, long tick) {
    return nodeId.equals(lastNodeId) && tick - lastMoveTick < CONTINUATION_TICKS;
  }
}

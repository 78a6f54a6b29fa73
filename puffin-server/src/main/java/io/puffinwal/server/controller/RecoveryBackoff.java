package io.puffinwal.server.controller;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import java.util.HashMap;
import java.util.Map;

/**
 * Delays the return of partitions to a node that has recovered, for longer after each failure.
 * Every node derives it from the published conditions, so it survives a change of controller. Not
 * thread-safe.
 */
final class RecoveryBackoff {
  private static final int MAX_DOUBLING_COUNT = 6;

  /** Failures are forgotten after a healthy period of this multiple of the current delay. */
  private static final int RESET_FACTOR = 8;

  private static final class History {
    int failureCount;
    long healthyTicks;
    boolean isFailed;
    long lastSlowTick = -1;
  }

  private final long baseDelayTicks;
  private final long recentSlownessTicks;
  private final Map<String, History> historyByNodeId = new HashMap<>();
  private long tick;

  RecoveryBackoff(ControllerSettings settings) {
    baseDelayTicks = ControllerSettings.toTicks(settings.recoveryDelay());
    recentSlownessTicks = settings.getRecentSlownessTicks();
  }

  void advanceTick(ClusterState state) {
    tick++;
    historyByNodeId.keySet().retainAll(state.nodes().keySet());
    for (NodeInfo node : state.nodes().values()) {
      History history = historyByNodeId.computeIfAbsent(node.id(), key -> new History());
      boolean isFailed = node.condition() != NodeInfo.Condition.HEALTHY;
      // A new node is DOWN until its first start, which is no failure.
      if (isFailed && !history.isFailed && node.incarnation() > 0) {
        history.failureCount++;
      }
      history.isFailed = isFailed;
      if (node.condition() == NodeInfo.Condition.SLOW) {
        history.lastSlowTick = tick;
      }
      history.healthyTicks = isFailed ? 0 : history.healthyTicks + 1;
      if (history.healthyTicks > RESET_FACTOR * computeDelayTicks(history)) {
        history.failureCount = 0;
      }
    }
  }

  boolean isInBackoff(String nodeId) {
    History history = historyByNodeId.get(nodeId);
    return history != null && history.healthyTicks < computeDelayTicks(history);
  }

  /** Returns the number of nodes other than {@code nodeId} that have been slow recently. */
  long countOtherSlowNodes(String nodeId) {
    long oldestTick = Math.max(0, tick - recentSlownessTicks);
    return historyByNodeId.entrySet().stream()
        .filter(
            entry -> !entry.getKey().equals(nodeId) && entry.getValue().lastSlowTick >= oldestTick)
        .count();
  }

  /** Forgets all failures, at an operator's request. */
  void clearFailures() {
    historyByNodeId.values().forEach(history -> history.failureCount = 0);
  }

  private long computeDelayTicks(History history) {
    return history.failureCount == 0
        ? 0
        : baseDelayTicks << Math.min(history.failureCount - 1, MAX_DOUBLING_COUNT);
  }
}

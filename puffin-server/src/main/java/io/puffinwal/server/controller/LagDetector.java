package io.puffinwal.server.controller;

import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.server.report.SlowNodeDetector;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Decides whether a node that lags with a normal disk is faulty or only busy. Replacing a busy node
 * overloads its substitutes, while leaving a faulty one costs little: the quorum hides it, and
 * writers with affinity leave it by themselves. Lag therefore counts as a fault only if it lasts,
 * no other node has lagged recently, and the node's load does not explain it. Not thread-safe.
 */
final class LagDetector {
  /** A node is busy if it writes this multiple of the rate of every other node. */
  private static final double BUSY_RATE_FACTOR = 1.2;

  private static final class History {
    /** Rises in each tick with lag and falls in each without, so intermittent lag adds up. */
    long lagTicks;

    long lastLagTick;
    String evidence = "";
  }

  private final PeerMonitor monitor;
  private final long sustainedTicks;
  private final long recentTicks;

  /** The nodes that have lagged in the last {@link #recentTicks}. */
  private final Map<String, History> historyByNodeId = new HashMap<>();

  private Map<String, NodeReport> reports = Map.of();
  private long tick;

  LagDetector(ControllerSettings settings, PeerMonitor monitor) {
    this.monitor = monitor;
    sustainedTicks = settings.getMildSlownessTicks();
    recentTicks = settings.getRecentSlownessTicks();
  }

  /** Records the lag of the nodes in {@code newReports}, from which {@code slowNodes} was built. */
  void advanceTick(Map<String, NodeReport> newReports, SlowNodeDetector slowNodes) {
    tick++;
    reports = newReports;
    for (String nodeId : reports.keySet()) {
      slowNodes
          .describeLag(nodeId, monitor.getProbeLatencyMicros(nodeId))
          .ifPresent(evidence -> recordLag(nodeId, evidence));
    }
    historyByNodeId.values().removeIf(history -> tick - history.lastLagTick > recentTicks);
    for (History history : historyByNodeId.values()) {
      history.lagTicks =
          Math.clamp(history.lagTicks + (history.lastLagTick == tick ? 1 : -1), 0, sustainedTicks);
    }
  }

  /** Returns true if the node has lagged in the last few seconds, so it has no spare capacity. */
  boolean isLagging(String nodeId) {
    History history = historyByNodeId.get(nodeId);
    return history != null && tick - history.lastLagTick <= sustainedTicks;
  }

  /** Returns the evidence that the node lags because of a fault of its own, if any. */
  Optional<String> describeFault(String nodeId) {
    return Optional.ofNullable(historyByNodeId.get(nodeId))
        .filter(history -> history.lagTicks == sustainedTicks)
        .filter(history -> historyByNodeId.size() == 1 && !isBusy(nodeId))
        .map(history -> history.evidence);
  }

  private void recordLag(String nodeId, String evidence) {
    History history = historyByNodeId.computeIfAbsent(nodeId, key -> new History());
    history.lastLagTick = tick;
    history.evidence = evidence;
  }

  private boolean isBusy(String nodeId) {
    NodeReport own = reports.get(nodeId);
    return own != null
        && reports.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(nodeId))
            .allMatch(
                entry ->
                    own.writtenBytesPerSecond()
                        > BUSY_RATE_FACTOR * entry.getValue().writtenBytesPerSecond());
  }
}

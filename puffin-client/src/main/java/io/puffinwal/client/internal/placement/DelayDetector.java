package io.puffinwal.client.internal.placement;

import io.puffinwal.protocol.message.NodeLoad;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Finds the nodes whose event loop is much more delayed than the median node's, usually for lack of
 * CPU time. A load that delays all nodes singles out none. Not thread-safe.
 */
final class DelayDetector {
  /** A smaller delay is not worth moving logs for. */
  private static final long MIN_LIMIT_MICROS = 5000;

  private static final int MEDIAN_FACTOR = 4;

  private Set<String> previousOutlierIds = Set.of();
  private long pollTriggerMicros = MIN_LIMIT_MICROS;
  private boolean needsConfirmation;

  /**
   * Evaluates a poll and returns the nodes to avoid.
   *
   * <p>A node in {@code usedNodeIds} must exceed the limit in two polls in a row, because nodes
   * report a delay that they all share up to a second apart. Any other node is also judged by its
   * peak: one that is delayed only under load recovers once its writers have left, and would
   * attract them again at once.
   */
  Set<String> findDelayedNodes(Map<String, NodeLoad> loadByNodeId, Collection<String> usedNodeIds) {
    long limitMicros = computeLimit(loadByNodeId.values(), NodeLoad::delayMicros);
    long peakLimitMicros = computeLimit(loadByNodeId.values(), NodeLoad::peakDelayMicros);
    Set<String> outlierIds = new HashSet<>();
    Set<String> delayedIds = new HashSet<>();
    pollTriggerMicros = limitMicros;
    needsConfirmation = false;
    loadByNodeId.forEach(
        (nodeId, load) -> {
          boolean isOutlier = load.delayMicros() > limitMicros;
          boolean isDelayed = isOutlier || load.peakDelayMicros() > peakLimitMicros;
          if (usedNodeIds.contains(nodeId)) {
            isDelayed = isOutlier && previousOutlierIds.contains(nodeId);
            needsConfirmation |= isOutlier && !isDelayed;
            pollTriggerMicros = Math.max(pollTriggerMicros, 2 * load.delayMicros());
          }
          if (isOutlier) {
            outlierIds.add(nodeId);
          }
          if (isDelayed) {
            delayedIds.add(nodeId);
          }
        });
    previousOutlierIds = outlierIds;
    return delayedIds;
  }

  /** Returns true if a node in use exceeded the limit in the last poll, but not the one before. */
  boolean needsConfirmation() {
    return needsConfirmation;
  }

  /** Records the report of a node in use, and returns true if it justifies an early poll. */
  boolean recordReport(NodeLoad load) {
    boolean hasRisen = load.delayMicros() > pollTriggerMicros;
    if (hasRisen) {
      pollTriggerMicros = 2 * load.delayMicros();
    }
    return hasRisen;
  }

  private static long computeLimit(Collection<NodeLoad> loads, ToLongFunction<NodeLoad> getMicros) {
    long[] micros = loads.stream().mapToLong(getMicros).sorted().toArray();
    long medianMicros = micros.length == 0 ? 0 : micros[(micros.length - 1) / 2];
    return Math.max(MIN_LIMIT_MICROS, MEDIAN_FACTOR * medianMicros);
  }
}

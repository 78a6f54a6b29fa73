package io.puffinwal.client.internal.placement;

import io.puffinwal.protocol.message.NodeLoad;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Interprets the delays of their event loops that nodes report. Unlike this client's own
 * measurements, they also exist for the nodes that it does not use (journal/starved-nodes.md).
 */
final class QueueDelays {
  private QueueDelays() {}

  /** Returns the delay that currently recurs on the node, or 0 if it is negligible or unknown. */
  static long getCurrentNanos(@Nullable NodeLoad load) {
    return load == null ? 0 : toSignificantNanos(load.queueDelayMicros());
  }

  /** Like {@link #getCurrentNanos}, for the recent peak, by which destinations are judged. */
  static long getPeakNanos(@Nullable NodeLoad load) {
    return load == null ? 0 : toSignificantNanos(load.peakQueueDelayMicros());
  }

  /**
   * Returns those of one zone's {@code nodeIds} whose peak exceeds {@link
   * AffinityPlacement#SLOWNESS_FACTOR} times the lower tercile of their peaks. That omits at least
   * a third of them.
   */
  static List<String> findStarvedNodes(List<String> nodeIds, Map<String, NodeLoad> loadByNodeId) {
    ToLongFunction<String> getPeak = nodeId -> getPeakNanos(loadByNodeId.get(nodeId));
    long tercileNanos =
        nodeIds.stream()
            .mapToLong(getPeak)
            .sorted()
            .skip((nodeIds.size() - 1) / 3)
            .findFirst()
            .orElse(0);
    return nodeIds.stream()
        .filter(
            nodeId ->
                getPeak.applyAsLong(nodeId) / AffinityPlacement.SLOWNESS_FACTOR > tercileNanos)
        .toList();
  }

  private static long toSignificantNanos(long delayMicros) {
    long delayNanos = TimeUnit.MICROSECONDS.toNanos(delayMicros);
    return delayNanos < MoveRules.URGENT_DELAY_NANOS ? 0 : delayNanos;
  }
}

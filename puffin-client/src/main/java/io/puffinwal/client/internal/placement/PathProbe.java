package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Ping;
import io.puffinwal.protocol.message.TrafficClass;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Measures the round trip to a node on the append connection, so it includes the queues that
 * appends would wait in. A node's own reports miss those in the network. Not thread-safe.
 */
final class PathProbe {
  /** The result if the node does not answer in time. It exceeds any latency of appends. */
  static final long FAILED_NANOS = Duration.ofDays(1).toNanos();

  private static final Duration PING_TIMEOUT = Duration.ofMillis(300);

  /** The pings are sequential, so a handshake or a pause delays one, and not the median. */
  private static final int PING_COUNT = 5;

  private final ClusterView cluster;
  private final String nodeId;
  private final LongConsumer onComplete;
  private final long[] roundTripNanos = new long[PING_COUNT];

  private PathProbe(ClusterView cluster, String nodeId, LongConsumer onComplete) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    this.onComplete = onComplete;
  }

  /**
   * Passes each node's median round trip or {@link #FAILED_NANOS} to {@code onComplete}, during the
   * call if {@code nodeIds} is empty.
   */
  static void probeNodes(
      ClusterView cluster, List<String> nodeIds, Consumer<Map<String, Long>> onComplete) {
    Map<String, Long> nanosByNodeId = new HashMap<>();
    if (nodeIds.isEmpty()) {
      onComplete.accept(nanosByNodeId);
    }
    for (String nodeId : nodeIds) {
      LongConsumer recordResult =
          nanos -> {
            nanosByNodeId.put(nodeId, nanos);
            if (nanosByNodeId.size() == nodeIds.size()) {
              onComplete.accept(nanosByNodeId);
            }
          };
      new PathProbe(cluster, nodeId, recordResult).sendPing(0);
    }
  }

  private void sendPing(int pingIndex) {
    if (!cluster.getState().nodes().containsKey(nodeId)) {
      onComplete.accept(FAILED_NANOS);
      return;
    }
    long startNanos = cluster.getLoop().getNanoTime();
    cluster
        .getChannel(nodeId, TrafficClass.APPEND)
        .request(
            new Ping(),
            PING_TIMEOUT,
            response -> {
              roundTripNanos[pingIndex] = cluster.getLoop().getNanoTime() - startNanos;
              if (response instanceof Failure) {
                onComplete.accept(FAILED_NANOS);
              } else if (pingIndex + 1 < PING_COUNT) {
                sendPing(pingIndex + 1);
              } else {
                Arrays.sort(roundTripNanos);
                onComplete.accept(roundTripNanos[PING_COUNT / 2]);
              }
            });
  }
}

package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.cluster.ClusterView;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures each node's <em>quorum wait</em>: how long commits wait for its acknowledgement after
 * the first one has arrived. A pause of this process delays all acknowledgements equally, and a
 * spare voter delays no commit, so neither counts. See journal/slow-paths.md. Not thread-safe.
 */
public final class QuorumWaitMonitor {
  /** Exceeds the difference between the round trips to the own zone and to another. */
  private static final long MIN_WAIT_NANOS = Duration.ofMillis(4).toNanos();

  private static final int SAMPLE_COUNT = 8;

  /** One stall, of any length, affects at most two samples. */
  private static final int SUSTAINED_SAMPLE_COUNT = 3;

  /** Nothing measures a node that this client has left, so its last wait counts for this long. */
  private static final int MEMORY_TICKS = 60 * AffinityPlacement.TICKS_PER_SECOND;

  private static final class NodeWait {
    final long[] sampleNanos = new long[SAMPLE_COUNT];
    int sampleIndex;
    long sampleTick;
  }

  private final ClusterView cluster;
  private final Map<String, NodeWait> waitByNodeId = new HashMap<>();

  public QuorumWaitMonitor(ClusterView cluster) {
    this.cluster = cluster;
  }

  /**
   * Adds the means over the frames that one stream has committed in one tick.
   *
   * @param firstAckNanos from the send to the first acknowledgement. A shorter wait is not worth a
   *     move
   */
  public void recordSample(String nodeId, long waitNanos, long firstAckNanos) {
    NodeWait wait = waitByNodeId.computeIfAbsent(nodeId, key -> new NodeWait());
    if (cluster.getTick() - wait.sampleTick > MEMORY_TICKS) {
      Arrays.fill(wait.sampleNanos, 0);
    }
    wait.sampleTick = cluster.getTick();
    wait.sampleIndex = (wait.sampleIndex + 1) % SAMPLE_COUNT;
    wait.sampleNanos[wait.sampleIndex] =
        waitNanos > Math.max(MIN_WAIT_NANOS, firstAckNanos) ? waitNanos : 0;
  }

  /** Returns the wait that recurs in the node's last samples, or 0 if it is negligible. */
  long getWaitNanos(String nodeId) {
    return getSortedSamples(nodeId)[SAMPLE_COUNT - SUSTAINED_SAMPLE_COUNT];
  }

  /**
   * Returns the greatest sample if a wait recurs, otherwise 0. Destinations are judged by this, so
   * that writers do not alternate between equally slow nodes.
   */
  long getPeakNanos(String nodeId) {
    return getWaitNanos(nodeId) == 0 ? 0 : getSortedSamples(nodeId)[SAMPLE_COUNT - 1];
  }

  private long[] getSortedSamples(String nodeId) {
    NodeWait wait = waitByNodeId.get(nodeId);
    return wait == null || cluster.getTick() - wait.sampleTick > MEMORY_TICKS
        ? new long[SAMPLE_COUNT]
        : Arrays.stream(wait.sampleNanos).sorted().toArray();
  }
}

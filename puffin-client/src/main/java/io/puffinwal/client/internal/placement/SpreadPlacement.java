package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.protocol.QuorumLogId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides one event loop's logs among several lanes by their names. Each lane has its own preferred
 * partition, and treats the others like other writers, so they settle on different nodes. Not
 * thread-safe.
 */
public final class SpreadPlacement implements Placement {
  private final List<AffinityPlacement> lanes;

  public SpreadPlacement(
      ClusterView cluster, LagMonitor lagMonitor, QuorumWaitMonitor waitMonitor, int laneCount) {
    lanes =
        IntStream.range(0, laneCount)
            .mapToObj(
                index -> new AffinityPlacement(cluster, lagMonitor, waitMonitor, index, laneCount))
            .toList();
  }

  @Override
  public int choosePartition(QuorumLogId metadataLogId) {
    int laneIndex = Math.floorMod(metadataLogId.getStableHash() >>> 32, lanes.size());
    return lanes.get(laneIndex).choosePartition(metadataLogId);
  }

  @Override
  public int chooseDestination(int partition) {
    for (AffinityPlacement lane : lanes) {
      if (lane.prefersPartition(partition)) {
        return partition;
      }
    }
    for (AffinityPlacement lane : lanes) {
      if (lane.hasLeftPartition(partition)) {
        return lane.chooseDestination(partition);
      }
    }
    return partition;
  }
}

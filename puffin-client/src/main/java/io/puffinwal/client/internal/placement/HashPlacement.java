package io.puffinwal.client.internal.placement;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * {@link PlacementPolicy#HASH}: hashes logs to a few partitions that together use all nodes about
 * equally. A frame belongs to one partition, so using all of them would give each record its own
 * frame. Not thread-safe.
 */
public final class HashPlacement implements Placement {
  private final ClusterView cluster;
  private long stateVersion = -1;
  private int[] partitions = {};

  public HashPlacement(ClusterView cluster) {
    this.cluster = cluster;
  }

  @Override
  public int choosePartition(QuorumLogId metadataLogId) {
    ClusterState state = cluster.getState();
    int selectedCount = Math.max(1, 2 * state.nodes().size() / state.zones().size());
    if (selectedCount >= state.partitions().size()) {
      return findFallbackPartition(metadataLogId);
    }
    if (stateVersion != state.version()) {
      stateVersion = state.version();
      partitions = selectPartitions(state.partitions(), selectedCount, cluster.getSampleOffset());
    }
    int partition = partitions[Math.floorMod(metadataLogId.getStableHash(), partitions.length)];
    return mayBeUsable(partition) ? partition : findFallbackPartition(metadataLogId);
  }

  private int findFallbackPartition(QuorumLogId metadataLogId) {
    return FallbackSearch.findUsablePartition(
        cluster.getState(), metadataLogId.partition(), this::mayBeUsable);
  }

  /** An unused append channel counts as responsive, so the control channels are evidence too. */
  private boolean mayBeUsable(int partition) {
    Route appendRoute = cluster.getAppendRoute(partition);
    return appendRoute.isQuorum(
        selectReachableZones(appendRoute)
            & selectReachableZones(cluster.getControlRoute(partition)));
  }

  private static int selectReachableZones(Route route) {
    return route.getResponsiveZones() | route.getConnectingZones();
  }

  @Override
  public int chooseDestination(int partition) {
    return partition;
  }

  /** Repeatedly selects the first partition from {@code startOffset} whose nodes are least used. */
  static int[] selectPartitions(List<Membership> memberships, int selectedCount, int startOffset) {
    Map<String, Integer> useCountByNodeId = new HashMap<>();
    int[] selected = new int[selectedCount];
    for (int index = 0; index < selectedCount; index++) {
      int minUseCount = Integer.MAX_VALUE;
      for (int offset = 0; offset < memberships.size(); offset++) {
        int partition = (startOffset + offset) % memberships.size();
        int useCount = 0;
        for (Member member : memberships.get(partition).members()) {
          useCount += useCountByNodeId.getOrDefault(member.targetNodeId(), 0);
        }
        if (useCount < minUseCount) {
          minUseCount = useCount;
          selected[index] = partition;
        }
      }
      for (Member member : memberships.get(selected[index]).members()) {
        useCountByNodeId.merge(member.targetNodeId(), 1, Integer::sum);
      }
    }
    return selected;
  }
}

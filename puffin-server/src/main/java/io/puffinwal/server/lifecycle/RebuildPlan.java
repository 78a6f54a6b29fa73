package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.server.metadata.StoredClusterState;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;

/**
 * What a {@link MetadataRebuild} has found and would write.
 *
 * @param isNeeded false if every node that answered accepts the metadata store as it is
 * @param isForked true if the copies belong to several histories, so that all nodes must rejoin
 * @param hasDivergentJoin true if one history has a join that another lacks, and no rebuild has
 *     ended the latter
 * @param rivalPartitions the partitions in which each of several histories may have committed
 *     records that the others lack. The rebuild stops them with a conflict (R22)
 * @param nodeIdsByRivalHistory the holders of each history; empty without {@code rivalPartitions}
 * @param storeVersion the version of the metadata store's state; empty if it holds none
 * @param latestVersion the greatest version of any copy
 * @param failureByNodeId why each unreachable node did not supply a copy
 * @param unknownAddresses the queried addresses that did not answer, and that no copy names
 * @param state the content of the metadata store after the rebuild
 * @param heads the last state of each history that {@code state} merges
 */
public record RebuildPlan(
    boolean isNeeded,
    boolean isForked,
    boolean hasDivergentJoin,
    List<Integer> rivalPartitions,
    List<List<String>> nodeIdsByRivalHistory,
    OptionalLong storeVersion,
    long latestVersion,
    List<String> reachedNodeIds,
    SortedMap<String, String> failureByNodeId,
    List<String> unknownAddresses,
    ClusterState state,
    List<StoredClusterState> heads) {

  /** Compares what an operator confirms. The counters in {@code state} depend on the clock. */
  boolean hasSamePreview(RebuildPlan other) {
    return state.clusterId().equals(other.state.clusterId())
        && isForked == other.isForked
        && hasDivergentJoin == other.hasDivergentJoin
        && rivalPartitions.equals(other.rivalPartitions)
        && nodeIdsByRivalHistory.equals(other.nodeIdsByRivalHistory)
        && storeVersion.equals(other.storeVersion)
        && latestVersion == other.latestVersion
        && reachedNodeIds.equals(other.reachedNodeIds)
        && failureByNodeId.keySet().equals(other.failureByNodeId.keySet())
        && unknownAddresses.equals(other.unknownAddresses);
  }
}

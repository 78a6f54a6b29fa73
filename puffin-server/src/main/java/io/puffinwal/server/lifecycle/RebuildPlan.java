package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.server.metadata.Lineage;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;

/**
 * What a {@link MetadataRebuild} has found and would write.
 *
 * @param isNeeded false if every node that answered accepts the metadata store as it is
 * @param isForked true if the copies belong to several histories, so that all nodes must rejoin
 * @param hasDivergentJoin true if one history has a join that another lacks
 * @param storeVersion the version of the metadata store's state; empty if it holds none
 * @param latestVersion the greatest version of any copy
 * @param failureByNodeId why each unreachable node did not supply a copy
 * @param unknownAddresses the queried addresses that did not answer, and that no copy names
 * @param state the content of the metadata store after the rebuild
 * @param gaps the gaps of the lineage of {@code state}
 */
public record RebuildPlan(
    boolean isNeeded,
    boolean isForked,
    boolean hasDivergentJoin,
    OptionalLong storeVersion,
    long latestVersion,
    List<String> reachedNodeIds,
    SortedMap<String, String> failureByNodeId,
    List<String> unknownAddresses,
    ClusterState state,
    List<Lineage.Gap> gaps) {

  /** Compares what an operator confirms. The counters in {@code state} depend on the clock. */
  boolean hasSamePreview(RebuildPlan other) {
    return state.clusterId().equals(other.state.clusterId())
        && isForked == other.isForked
        && storeVersion.equals(other.storeVersion)
        && latestVersion == other.latestVersion
        && reachedNodeIds.equals(other.reachedNodeIds)
        && failureByNodeId.keySet().equals(other.failureByNodeId.keySet())
        && unknownAddresses.equals(other.unknownAddresses);
  }
}

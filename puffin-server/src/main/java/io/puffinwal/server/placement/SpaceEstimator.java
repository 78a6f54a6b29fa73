package io.puffinwal.server.placement;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Estimates from the nodes' reports how many bytes a node has to copy to vote in a partition. */
final class SpaceEstimator {
  private final List<Membership> partitions;
  private final Map<String, NodeAssessment> assessments;
  private final Set<String> zoneNodeIds;
  private final Map<String, Map<Integer, Long>> sizesByNodeId = new HashMap<>();
  private final Map<String, Long> partitionCountByNodeId = new HashMap<>();

  SpaceEstimator(
      List<Membership> partitions,
      Map<String, NodeAssessment> assessments,
      Set<String> zoneNodeIds) {
    this.zoneNodeIds = zoneNodeIds;
    this.partitions = partitions;
    this.assessments = assessments;
  }

  /** Returns the reported size of the node's records of the partition, or 0. */
  long getStoredBytes(String nodeId, int partition) {
    return getSizes(nodeId).getOrDefault(partition, 0L);
  }

  /**
   * Compares the node's copy with the largest one in any zone, because a full node or a substitute
   * lacks records. The report of a node that is down may precede a truncation, and is ignored.
   */
  double estimateIncomingBytes(String nodeId, int partition) {
    double partitionBytes =
        streamHolderIds(partitions.get(partition))
            .filter(holderId -> !holderId.equals(nodeId) && !getAssessment(holderId).isDown())
            .filter(
                holderId ->
                    zoneNodeIds.contains(holderId) || (hasSizes(holderId) && hasSizes(nodeId)))
            .mapToDouble(holderId -> estimateStoredBytes(holderId, partition))
            .max()
            .orElse(0);
    return Math.max(0, partitionBytes - (double) getStoredBytes(nodeId, partition));
  }

  /** The partitions of a node that reports no sizes count as equal. */
  double estimateStoredBytes(String holderId, int partition) {
    return hasSizes(holderId)
        ? getStoredBytes(holderId, partition)
        : (double) getAssessment(holderId).liveBytes()
            / partitionCountByNodeId.computeIfAbsent(holderId, this::countHeldPartitions);
  }

  private boolean hasSizes(String nodeId) {
    return !getSizes(nodeId).isEmpty() || getAssessment(nodeId).liveBytes() == 0;
  }

  private long countHeldPartitions(String nodeId) {
    return partitions.stream()
        .filter(membership -> streamHolderIds(membership).anyMatch(nodeId::equals))
        .count();
  }

  private Map<Integer, Long> getSizes(String nodeId) {
    return sizesByNodeId.computeIfAbsent(
        nodeId,
        _ ->
            getAssessment(nodeId).partitionSizes().stream()
                .collect(
                    Collectors.toMap(
                        NodeReport.PartitionSize::partition,
                        NodeReport.PartitionSize::storedBytes,
                        Math::max)));
  }

  private NodeAssessment getAssessment(String nodeId) {
    return assessments.getOrDefault(nodeId, NodeAssessment.UNKNOWN);
  }

  private static Stream<String> streamHolderIds(Membership membership) {
    return Stream.concat(
        membership.members().stream().map(Member::nodeId), membership.formerNodeIds().stream());
  }
}

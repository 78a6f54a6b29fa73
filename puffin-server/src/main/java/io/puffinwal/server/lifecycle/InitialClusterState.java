package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.metadata.ClusterOperationException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/** Builds the first state of a cluster. */
public final class InitialClusterState {
  /** The partition count unless the operator chooses another. */
  public static final int DEFAULT_PARTITION_COUNT = 1024;

  private static final int MIN_ZONE_COUNT = 3;

  private InitialClusterState() {}

  /**
   * Returns a state whose zones are sorted by name. Within a zone the nodes' partition counts
   * differ by at most one. Each zone is shuffled independently, so a node shares partitions with
   * many peers. A pure function; throws {@link ClusterOperationException} for invalid arguments.
   */
  public static ClusterState create(
      UUID clusterId, List<NodeRegistration> nodes, int partitionCount) {
    if (partitionCount < 1 || partitionCount > Limits.MAX_PARTITION_COUNT) {
      throw new ClusterOperationException(
          "Invalid partition count %d: expected 1 to %d"
              .formatted(partitionCount, Limits.MAX_PARTITION_COUNT));
    }
    List<String> zones = nodes.stream().map(NodeRegistration::zone).distinct().sorted().toList();
    if (zones.size() < MIN_ZONE_COUNT
        || zones.size() > Limits.MAX_ZONE_COUNT
        || zones.size() % 2 == 0) {
      throw new ClusterOperationException(
          "The nodes are in %d zones, %s: expected 3, 5 or 7".formatted(zones.size(), zones));
    }
    // The number of partitions limits that of the nodes.
    var unassigned = Collections.nCopies(partitionCount, Membership.createInitial(List.of()));
    ClusterState state = new ClusterState(clusterId, 0, 0, "", zones, new TreeMap<>(), unassigned);
    for (NodeRegistration node : nodes) {
      if (state.nodes().containsKey(node.id())) {
        throw new ClusterOperationException("Node id %s is listed twice".formatted(node.id()));
      }
      state = node.addTo(state).withNode(node.toNodeInfo());
    }

    Random random = new Random(partitionCount);
    List<List<String>> assignments = new ArrayList<>();
    for (String zone : zones) {
      List<String> nodeIds =
          nodes.stream()
              .filter(node -> node.zone().equals(zone))
              .map(NodeRegistration::id)
              .sorted()
              .toList();
      List<String> nodeIdByPartition = new ArrayList<>();
      for (int partition = 0; partition < partitionCount; partition++) {
        nodeIdByPartition.add(nodeIds.get(partition % nodeIds.size()));
      }
      Collections.shuffle(nodeIdByPartition, random);
      assignments.add(nodeIdByPartition);
    }
    return state.withPartitions(
        IntStream.range(0, partitionCount)
            .mapToObj(
                partition -> assignments.stream().map(nodeIds -> nodeIds.get(partition)).toList())
            .map(Membership::createInitial)
            .toList());
  }
}

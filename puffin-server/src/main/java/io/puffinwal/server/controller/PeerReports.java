package io.puffinwal.server.controller;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.NodeReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Excludes a voter that answers the controller, but not its peers, whose tombstones it would keep
 * from expiring (R15). See journal/voters-that-peers-report.md. Not thread-safe.
 */
final class PeerReports {
  /** Exceeds the 10 s for which peers still report a node that was silent and has been removed. */
  private static final long MIN_REPORTED_TICKS = ControllerSettings.toTicks(Duration.ofSeconds(12));

  /** A tombstone is stamped within one generation of the removal, and expires two later. */
  private static final int EXCLUDED_GENERATION_COUNT = 3;

  private record Exclusion(long incarnation, long endGeneration) {}

  /** The consecutive ticks in which a node has answered while its peers reported it. */
  private final Map<String, Long> reportedTicksByNodeId = new HashMap<>();

  private final Map<String, Exclusion> exclusionByNodeId = new HashMap<>();

  /** Takes the {@link NodeReport#failingVoterIds} of each node that answers the controller. */
  void advanceTick(ClusterState state, Map<String, List<String>> reports) {
    for (String nodeId : List.copyOf(exclusionByNodeId.keySet())) {
      if (hasEnded(state, nodeId, Objects.requireNonNull(exclusionByNodeId.get(nodeId)))) {
        exclusionByNodeId.remove(nodeId);
        reportedTicksByNodeId.remove(nodeId);
      }
    }
    Set<String> nodeIds = findFailingNodeIds(state, reports);
    nodeIds.retainAll(reports.keySet());
    reportedTicksByNodeId.keySet().retainAll(nodeIds);
    for (String nodeId : nodeIds) {
      if (reportedTicksByNodeId.merge(nodeId, 1L, Long::sum) >= MIN_REPORTED_TICKS) {
        reportedTicksByNodeId.remove(nodeId);
        exclusionByNodeId.put(
            nodeId,
            new Exclusion(
                state.getNode(nodeId).incarnation(),
                state.tombstoneGeneration() + EXCLUDED_GENERATION_COUNT));
      }
    }
  }

  boolean isExcluded(String nodeId) {
    return exclusionByNodeId.containsKey(nodeId);
  }

  private static boolean hasEnded(ClusterState state, String nodeId, Exclusion exclusion) {
    NodeInfo node = state.nodes().get(nodeId);
    return node == null
        || node.incarnation() != exclusion.incarnation
        || state.tombstoneGeneration() >= exclusion.endGeneration;
  }

  /**
   * Returns the nodes that peers in a majority of zones report, which no single faulty node or link
   * can cause. The reports of such nodes do not count, so a cluster in which all requests time out
   * loses no voter.
   */
  private static Set<String> findFailingNodeIds(
      ClusterState state, Map<String, List<String>> reports) {
    return findReportedNodeIds(state, reports, findReportedNodeIds(state, reports, Set.of()));
  }

  private static Set<String> findReportedNodeIds(
      ClusterState state, Map<String, List<String>> reports, Set<String> ignoredReporterIds) {
    Map<String, Set<String>> reporterZonesByNodeId = new HashMap<>();
    reports.forEach(
        (reporterId, failingIds) -> {
          if (!ignoredReporterIds.contains(reporterId)) {
            for (String nodeId : failingIds) {
              reporterZonesByNodeId
                  .computeIfAbsent(nodeId, _ -> new HashSet<>())
                  .add(state.getNode(reporterId).zone());
            }
          }
        });
    reporterZonesByNodeId.values().removeIf(zones -> zones.size() <= state.zones().size() / 2);
    return reporterZonesByNodeId.keySet();
  }
}

package io.puffinwal.server.admin;

import io.puffinwal.protocol.message.NodeReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds what would make the loss of one zone worse although every partition is fully replicated.
 */
final class FailureDomainCheck {
  private FailureDomainCheck() {}

  /** After a zone loss, restarts need no operator only if a controller can record the barrier. */
  static List<HealthCause> checkControlPlane(ClusterPoll poll) {
    Set<String> disconnectedNodeIds = new TreeSet<>();
    Set<String> unavailableServers = new TreeSet<>();
    poll.checks()
        .forEach(
            (nodeId, check) -> {
              if (!check.isMetadataStoreConnected()) {
                disconnectedNodeIds.add(nodeId);
              }
              unavailableServers.addAll(check.unavailableMetadataServers());
            });
    List<HealthCause> causes = new ArrayList<>();
    if (!disconnectedNodeIds.isEmpty()) {
      causes.add(
          new HealthCause(
              HealthCause.Kind.ZOOKEEPER_UNAVAILABLE,
              "These nodes have no ZooKeeper session: " + String.join(", ", disconnectedNodeIds)));
    }
    if (!unavailableServers.isEmpty()) {
      causes.add(
          new HealthCause(
              HealthCause.Kind.ZOOKEEPER_UNAVAILABLE,
              "These ZooKeeper servers do not serve every node, so the loss of a zone could end ZooKeeper's quorum: "
                  + String.join(", ", unavailableServers)));
    }
    if (poll.reports().values().stream().noneMatch(NodeReport::isActiveController)) {
      causes.add(
          new HealthCause(
              HealthCause.Kind.NO_CONTROLLER,
              "No controller is active, so failed nodes are not replaced. If this lasts, check ZooKeeper."));
    }
    return causes;
  }

  static List<HealthCause> findSharedMachines(ClusterPoll poll) {
    Map<String, List<String>> nodeIdsByMachine = new TreeMap<>();
    poll.checks()
        .forEach(
            (nodeId, check) ->
                nodeIdsByMachine
                    .computeIfAbsent(check.machineId(), _ -> new ArrayList<>())
                    .add(nodeId));
    nodeIdsByMachine.remove("");
    return nodeIdsByMachine.values().stream()
        .filter(nodeIds -> nodeIds.stream().map(poll.state()::getZoneIndex).distinct().count() > 1)
        .map(
            nodeIds ->
                new HealthCause(
                    HealthCause.Kind.ZONES_SHARE_MACHINE,
                    "Nodes of different zones run on one machine and fail together: "
                        + String.join(", ", nodeIds)))
        .toList();
  }
}

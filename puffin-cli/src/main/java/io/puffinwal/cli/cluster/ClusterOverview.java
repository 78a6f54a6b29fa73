package io.puffinwal.cli.cluster;

import io.puffinwal.cli.admin.HealthSummary;
import io.puffinwal.console.Table;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.ClientGroup;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.server.admin.HealthReport;
import io.puffinwal.server.admin.NodeStatus;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The result of {@code cluster status}. */
record ClusterOverview(
    UUID clusterId,
    int partitionCount,
    String controllerNodeId,
    int featureLevel,
    SortedMap<String, Integer> clientConnectionsByVersion,
    HealthSummary health,
    List<Zone> zones,
    List<Node> nodes) {

  /** A node's most serious condition. */
  enum NodeState {
    UNREACHABLE,
    /** Reachable from here, but not from the controller. */
    DOWN,
    FULL,
    SLOW,
    JOINING,
    REPAIRING,
    DRAINING,
    OK;

    boolean isProblem() {
      return this != OK && this != DRAINING;
    }
  }

  /** Counts only the voters on reachable nodes. */
  record Zone(
      String name,
      int nodeCount,
      int reachableNodeCount,
      int voterCount,
      List<String> problemNodeIds) {}

  /** {@code measurements} is null if the node is unreachable. */
  record Node(
      String id,
      String zone,
      String address,
      String version,
      NodeState state,
      int voterCount,
      int joiningCount,
      @Nullable Measurements measurements) {}

  record Measurements(
      long usedBytes,
      long capacityBytes,
      long writtenBytesPerSecond,
      long syncLatencyMicros,
      long missingRecordCount) {}

  static ClusterOverview fromReport(HealthReport report) {
    ClusterState state = report.state();
    List<Node> nodes =
        report.nodes().stream()
            .map(ClusterOverview::summarizeNode)
            .sorted(Comparator.comparing(Node::zone).thenComparing(Node::id))
            .toList();
    return new ClusterOverview(
        state.clusterId(),
        state.partitions().size(),
        state.controllerNodeId(),
        state.featureLevel(),
        ClientGroup.countByVersion(report.clients()),
        HealthSummary.fromReport(report),
        state.zones().stream().map(zone -> summarizeZone(zone, nodes)).toList(),
        nodes);
  }

  String formatText() {
    var zoneTable = new Table(" ", "ZONE", "NODES UP", "VOTERS", "PROBLEM NODES");
    for (Zone zone : zones) {
      zoneTable.addRow(
          formatMarker(zone.voterCount() < partitionCount || !zone.problemNodeIds().isEmpty()),
          zone.name(),
          zone.reachableNodeCount() + "/" + zone.nodeCount(),
          zone.voterCount() + "/" + partitionCount,
          String.join(",", zone.problemNodeIds()));
    }
    var nodeTable =
        new Table(
            " ",
            "NODE",
            "ZONE",
            "ADDRESS",
            "STATE",
            "VOTERS",
            "DISK",
            "WRITES",
            "FSYNC",
            "TO REPAIR",
            "VERSION");
    nodes.forEach(node -> addNodeRow(nodeTable, node));
    return "Cluster %s, controller %s: %s\n%s\n%s\nFeature level %d. Client connections by version: %s\n"
        .formatted(
            clusterId,
            controllerNodeId.isEmpty() ? "none" : controllerNodeId,
            health.formatText(),
            zoneTable,
            nodeTable,
            featureLevel,
            clientConnectionsByVersion);
  }

  private static void addNodeRow(Table table, Node node) {
    Measurements values = node.measurements();
    table.addRow(
        formatMarker(node.state().isProblem()),
        node.id(),
        node.zone(),
        node.address(),
        node.state(),
        node.voterCount() + (node.joiningCount() > 0 ? "+" + node.joiningCount() : ""),
        values == null
            ? "-"
            : Units.formatByteSize(values.usedBytes())
                + "/"
                + Units.formatByteSize(values.capacityBytes()),
        values == null ? "-" : Units.formatByteSize(values.writtenBytesPerSecond()) + "/s",
        values == null || values.syncLatencyMicros() == 0
            ? "-"
            : Units.formatDuration(Duration.of(values.syncLatencyMicros(), ChronoUnit.MICROS)),
        values == null ? "-" : values.missingRecordCount(),
        node.version());
  }

  private static String formatMarker(boolean isProblem) {
    return isProblem ? "!" : " ";
  }

  private static Zone summarizeZone(String name, List<Node> allNodes) {
    List<Node> nodes = allNodes.stream().filter(node -> node.zone().equals(name)).toList();
    List<Node> reachableNodes = nodes.stream().filter(node -> node.measurements() != null).toList();
    return new Zone(
        name,
        nodes.size(),
        reachableNodes.size(),
        reachableNodes.stream().mapToInt(Node::voterCount).sum(),
        nodes.stream().filter(node -> node.state().isProblem()).map(Node::id).toList());
  }

  private static Node summarizeNode(NodeStatus status) {
    NodeInfo info = status.node();
    NodeReport report = status.report();
    return new Node(
        info.id(),
        info.zone(),
        info.address(),
        info.release().version(),
        classifyNode(status),
        status.voterCount(),
        status.joiningCount(),
        report == null
            ? null
            : new Measurements(
                report.usedBytes(),
                report.capacityBytes(),
                report.writtenBytesPerSecond(),
                report.syncLatencyMicros(),
                report.missingRecordCount()));
  }

  private static NodeState classifyNode(NodeStatus status) {
    NodeReport report = status.report();
    if (report == null) {
      return NodeState.UNREACHABLE;
    }
    if (report.isFull()) {
      return NodeState.FULL;
    }
    return switch (status.node().condition()) {
      case DOWN -> NodeState.DOWN;
      case FULL -> NodeState.FULL;
      case SLOW -> NodeState.SLOW;
      case HEALTHY -> {
        if (status.joiningCount() > 0) {
          yield NodeState.JOINING;
        }
        if (report.missingRecordCount() > 0) {
          yield NodeState.REPAIRING;
        }
        yield status.node().mode() == NodeInfo.Mode.DRAINING ? NodeState.DRAINING : NodeState.OK;
      }
    };
  }
}

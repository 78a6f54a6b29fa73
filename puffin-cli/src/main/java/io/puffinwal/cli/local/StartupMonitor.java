package io.puffinwal.cli.local;

import io.puffinwal.cli.admin.HealthSummary;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.Polling;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.server.admin.ClusterAdmin;
import io.puffinwal.server.admin.HealthCause;
import io.puffinwal.server.admin.HealthReport;
import io.puffinwal.server.admin.NodeStatus;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.MetadataRefusal;
import io.puffinwal.server.metadata.ZooKeeperSettings;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for the nodes that a local cluster has just started. Single use. */
final class StartupMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(StartupMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ClusterAdmin admin;
  private final List<LocalNode> startedNodes;
  private final ZooKeeperSettings zooKeeper;
  private String lastFinding = "";

  StartupMonitor(ClusterAdmin admin, List<LocalNode> startedNodes, ZooKeeperSettings zooKeeper) {
    this.zooKeeper = zooKeeper;
    this.admin = admin;
    this.startedNodes = startedNodes;
  }

  /**
   * Returns when the started nodes answer and have joined their partitions. If a join cannot
   * complete because another node is unreachable or state is lost, logs a warning and returns.
   */
  void waitUntilServing(Duration timeout) {
    if (!Polling.waitUntil(this::checkServing, timeout, POLL_INTERVAL)) {
      if (lastFinding.contains(MetadataRefusal.REBUILD_COMMAND)) {
        throw createRebuildException();
      }
      throw new CommandException(
          "the nodes did not serve within %s: %s"
              .formatted(Units.formatDuration(timeout), lastFinding));
    }
  }

  private boolean checkServing() {
    startedNodes.forEach(node -> node.process().requireRunning());
    HealthReport report;
    try {
      report = admin.checkHealth();
    } catch (ClusterOperationException e) {
      recordFinding(String.valueOf(e.getMessage()));
      return false;
    }
    recordFinding(HealthSummary.fromReport(report).formatText().strip());
    List<NodeStatus> statuses = report.nodes().stream().filter(this::isStarted).toList();
    if (statuses.stream().anyMatch(status -> status.report() == null)) {
      return false;
    }
    if (statuses.stream().allMatch(status -> status.joiningCount() == 0)) {
      return true;
    }
    boolean isJoinBlocked =
        hasCause(report, HealthCause.Kind.STATE_LOST)
            || (hasCause(report, HealthCause.Kind.NODE_UNREACHABLE)
                && hasCause(report, HealthCause.Kind.NO_QUORUM));
    if (isJoinBlocked) {
      LOG.warn("The nodes are running, but the cluster is {}", lastFinding);
    }
    return isJoinBlocked;
  }

  /** Throws if the nodes wait for an operator to rebuild the metadata. They keep running. */
  private void recordFinding(String finding) {
    lastFinding = finding;
    // The nodes may rebuild a restored store, but never an empty one.
    if (finding.contains(MetadataRefusal.ABSENT.cause())) {
      throw createRebuildException();
    }
  }

  private CommandException createRebuildException() {
    ZooKeeperSettings.Tls tls = zooKeeper.tls();
    return new CommandException(
        "ZooKeeper's data is missing or older than the nodes' data directories. The nodes are running; rebuild it with:%n  %s --zookeeper %s%s"
            .formatted(
                MetadataRefusal.REBUILD_COMMAND,
                zooKeeper.connectString(),
                tls == null
                    ? ""
                    : " --zookeeper-key-store %s --zookeeper-trust-store %s"
                        .formatted(tls.keyStoreFile(), tls.trustStoreFile())));
  }

  private boolean isStarted(NodeStatus status) {
    return startedNodes.stream().anyMatch(node -> node.id().equals(status.node().id()));
  }

  private static boolean hasCause(HealthReport report, HealthCause.Kind kind) {
    return report.causes().stream().anyMatch(cause -> cause.kind() == kind);
  }
}

package io.puffinwal.simulation.cluster;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.ChangeNode;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.server.replica.DeletedLogPage;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Drains destroyed nodes, and removes drained ones as soon as the cluster's own safety check
 * permits it.
 */
public final class Operator {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(400);

  private static final Duration DISK_REPLACEMENT_INTERVAL = Duration.ofSeconds(15);

  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private List<SimulatedNode> previousBlockingNodes = List.of();

  Operator(SimulatedCluster cluster) {
    this.cluster = cluster;
    process = cluster.createProcess(new Host("operator", 0, false));
  }

  void startMaintenance() {
    process.schedulePeriodically(RETRY_INTERVAL, this::removeObsoleteNodes);
    process.schedulePeriodically(RETRY_INTERVAL, this::abandonDestroyedNodes);
    process.schedulePeriodically(DISK_REPLACEMENT_INTERVAL, this::replaceBlockingDisks);
  }

  /** Returns the nodes that have yet to be removed. */
  public List<SimulatedNode> listObsoleteNodes() {
    return cluster.listNodes().stream()
        .filter(node -> node.isRetired() || isDraining(node))
        .toList();
  }

  /** Runs one health check, and returns the problem that it reports or null. */
  public @Nullable String findHealthProblem() {
    AdminClient admin = createAdminClient();
    List<List<?>> results = new ArrayList<>();
    admin.checkHealth(
        report -> results.add(report.causes()), failure -> results.add(List.of(failure)));
    cluster.getScheduler().runUntil(() -> !results.isEmpty(), Duration.ofMinutes(1));
    admin.close();
    return results.equals(List.of(List.of())) ? null : "The cluster is not healthy: " + results;
  }

  private void removeObsoleteNodes() {
    for (SimulatedNode node : listObsoleteNodes()) {
      AdminClient admin = createAdminClient();
      admin.changeNode(
          ChangeNode.of(
              isDraining(node) ? ChangeNode.Operation.REMOVE : ChangeNode.Operation.DRAIN,
              node.getId()),
          state -> process.execute(admin::close),
          failure -> process.execute(admin::close));
    }
  }

  /**
   * Trusts the remaining disks only where joins wait for a node that can never return, and only if
   * none of them hides a loss (R21). A disk that does is replaced first.
   */
  private void abandonDestroyedNodes() {
    List<SimulatedNode> survivors =
        cluster.listNodes().stream().filter(node -> !node.isRetired()).toList();
    survivors.stream()
        .filter(SimulatedNode::isReady)
        .forEach(node -> node.getDiskCondition().markRejoined());
    List<SimulatedNode> staleNodes =
        survivors.stream().filter(node -> node.getDiskCondition().hasUnreportedLoss()).toList();
    List<String> destroyedIds =
        cluster.listNodes().stream()
            .filter(SimulatedNode::isRetired)
            .map(SimulatedNode::getId)
            .toList();
    if (destroyedIds.isEmpty()
        || !cluster.isMetadataVerified()
        || cluster.getState().partitions().stream()
            .allMatch(
                membership ->
                    membership.hasSufficientSources(
                        membership.selectZones(
                            member -> !destroyedIds.contains(member.nodeId()))))) {
      return;
    }
    for (SimulatedNode node : staleNodes) {
      node.wipeDisk();
      node.start();
    }
    if (survivors.stream().anyMatch(node -> node.getGauges() == null)) {
      return;
    }
    List<String> trustedIds = survivors.stream().map(SimulatedNode::getId).toList();
    cluster.getScheduler().writeTrace("operator trusts", trustedIds, "without", destroyedIds);
    cluster.getOracle().countPath(RarePath.DISKS_TRUSTED);
    AdminClient admin = createAdminClient();
    admin.trustDisks(
        new TrustDisks(trustedIds, destroyedIds, false),
        state -> process.execute(admin::close),
        failure -> process.execute(admin::close));
  }

  /**
   * No node can tell a bad sector from a transient read error, so a join waits for an unreadable
   * tail that may be committed, or page of deleted logs. Replaces a disk that has caused such a
   * wait in two successive calls.
   */
  private void replaceBlockingDisks() {
    List<SimulatedNode> blockingNodes =
        cluster.listNodes().stream()
            .filter(node -> node.isUp() && node.getDiskCondition().hasBadSectors())
            .filter(node -> node.getStore().listLogs().stream().anyMatch(this::mayBlockJoin))
            .toList();
    for (SimulatedNode node : blockingNodes) {
      if (previousBlockingNodes.contains(node)) {
        node.wipeDisk();
        node.start();
      }
    }
    previousBlockingNodes = blockingNodes;
  }

  private boolean mayBlockJoin(StoredLog log) {
    long firstRequiredIndex =
        DeletedLogPage.isPageId(log.getId()) ? 0 : log.getState().commit().end();
    return log.findUnreadableIndex(firstRequiredIndex) < log.getState().position().end()
        && cluster.getState().getMembership(log.getId().partition()).countVoters()
            < cluster.getSettings().zoneCount();
  }

  private boolean isDraining(SimulatedNode node) {
    return cluster.getState().getNode(node.getId()).mode() == NodeInfo.Mode.DRAINING;
  }

  private AdminClient createAdminClient() {
    List<String> endpoints =
        cluster.getState().nodes().values().stream().map(NodeInfo::address).toList();
    return new AdminClient(process, cluster.getNetwork().createEndpoint(process), endpoints);
  }
}

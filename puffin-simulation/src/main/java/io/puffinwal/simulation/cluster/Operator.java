package io.puffinwal.simulation.cluster;

import io.puffinwal.protocol.cluster.JoinRule;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.ChangeNode;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.server.admin.ClusterPoll;
import io.puffinwal.server.admin.HealthEvaluator;
import io.puffinwal.server.admin.TrustPlan;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Drains destroyed nodes, and removes drained ones as soon as the cluster's own safety check
 * permits it.
 */
public final class Operator {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(400);

  private static final Duration HEALTH_CHECK_INTERVAL = Duration.ofSeconds(15);
  private static final Pattern READ_ERROR_ADVICE =
      Pattern.compile(
          "read errors on the disk of ([^.]+)\\. [^.]*'puffin cluster trust-disks ([^']+)'");

  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private List<String> previousUnreadableIds = List.of();

  Operator(SimulatedCluster cluster) {
    this.cluster = cluster;
    process = cluster.createProcess(new Host("operator", 0, false));
  }

  void startMaintenance() {
    process.schedulePeriodically(RETRY_INTERVAL, this::removeObsoleteNodes);
    process.schedulePeriodically(RETRY_INTERVAL, this::abandonDestroyedNodes);
    process.schedulePeriodically(HEALTH_CHECK_INTERVAL, this::checkBadSectors);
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

  /** Trusts the remaining disks only where joins wait for a node that can never return. */
  private void abandonDestroyedNodes() {
    listSurvivors().stream()
        .filter(SimulatedNode::isReady)
        .forEach(node -> node.getDiskCondition().markRejoined());
    List<String> destroyedIds =
        cluster.listNodes().stream()
            .filter(SimulatedNode::isRetired)
            .map(SimulatedNode::getId)
            .toList();
    if (destroyedIds.isEmpty()
        || cluster.getState().partitions().stream()
            .allMatch(
                membership ->
                    new JoinRule(membership, cluster.getState().nodes())
                        .hasSufficientAnswers(nodeId -> !destroyedIds.contains(nodeId)))) {
      return;
    }
    trustDisks(
        new TrustDisks(
            listSurvivors().stream().map(SimulatedNode::getId).toList(),
            destroyedIds,
            List.of(),
            false));
  }

  /** Names all nodes, because the faults leave no partition with two histories of records. */
  void resolveConflicts() {
    if (cluster.getState().partitions().stream().anyMatch(Membership::hasConflict)) {
      trustDisks(
          new TrustDisks(
              listSurvivors().stream().map(SimulatedNode::getId).toList(),
              cluster.listNodes().stream()
                  .filter(SimulatedNode::isRetired)
                  .map(SimulatedNode::getId)
                  .toList(),
              List.of(),
              false));
    }
  }

  /** Makes the statement only if no disk hides a loss (R21). A disk that does is replaced first. */
  private void trustDisks(TrustDisks request) {
    if (!cluster.isMetadataVerified()) {
      return;
    }
    for (SimulatedNode node : listSurvivors()) {
      if (node.getDiskCondition().hasUnreportedLoss()) {
        node.wipeDisk();
        node.start();
      }
    }
    if (listSurvivors().stream().anyMatch(node -> node.getGauges() == null)) {
      return;
    }
    cluster.getScheduler().writeTrace("operator sends", request);
    cluster.getOracle().countPath(RarePath.DISKS_TRUSTED);
    AdminClient admin = createAdminClient();
    admin.trustDisks(
        request, state -> process.execute(admin::close), failure -> process.execute(admin::close));
  }

  private void checkBadSectors() {
    if (listSurvivors().stream().anyMatch(node -> node.getDiskCondition().hasBadSectors())
        && !cluster.hasAllVoters()) {
      AdminClient admin = createAdminClient();
      admin.pollCluster(
          poll -> {
            process.execute(admin::close);
            abandonUnreadableSources(poll);
          },
          failure -> process.execute(admin::close));
    }
  }

  /** Runs the command that two successive health checks propose for a disk with bad sectors. */
  private void abandonUnreadableSources(ClusterPoll poll) {
    Matcher advice = READ_ERROR_ADVICE.matcher(HealthEvaluator.evaluate(poll).causes().toString());
    List<String> unreadableIds = advice.find() ? List.of(advice.group(1).split(", ")) : List.of();
    if (listSurvivors().stream()
        .filter(node -> node.getDiskCondition().hasBadSectors())
        .map(SimulatedNode::getId)
        .anyMatch(id -> unreadableIds.contains(id) && previousUnreadableIds.contains(id))) {
      TrustDisks planned = TrustPlan.fromPoll(poll, List.of(advice.group(2).split(" "))).request();
      trustDisks(
          new TrustDisks(planned.trustedNodeIds(), List.of(), planned.unreadableSources(), false));
    }
    previousUnreadableIds = unreadableIds;
  }

  private List<SimulatedNode> listSurvivors() {
    return cluster.listNodes().stream().filter(node -> !node.isRetired()).toList();
  }

  private boolean isDraining(SimulatedNode node) {
    return cluster.getState().getNode(node.getId()).mode() == NodeInfo.Mode.DRAINING;
  }

  public AdminClient createAdminClient() {
    List<String> endpoints =
        cluster.getState().nodes().values().stream().map(NodeInfo::address).toList();
    return new AdminClient(
        process,
        cluster.getNetwork().createEndpoint(process),
        endpoints,
        SimulatedCluster.CLUSTER_ID);
  }
}

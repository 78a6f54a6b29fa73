package io.puffinwal.simulation.fault;

import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.server.admin.AdminClient;
import io.puffinwal.simulation.cluster.Installations;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.workload.SimulatedClient;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Upgrades and rolls back nodes, replaces old clients and tries to raise the feature level, in a
 * random order and during the other faults.
 */
public final class RollingUpgrade {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomSource random;
  private final Runnable startClient;
  private EventLoop.@Nullable Timer timer;
  private boolean isRaised;

  public RollingUpgrade(SimulatedCluster cluster, RandomSource random, Runnable startClient) {
    this.cluster = cluster;
    this.random = random;
    this.startClient = startClient;
    scheduler = cluster.getScheduler();
    cluster.getMetadata().addWriteObserver((_, _) -> handleMetadataWrite());
  }

  public void start() {
    timer =
        scheduler.schedule(
            random.drawNanos(5, isRaised ? 3000 : 400),
            () -> {
              start();
              runStep();
            });
  }

  public void stop() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void runStep() {
    List<SimulatedNode> nodes =
        cluster.listNodes().stream()
            .filter(node -> node.isUp() && !node.isRetired() && node.getProcess().isRunning())
            .toList();
    if (random.drawChance(0.1) && !nodes.isEmpty()) {
      cluster.getOracle().countPathIf(!isRaised, RarePath.NODE_ROLLED_BACK);
      restartNode(random.pickElement(nodes), Installations.OLD_RELEASE);
    } else if (random.drawChance(0.3)) {
      raiseLevel();
    } else if (random.drawChance(0.2)) {
      replaceOldClients();
    } else {
      nodes.stream()
          .filter(node -> !node.getProcess().getRelease().equals(Release.CURRENT))
          .findFirst()
          .ifPresent(node -> restartNode(node, Release.CURRENT));
    }
  }

  private void restartNode(SimulatedNode node, Release release) {
    scheduler.writeTrace(node, "gets", release);
    cluster.getInstallations().installRelease(node.getHost(), release);
    node.crash();
    node.start();
  }

  private void raiseLevel() {
    scheduler.writeTrace("operator raises the feature level");
    AdminClient admin = cluster.getOperator().createAdminClient();
    admin.raiseFeatureLevel(
        Release.CURRENT.maxFeatureLevel(),
        _ -> scheduler.schedule(0, admin::close),
        failure -> {
          scheduler.writeTrace("operator receives", failure);
          cluster
              .getOracle()
              .countPathIf(
                  failure.description().contains("has version"), RarePath.FEATURE_LEVEL_REFUSED);
          scheduler.schedule(0, admin::close);
        });
  }

  /** The nodes now refuse every old client that had no connection during the check. */
  private void handleMetadataWrite() {
    if (!isRaised && cluster.getOracle().getMaxFeatureLevel() > Release.MIN_FEATURE_LEVEL) {
      isRaised = true;
      cluster.getOracle().countPath(RarePath.FEATURE_LEVEL_RAISED);
      scheduler.schedule(0, this::replaceOldClients);
    }
  }

  private void replaceOldClients() {
    cluster.getInstallations().withdrawOldRelease();
    for (SimulatedClient client : List.copyOf(cluster.listClients())) {
      if (!client.getProcess().getRelease().equals(Release.CURRENT)) {
        scheduler.writeTrace(client.getProcess(), "is replaced by the current release");
        cluster.getNetwork().killProcess(client.getProcess(), false);
        startClient.run();
      }
    }
  }
}

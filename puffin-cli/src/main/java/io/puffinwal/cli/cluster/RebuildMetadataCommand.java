package io.puffinwal.cli.cluster;

import io.puffinwal.cli.admin.AdminConnection;
import io.puffinwal.cli.zookeeper.ZooKeeperClientOptions;
import io.puffinwal.console.ClientOptions;
import io.puffinwal.console.ConfirmationOptions;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.server.lifecycle.MetadataRebuild;
import io.puffinwal.server.lifecycle.RebuildPlan;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.ZooKeeperMetadataStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "rebuild-metadata",
    description = {
      "Rebuild the cluster state in ZooKeeper from the nodes' own copies.",
      "Use it after ZooKeeper's data was lost or restored from a backup. ZooKeeper and the nodes"
          + " must be running. Changes nothing if ZooKeeper is current."
    },
    footer = {
      "%nExample:",
      "  puffin cluster rebuild-metadata --zookeeper zk-a:2181,zk-b:2181,zk-c:2181"
    })
final class RebuildMetadataCommand implements Runnable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  record Result(
      boolean rebuilt,
      UUID clusterId,
      long version,
      boolean forked,
      List<Integer> conflictingPartitions,
      List<List<String>> nodesByHistory,
      List<String> reachedNodes,
      Map<String, String> unreachableNodes) {}

  @Option(
      names = "--zookeeper",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "The ZooKeeper servers, as in the nodes' zookeeper.connectString.")
  private String connectString;

  @Option(
      names = "--accept-unreachable",
      description =
          "Proceed although unreachable nodes could hold a later state. This can lose records if"
              + " a disk of the other nodes was restored from a snapshot.")
  private boolean acceptsUnreachable;

  @Mixin private ZooKeeperClientOptions zooKeeperOptions;
  @Mixin private ConfirmationOptions confirmationOptions;
  @Mixin private ClientOptions clientOptions;

  @Override
  public void run() {
    try (AdminConnection connection = AdminConnection.open(clientOptions);
        ZooKeeperMetadataStore metadataStore =
            ZooKeeperMetadataStore.open(
                zooKeeperOptions.createSettings(connectString), connection.getRuntime())) {
      metadataStore.auditWritesAs(
          "rebuild_metadata", Map.of("acceptsUnreachable", acceptsUnreachable));
      MetadataRebuild rebuild = prepareRebuild(connection, metadataStore);
      UUID clusterId = rebuild.getPlan().state().clusterId();
      UUID expectedClusterId = clientOptions.getClusterId().orElse(clusterId);
      if (!clusterId.equals(expectedClusterId)) {
        throw new ClusterOperationException(
            "The nodes belong to cluster %s, but --cluster-id is %s. Nothing was changed."
                .formatted(clusterId, expectedClusterId));
      }
      RebuildPlan plan =
          applyRebuild(confirmRebuild(rebuild, connection), connection, metadataStore);
      clientOptions.printResult(
          new Result(
              plan.isNeeded(),
              plan.state().clusterId(),
              plan.state().version(),
              plan.isForked(),
              plan.rivalPartitions(),
              plan.nodeIdsByRivalHistory(),
              plan.reachedNodeIds(),
              plan.failureByNodeId()),
          () -> formatResult(plan));
    }
  }

  /** Returns a rebuild whose queries follow any wait for the user's confirmation. */
  private MetadataRebuild confirmRebuild(MetadataRebuild rebuild, AdminConnection connection) {
    if (!rebuild.getPlan().isNeeded() || !confirmationOptions.isInteractive()) {
      return rebuild;
    }
    confirmationOptions.confirmChange(() -> formatPreview(rebuild.getPlan()));
    return runOnLoop(connection.getRuntime(), rebuild::refreshPlan);
  }

  /** Returns the applied plan, or a plan that is not needed if the store is current. */
  private RebuildPlan applyRebuild(
      MetadataRebuild rebuild, AdminConnection connection, ZooKeeperMetadataStore metadataStore) {
    try {
      return runOnLoop(
          connection.getRuntime(), () -> rebuild.apply().thenApply(_ -> rebuild.getPlan()));
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof ClusterOperationException cause) || cause.isOutcomeUnknown()) {
        throw e;
      }
      try {
        // The nodes may have rebuilt the store since the preview.
        RebuildPlan currentPlan = prepareRebuild(connection, metadataStore).getPlan();
        if (!currentPlan.isNeeded()) {
          return currentPlan;
        }
      } catch (CompletionException retryFailure) {
        System.err.println("warning: " + retryFailure.getMessage());
      }
      throw new ClusterOperationException(
          cause.getMessage()
              + " The nodes may have promised this rebuild, and then refuse ZooKeeper's content until one succeeds.",
          /* isOutcomeUnknown= */ true);
    }
  }

  /** Retries until the timeout, because nodes that were just started do not listen yet. */
  private MetadataRebuild prepareRebuild(
      AdminConnection connection, ZooKeeperMetadataStore metadataStore) {
    NettyRuntime runtime = connection.getRuntime();
    long deadlineNanos = System.nanoTime() + clientOptions.getTimeout().toNanos();
    while (true) {
      try {
        MetadataRebuild rebuild =
            runOnLoop(
                runtime,
                () ->
                    MetadataRebuild.prepare(
                        runtime,
                        runtime,
                        metadataStore,
                        connection.getAddresses(),
                        acceptsUnreachable));
        requireChroot(metadataStore);
        return rebuild;
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof ClusterOperationException)
            || System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  private void requireChroot(ZooKeeperMetadataStore metadataStore) {
    if (!metadataStore.checkChrootExists().join()) {
      throw new CompletionException(
          new ClusterOperationException(
              "The chroot path of --zookeeper %s does not exist, or ZooKeeper did not answer; nothing was changed. Correct the connect string, or create the path."
                  .formatted(connectString)));
    }
  }

  private static <T> T runOnLoop(NettyRuntime runtime, Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(operation)
        .thenComposeAsync(Supplier::get, runtime)
        .join();
  }

  private static String formatResult(RebuildPlan plan) {
    if (!plan.isNeeded()) {
      return "ZooKeeper is as recent as the %d of %d nodes that answered; nothing was changed."
          .formatted(plan.reachedNodeIds().size(), plan.state().nodes().size());
    }
    return "Rebuilt the state of cluster %s from %d nodes. %s"
        .formatted(
            plan.state().clusterId(),
            plan.reachedNodeIds().size(),
            plan.rivalPartitions().isEmpty()
                ? "Next: puffin cluster health --wait 5m"
                : describeConflict(plan));
  }

  private static String describeConflict(RebuildPlan plan) {
    return ("Several histories may have acknowledged records, so %d of %d partitions stop with CONFLICT: nodesByHistory=%s. "
            + "Every node keeps a copy of its data directory, and consumers restart at the first stored records. "
            + "To resume, name the nodes of the history to keep in 'puffin cluster trust-disks'. "
            + "Name all nodes instead if only a minority of zones has lost data or was restored from snapshots.")
        .formatted(
            plan.rivalPartitions().size(),
            plan.state().partitions().size(),
            plan.nodeIdsByRivalHistory());
  }

  private String formatPreview(RebuildPlan plan) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "This writes the state of cluster %s to ZooKeeper at %s."
            .formatted(plan.state().clusterId(), connectString));
    lines.add(
        "  Version in ZooKeeper: "
            + (plan.storeVersion().isPresent() ? plan.storeVersion().getAsLong() : "none"));
    lines.add("  Latest version found: " + plan.latestVersion());
    lines.add("  Nodes that answered:  " + String.join(", ", plan.reachedNodeIds()));
    plan.failureByNodeId()
        .forEach(
            (nodeId, failure) ->
                lines.add("  Unreachable:          %s at %s".formatted(nodeId, failure)));
    plan.unknownAddresses().forEach(address -> lines.add("  Unreachable:          " + address));
    lines.add("If a node of the cluster is not listed, cancel and add it to --endpoints.");
    if (!plan.rivalPartitions().isEmpty()) {
      lines.add(describeConflict(plan));
    } else if (plan.isForked()) {
      lines.add("The history has forked. The histories are merged, and every node rejoins.");
    }
    return String.join(System.lineSeparator(), lines);
  }
}

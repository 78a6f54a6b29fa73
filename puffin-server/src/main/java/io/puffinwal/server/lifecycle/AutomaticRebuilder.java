package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.metadata.StoredClusterState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R23: rebuilds a metadata store that was rolled back, if that needs no decision of an operator.
 * See journal/metadata-rollback.md. Not thread-safe.
 *
 * <ul>
 *   <li>Every registered node refuses its store, and only the first of them writes, so a wrong
 *       connect string cannot put a second ensemble in use.
 *   <li>The store holds this cluster. An empty one may be intended for another.
 *   <li>No history has completed a join since a fork, so all quorums had the same voters.
 * </ul>
 */
final class AutomaticRebuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(AutomaticRebuilder.class);

  private final EventLoop loop;
  private final Network network;
  private final MetadataStore metadataStore;
  private final String nodeId;
  private final Consumer<Throwable> onFatalError;
  private final Backoff backoff = new Backoff(Duration.ofMillis(500), Duration.ofSeconds(5));
  private boolean isAttempting;

  AutomaticRebuilder(
      EventLoop loop,
      Network network,
      MetadataStore metadataStore,
      String nodeId,
      Consumer<Throwable> onFatalError) {
    this.loop = loop;
    this.network = network;
    this.metadataStore = metadataStore;
    this.nodeId = nodeId;
    this.onFatalError = onFatalError;
  }

  /** Called repeatedly while this node refuses the store. {@code knownState} names its peers. */
  void requestRebuild(ClusterState knownState) {
    if (isAttempting || !isFirstNode(knownState)) {
      return;
    }
    isAttempting = true;
    metadataStore.read(
        StoredClusterState.KEY,
        value -> {
          if (value != null
              && value.version() != MetadataStore.ABSENT_VERSION
              && StoredClusterState.decode(value).rollback() != StoredClusterState.Rollback.NONE) {
            queryNodes(knownState, value);
          } else {
            finishAttempt(null);
          }
        });
  }

  /**
   * No state can be created while the store holds {@code flaggedValue}, so the answers stay valid.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // finishAttempt handles every failure.
  private void queryNodes(ClusterState knownState, MetadataStore.VersionedValue flaggedValue) {
    MetadataRebuild.prepare(loop, network, metadataStore, knownState)
        .thenCompose(rebuild -> applyIfSafe(rebuild, flaggedValue))
        .whenComplete((_, failure) -> finishAttempt(failure));
  }

  private boolean isFirstNode(ClusterState state) {
    return state.nodes().headMap(nodeId).isEmpty();
  }

  private CompletableFuture<?> applyIfSafe(
      MetadataRebuild rebuild, MetadataStore.VersionedValue flaggedValue) {
    RebuildPlan plan = rebuild.getPlan();
    if (!rebuild.getStoreValue().equals(flaggedValue) || !isFirstNode(plan.state())) {
      return CompletableFuture.allOf();
    }
    if (plan.hasDivergentJoin() || !plan.rivalPartitions().isEmpty()) {
      throw new ClusterOperationException(
          "A join has completed since the history forked, so the rebuild needs an operator.");
    }
    if (!rebuild.isStoreRefusedByAllNodes()) {
      throw new ClusterOperationException(
          "Not every node has reported that it refuses the metadata store: unreachableNodes="
              + plan.failureByNodeId());
    }
    if (!rebuild.isRollbackProven()) {
      throw new ClusterOperationException(
          "No node that answered holds the later state for which the metadata store was flagged.");
    }
    return rebuild
        .applyIfApproved(
            current ->
                current.getStoreValue().equals(flaggedValue)
                    && rebuild.hasSamePreview(current)
                    && current.isStoreRefusedByAllNodes())
        .thenRun(
            () -> {
              backoff.resetDelay();
              LOGGER.warn(
                  "Node {} has rebuilt the metadata store, which had lost writes: storeVersion={} latestVersion={} isForked={}",
                  nodeId,
                  plan.storeVersion().getAsLong(),
                  plan.latestVersion(),
                  plan.isForked());
            });
  }

  private void finishAttempt(@Nullable Throwable failure) {
    if (failure != null && failure.getCause() instanceof ClusterOperationException cause) {
      LOGGER.info(
          "Node {} cannot rebuild the metadata automatically. {}", nodeId, cause.getMessage());
    } else if (failure != null) {
      onFatalError.accept(failure);
    }
    backoff.scheduleRetry(loop, () -> isAttempting = false);
  }
}

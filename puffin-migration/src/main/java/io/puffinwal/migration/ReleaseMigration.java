package io.puffinwal.migration;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.server.hold.CursorService;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.node.Migration;
import io.puffinwal.server.replica.NodeContext;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Migrates a stopped cluster of an earlier release as its nodes start. One instance serves one
 * node. Not thread-safe.
 *
 * <ol>
 *   <li>The first node that finds no running node below {@link Release#MIN_FEATURE_LEVEL} raises
 *       the cluster state to that level, with one compare-and-set. That cannot be undone.
 *   <li>{@link RegistryMigration} and {@link CursorMigration} convert the consumers of format 2.
 *       They need quorums, so they run on serving nodes. Consumers' calls wait for both.
 * </ol>
 */
public final class ReleaseMigration implements Migration {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReleaseMigration.class);
  private static final int FIRST_STATE_FORMAT_WITH_CONSUMERS = 3;

  private boolean hasLoggedWait;

  @Override
  public void migrateState(Attempt attempt) {
    StoredClusterState stored = StoredClusterState.decode(attempt.stateValue());
    OlderNodeQuery.findOlderNodes(
        attempt.loop(),
        attempt.network(),
        stored.state(),
        olderNodeIds -> {
          if (!olderNodeIds.isEmpty()) {
            refuseStart(
                attempt,
                "nodes of an earlier release are running below feature level %d: featureLevel=%d nodeIds=%s. Either stop all nodes and then start them with this version, or upgrade to version 0.3.1 and run its 'puffin cluster raise-level' first"
                    .formatted(
                        Release.MIN_FEATURE_LEVEL, stored.state().featureLevel(), olderNodeIds));
          } else if (attempt.stateValue().value()[0] < FIRST_STATE_FORMAT_WITH_CONSUMERS) {
            raiseLevelIfConsumersFit(attempt, stored);
          } else {
            raiseLevel(attempt, stored);
          }
        });
  }

  @Override
  public void startConsumerMigration(NodeContext context, CursorService cursors) {
    RegistryMigration.start(context);
    CursorMigration.start(context, cursors);
  }

  /** Only a node that stores the registrations of format 2 can tell whether they fit. */
  private void raiseLevelIfConsumersFit(Attempt attempt, StoredClusterState stored) {
    ClusterState state = stored.state();
    String nodeId = attempt.store().getNodeId();
    List<String> holderIds =
        state.getMembership(QuorumLogId.REGISTRY_PARTITION).members().stream()
            .map(Member::nodeId)
            .toList();
    if (!holderIds.contains(nodeId)) {
      if (!hasLoggedWait) {
        hasLoggedWait = true;
        LOGGER.warn(
            "Node {} waits for one of these nodes to migrate the cluster state: nodeIds={}",
            nodeId,
            holderIds);
      }
      attempt.onFinished().run();
      return;
    }
    Format2Registry consumers = Format2Registry.readFrom(attempt.store());
    ConsumerRegistry registry = consumers.extendRegistry(state);
    if (registry.isMigrated()) {
      raiseLevel(attempt, stored);
    } else {
      refuseStart(
          attempt,
          "its consumers do not fit in one ZooKeeper request: consumerCount=%d maxCount=%d. Start all nodes with version 0.2, and drop the obsolete consumers"
              .formatted(consumers.registrations().size(), registry.registrations().size()));
    }
  }

  private static void raiseLevel(Attempt attempt, StoredClusterState stored) {
    stored
        .createSuccessor(
            stored.state().withFeatureLevel(Release.MIN_FEATURE_LEVEL),
            attempt.loop().getRandom().nextLong())
        .write(
            attempt.metadataStore(),
            attempt.stateValue(),
            result -> {
              if (result == MetadataStore.WriteResult.SUCCESS) {
                LOGGER.info(
                    "Node {} has migrated the cluster state: previousFeatureLevel={} featureLevel={}",
                    attempt.store().getNodeId(),
                    stored.state().featureLevel(),
                    Release.MIN_FEATURE_LEVEL);
              }
              attempt.onFinished().run();
            });
  }

  private static void refuseStart(Attempt attempt, String cause) {
    attempt
        .onRefusal()
        .accept(
            new ClusterOperationException(
                "Node %s has not migrated the cluster state, because %s."
                    .formatted(attempt.store().getNodeId(), cause)));
  }
}

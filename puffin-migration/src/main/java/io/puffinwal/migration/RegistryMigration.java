package io.puffinwal.migration;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the registrations of format 2 into the cluster state. Until then, no node releases a
 * record. Nothing writes them any longer, and every voter has joined since the upgrade, so each
 * voter of their partition holds all of them (R18). Those that do not fit are copied once the
 * operator has dropped others.
 */
final class RegistryMigration {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegistryMigration.class);

  private final NodeContext context;
  private boolean isWriting;
  private List<ConsumerRegistration> loggedRegistrations = List.of();

  private RegistryMigration(NodeContext context) {
    this.context = context;
  }

  static void start(NodeContext context) {
    var migration = new RegistryMigration(context);
    context.cluster().addListener(migration::handleState);
  }

  private void handleState(ClusterState state) {
    Partition partition = context.table().getPartition(QuorumLogId.REGISTRY_PARTITION);
    if (isWriting || state.consumers().isMigrated() || !partition.isServing()) {
      return;
    }
    Format2Registry consumers = Format2Registry.readFrom(context.store());
    if (consumers.extendRegistry(state).equals(state.consumers())) {
      reportOverflow(state.consumers().registrations());
      return;
    }
    isWriting = true;
    context
        .cluster()
        .update(
            current -> current.withConsumers(consumers.extendRegistry(current)),
            () -> isWriting = false);
  }

  private void reportOverflow(List<ConsumerRegistration> copied) {
    if (!copied.equals(loggedRegistrations)) {
      loggedRegistrations = copied;
      LOGGER.error(
          "The consumers of version 0.2 do not fit in the cluster state, so none can be opened and no truncated record is released: maxCount={}. Run `puffin consumer drop` for obsolete consumers until this message stops.",
          copied.size());
    }
  }
}

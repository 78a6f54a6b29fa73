package io.puffinwal.server.hold;

import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.Format2Register;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies the registrations of format 2 into the cluster state. Until then, no node releases a
 * record. Nothing writes them any longer, and every voter has joined since the upgrade, so each
 * voter of their partition holds all of them (R18).
 */
public final class RegistryMigration {
  private final NodeContext context;
  private boolean isWriting;

  private RegistryMigration(NodeContext context) {
    this.context = context;
  }

  public static void start(NodeContext context) {
    var migration = new RegistryMigration(context);
    context.cluster().addListener(migration::handleState);
  }

  private void handleState(ClusterState state) {
    Partition partition = context.table().getPartition(Format2Register.REGISTRY_PARTITION);
    if (isWriting || state.consumers().isMigrated() || !partition.isServing()) {
      return;
    }
    isWriting = true;
    var registry = new ConsumerRegistry(readRegistrations(partition), List.of(), true);
    context
        .cluster()
        .update(
            current -> current.consumers().isMigrated() ? current : current.withConsumers(registry),
            () -> isWriting = false);
  }

  private static List<ConsumerRegistration> readRegistrations(Partition partition) {
    List<ConsumerRegistration> registrations = new ArrayList<>();
    for (Replica replica : partition.getReplicasAfter(null)) {
      LogName register = replica.getId().name();
      ConsumerName name = Format2Register.parseName(register);
      byte[] entry = replica.getState().entry();
      if (name != null
          && Format2Register.isRegistration(register)
          && entry.length > 0
          && !MetadataEntryCodec.isDeletionRecord(entry)) {
        // Not random, so that forked histories assign the same id.
        long id = register.getStableHash() >>> 1 | 1;
        long format2Id = Format2Register.decodeValue(replica.getState()).consumerId();
        registrations.add(
            new ConsumerRegistration(List.of(id), name, "", 0, false, false, format2Id));
      }
    }
    return registrations;
  }
}

package io.puffinwal.migration;

import io.puffinwal.protocol.ConsumerName;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.ConsumerRegistration;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoredLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The consumers of format 2 in one node's store, in the order of their ids. That format has no
 * limit on their number, so they may not fit in the cluster state.
 */
public record Format2Registry(List<ConsumerRegistration> registrations) {
  public static Format2Registry readFrom(LogStore store) {
    List<ConsumerRegistration> registrations = new ArrayList<>();
    for (StoredLog log : store.listLogs()) {
      LogName register = log.getId().name();
      ConsumerName name = register.isRegistration() ? Format2Register.parseName(register) : null;
      if (name != null
          && log.getState().entry().length > 0
          && !MetadataEntryCodec.isDeletionRecord(log.getState().entry())) {
        // Not random, so that forked histories assign the same id.
        long id = register.getStableHash() >>> 1 | 1;
        long format2Id = Format2Register.decodeValue(log.getState()).consumerId();
        registrations.add(
            new ConsumerRegistration(List.of(id), name, "", 0, false, false, format2Id));
      }
    }
    registrations.sort(Comparator.comparingLong(ConsumerRegistration::getId));
    return new Format2Registry(registrations);
  }

  /**
   * Returns the registry of {@code state} with as many further consumers as fit. It is migrated
   * once none is left; until then, each drop makes room for more.
   */
  public ConsumerRegistry extendRegistry(ClusterState state) {
    ConsumerRegistry registry = state.consumers();
    if (registry.isMigrated()) {
      return registry;
    }
    long lastCopiedId =
        Stream.concat(
                registry.registrations().stream().map(ConsumerRegistration::getId),
                registry.droppedIds().stream())
            .reduce(0L, Math::max);
    List<ConsumerRegistration> extended = new ArrayList<>(registry.registrations());
    int freeBytes = NodeRegistration.computeFreeBytes(state);
    for (ConsumerRegistration consumer : registrations) {
      if (consumer.getId() > lastCopiedId) {
        freeBytes -= Wire.encode(consumer::encode).length;
        if (freeBytes < 0) {
          return new ConsumerRegistry(extended, registry.droppedIds(), false);
        }
        extended.add(consumer);
      }
    }
    return new ConsumerRegistry(extended, registry.droppedIds(), true);
  }
}

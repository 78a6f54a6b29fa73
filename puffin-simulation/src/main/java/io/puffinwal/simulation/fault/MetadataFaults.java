package io.puffinwal.simulation.fault;

import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.server.metadata.MetadataStore.VersionedValue;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.RandomSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Restores or erases the metadata store.
 *
 * <p>A backup from before a majority of zones first joined every partition is never combined with a
 * loss of data. Together they can look like a cluster that has never run.
 */
final class MetadataFaults {
  private record Backup(
      Map<String, VersionedValue> values, boolean isInitialized, long timeNanos) {}

  private final SimulatedCluster cluster;
  private final RandomSource random;
  private final FaultTimer timer;
  private final DataLossFaults dataLossFaults;
  private final List<Backup> backups = new ArrayList<>();
  private boolean hasUndoneFirstJoins;

  MetadataFaults(
      SimulatedCluster cluster,
      RandomSource random,
      FaultTimer timer,
      DataLossFaults dataLossFaults) {
    this.cluster = cluster;
    this.random = random;
    this.timer = timer;
    this.dataLossFaults = dataLossFaults;
  }

  /** Returns false while the nodes' disks are the only record of the first joins. */
  boolean allowsDataLoss() {
    return !hasUndoneFirstJoins || cluster.isMetadataVerified();
  }

  /** Applies {@code fault}. Returns false if that is not possible now. */
  boolean injectFault(Fault fault, SimulatedNode node) {
    if (!canRestore(cluster)) {
      return false;
    }
    switch (fault) {
      case LOST_METADATA -> {
        hasUndoneFirstJoins = false;
        restoreValues(Map.of());
      }
      case RESTORED_METADATA -> {
        createBackup();
        timer.scheduleEnd(random.drawNanos(20, 3000), this::restoreRandomBackup, false);
      }
      case ROLLED_BACK_ZONE_AND_METADATA -> {
        Backup backup = createBackup();
        dataLossFaults.rollBackZone(node, () -> restoreWithZone(backup));
      }
      default -> throw new IllegalArgumentException("Unhandled fault: " + fault);
    }
    return true;
  }

  /**
   * Returns true once nodes in a majority of zones serve with the cluster's first state, with its
   * last rebuilt one, or with a later one. Until then no disks hold what a rebuild has to exceed.
   */
  static boolean canRestore(SimulatedCluster cluster) {
    long zoneCount =
        cluster.listNodes().stream()
            .filter(node -> node.getServedVersion() >= cluster.getOracle().getRebuiltVersion())
            .map(node -> node.getHost().zoneIndex())
            .distinct()
            .count();
    return cluster.isMetadataVerified() && zoneCount > cluster.getSettings().zoneCount() / 2;
  }

  private Backup createBackup() {
    backups.add(
        new Backup(
            cluster.getMetadata().copyValues(),
            cluster.getOracle().listHeadStates().getFirst().partitions().stream()
                .allMatch(Membership::isInitialized),
            cluster.getScheduler().getNowNanos()));
    return backups.getLast();
  }

  private void restoreRandomBackup() {
    Backup backup = random.nextBoolean() ? backups.getLast() : random.pickElement(backups);
    if (canRestore(cluster)
        && (backup.isInitialized || dataLossFaults.getLastLossNanos() < backup.timeNanos)) {
      hasUndoneFirstJoins = !backup.isInitialized;
      restoreValues(backup.values);
    }
  }

  private void restoreWithZone(Backup backup) {
    if (canRestore(cluster) && backup.isInitialized) {
      hasUndoneFirstJoins = false;
      cluster.restoreMetadata(backup.values);
    }
  }

  /** Restores under running nodes, or while all of them are stopped. */
  private void restoreValues(Map<String, VersionedValue> values) {
    if (random.drawChance(0.3)) {
      for (SimulatedNode node : cluster.listNodes()) {
        node.crash();
        timer.scheduleRecovery(node::start);
      }
    }
    if (random.nextBoolean()) {
      timer.scheduleRecovery(cluster.getMetadata().addOutage(host -> true));
    }
    cluster.restoreMetadata(values);
  }
}

package io.puffinwal.simulation.fault;

import io.puffinwal.protocol.cluster.Member;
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
 * <p>A restore that undoes a join is never combined with a loss of data after its backup. Together
 * they can leave a quorum whose disks and metadata all agree on the old membership, which no
 * protocol can tell from a cluster in which nothing has happened since.
 */
final class MetadataFaults {
  private record Backup(Map<String, VersionedValue> values, List<Long> memberIds, long timeNanos) {}

  private final SimulatedCluster cluster;
  private final RandomSource random;
  private final FaultTimer timer;
  private final DataLossFaults dataLossFaults;
  private final List<Backup> backups = new ArrayList<>();
  private boolean hasUndoneJoin;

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

  /** Returns false while the nodes' disks are the only record of a join. */
  boolean allowsDataLoss() {
    return !hasUndoneJoin || cluster.isMetadataVerified();
  }

  /** Applies {@code fault}. Returns false if that is not possible now. */
  boolean injectFault(Fault fault, SimulatedNode node) {
    if (!canRestore()) {
      return false;
    }
    switch (fault) {
      case LOST_METADATA -> {
        hasUndoneJoin = false;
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
  private boolean canRestore() {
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
            listMemberIds(),
            cluster.getScheduler().getNowNanos()));
    return backups.getLast();
  }

  private void restoreRandomBackup() {
    Backup backup = random.nextBoolean() ? backups.getLast() : random.pickElement(backups);
    boolean undoesJoin = !backup.memberIds.equals(listMemberIds());
    if (canRestore() && !(undoesJoin && dataLossFaults.getLastLossNanos() >= backup.timeNanos)) {
      hasUndoneJoin = undoesJoin;
      restoreValues(backup.values);
    }
  }

  private void restoreWithZone(Backup backup) {
    if (canRestore() && backup.memberIds.equals(listMemberIds())) {
      hasUndoneJoin = false;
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

  private List<Long> listMemberIds() {
    return cluster.getOracle().listHeadStates().getFirst().partitions().stream()
        .flatMap(membership -> membership.members().stream())
        .map(Member::memberId)
        .toList();
  }
}

package io.puffinwal.simulation.fault;

import io.puffinwal.server.metadata.MetadataStore.VersionedValue;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.RandomSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Restores or erases the metadata store, at any time. Its content before each such fault is a
 * backup too, so rebuilt states return that few nodes or none have read.
 */
final class MetadataFaults {
  private final SimulatedCluster cluster;
  private final RandomSource random;
  private final FaultTimer timer;
  private final DataLossFaults dataLossFaults;
  private final ForkFaults forkFaults;
  private final List<Map<String, VersionedValue>> backups = new ArrayList<>();

  private Runnable onRebuild = () -> {};

  MetadataFaults(
      SimulatedCluster cluster,
      RandomSource random,
      FaultTimer timer,
      DataLossFaults dataLossFaults) {
    this.cluster = cluster;
    this.random = random;
    this.timer = timer;
    this.dataLossFaults = dataLossFaults;
    forkFaults = new ForkFaults(cluster, random, timer);
    cluster
        .getMetadata()
        .addWriteObserver(
            (key, value) -> {
              if (key.equals(StoredClusterState.KEY)
                  && cluster.getOracle().getRebuiltVersion() == cluster.getState().version()) {
                onRebuild.run();
              }
            });
  }

  /** Applies {@code fault}, and returns true. */
  boolean injectFault(Fault fault, SimulatedNode node) {
    switch (fault) {
      case LOST_METADATA -> restoreValues(Map.of());
      case RESTORED_METADATA -> {
        createBackup();
        timer.scheduleEnd(random.drawNanos(20, 3000), this::restoreRandomBackup, false);
      }
      case ROLLED_BACK_ZONE_AND_METADATA -> {
        Map<String, VersionedValue> backup = createBackup();
        dataLossFaults.rollBackZone(node, () -> cluster.restoreMetadata(backup));
      }
      case FORKED_METADATA -> forkFaults.joinInTwoHistories();
      case UNDONE_JOIN -> forkFaults.undoNextJoin(node);
      default -> throw new IllegalArgumentException("Unhandled fault: " + fault);
    }
    return true;
  }

  /**
   * Hides the next rebuilt state from a random set of nodes, which may be all. Then crashes the
   * other nodes, or not, and erases or restores the store again.
   */
  private void interruptNextRebuild() {
    timer.scheduleEnd(random.drawNanos(4000, 20_000), () -> onRebuild = () -> {}, true);
    onRebuild =
        () -> {
          onRebuild = () -> {};
          double readerShare = random.pickInt(0, 1, 2) / 4.0;
          List<SimulatedNode> readers =
              cluster.listNodes().stream().filter(_ -> random.drawChance(readerShare)).toList();
          List<Host> readerHosts = readers.stream().map(SimulatedNode::getHost).toList();
          Predicate<Host> isHidden = host -> host.isStorageNode() && !readerHosts.contains(host);
          long delayNanos = random.drawNanos(1, 1500);
          timer.scheduleEnd(delayNanos + 1, cluster.getMetadata().addOutage(isHidden), true);
          timer.scheduleEnd(
              delayNanos + 1,
              cluster
                  .getNetwork()
                  .addPartition(
                      (source, destination) ->
                          (isHidden.test(source) && readerHosts.contains(destination))
                              || (isHidden.test(destination) && readerHosts.contains(source))),
              true);
          timer.scheduleEnd(delayNanos, () -> discardRebuild(readers), false);
        };
  }

  private void discardRebuild(List<SimulatedNode> readers) {
    if (random.nextBoolean()) {
      for (SimulatedNode node : readers) {
        node.crash();
        timer.scheduleEnd(random.drawNanos(100, 10_000), node::start, true);
      }
    }
    if (random.drawChance(0.3)) {
      restoreValues(Map.of());
    } else {
      restoreRandomBackup();
      timer.scheduleEnd(random.drawNanos(500, 10_000), this::restoreRandomBackup, false);
    }
  }

  private Map<String, VersionedValue> createBackup() {
    backups.add(cluster.getMetadata().copyValues());
    return backups.getLast();
  }

  private void restoreRandomBackup() {
    restoreValues(random.nextBoolean() ? backups.getLast() : random.pickElement(backups));
  }

  /** Restores under running nodes, or while all of them are stopped. */
  private void restoreValues(Map<String, VersionedValue> values) {
    createBackup();
    if (random.nextBoolean()) {
      interruptNextRebuild();
    }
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

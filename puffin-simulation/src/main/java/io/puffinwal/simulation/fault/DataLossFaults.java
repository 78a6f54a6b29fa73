package io.puffinwal.simulation.fault;

import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.storage.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Faults that destroy durable data. They are confined to a minority of zones, which changes only
 * after the cluster has repaired everything.
 */
final class DataLossFaults {
  private final SimulatedCluster cluster;
  private final RandomSource random;
  private final FaultTimer timer;
  private final List<Integer> unreliableZones = new ArrayList<>();
  private final Map<Host, List<MemoryDisk.Snapshot>> snapshotsByHost = new HashMap<>();
  private long lastLossNanos = -1;

  DataLossFaults(SimulatedCluster cluster, RandomSource random, FaultTimer timer) {
    this.cluster = cluster;
    this.random = random;
    this.timer = timer;
  }

  /** Returns the time of the last loss of data, which may be scheduled for the future. */
  long getLastLossNanos() {
    return lastLossNanos;
  }

  /** Returns true if a loss of the state of {@code node} would leave a majority of zones intact. */
  boolean mayLoseState(SimulatedNode node) {
    return lastLossNanos < 0 || unreliableZones.contains(node.getHost().zoneIndex());
  }

  /** Latent damage may stay unnoticed, so its zone does not become reliable again. */
  void chooseUnreliableZones() {
    int zoneCount = cluster.getSettings().zoneCount();
    if (cluster.listNodes().stream().noneMatch(node -> node.getDiskCondition().hasLatentDamage())) {
      unreliableZones.clear();
      random.ints(0, zoneCount).distinct().limit(zoneCount / 2).forEach(unreliableZones::add);
    }
  }

  /**
   * Applies {@code fault} to {@code preferred} if its zone is unreliable, and otherwise to a node
   * of such a zone. Returns false if that is not possible now.
   */
  boolean injectFault(Fault fault, SimulatedNode preferred) {
    SimulatedNode node = selectUnreliableNode(preferred);
    if (node.isRetired()) {
      return false;
    }
    recordLoss(0);
    FileDamage damage = new FileDamage(cluster, node, random);
    switch (fault) {
      case BIT_FLIP -> {
        for (long count = random.drawLogUniform(1, 8); count > 0; count--) {
          damage.flipBit();
        }
      }
      case OVERWRITTEN_BLOCKS -> damage.overwriteBlocks();
      case LOST_WRITE -> {
        damage.createBackup();
        scheduleStep(damage::restoreBlock);
      }
      case DAMAGED_LAST_BATCH -> {
        damage.createBackup();
        loseWritesOfQuorum(List.of(node), damage::damageLastJournalWrite);
      }
      case PARTIAL_RESTORE -> {
        damage.createBackup();
        scheduleStep(() -> restartAfter(node, damage::restoreFiles));
      }
      case BAD_SECTORS -> {
        node.getDiskCondition().markBadSectors();
        damage.makeRangeUnreadable();
      }
      case MISSING_FILES -> restartAfter(node, damage::unlinkFiles);
      case UNLINKED_FILES -> damage.unlinkFiles();
      case EMPTY_DISK -> restartAfter(node, node::wipeDisk);
      case UNMOUNTED_DISK -> {
        node.losePower();
        MemoryDisk.Snapshot snapshot = createSnapshot(node);
        restartAfter(node, node::wipeDisk);
        scheduleStep(() -> restartAfter(node, () -> node.rollBackDisk(snapshot)));
      }
      case ROLLED_BACK_DISK -> {
        createSnapshot(node);
        scheduleStep(() -> restartAfter(node, () -> node.rollBackDisk(pickSnapshot(node))));
      }
      case ROLLED_BACK_ZONE -> rollBackZone(node, () -> {});
      case CLONED_MACHINE -> {
        createSnapshot(node);
        scheduleStep(
            () -> {
              if (isReplaceable(node)) {
                cluster.cloneMachine(node, pickSnapshot(node));
              }
            });
      }
      case REPLACED_MACHINE -> {
        if (!isReplaceable(node)) {
          return false;
        }
        cluster.replaceMachine(node);
      }
      case DESTROYED_NODE -> {
        if (cluster.countUsableNodes(node) < 2 || !isReplaceable(node)) {
          return false;
        }
        node.retire();
        node.losePower();
      }
      default -> throw new IllegalArgumentException("Unhandled fault: " + fault);
    }
    return true;
  }

  /**
   * A node must serve first: of two processes that start at once, either may supersede the other.
   */
  private boolean isReplaceable(SimulatedNode node) {
    return node.getGauges() != null && !node.isRetired() && cluster.listNodes().contains(node);
  }

  /** Snapshots an unreliable zone, and later restores it and calls {@code onRollback}. */
  void rollBackZone(SimulatedNode preferred, Runnable onRollback) {
    List<SimulatedNode> nodes = cluster.listZoneNodes(selectUnreliableNode(preferred));
    Map<SimulatedNode, MemoryDisk.Snapshot> snapshotByNode = new LinkedHashMap<>();
    nodes.forEach(node -> snapshotByNode.put(node, createSnapshot(node)));
    loseWritesOfQuorum(
        nodes,
        () -> {
          snapshotByNode.forEach(SimulatedNode::rollBackDisk);
          onRollback.run();
        });
  }

  /**
   * Cuts off a minority of zones, so that every quorum includes the zone of {@code nodes}. Later,
   * restarts {@code nodes} after {@code loseWrites}, and makes the rest of that quorum unreachable
   * or unreadable instead.
   */
  private void loseWritesOfQuorum(List<SimulatedNode> nodes, Runnable loseWrites) {
    int zoneCount = cluster.getSettings().zoneCount();
    int zoneIndex = nodes.getFirst().getHost().zoneIndex();
    List<Integer> otherZones =
        random
            .ints(0, zoneCount)
            .filter(other -> other != zoneIndex)
            .distinct()
            .limit(zoneCount - 1)
            .boxed()
            .toList();
    Runnable endIsolation = isolateZones(otherZones.subList(0, zoneCount / 2));
    scheduleStep(
        () -> {
          nodes.forEach(SimulatedNode::losePower);
          loseWrites.run();
          endIsolation.run();
          List<Integer> holderZones = otherZones.subList(zoneCount / 2, zoneCount - 1);
          timer.scheduleEnd(
              random.drawNanos(100, 6000),
              random.drawChance(0.7) ? isolateZones(holderZones) : failAllReads(holderZones),
              true);
          nodes.forEach(SimulatedNode::start);
        });
  }

  /** Blocks the traffic of the zones' nodes with all other hosts until the returned task runs. */
  private Runnable isolateZones(List<Integer> zoneIndexes) {
    cluster
        .getScheduler()
        .writeTrace("partition between the nodes of zones", zoneIndexes, "and all others");
    Predicate<Host> isIsolated =
        host -> host.isStorageNode() && zoneIndexes.contains(host.zoneIndex());
    return cluster
        .getNetwork()
        .addPartition(
            (source, destination) -> isIsolated.test(source) != isIsolated.test(destination));
  }

  /**
   * Restarts the zones' nodes to empty their caches, and fails reads until the returned task runs.
   */
  private Runnable failAllReads(List<Integer> zoneIndexes) {
    List<Runnable> recoveries = new ArrayList<>();
    for (SimulatedNode node : cluster.listNodes()) {
      if (zoneIndexes.contains(node.getHost().zoneIndex())) {
        node.crash();
        node.start();
        recoveries.add(node.getDiskCondition().beginTransientReadErrors());
        node.getDisk().failNextReads(Integer.MAX_VALUE);
      }
    }
    return () -> recoveries.forEach(Runnable::run);
  }

  private void restartAfter(SimulatedNode node, Runnable changeDisk) {
    node.losePower();
    changeDisk.run();
    timer.scheduleRecovery(node::start);
  }

  /** Runs the second step of a fault after a random delay, unless faults stop first. */
  private void scheduleStep(Runnable step) {
    long delayNanos = random.drawNanos(random.pickInt(1, 100), 3000);
    recordLoss(delayNanos);
    timer.scheduleEnd(delayNanos, step, false);
  }

  private void recordLoss(long delayNanos) {
    lastLossNanos = Math.max(lastLossNanos, cluster.getScheduler().getNowNanos() + delayNanos);
  }

  private MemoryDisk.Snapshot createSnapshot(SimulatedNode node) {
    MemoryDisk.Snapshot snapshot = node.getDisk().createSnapshot();
    snapshotsByHost.computeIfAbsent(node.getHost(), host -> new ArrayList<>()).add(snapshot);
    return snapshot;
  }

  private MemoryDisk.Snapshot pickSnapshot(SimulatedNode node) {
    List<MemoryDisk.Snapshot> snapshots =
        Objects.requireNonNull(snapshotsByHost.get(node.getHost()));
    return random.nextBoolean() ? snapshots.getLast() : random.pickElement(snapshots);
  }

  private SimulatedNode selectUnreliableNode(SimulatedNode preferred) {
    if (unreliableZones.contains(preferred.getHost().zoneIndex())) {
      return preferred;
    }
    return random.pickElement(
        cluster.listNodes().stream()
            .filter(node -> unreliableZones.contains(node.getHost().zoneIndex()))
            .toList());
  }
}

package io.puffinwal.simulation.fault;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.ClusterDelta;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Faults of nodes, disks and membership. Faults that destroy durable data are confined to a
 * minority of zones, which changes only after the cluster has repaired everything.
 */
final class NodeFaults {
  private static final int MAX_NODES_PER_ZONE = 4;

  private final SimulatedCluster cluster;
  private final RandomSource random;
  private final FaultTimer timer;
  private final List<Integer> unreliableZones = new ArrayList<>();
  private boolean hasFlippedBits;

  NodeFaults(SimulatedCluster cluster, RandomSource random, FaultTimer timer) {
    this.cluster = cluster;
    this.random = random;
    this.timer = timer;
  }

  /** A flipped bit may stay unnoticed, so its zone never becomes reliable again. */
  void chooseUnreliableZones() {
    int zoneCount = cluster.getSettings().zoneCount();
    if (!hasFlippedBits) {
      unreliableZones.clear();
      random.ints(0, zoneCount).distinct().limit(zoneCount / 2).forEach(unreliableZones::add);
    }
  }

  /** Applies {@code fault} to {@code node}. Returns false if that is not possible now. */
  boolean injectFault(Fault fault, SimulatedNode node) {
    if (!node.isUp()) {
      return false;
    }
    switch (fault) {
      case NODE_CRASH -> {
        node.crash();
        timer.scheduleRecovery(node::start);
      }
      case NODE_POWER_LOSS -> cutPower(List.of(node));
      case ZONE_POWER_LOSS -> cutPower(listZoneNodes(node));
      case CLUSTER_POWER_LOSS -> cutPower(cluster.listNodes());
      case NODE_SHUTDOWN ->
          node.shutDown(
              () -> cluster.getScheduler().schedule(random.drawNanos(1, 500), node::start));
      case NODE_PAUSE -> {
        node.getProcess().pause();
        timer.scheduleRecovery(node.getProcess()::resume);
      }
      case NODE_CLOCK_STEP -> node.getProcess().stepClock(random.drawNanos(1, 100_000));
      case SWAPPED_ADDRESSES -> swapAddresses(node, random.pickElement(cluster.listNodes()));
      case SLOW_DISK -> {
        node.setDiskLatency(Duration.ofNanos(random.drawNanos(5, 2000)));
        timer.scheduleRecovery(node::restoreDiskLatency);
      }
      case FAILED_WRITE -> node.failNextWrite();
      case ADDED_NODE -> {
        return addNode(node);
      }
      case DRAINED_NODE -> {
        return drainNode(node);
      }
      case MOVED_VOTER ->
          cluster.moveVoter(random.nextInt(cluster.getSettings().partitionCount()), node);
      case HIDDEN_VOTER_MOVE -> moveVotersUnnoticed(node);
      case FALSE_SLOW_CONDITION ->
          cluster.changeState(
              state ->
                  state.withNode(
                      state.getNode(node.getId()).withCondition(NodeInfo.Condition.SLOW)));
      case EARLY_TOMBSTONE_GENERATION ->
          cluster.changeState(
              state -> state.withTombstoneGeneration(state.tombstoneGeneration() + 1));
      default -> {
        return destroyData(fault, selectUnreliableNode(node));
      }
    }
    return true;
  }

  private boolean destroyData(Fault fault, SimulatedNode node) {
    if (node.isRetired()) {
      return false;
    }
    switch (fault) {
      case BIT_FLIP -> {
        hasFlippedBits = true;
        for (long count = random.drawLogUniform(1, 8); count > 0; count--) {
          node.flipBit();
        }
      }
      case EMPTY_DISK -> {
        node.wipeDisk();
        timer.scheduleRecovery(node::start);
      }
      case ROLLED_BACK_DISK -> {
        MemoryDisk.Snapshot snapshot = node.getDisk().createSnapshot();
        timer.scheduleEnd(
            random.drawNanos(300, 3000),
            () -> {
              node.rollBackDisk(snapshot, false);
              timer.scheduleRecovery(node::start);
            },
            false);
      }
      case UNDETECTED_ROLLBACK -> {
        MemoryDisk.Snapshot snapshot = node.getDisk().createSnapshot();
        timer.scheduleEnd(random.drawNanos(1, 100), () -> rollBackSilently(node, snapshot), false);
      }
      case REPLACED_MACHINE -> {
        // Of two processes that start at once, either may supersede the other.
        if (node.getGauges() == null) {
          return false;
        }
        cluster.replaceMachine(node);
      }
      case DESTROYED_NODE -> {
        if (countUsableNodes(node) < 2 || node.getGauges() == null) {
          return false;
        }
        node.retire();
        node.losePower();
      }
      default -> throw new IllegalArgumentException("Unhandled fault: " + fault);
    }
    return true;
  }

  private void moveVotersUnnoticed(SimulatedNode target) {
    List<Host> staleHosts =
        cluster.listNodes().stream()
            .filter(node -> !node.equals(target) && random.drawChance(0.7))
            .map(SimulatedNode::getHost)
            .toList();
    timer.scheduleRecovery(cluster.getMetadata().addOutage(staleHosts::contains));
    timer.scheduleRecovery(
        cluster
            .getNetwork()
            .addDropFilter(
                delivery ->
                    delivery.message() instanceof ClusterStateResponse
                        || delivery.message() instanceof ClusterDelta));
    for (int partition = 0; partition < cluster.getSettings().partitionCount(); partition++) {
      cluster.moveVoter(partition, target);
    }
  }

  private void rollBackSilently(SimulatedNode node, MemoryDisk.Snapshot snapshot) {
    if (cluster.hasAllVoters()) {
      node.rollBackDisk(snapshot, true);
      node.start();
    }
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

  private void cutPower(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      node.losePower();
      timer.scheduleRecovery(node::start);
    }
  }

  private void swapAddresses(SimulatedNode first, SimulatedNode second) {
    first.crash();
    second.crash();
    first.swapAddress(second);
    timer.scheduleRecovery(first::start);
    timer.scheduleRecovery(second::start);
  }

  private boolean addNode(SimulatedNode neighbor) {
    boolean hasRoom = listZoneNodes(neighbor).size() < MAX_NODES_PER_ZONE;
    if (hasRoom) {
      cluster.addNode(neighbor.getHost().zoneIndex());
    }
    return hasRoom;
  }

  /** Drains the node, and either ends that or leaves it to be decommissioned when faults stop. */
  private boolean drainNode(SimulatedNode node) {
    if (countUsableNodes(node) < 2) {
      return false;
    }
    setMode(node, NodeInfo.Mode.DRAINING);
    if (random.nextBoolean()) {
      timer.scheduleRecovery(() -> setMode(node, NodeInfo.Mode.ACTIVE));
    }
    return true;
  }

  private void setMode(SimulatedNode node, NodeInfo.Mode mode) {
    if (cluster.listNodes().contains(node)) {
      cluster.changeState(state -> state.withNode(state.getNode(node.getId()).withMode(mode)));
    }
  }

  private long countUsableNodes(SimulatedNode neighbor) {
    return listZoneNodes(neighbor).stream()
        .filter(node -> !node.isRetired())
        .filter(node -> cluster.getState().getNode(node.getId()).mode() == NodeInfo.Mode.ACTIVE)
        .count();
  }

  private List<SimulatedNode> listZoneNodes(SimulatedNode neighbor) {
    return cluster.listNodes().stream()
        .filter(node -> node.getHost().zoneIndex() == neighbor.getHost().zoneIndex())
        .toList();
  }
}

package io.puffinwal.simulation.fault;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.ClusterDelta;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.CpuCost;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.workload.SimulatedClient;
import java.time.Duration;
import java.util.List;

/** Faults of nodes, disks and membership that destroy no durable data. */
final class NodeFaults {
  private static final int MAX_NODES_PER_ZONE = 4;

  private final SimulatedCluster cluster;
  private final RandomSource random;
  private final FaultTimer timer;

  NodeFaults(SimulatedCluster cluster, RandomSource random, FaultTimer timer) {
    this.cluster = cluster;
    this.random = random;
    this.timer = timer;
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
      case ZONE_POWER_LOSS -> cutPower(cluster.listZoneNodes(node));
      case CLUSTER_POWER_LOSS -> cutPower(cluster.listNodes());
      case NODE_SHUTDOWN ->
          node.shutDown(
              () -> cluster.getScheduler().schedule(random.drawNanos(1, 500), node::start));
      case NODE_PAUSE -> {
        node.getProcess().pause();
        timer.scheduleRecovery(node.getProcess()::resume);
      }
      case NODE_CPU_STARVATION -> starveProcess(node.getProcess());
      case NODE_CLOCK_STEP -> node.getProcess().stepClock(random.drawNanos(1, 100_000));
      case SWAPPED_ADDRESSES -> swapAddresses(node, random.pickElement(cluster.listNodes()));
      case SLOW_DISK -> {
        node.setDiskLatency(Duration.ofNanos(random.drawNanos(5, 2000)));
        timer.scheduleRecovery(node::restoreDiskLatency);
      }
      case FAILED_WRITE -> node.failNextWrite();
      case TRANSIENT_READ_ERRORS -> failReads(node);
      case READ_ERRORS_IN_RECOVERY -> {
        node.crash();
        failReads(node);
        node.start();
      }
      case ADDED_NODE -> {
        return addNode(node);
      }
      case DRAINED_NODE -> {
        return drainNode(node);
      }
      case MOVED_VOTER ->
          cluster.moveVoter(random.nextInt(cluster.getSettings().partitionCount()), node);
      case HIDDEN_VOTER_MOVE -> moveVotersUnnoticed(node);
      case HIDDEN_REGISTRATION -> registerConsumerUnnoticed(node);
      case FALSE_SLOW_CONDITION ->
          cluster.changeState(
              state ->
                  state.withNode(
                      state.getNode(node.getId()).withCondition(NodeInfo.Condition.SLOW)));
      case EARLY_TOMBSTONE_GENERATION ->
          cluster.changeState(
              state -> state.withTombstoneGeneration(state.tombstoneGeneration() + 1));
      default -> throw new IllegalArgumentException("Unhandled fault: " + fault);
    }
    return true;
  }

  void starveProcess(SimulatedProcess process) {
    process.setCpuCost(CpuCost.ONE_CORE.multiplyBy(random.drawLogUniform(10, 3000)));
    timer.scheduleRecovery(() -> process.setCpuCost(CpuCost.NONE));
  }

  private void failReads(SimulatedNode node) {
    timer.scheduleRecovery(node.getDiskCondition().beginTransientReadErrors());
    if (random.nextBoolean()) {
      node.getDisk().failNextReads((int) random.drawLogUniform(1, 100));
    } else {
      new FileDamage(cluster, node, random).makeRangeUnreadable();
    }
  }

  private void registerConsumerUnnoticed(SimulatedNode staleNode) {
    List<SimulatedClient> clients = listRunningClients();
    if (clients.isEmpty()) {
      return;
    }
    Host host = staleNode.getHost();
    Runnable endOutage = cluster.getMetadata().addOutage(host::equals);
    Runnable stopDropping =
        cluster
            .getNetwork()
            .addDropFilter(
                delivery ->
                    delivery.message() instanceof NodeMetadata
                        && delivery.receiver().getHost().equals(host));
    timer.scheduleRecovery(
        () -> {
          endOutage.run();
          stopDropping.run();
        });
    random
        .pickElement(clients)
        .openConsumer(
            cluster.getOracle().getConsumer("late", "log"),
            consumer -> {
              consumer.close();
              for (SimulatedClient client : listRunningClients()) {
                List.copyOf(client.listWriters())
                    .forEach(writer -> writer.truncateLog(writer.getCommittedEndSequence()));
              }
            });
  }

  private List<SimulatedClient> listRunningClients() {
    return cluster.listClients().stream()
        .filter(client -> client.getProcess().isRunning())
        .toList();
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
    boolean canAdd =
        cluster.isMetadataVerified() && cluster.listZoneNodes(neighbor).size() < MAX_NODES_PER_ZONE;
    if (canAdd) {
      cluster.addNode(neighbor.getHost().zoneIndex());
    }
    return canAdd;
  }

  /** Drains the node, and either ends that or leaves it to be decommissioned when faults stop. */
  private boolean drainNode(SimulatedNode node) {
    if (cluster.countUsableNodes(node) < 2) {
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
}

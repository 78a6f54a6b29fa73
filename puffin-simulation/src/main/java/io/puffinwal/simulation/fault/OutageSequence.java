package io.puffinwal.simulation.fault;

import io.puffinwal.server.controller.ControllerSettings;
import io.puffinwal.server.metadata.MetadataStore.VersionedValue;
import io.puffinwal.simulation.AvailabilityChecker;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A sequence of outages of zones and nodes. Each lasts until a later step ends it, so they overlap,
 * and availability is checked while they last. After any step, a zone may be rolled back to any
 * earlier one, with or without the metadata store. No other fault is active.
 */
final class OutageSequence {
  private enum Step {
    FAIL_ZONE(3),
    FAIL_NODE(4),
    RESTART_NODES(2),
    RETURN_ZONE(2),
    RETURN_NODE(2),
    /** A further zone fails, and then one that was down returns. */
    EXCHANGE_ZONES(4),
    ROLL_BACK_ZONE(2),
    /** The zones that know what a rollback loses become unreachable just before it. */
    EXCHANGE_ZONES_WITH_ROLLBACK(4),
    RUN_COMMAND(2),
    TRUST_DISKS(1);

    private final int weight;

    Step(int weight) {
      this.weight = weight;
    }
  }

  private record Backup(
      Map<SimulatedNode, MemoryDisk.Snapshot> snapshotByNode,
      Map<String, VersionedValue> metadata) {}

  private final SimulatedCluster cluster;
  private final OperatorFaults operatorFaults;
  private final Scheduler scheduler;
  private final RandomSource random;
  private final List<Integer> unreliableZones;
  private final List<Backup> backups = new ArrayList<>();

  /** The nodes that are down, and the tasks that bring them back. */
  private final Map<String, Runnable> recoveryByNodeId = new TreeMap<>();

  private boolean hasRolledBack;
  private boolean hasTrustedDisks;

  /** The time by which the controller has reacted to the latest stall of a disk. */
  private long stallAdaptedNanos;

  /** The cluster must be healthy, and must have no latent damage. */
  OutageSequence(SimulatedCluster cluster, OperatorFaults operatorFaults) {
    this.operatorFaults = operatorFaults;
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    random = scheduler.getRandom().split();
    int zoneCount = cluster.getSettings().zoneCount();
    unreliableZones = random.ints(0, zoneCount).distinct().limit(zoneCount / 2).boxed().toList();
  }

  /** Runs a few random steps, and then brings every node back. */
  void runSteps() {
    AvailabilityChecker availability = new AvailabilityChecker(cluster);
    boolean isAdapted = availability.checkAvailability(recoveryByNodeId.keySet(), () -> true);
    List<String> adaptedSettings = listNodeSettings();
    for (int count = random.nextInt(3, 9); count > 0; count--) {
      createBackup();
      boolean isSingleStep = executeRandomStep() && isAdapted;
      // A command may take effect at any later time, and is then a further event.
      List<String> previousSettings = adaptedSettings;
      BooleanSupplier isSingleFault =
          () -> isSingleStep && listNodeSettings().equals(previousSettings);
      availability.restartProbes();
      isAdapted = false;
      if (random.drawChance(0.7)
          && availability.checkAvailability(recoveryByNodeId.keySet(), isSingleFault)
          && random.drawChance(0.4)) {
        adaptedSettings = listNodeSettings();
        scheduler.runFor(
            Duration.ofNanos(
                Math.max(
                    computeAdaptationNanos(Duration.ZERO),
                    stallAdaptedNanos - scheduler.getNowNanos())));
        // The first probes may have finished before the controller reacted to the step.
        availability.restartProbes();
        isAdapted =
            availability.checkAvailability(recoveryByNodeId.keySet(), isSingleFault)
                && cluster.isMetadataVerified();
      } else {
        availability.runProbes(Duration.ofNanos(random.drawNanos(random.pickInt(1, 500), 3000)));
      }
    }
    scheduler.writeTrace("FAULTS STOP");
    // A node that was removed while it was down returns too, and stops by itself.
    returnNodes(recoveryByNodeId.keySet().stream().map(cluster::getNode).toList());
  }

  /** Returns what operator commands have changed: the nodes, their modes and the given-up disks. */
  private List<String> listNodeSettings() {
    return cluster.getState().nodes().values().stream()
        .map(node -> node.id() + " " + node.mode() + " " + node.minDiskIncarnation())
        .toList();
  }

  /** Returns a time in which the controller reacts to any one event, on the slowest clock. */
  private long computeAdaptationNanos(Duration detectionDelay) {
    ControllerSettings controller = cluster.getSettings().node().controller();
    Duration delay =
        controller.restartTimeout().plus(controller.stallTimeout()).plus(Duration.ofSeconds(1));
    return (long)
        (delay.plus(detectionDelay).toNanos() / (1 - cluster.getSettings().maxClockError()));
  }

  /** Returns false if the step consists of several events, or is a documented waiting case. */
  private boolean executeRandomStep() {
    List<Integer> downZones = listZones(nodes -> nodes.stream().allMatch(this::isDown));
    List<Integer> upZones = listZones(nodes -> !nodes.stream().allMatch(this::isDown));
    int[] weights =
        Arrays.stream(Step.values())
            .mapToInt(step -> isUseful(step, downZones.size()) ? step.weight : 0)
            .toArray();
    Step step = random.pickWeighted(Step.values(), weights);
    scheduler.writeTrace("FAULT", step, "while down:", recoveryByNodeId.keySet());
    switch (step) {
      case FAIL_ZONE -> failNodes(listZoneNodes(random.pickElement(upZones)));
      case FAIL_NODE -> failNodes(List.of(random.pickElement(listUpNodes())));
      case RESTART_NODES -> {
        // R21: restarts in a majority of zones need every node of such a majority.
        return restartNodes() <= cluster.getSettings().zoneCount() / 2
            || listZones(nodes -> nodes.stream().noneMatch(this::isDown)).size()
                > cluster.getSettings().zoneCount() / 2;
      }
      case RETURN_ZONE -> returnNodes(listZoneNodes(pickDownNode().getHost().zoneIndex()));
      case RETURN_NODE -> returnNodes(List.of(pickDownNode()));
      case ROLL_BACK_ZONE -> rollBackZones();
      case RUN_COMMAND -> operatorFaults.runRandomCommand(random.pickElement(cluster.listNodes()));
      case TRUST_DISKS -> {
        hasTrustedDisks = true;
        operatorFaults.trustDisks(
            node -> !hasRolledBack || unreliableZones.contains(node.getHost().zoneIndex()));
      }
      case EXCHANGE_ZONES, EXCHANGE_ZONES_WITH_ROLLBACK -> {
        List<Integer> reliableZones =
            upZones.stream().filter(zone -> !unreliableZones.contains(zone)).toList();
        failNodes(
            listZoneNodes(
                random.pickElement(
                    reliableZones.isEmpty() || random.drawChance(0.2) ? upZones : reliableZones)));
        scheduler.runFor(Duration.ofNanos(random.drawNanos(0.1, 1500)));
        if (step == Step.EXCHANGE_ZONES_WITH_ROLLBACK) {
          rollBackZones();
        }
        returnNodes(listZoneNodes(random.pickElement(downZones)));
        return false;
      }
    }
    return true;
  }

  /** Keeps the sequence near the greatest number of outages that the cluster tolerates. */
  private boolean isUseful(Step step, int downZoneCount) {
    int toleratedZoneCount = cluster.getSettings().zoneCount() / 2;
    return switch (step) {
      case FAIL_ZONE -> downZoneCount < toleratedZoneCount;
      case FAIL_NODE, RESTART_NODES -> downZoneCount <= toleratedZoneCount;
      case RETURN_ZONE, RETURN_NODE -> !recoveryByNodeId.isEmpty();
      case ROLL_BACK_ZONE -> downZoneCount > 0 && !hasTrustedDisks;
      case EXCHANGE_ZONES -> downZoneCount == toleratedZoneCount;
      case EXCHANGE_ZONES_WITH_ROLLBACK -> downZoneCount == toleratedZoneCount && !hasTrustedDisks;
      case RUN_COMMAND -> true;
      case TRUST_DISKS -> downZoneCount > 0 && cluster.isMetadataVerified();
    };
  }

  private void failNodes(List<SimulatedNode> nodes) {
    int kind = random.nextInt(6);
    for (SimulatedNode node : nodes) {
      if (!isDown(node)) {
        recoveryByNodeId.put(
            node.getId(),
            switch (kind) {
              case 0, 1 -> stopNode(node, kind == 0);
              case 2, 3 -> silenceNode(node, kind == 2);
              case 4 -> stallDisk(node);
              default -> shutDownNode(node);
            });
      }
    }
  }

  private Runnable stallDisk(SimulatedNode node) {
    scheduler.writeTrace(node.getHost(), "has a stalled disk");
    // An idle disk is written after a second, and is down after three stall timeouts.
    Duration stallTimeout = cluster.getSettings().node().controller().stallTimeout();
    stallAdaptedNanos =
        scheduler.getNowNanos()
            + computeAdaptationNanos(stallTimeout.multipliedBy(3).plusSeconds(1));
    node.getDisk().stallOperations();
    return node.getDisk()::resumeOperations;
  }

  private Runnable shutDownNode(SimulatedNode node) {
    node.setStartAllowed(false);
    if (node.isUp()) {
      node.shutDown(node::start);
    }
    return () -> node.setStartAllowed(true);
  }

  private Runnable stopNode(SimulatedNode node, boolean isPowerLoss) {
    node.setStartAllowed(false);
    if (isPowerLoss) {
      node.losePower();
    } else {
      node.crash();
    }
    return () -> node.setStartAllowed(true);
  }

  /** The process survives, and stays a continuous source. */
  private Runnable silenceNode(SimulatedNode node, boolean isPaused) {
    if (isPaused && node.isUp()) {
      node.setStartAllowed(false);
      var process = node.getProcess();
      process.pause();
      return () -> {
        node.setStartAllowed(true);
        process.resume();
      };
    }
    Host host = node.getHost();
    scheduler.writeTrace(host, "is isolated");
    Runnable endPartition =
        cluster
            .getNetwork()
            .addPartition((source, destination) -> source.equals(host) != destination.equals(host));
    Runnable endOutage = cluster.getMetadata().addOutage(host::equals);
    return () -> {
      scheduler.writeTrace(host, "is no longer isolated");
      endPartition.run();
      endOutage.run();
    };
  }

  private void returnNodes(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      Runnable recovery = recoveryByNodeId.remove(node.getId());
      if (recovery != null) {
        recovery.run();
      }
      node.start();
    }
  }

  /**
   * Restarts one node, the running nodes of its zone, or all running nodes. Returns the number of
   * their zones.
   */
  private long restartNodes() {
    SimulatedNode first = random.pickElement(listUpNodes());
    List<SimulatedNode> nodes =
        random.pickElement(List.of(List.of(first), cluster.listZoneNodes(first), listUpNodes()));
    for (SimulatedNode node : nodes) {
      if (!isDown(node)) {
        node.losePower();
        node.start();
      }
    }
    return nodes.stream().map(node -> node.getHost().zoneIndex()).distinct().count();
  }

  private void createBackup() {
    Map<SimulatedNode, MemoryDisk.Snapshot> snapshotByNode = new LinkedHashMap<>();
    for (int zoneIndex : unreliableZones) {
      listZoneNodes(zoneIndex)
          .forEach(node -> snapshotByNode.put(node, node.getDisk().createSnapshot()));
    }
    backups.add(new Backup(snapshotByNode, cluster.getMetadata().copyValues()));
  }

  /** The rolled-back zone's metadata server may then form a quorum with one that lags. */
  private void rollBackZones() {
    hasRolledBack = true;
    Backup backup = backups.get(backups.size() - (int) random.drawLogUniform(1, backups.size()));
    backup.snapshotByNode.forEach(SimulatedNode::rollBackDisk);
    if (random.drawChance(0.6)) {
      cluster.getOracle().countPath(RarePath.ZONE_ROLLED_BACK_DURING_OUTAGE);
      cluster.restoreMetadata(backup.metadata);
    }
    backup.snapshotByNode.keySet().forEach(SimulatedNode::start);
  }

  private boolean isDown(SimulatedNode node) {
    return recoveryByNodeId.containsKey(node.getId());
  }

  private SimulatedNode pickDownNode() {
    return cluster.getNode(random.pickElement(List.copyOf(recoveryByNodeId.keySet())));
  }

  private List<SimulatedNode> listUpNodes() {
    return cluster.listNodes().stream().filter(node -> !isDown(node)).toList();
  }

  private List<SimulatedNode> listZoneNodes(int zoneIndex) {
    return cluster.listNodes().stream()
        .filter(node -> node.getHost().zoneIndex() == zoneIndex)
        .toList();
  }

  private List<Integer> listZones(Predicate<List<SimulatedNode>> condition) {
    return IntStream.range(0, cluster.getSettings().zoneCount())
        .filter(zoneIndex -> condition.test(listZoneNodes(zoneIndex)))
        .boxed()
        .toList();
  }
}

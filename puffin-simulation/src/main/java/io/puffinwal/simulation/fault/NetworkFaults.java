package io.puffinwal.simulation.fault;

import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.Commit;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Relay;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Partitions, resets, and the loss or delay of one type of message. */
final class NetworkFaults {
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final RandomSource random;
  private final FaultTimer timer;

  NetworkFaults(SimulatedCluster cluster, RandomSource random, FaultTimer timer) {
    this.cluster = cluster;
    this.random = random;
    this.timer = timer;
    network = cluster.getNetwork();
  }

  /** Applies {@code fault} to {@code host}. Returns false if it is no network fault. */
  boolean injectFault(Fault fault, Host host) {
    switch (fault) {
      case NODE_ISOLATION -> isolateHosts(host.name(), host::equals);
      case ZONE_PARTITION ->
          isolateHosts("zone of " + host, other -> other.zoneIndex() == host.zoneIndex());
      case LINK_PARTITION -> {
        Host peer = random.pickElement(cluster.listNodes()).getHost();
        addPartition(host + " and " + peer, host::equals, peer::equals);
      }
      case CONNECTION_RESET ->
          network.resetConnections(
              end -> end.getProcess().getHost().equals(host) && random.nextBoolean());
      case CERTIFICATE_RENEWAL -> {
        Host holder =
            random.nextBoolean()
                ? host
                : random.pickElement(cluster.listClients()).getProcess().getHost();
        network.limitCertificate(holder, Duration.ofNanos(random.drawNanos(1000, 4000)));
        timer.scheduleRecovery(() -> network.renewCertificate(holder, Duration.ofDays(365)));
      }
      case DROPPED_MESSAGE_TYPE ->
          timer.scheduleRecovery(network.addDropFilter(createTypeFilter(host)));
      case DELAYED_MESSAGE_TYPE -> delayMessages(createTypeFilter(host));
      case DELAYED_METADATA_ENTRIES -> delayMetadataEntries();
      case METADATA_OUTAGE -> {
        boolean isTotal = random.nextBoolean();
        timer.scheduleRecovery(
            cluster.getMetadata().addOutage(other -> isTotal || other.equals(host)));
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Cuts a client off from a random set of zones. */
  void partitionClient(Host client) {
    int zoneMask = random.nextInt(1, 1 << cluster.getSettings().zoneCount());
    addPartition(
        client + " and zone mask " + zoneMask,
        client::equals,
        other -> (zoneMask & (1 << other.zoneIndex())) != 0);
  }

  /**
   * Leaves a quorum that {@code client} reaches only through a forwarder. Returns false if it has
   * no append connection, or is partitioned already.
   */
  boolean partitionClientFromVoter(SimulatedProcess client) {
    List<Host> voters =
        network.listConnections(client).stream()
            .filter(connection -> connection.getTrafficClass().isAppend())
            .map(connection -> connection.getPeerProcess().getHost())
            .toList();
    if (voters.isEmpty()
        || voters.stream().anyMatch(voter -> isPartitioned(client.getHost(), voter))) {
      return false;
    }
    Host voter = random.pickElement(voters);
    int zoneCount = cluster.getSettings().zoneCount();
    int firstZoneIndex = voter.zoneIndex() + random.nextInt(1, zoneCount / 2 + 2);
    addPartition(
        client + " and " + voter + " and a minority of zones from " + firstZoneIndex % zoneCount,
        client.getHost()::equals,
        other ->
            other.equals(voter)
                || Math.floorMod(other.zoneIndex() - firstZoneIndex, zoneCount) < zoneCount / 2,
        () -> random.drawNanos(500, 6000));
    return true;
  }

  private boolean isPartitioned(Host left, Host right) {
    return network.isBlocked(left, right) || network.isBlocked(right, left);
  }

  private void isolateHosts(String description, Predicate<Host> side) {
    addPartition(description + " and all others", side, side.negate());
    if (random.nextBoolean()) {
      timer.scheduleRecovery(cluster.getMetadata().addOutage(side));
    }
  }

  private void addPartition(String description, Predicate<Host> left, Predicate<Host> right) {
    addPartition(description, left, right, timer::drawDurationNanos);
  }

  private void addPartition(
      String description, Predicate<Host> left, Predicate<Host> right, LongSupplier durationNanos) {
    int directionMask = random.pickInt(1, 2, 3, 3);
    cluster
        .getScheduler()
        .writeTrace("partition between", description, "directions =", directionMask);
    timer.scheduleEnd(
        durationNanos.getAsLong(),
        network.addPartition(
            (source, destination) ->
                ((directionMask & 1) != 0 && left.test(source) && right.test(destination))
                    || ((directionMask & 2) != 0 && right.test(source) && left.test(destination))),
        true);
  }

  private Predicate<Delivery> createTypeFilter(Host host) {
    MessageType type = random.pickElement(FaultInjector.PROTOCOL_TYPES);
    int zoneMask = (1 << host.zoneIndex()) | random.nextInt(1 << cluster.getSettings().zoneCount());
    return delivery -> {
      Host node =
          (delivery.receiver().getHost().isStorageNode() ? delivery.receiver() : delivery.sender())
              .getHost();
      return delivery.getProtocolType() == type && (zoneMask & (1 << node.zoneIndex())) != 0;
    };
  }

  private void delayMetadataEntries() {
    timer.scheduleEnd(
        random.drawNanos(200, 3000),
        network.addDropFilter(
            delivery -> {
              if (delivery.message() instanceof Append append
                  && append.id().isMetadataLog()
                  && random.drawChance(0.7)) {
                timer.scheduleEnd(random.drawNanos(20, 6000), delivery.captureReplay(), true);
                return true;
              }
              return (delivery.message() instanceof Commit commit && commit.id().isMetadataLog())
                  || (delivery.message() instanceof Relay relay
                      && relay.append().id().isMetadataLog());
            }),
        true);
  }

  private void delayMessages(Predicate<Delivery> filter) {
    timer.scheduleRecovery(
        network.addDropFilter(
            delivery -> {
              if (!filter.test(delivery)) {
                return false;
              }
              timer.scheduleRecovery(delivery.captureReplay());
              return true;
            }));
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.NetworkProfile;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoreSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Writers with a steady load, and the nodes that they use. */
abstract class AffinityScenario extends Scenario {
  static final int LOGS_PER_CLIENT = 8;

  final List<SimulatedClient> clients = new ArrayList<>();
  NetworkProfile networkProfile = NetworkProfile.RELIABLE;
  int capacityBytes = 64 << 20;
  int recordBytes = 16;

  void startWriters(int nodesPerZone, int clientCount, int partitionCount, PlacementPolicy policy) {
    expectsProgress = false;
    startCluster(
        createSettings(nodesPerZone)
            .withPartitionCount(partitionCount)
            .withNetwork(networkProfile)
            .withStore(StoreSettings.createDefault(capacityBytes).withFileBytes(64 << 10)));
    addWriters(clientCount, policy);
  }

  void addWriters(int clientCount, PlacementPolicy policy) {
    List<Operation<SimulatedWriter>> opens = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      SimulatedClient client =
          cluster.startClient(index % 3, builder -> builder.setPlacementPolicy(policy));
      clients.add(client);
      for (int count = 0; count < LOGS_PER_CLIENT; count++) {
        opens.add(client.openWriter(cluster.getOracle().getLog("shard" + opens.size()), 0));
      }
    }
    opens.forEach(this::waitForValue);
    clients.forEach(this::startAppending);
  }

  /** Starts writers with affinity, runs for 10 s, and returns the number of rolls so far. */
  long startAndWarmUpWriters(int nodesPerZone, int clientCount, int partitionCount) {
    startWriters(nodesPerZone, clientCount, partitionCount, PlacementPolicy.AFFINITY);
    runMillis(10_000);
    return countRolls();
  }

  private void startAppending(SimulatedClient client) {
    List<SimulatedWriter> writers = List.copyOf(client.listWriters());
    client
        .getProcess()
        .schedulePeriodically(
            Duration.ofMillis(25),
            () -> scheduler.getRandom().pickElement(writers).appendRecord(recordBytes));
  }

  /** Runs for one second, and returns the nodes that each client sent records to. */
  Map<String, Set<String>> observeNodesByClient() {
    Map<String, Set<String>> nodesByClient = new LinkedHashMap<>();
    Runnable stopObserving =
        dropMessages(
            delivery -> {
              if (matchSegmentRequests(MessageType.APPEND).test(delivery)) {
                nodesByClient
                    .computeIfAbsent(delivery.sender().getHost().name(), key -> new TreeSet<>())
                    .add(delivery.receiver().getHost().name());
              }
              return false;
            });
    runMillis(1000);
    stopObserving.run();
    assertThat(nodesByClient).hasSameSizeAs(clients);
    return nodesByClient;
  }

  Map<String, Long> countClientsByNode() {
    return observeNodesByClient().values().stream()
        .flatMap(Set::stream)
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }

  SimulatedNode findUsedNode() {
    return cluster.getNode(new TreeSet<>(countClientsByNode().keySet()).last());
  }

  void delayAppendResponses(SimulatedNode node, LongSupplier delayMillis) {
    dropMessages(
        delivery -> {
          boolean isDelayed =
              delivery.sender().getHost().equals(node.getHost())
                  && matchType(MessageType.APPEND_RESPONSE).test(delivery)
                  && delayMillis.getAsLong() > 0;
          if (isDelayed) {
            scheduler.schedule(
                Duration.ofMillis(delayMillis.getAsLong()).toNanos(), delivery.captureReplay());
          }
          return isDelayed;
        });
  }

  /** Delays every message that the nodes of the zone send on BULK connections. */
  void delayBulkMessages(int zoneIndex, Duration delay) {
    dropMessages(
        delivery -> {
          Host sender = delivery.sender().getHost();
          boolean isDelayed =
              sender.isStorageNode()
                  && sender.zoneIndex() == zoneIndex
                  && delivery.connection().getTrafficClass() == TrafficClass.BULK;
          if (isDelayed) {
            scheduler.schedule(delay.toNanos(), delivery.captureReplay());
          }
          return isDelayed;
        });
  }

  long countRolls() {
    return clients.stream().mapToLong(client -> client.getMetrics().rollCount()).sum();
  }
}

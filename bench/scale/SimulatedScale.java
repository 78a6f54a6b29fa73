import com.fasterxml.jackson.databind.ObjectMapper;
import io.puffinwal.client.internal.core.ClientCore;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.NodeOverrides;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.CpuCost;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.storage.StoreSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Runs the customer's workload in the simulator, without the oracle. Prints one JSON line per
 * phase.
 */
final class SimulatedScale implements CustomerWorkload.Environment, SimulatedNetwork.Observer {
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final ClientCounters counters;
  private final List<String> endpoints;

  /** The message count, the bytes and the cross-zone bytes between nodes. */
  private final Map<MessageType, long[]> peerTotalsByType = new EnumMap<>(MessageType.class);

  private final Map<Host, long[]> receivedCountByNode = new HashMap<>();
  private final boolean hasCpuModel;
  private int clientCount;
  private long metadataWriteCount;
  private long previousMetadataBytes;
  private long previousStateVersion;

  SimulatedScale(Options options) {
    scheduler = new Scheduler(options.getInt("seed", 0), null);
    hasCpuModel = options.getBoolean("cpuModel", false);
    var overrides =
        new NodeOverrides(
            AccessPolicy.ALLOW_ALL,
            NodeMetrics.NONE,
            false,
            (nodeId, cause) ->
                System.err.println("Node stopped: nodeId=" + nodeId + " cause=" + cause));
    var settings =
        ClusterSettings.createDefault(options.getInt("nodes", 9) / 3)
            .withPartitionCount(options.getInt("partitions", 1024))
            .withStore(
                StoreSettings.createDefault((long) options.getInt("capacityMiB", 64) << 20)
                    .withFileBytes(64 << 10)
                    .withCacheBytes(1 << 20)
                    .withCheckpointBytes(4 << 20));
    cluster = new SimulatedCluster(scheduler, settings, overrides);
    cluster.getNetwork().addObserver(this);
    cluster.getMetadata().addWriteObserver((_, _) -> metadataWriteCount++);
    Map<String, Integer> zoneIndexByAddress = new HashMap<>();
    cluster
        .listNodes()
        .forEach(node -> zoneIndexByAddress.put(node.getAddress(), node.getHost().zoneIndex()));
    counters = new ClientCounters(zoneIndexByAddress);
    List<SimulatedNode> nodes = cluster.listNodes();
    endpoints =
        Stream.of(0, 1, 2)
            .map(zoneIndex -> nodes.get(zoneIndex * nodes.size() / 3).getAddress())
            .toList();
  }

  public static void main(String[] arguments) {
    var options = new Options(arguments);
    var environment = new SimulatedScale(options);
    environment.scheduler.pollUntilResolved(
        () -> environment.cluster.hasAllVoters() ? null : "Some partitions lack a voter",
        Duration.ofMillis(100),
        Duration.ofMinutes(2));
    environment.cluster.listNodes().forEach(node -> environment.applyCpuModel(node.getProcess()));
    var workload = new CustomerWorkload(options, environment, environment.counters);
    workload.runPhases();
    if (options.getBoolean("faults", false)) {
      environment.runFaults(workload);
    }
  }

  /** Without the model, work takes no simulated time. */
  private void applyCpuModel(SimulatedProcess process) {
    if (hasCpuModel) {
      process.setCpuCost(CpuCost.ONE_CORE);
    }
  }

  private void runFaults(CustomerWorkload workload) {
    SimulatedNode lostNode = cluster.listNodes().getLast();
    lostNode.retire();
    lostNode.losePower();
    workload.runPhase("node-loss", 5, true);
    List<SimulatedNode> zoneNodes =
        cluster.listNodes().stream().filter(node -> node.getHost().zoneIndex() == 1).toList();
    zoneNodes.forEach(SimulatedNode::losePower);
    workload.takeOverZone(1);
    workload.runPhase("zone-loss", 5, true);
    workload.runPhase("zone-down", 5, true);
    zoneNodes.forEach(SimulatedNode::start);
    workload.runPhase("zone-return", 5, true);
    workload.runPhase("zone-repair", 15, true);
    workload.runPhase("after-faults", 5, true);
  }

  @Override
  public void observeDelivery(Delivery delivery) {
    Host sender = delivery.connection().getPeerProcess().getHost();
    Host receiver = delivery.receiver().getHost();
    if (receiver.isStorageNode()) {
      receivedCountByNode.computeIfAbsent(receiver, _ -> new long[1])[0]++;
      if (sender.isStorageNode()) {
        long[] totals =
            peerTotalsByType.computeIfAbsent(delivery.message().getType(), _ -> new long[3]);
        totals[0]++;
        totals[1] += delivery.frameBytes();
        totals[2] += sender.zoneIndex() == receiver.zoneIndex() ? 0 : delivery.frameBytes();
      }
    }
  }

  @Override
  public long getNanoTime() {
    return scheduler.getNowNanos();
  }

  @Override
  public void sleepFor(Duration duration) {
    scheduler.runFor(duration);
  }

  @Override
  public List<ClientCore.Transport> createTransports(
      int zoneIndex, String writerRole, String readerRole) {
    SimulatedProcess process =
        cluster.createProcess(new Host("client" + clientCount++, zoneIndex, false));
    applyCpuModel(process);
    return Stream.of(writerRole, readerRole)
        .map(
            role ->
                counters.wrapNetwork(cluster.getNetwork().createEndpoint(process), role, zoneIndex))
        .map(network -> new ClientCore.Transport(process, network, () -> {}))
        .toList();
  }

  @Override
  public List<String> listEndpoints() {
    return endpoints;
  }

  @Override
  public void reportPhase(Map<String, Object> result) {
    Map<String, Object> output = new TreeMap<>(result);
    output.put("nodeCount", cluster.listNodes().size());
    output.put("peerTotals", peerTotalsByType);
    output.put(
        "nodeReceivedCounts",
        receivedCountByNode.values().stream().map(count -> count[0]).sorted().toList());
    output.put(
        "nodeConnections",
        cluster.getNetwork().countConnectionsByNode().values().stream().sorted().toList());
    output.put("stateBytes", cluster.getMetadata().getValue(StoredClusterState.KEY).value().length);
    output.put("stateChangeCount", cluster.getState().version() - previousStateVersion);
    output.put("metadataWriteCount", metadataWriteCount);
    output.put("metadataSentBytes", cluster.getMetadata().getSentBytes() - previousMetadataBytes);
    try {
      System.out.println(new ObjectMapper().writeValueAsString(output));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    peerTotalsByType.clear();
    receivedCountByNode.clear();
    metadataWriteCount = 0;
    previousMetadataBytes = cluster.getMetadata().getSentBytes();
    previousStateVersion = cluster.getState().version();
  }
}

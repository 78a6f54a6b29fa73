package io.puffinwal.server.warmup;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.runtime.Network;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.lifecycle.InitialClusterState;
import io.puffinwal.server.lifecycle.KeptCopies;
import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.server.lifecycle.StartHistory;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.metrics.RequestMetrics;
import io.puffinwal.server.node.Migration;
import io.puffinwal.server.node.NodeEnvironment;
import io.puffinwal.server.node.NodeSettings;
import io.puffinwal.server.node.StorageNode;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.storage.engine.JournalStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Three nodes on one event loop, with disks and metadata in memory. They listen on free loopback
 * ports and share no state with the process's real node.
 */
public final class ScratchCluster {
  private static final int PARTITION_COUNT = 4;
  private static final int BLOCK_BYTES = 4096;
  private static final long WARM_UP_CAPACITY_BYTES = 32 << 20;

  /** Passes an incoming connection to the node of {@code zone}. Runs on the event loop. */
  public interface Acceptor {
    ConnectionListener acceptConnection(String zone, StorageNode node, Connection connection);
  }

  /**
   * What differs between the warm-up and an application's tests.
   *
   * @param network opens the nodes' connections to their peers
   */
  public record Options(
      String nodeIdPrefix,
      long nodeCapacityBytes,
      Network network,
      Acceptor acceptor,
      Supplier<NodeMetrics> metricsFactory) {}

  private final NettyRuntime runtime;
  private final Options options;
  private final MemoryMetadataStore metadataStore;
  private final UUID clusterId;
  private final List<StorageNode> nodes = new ArrayList<>();
  private final List<NodeRegistration> registrations = new ArrayList<>();

  private ScratchCluster(NettyRuntime runtime, UUID clusterId, Options options) {
    this.clusterId = clusterId;
    this.options = options;
    this.runtime = runtime;
    metadataStore = new MemoryMetadataStore(runtime);
  }

  /**
   * Like {@link #start(NettyRuntime, UUID, Options)}, with the network and metrics of a real node.
   */
  public static CompletableFuture<String> start(NettyRuntime runtime, UUID clusterId)
      throws IOException {
    Acceptor acceptor = (_, node, connection) -> node.acceptConnection(connection);
    return start(
        runtime,
        clusterId,
        new Options("warm-up-", WARM_UP_CAPACITY_BYTES, runtime, acceptor, RequestMetrics::new));
  }

  /** Returns a future with the endpoint of zone a, completed when all nodes are ready. */
  public static CompletableFuture<String> start(
      NettyRuntime runtime, UUID clusterId, Options options) throws IOException {
    ScratchCluster cluster = new ScratchCluster(runtime, clusterId, options);
    for (String zone : List.of("a", "b", "c")) {
      cluster.addNode(options.nodeIdPrefix() + zone, zone);
    }
    CompletableFuture<String> endpoint = new CompletableFuture<>();
    runtime.execute(() -> cluster.startNodes(endpoint));
    return endpoint;
  }

  private void addNode(String nodeId, String zone) throws IOException {
    StoreSettings settings = StoreSettings.createDefault(options.nodeCapacityBytes());
    SplittableRandom random = new SplittableRandom();
    MemoryDisk disk = new MemoryDisk(random, BLOCK_BYTES);
    disk.setLatency(Duration.ZERO, Duration.ofNanos(100_000));
    JournalStore.format(disk.open(runtime), clusterId, nodeId, settings, random);
    JournalStore store = JournalStore.open(disk.open(runtime), runtime, settings);
    CompletableFuture<StorageNode> node = new CompletableFuture<>();
    String address =
        "127.0.0.1:"
            + runtime
                .listen(
                    "127.0.0.1:0",
                    connection ->
                        options.acceptor().acceptConnection(zone, node.join(), connection))
                .getPort();
    node.complete(
        new StorageNode(
            new NodeEnvironment(
                runtime,
                options.network(),
                store,
                metadataStore,
                KeptCopies.NONE,
                new StartHistory(),
                Migration.NONE,
                AccessPolicy.ALLOW_ALL,
                NodeSettings.createDefault(address),
                options.metricsFactory().get(),
                runtime::reportFatalError)));
    nodes.add(node.join());
    registrations.add(new NodeRegistration(nodeId, zone, address));
  }

  private void startNodes(CompletableFuture<String> endpoint) {
    ClusterState state = InitialClusterState.create(clusterId, registrations, PARTITION_COUNT);
    StoredClusterState.createFirst(state)
        .write(
            metadataStore,
            MetadataStore.VersionedValue.ABSENT,
            result -> nodes.forEach(StorageNode::start));
    runtime.schedulePeriodically(
        Duration.ofMillis(5),
        () -> {
          if (!endpoint.isDone() && nodes.stream().allMatch(StorageNode::isReady)) {
            endpoint.complete(registrations.getFirst().address());
          }
        });
  }
}

package io.puffinwal.server.warmup;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.runtime.transport.NettyRuntime;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.lifecycle.InitialClusterState;
import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.metrics.RequestMetrics;
import io.puffinwal.server.node.NodeEnvironment;
import io.puffinwal.server.node.NodeSettings;
import io.puffinwal.server.node.StorageNode;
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

/**
 * Three nodes on one event loop, with disks and metadata in memory. They listen on free loopback
 * ports and share no state with the process's real node.
 */
public final class ScratchCluster {
  private static final int PARTITION_COUNT = 4;
  private static final int BLOCK_BYTES = 4096;
  private static final StoreSettings STORE_SETTINGS = StoreSettings.createDefault(32 << 20);

  private final NettyRuntime runtime;
  private final MemoryMetadataStore metadataStore;
  private final UUID clusterId = UUID.randomUUID();
  private final List<StorageNode> nodes = new ArrayList<>();
  private final List<NodeRegistration> registrations = new ArrayList<>();

  private ScratchCluster(NettyRuntime runtime) {
    this.runtime = runtime;
    metadataStore = new MemoryMetadataStore(runtime);
  }

  /** Returns a future with an endpoint, completed when all nodes are ready. */
  public static CompletableFuture<String> start(NettyRuntime runtime) throws IOException {
    ScratchCluster cluster = new ScratchCluster(runtime);
    for (String zone : List.of("a", "b", "c")) {
      cluster.addNode("warm-up-" + zone, zone);
    }
    CompletableFuture<String> endpoint = new CompletableFuture<>();
    runtime.execute(() -> cluster.startNodes(endpoint));
    return endpoint;
  }

  private void addNode(String nodeId, String zone) throws IOException {
    SplittableRandom random = new SplittableRandom();
    MemoryDisk disk = new MemoryDisk(random, BLOCK_BYTES);
    disk.setLatency(Duration.ZERO, Duration.ofNanos(100_000));
    JournalStore.format(disk.open(runtime), clusterId, nodeId, STORE_SETTINGS, random);
    JournalStore store = JournalStore.open(disk.open(runtime), runtime, STORE_SETTINGS);
    CompletableFuture<StorageNode> node = new CompletableFuture<>();
    String address =
        "127.0.0.1:"
            + runtime
                .listen("127.0.0.1:0", connection -> node.join().acceptConnection(connection))
                .getPort();
    node.complete(
        new StorageNode(
            NodeEnvironment.createOnRuntime(
                runtime,
                store,
                metadataStore,
                AccessPolicy.ALLOW_ALL,
                NodeSettings.createDefault(address),
                new RequestMetrics())));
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

package io.puffinwal.cli.local;

import static java.util.stream.Collectors.joining;

import com.sun.management.OperatingSystemMXBean;
import io.puffinwal.cli.admin.AdminConnection;
import io.puffinwal.cli.admin.HealthSummary;
import io.puffinwal.cli.local.JavaCommand.Profile;
import io.puffinwal.cli.zookeeper.EnsembleMember;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.Polling;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.runtime.transport.TlsSettings;
import io.puffinwal.server.config.NodeConfig;
import io.puffinwal.server.config.NodeConfigLoader;
import io.puffinwal.server.lifecycle.ClusterBootstrap;
import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.ZooKeeperSettings;
import io.puffinwal.storage.disk.OwnerOnlyFiles;
import io.puffinwal.storage.engine.DataDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * ZooKeeper servers and storage nodes as separate processes on loopback. All state is in the
 * cluster's directory, so another process can open the same cluster. Not thread-safe, except for
 * {@link #close}.
 *
 * <pre>{@code
 * try (LocalCluster cluster = LocalCluster.create(directory, LocalClusterSpec.createDefault())) {
 *   cluster.start();
 *   PuffinClient client = cluster.createClientBuilder().build();
 * }
 * }</pre>
 */
public final class LocalCluster implements AutoCloseable {
  private static final long MIN_NODE_MEMORY_BYTES = 1 << 30;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(2);

  private final LocalLayout layout;
  private final List<BackgroundProcess> zooKeepers;
  private final BackgroundProcess proxy;
  private final Path clusterIdFile;
  private @Nullable PortReservation portReservation;
  private List<String> nodeJvmOptions = List.of();
  private boolean detached;
  private boolean closed;

  private LocalCluster(Path directory, LocalClusterSpec spec) {
    Path root = directory.toAbsolutePath().normalize();
    layout = new LocalLayout(root, spec);
    zooKeepers =
        IntStream.range(0, spec.zoneCount())
            .mapToObj(
                index -> new BackgroundProcess(root, "zookeeper-" + LocalLayout.getZoneName(index)))
            .toList();
    proxy = new BackgroundProcess(root, "proxy");
    clusterIdFile = root.resolve("cluster-id");
  }

  /** Selects the ports and stores {@code spec} in {@code directory}. Starts nothing. */
  public static LocalCluster create(Path directory, LocalClusterSpec spec) throws IOException {
    var ports = PortReservation.reserveRange(spec.basePort(), spec.countPorts());
    var cluster =
        new LocalCluster(
            Files.createDirectories(directory, OwnerOnlyFiles.DIRECTORY_MODE),
            spec.withBasePort(ports.getBasePort()));
    cluster.portReservation = ports;
    if (spec.tls()) {
      LocalFiles.writeSharedCertificates(cluster.layout);
    }
    LocalFiles.writeSpec(directory, cluster.layout.getSpec());
    return cluster;
  }

  /** Opens the cluster that {@link #create} stored in {@code directory}. */
  public static LocalCluster open(Path directory) throws IOException {
    return new LocalCluster(
        directory,
        LocalFiles.readSpec(directory)
            .orElseThrow(
                () -> new CommandException("directory " + directory + " holds no local cluster")));
  }

  public LocalLayout getLayout() {
    return layout;
  }

  public String getEndpoints() {
    return layout.getEndpoints();
  }

  /** Returns the nodes in the order a1, b1, c1, a2, and so on. */
  public List<LocalNode> getNodes() {
    return layout.getNodes();
  }

  /** Returns the ZooKeeper servers by zone index. */
  public List<BackgroundProcess> getZooKeepers() {
    return zooKeepers;
  }

  /** Returns nothing until a start has read the id from ZooKeeper. */
  public Optional<UUID> findClusterId() {
    try {
      return Files.exists(clusterIdFile)
          ? Optional.of(UUID.fromString(Files.readString(clusterIdFile).strip()))
          : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives the operator and the nodes of a TLS cluster certificates until {@code notAfter}. */
  public void reissueCertificates(Instant notAfter) throws IOException {
    LocalFiles.reissueCertificates(layout, notAfter);
  }

  /** Returns a builder for a client with every right and no zone, whatever the environment. */
  public PuffinClientBuilder createClientBuilder() {
    PuffinClientBuilder builder = PuffinClient.createBuilder(getEndpoints()).setZone("");
    findClusterId().ifPresent(builder::setClusterId);
    TlsSettings tls = layout.getOperatorTls();
    return tls == null
        ? builder
        : builder.setTlsFiles(
            tls.certificateFile(), tls.privateKeyFile(), tls.trustedCertificatesFile());
  }

  /** Sets additional JVM options for the nodes that start from now on. */
  public void setNodeJvmOptions(List<String> options) {
    nodeJvmOptions = List.copyOf(options);
  }

  public AdminConnection connectAdmin() {
    return new AdminConnection(
        getEndpoints(), findClusterId().orElse(null), layout.getOperatorTls(), ADMIN_TIMEOUT);
  }

  /** Starts every process that is not running, and waits until the started nodes serve. */
  public void start() throws IOException {
    if (layout.getSpec().zoneRoundTripMicros() > 0 && !proxy.isRunning()) {
      startProcess(
          proxy,
          Profile.SERVER,
          List.of(),
          List.of("local", "proxy", "--directory", layout.getDirectory().toString()));
    }
    for (int zoneIndex = 0; zoneIndex < zooKeepers.size(); zoneIndex++) {
      startZooKeeper(zoneIndex);
    }
    var startedNodes = new ArrayList<LocalNode>();
    for (LocalNode node : registerNodes()) {
      if (startNode(node)) {
        startedNodes.add(node);
      }
    }
    try (AdminConnection connection = connectAdmin()) {
      new StartupMonitor(connection.getAdmin(), startedNodes, layout.getZooKeeperSettings())
          .waitUntilServing(START_TIMEOUT);
    }
  }

  /** Starts the zone's ZooKeeper server unless it is running. Does not wait. */
  public void startZooKeeper(int zoneIndex) {
    if (zooKeepers.get(zoneIndex).isRunning()) {
      return;
    }
    var arguments = new ArrayList<>(List.of("zookeeper", "start"));
    arguments.add("--id=" + (zoneIndex + 1));
    arguments.add(
        "--ensemble="
            + layout.getEnsemble().stream().map(EnsembleMember::toString).collect(joining(",")));
    arguments.add("--directory=" + getZooKeeperDirectory(zoneIndex));
    arguments.add("--listen-host=" + layout.getListenHost());
    arguments.add("--bootstrap");
    ZooKeeperSettings.Tls tls = layout.getZooKeeperSettings().tls();
    if (tls != null) {
      arguments.add("--zookeeper-key-store=" + tls.keyStoreFile());
      arguments.add("--zookeeper-trust-store=" + tls.trustStoreFile());
    }
    startProcess(zooKeepers.get(zoneIndex), Profile.ZOOKEEPER, List.of(), arguments);
  }

  /**
   * Starts a node of an initialized cluster without waiting. An empty data directory is formatted
   * as a replaced disk.
   *
   * @return false if the node was already running
   */
  public boolean startNode(LocalNode node) throws IOException {
    if (node.process().isRunning()) {
      return false;
    }
    NodeConfig config = NodeConfigLoader.loadConfig(node.configFile(), System.getenv());
    if (!DataDirectory.isFormatted(config.dataDirectory())) {
      DataDirectory.format(
          config.dataDirectory(), findClusterId().orElseThrow(), node.id(), config.store());
    }
    startProcess(
        node.process(),
        Profile.SERVER,
        createJvmOptions(node),
        List.of("node", "start", "--config", node.configFile().toString()));
    LocalFiles.writeManifest(layout, findClusterId().orElse(null));
    return true;
  }

  /** Returns when {@code cluster health} passes, or throws {@link CommandException} with causes. */
  public void waitUntilHealthy(Duration timeout) {
    try (AdminConnection connection = connectAdmin()) {
      HealthSummary summary = HealthSummary.waitUntilHealthy(connection.getAdmin(), timeout);
      if (!summary.healthy()) {
        throw new CommandException("the local cluster is " + summary.formatText().strip());
      }
    }
  }

  /** Stops the nodes cleanly, then everything else. Kills a process that ignores SIGTERM. */
  public void stop() {
    List<BackgroundProcess> nodeProcesses = getNodes().stream().map(LocalNode::process).toList();
    nodeProcesses.forEach(BackgroundProcess::requestStop);
    Polling.waitUntil(
        () -> nodeProcesses.stream().noneMatch(BackgroundProcess::isRunning), STOP_TIMEOUT);
    close();
  }

  /** Kills every process. The data stays; {@link #open} the directory again to restart. */
  @Override
  public synchronized void close() {
    closed = true;
    getNodes().forEach(node -> node.process().kill());
    zooKeepers.forEach(BackgroundProcess::kill);
    proxy.kill();
    if (portReservation != null) {
      portReservation.close();
    }
  }

  BackgroundProcess getProxy() {
    return proxy;
  }

  /** Lets processes that start from now on survive signals to the caller's process group. */
  void detachProcesses() {
    detached = true;
  }

  /** Initializes the cluster or adds its new nodes. Returns all but decommissioned nodes. */
  private List<LocalNode> registerNodes() throws IOException {
    try (var bootstrap = ClusterBootstrap.open(layout.getZooKeeperSettings(), START_TIMEOUT)) {
      Optional<ClusterState> storedState = bootstrap.findClusterState();
      List<LocalNode> formattedNodes =
          getNodes().stream()
              .filter(node -> DataDirectory.isFormatted(node.dataDirectory()))
              .toList();
      if (storedState.isEmpty() && !formattedNodes.isEmpty()) {
        // ZooKeeper has lost the cluster that these directories belong to. Their nodes rebuild it.
        return formattedNodes;
      }
      ClusterState state =
          storedState.orElseGet(
              () ->
                  bootstrap.initializeCluster(
                      getNodes().stream().map(LocalCluster::createRegistration).toList(),
                      layout.getSpec().partitionCount()));
      LocalFiles.writeAtomically(clusterIdFile, state.clusterId() + "\n");
      var registeredNodes = new ArrayList<LocalNode>();
      for (LocalNode node : getNodes()) {
        if (!Files.exists(node.configFile())) {
          state = bootstrap.registerNode(createRegistration(node));
          LocalFiles.writeNodeConfig(layout, node);
        }
        LocalFiles.allowVolatileStorage(node);
        if (state.nodes().containsKey(node.id())) {
          registeredNodes.add(node);
        }
      }
      return registeredNodes;
    } catch (ClusterOperationException e) {
      // The log of a server that has exited is a better diagnostic than the timeout.
      zooKeepers.forEach(BackgroundProcess::requireRunning);
      throw e;
    }
  }

  private Path getZooKeeperDirectory(int zoneIndex) {
    return layout.getDirectory().resolve("zookeeper").resolve(LocalLayout.getZoneName(zoneIndex));
  }

  private static NodeRegistration createRegistration(LocalNode node) {
    return new NodeRegistration(node.id(), node.zone(), node.address());
  }

  /** The nodes share three quarters of the machine's memory; ZooKeeper and clients get the rest. */
  private List<String> createJvmOptions(LocalNode node) {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long nodeBytes =
        Math.max(MIN_NODE_MEMORY_BYTES, machineBytes / 4 * 3 / layout.getNodes().size());
    List<String> options = new ArrayList<>(layout.createZoneOptions(node.zoneIndex()));
    options.add("-XX:MaxRAM=" + nodeBytes);
    // Up to 60% of a small share goes to the heap, because large-heap.options needs 1 GiB.
    options.add("-XX:MaxRAMPercentage=" + Math.clamp((100L << 30) / nodeBytes + 1, 25, 60));
    options.addAll(nodeJvmOptions);
    return options;
  }

  private synchronized void startProcess(
      BackgroundProcess process, Profile profile, List<String> jvmOptions, List<String> arguments) {
    if (closed) {
      throw new CommandException("the local cluster is closed; cannot start " + process.getName());
    }
    process.start(JavaCommand.buildCommand(profile, jvmOptions, arguments), detached);
  }
}

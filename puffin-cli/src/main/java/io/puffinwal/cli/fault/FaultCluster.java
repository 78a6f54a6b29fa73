package io.puffinwal.cli.fault;

import io.puffinwal.cli.admin.AdminConnection;
import io.puffinwal.cli.admin.HealthSummary;
import io.puffinwal.cli.local.BackgroundProcess;
import io.puffinwal.cli.local.LocalCluster;
import io.puffinwal.cli.local.LocalClusterSpec;
import io.puffinwal.cli.local.LocalNode;
import io.puffinwal.cli.proxy.ZoneLink;
import io.puffinwal.cli.proxy.ZoneProxy;
import io.puffinwal.console.CommandException;
import io.puffinwal.console.Polling;
import io.puffinwal.server.lifecycle.ClusterBootstrap;
import io.puffinwal.server.metadata.ZooKeeperSettings;
import io.puffinwal.storage.engine.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A local cluster behind a {@link ZoneProxy}, with the primitive faults. This JVM is in zone 0. Not
 * thread-safe, except for {@link #close}.
 */
final class FaultCluster implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FaultCluster.class);
  private static final Duration HEALTH_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration HEALTH_REPORT_INTERVAL = Duration.ofSeconds(5);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);

  /** Also limits direct memory, so that a faulty client can reach the limit on any machine. */
  private static final String NODE_HEAP_OPTION = "-Xmx1g";

  private final LocalCluster cluster;
  private final ZoneProxy proxy;
  private final int zoneCount;

  /** The nodes that were stopped on purpose. Any other node that is not running has crashed. */
  private final Set<String> stoppedNodeIds = new HashSet<>();

  /** The nodes that may exit by themselves until the cluster is next healthy. */
  private final Set<LocalNode> supervisedNodes = new HashSet<>();

  private final ReadErrorAgent readErrorAgent;
  private final CommandLauncher launcher;

  private FaultCluster(LocalCluster cluster, Duration zoneRoundTrip) throws IOException {
    this.cluster = cluster;
    zoneCount = cluster.getLayout().getSpec().zoneCount();
    launcher = new CommandLauncher(cluster.getLayout());
    readErrorAgent = new ReadErrorAgent(getDirectory().resolve("read-errors"));
    cluster.setNodeJvmOptions(List.of(NODE_HEAP_OPTION, readErrorAgent.createJvmOption()));
    proxy = ZoneProxy.start(cluster.getLayout().getRoutes(), zoneCount + 1, zoneRoundTrip);
  }

  /** Starts a new cluster in {@code directory}, and waits until it is healthy. */
  static FaultCluster start(Path directory, LocalClusterSpec spec, Duration zoneRoundTrip)
      throws IOException {
    var faultCluster =
        new FaultCluster(LocalCluster.create(directory, spec.withExternalProxy()), zoneRoundTrip);
    try {
      faultCluster.cluster.start();
      faultCluster.waitUntilHealthy();
      return faultCluster;
    } catch (IOException | RuntimeException exception) {
      faultCluster.close();
      throw exception;
    }
  }

  LocalCluster getCluster() {
    return cluster;
  }

  ZoneProxy getProxy() {
    return proxy;
  }

  ReadErrorAgent getReadErrorAgent() {
    return readErrorAgent;
  }

  CommandLauncher getLauncher() {
    return launcher;
  }

  Path getDirectory() {
    return cluster.getLayout().getDirectory();
  }

  Path getZooKeeperDirectory(int zoneIndex) {
    return getDirectory().resolve("zookeeper").resolve(getZoneNodes(zoneIndex).getFirst().zone());
  }

  int getZoneCount() {
    return zoneCount;
  }

  /** Returns the index of an additional zone without nodes, for a client with its own links. */
  int getClientZone() {
    return zoneCount;
  }

  List<LocalNode> getNodes() {
    return cluster.getNodes();
  }

  List<LocalNode> getZoneNodes(int zoneIndex) {
    return getNodes().stream().filter(node -> node.zoneIndex() == zoneIndex).toList();
  }

  /** Returns the links in both directions between a zone and all other zones. */
  List<ZoneLink> getZoneLinks(int zoneIndex) {
    List<ZoneLink> links = new ArrayList<>();
    for (int otherZone = 0; otherZone <= zoneCount; otherZone++) {
      if (otherZone != zoneIndex) {
        links.addAll(getLinksBetween(zoneIndex, otherZone));
      }
    }
    return links;
  }

  List<ZoneLink> getLinksBetween(int firstZone, int secondZone) {
    return List.of(proxy.getLink(firstZone, secondZone), proxy.getLink(secondZone, firstZone));
  }

  static void setBlocked(List<ZoneLink> links, boolean blocked) {
    links.forEach(link -> link.setBlocked(blocked));
  }

  /** Sends SIGKILL to all {@code nodes} at once, and waits for their exit. */
  void killNodes(List<LocalNode> nodes) {
    verifyNoCrash();
    nodes.forEach(node -> stoppedNodeIds.add(node.id()));
    nodes.parallelStream().forEach(node -> node.process().kill());
  }

  /** Sends SIGTERM, and waits for the exit. */
  void stopNode(LocalNode node) {
    verifyNoCrash();
    stoppedNodeIds.add(node.id());
    BackgroundProcess process = node.process();
    if (process.isRunning()) {
      ProcessHandle.of(process.getPid()).ifPresent(ProcessHandle::destroy);
    }
    if (!Polling.waitUntil(() -> !process.isRunning(), STOP_TIMEOUT)) {
      throw new CommandException(
          "Node %s ignored SIGTERM for %s".formatted(node.id(), STOP_TIMEOUT));
    }
  }

  /** Starts those {@code nodes} that were stopped, and does not wait for them. */
  void startNodes(List<LocalNode> nodes) throws IOException {
    for (LocalNode node : nodes) {
      if (stoppedNodeIds.remove(node.id())) {
        startNode(node);
      }
    }
  }

  /**
   * Allows {@code node} to exit by itself, as it may after a disk fault. {@link #waitUntilHealthy}
   * restarts it as a supervisor would, and ends this permission.
   */
  void superviseNode(LocalNode node) {
    supervisedNodes.add(node);
  }

  void pauseNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    pauseProcesses(nodes.stream().map(LocalNode::process).toList());
  }

  void resumeNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
    resumeProcesses(nodes.stream().map(LocalNode::process).toList());
  }

  static void pauseProcesses(List<BackgroundProcess> processes)
      throws IOException, InterruptedException {
    for (BackgroundProcess process : processes) {
      if (process.isRunning()) {
        Signals.pauseProcess(process.getPid());
      }
    }
  }

  static void resumeProcesses(List<BackgroundProcess> processes)
      throws IOException, InterruptedException {
    for (BackgroundProcess process : processes) {
      if (process.isRunning()) {
        Signals.resumeProcess(process.getPid());
      }
    }
  }

  /** Returns the processes of a zone's nodes, followed by its ZooKeeper server. */
  List<BackgroundProcess> getZoneProcesses(int zoneIndex) {
    return Stream.concat(
            getZoneNodes(zoneIndex).stream().map(LocalNode::process),
            Stream.of(cluster.getZooKeepers().get(zoneIndex)))
        .toList();
  }

  /** Kills a zone's nodes and its ZooKeeper server. */
  void killZone(int zoneIndex) {
    killNodes(getZoneNodes(zoneIndex));
    cluster.getZooKeepers().get(zoneIndex).kill();
  }

  /** Starts a zone's ZooKeeper server and nodes, and does not wait for them. */
  void startZone(int zoneIndex) throws IOException {
    cluster.startZooKeeper(zoneIndex);
    startNodes(getZoneNodes(zoneIndex));
  }

  /** Kills {@code nodes}, and empties their data directories. */
  void wipeNodes(List<LocalNode> nodes) throws IOException {
    killNodes(nodes);
    for (LocalNode node : nodes) {
      DataDirectories.deleteContents(node.dataDirectory());
    }
  }

  void killZooKeepers() {
    cluster.getZooKeepers().parallelStream().forEach(BackgroundProcess::kill);
  }

  /** Starts the ZooKeeper servers that are not running, and does not wait for them. */
  void startZooKeepers() {
    for (int zoneIndex = 0; zoneIndex < zoneCount; zoneIndex++) {
      cluster.startZooKeeper(zoneIndex);
    }
  }

  /** Replaces the ensemble by an empty one, and waits for its quorum. */
  void wipeZooKeepers() throws IOException {
    killZooKeepers();
    for (int zoneIndex = 0; zoneIndex < zoneCount; zoneIndex++) {
      DataDirectories.deleteContents(getZooKeeperDirectory(zoneIndex));
      cluster.startZooKeeper(zoneIndex);
    }
    try (var bootstrap =
        ClusterBootstrap.open(cluster.getLayout().getZooKeeperSettings(), HEALTH_TIMEOUT)) {
      var _ = bootstrap.findClusterState();
    }
  }

  /** Repeats {@code cluster rebuild-metadata} while it fails, as it does until the nodes run. */
  void rebuildMetadata() throws IOException, InterruptedException {
    ZooKeeperSettings zooKeeper = cluster.getLayout().getZooKeeperSettings();
    List<String> arguments = new ArrayList<>(List.of("cluster", "rebuild-metadata", "--yes"));
    arguments.add("--zookeeper=" + zooKeeper.connectString());
    ZooKeeperSettings.Tls tls = zooKeeper.tls();
    if (tls != null) {
      arguments.add("--zookeeper-key-store=" + tls.keyStoreFile());
      arguments.add("--zookeeper-trust-store=" + tls.trustStoreFile());
    }
    long deadlineNanos = System.nanoTime() + HEALTH_TIMEOUT.toNanos();
    Process process;
    do {
      restartSupervisedNodes();
      verifyNoCrash();
      process = launcher.startClient("rebuild-metadata", 0, arguments);
    } while (process.waitFor(HEALTH_TIMEOUT)
        && process.exitValue() != 0
        && System.nanoTime() < deadlineNanos);
    launcher.waitForSuccess(process, "The metadata rebuild");
  }

  /** Waits until the cluster is healthy. Throws {@link CommandException} with the causes if not. */
  void waitUntilHealthy() throws IOException {
    long deadlineNanos = System.nanoTime() + HEALTH_TIMEOUT.toNanos();
    try (AdminConnection connection = cluster.connectAdmin()) {
      while (true) {
        restartSupervisedNodes();
        HealthSummary summary =
            HealthSummary.waitUntilHealthy(connection.getAdmin(), HEALTH_REPORT_INTERVAL);
        verifyNoCrash();
        if (summary.healthy()) {
          supervisedNodes.clear();
          return;
        }
        // No server is restarted during this wait, so health cannot pass after one has exited.
        cluster.getZooKeepers().forEach(BackgroundProcess::requireRunning);
        String causes = summary.formatText().strip();
        if (System.nanoTime() > deadlineNanos) {
          throw new CommandException(
              "After %s the cluster is %s".formatted(HEALTH_TIMEOUT, causes));
        }
        LOG.info("The cluster is still {}", causes);
      }
    }
  }

  /** Throws {@link CommandException} if a node has exited by itself. */
  void verifyNoCrash() {
    for (LocalNode node : getNodes()) {
      if (!stoppedNodeIds.contains(node.id())
          && !supervisedNodes.contains(node)
          && !node.process().isRunning()) {
        throw new CommandException(
            "Node %s exited by itself; see %s".formatted(node.id(), node.process().getLogFile()));
      }
    }
  }

  @Override
  public void close() throws IOException {
    launcher.close();
    cluster.close();
    proxy.close();
  }

  private void restartSupervisedNodes() throws IOException {
    for (LocalNode node : supervisedNodes) {
      if (!stoppedNodeIds.contains(node.id()) && !node.process().isRunning()) {
        startNode(node);
      }
    }
  }

  /** Treats a data directory without a manifest as a disk that the operator replaces. */
  private void startNode(LocalNode node) throws IOException {
    if (!DataDirectory.isFormatted(node.dataDirectory())) {
      DataDirectories.deleteContents(node.dataDirectory());
    }
    cluster.startNode(node);
  }
}

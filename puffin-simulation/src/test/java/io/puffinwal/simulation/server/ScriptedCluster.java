package io.puffinwal.simulation.server;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.NodeOverrides;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedMetadataService;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The steps of scripted tests of the server on a {@link SimulatedCluster} of three zones. */
final class ScriptedCluster {
  static final List<String> NODE_IDS = List.of("a0", "b0", "c0");
  static final int PARTITION_COUNT = 2;

  private static final Duration DISK_LOAD_INTERVAL = Duration.ofMillis(50);

  final SimulatedCluster machines;
  final SimulatedMetadataService metadata;

  private final Scheduler scheduler;
  private final Map<String, EventLoop.Timer> diskLoads = new HashMap<>();
  private BiConsumer<String, Throwable> fatalErrorHandler =
      (nodeId, cause) -> {
        throw new AssertionError("Node stopped: nodeId=" + nodeId, cause);
      };

  private ScriptedCluster(
      long seed,
      ClusterSettings settings,
      AccessPolicy accessPolicy,
      NodeMetrics metrics,
      boolean isChecked) {
    scheduler = new Scheduler(seed, Boolean.getBoolean("trace") ? System.out::println : null);
    machines =
        new SimulatedCluster(
            scheduler,
            settings,
            new NodeOverrides(
                accessPolicy,
                metrics,
                isChecked,
                (nodeId, cause) -> fatalErrorHandler.accept(nodeId, cause)));
    metadata = machines.getMetadata();
  }

  private ScriptedCluster waitUntilStarted() {
    waitUntilReady();
    waitUntil(
        () ->
            listNodes().stream().allMatch(node -> node.getServedVersion() == getState().version()),
        Duration.ofSeconds(5));
    return this;
  }

  /** Returns a cluster with an active controller, whose disks all sync continuously, in 1 ms. */
  static ScriptedCluster startWithBusyDisks(long seed, int nodesPerZone, int partitionCount) {
    return startWithBusyDisks(seed, nodesPerZone, partitionCount, _ -> {});
  }

  /** Also passes each node to {@code beforeStart}, before any simulated time has passed. */
  static ScriptedCluster startWithBusyDisks(
      long seed, int nodesPerZone, int partitionCount, Consumer<SimulatedNode> beforeStart) {
    ClusterSettings settings =
        ClusterSettings.createDefault(nodesPerZone).withPartitionCount(partitionCount);
    var cluster =
        new ScriptedCluster(seed, settings, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE, true);
    cluster.listNodes().forEach(beforeStart);
    cluster.waitUntilStarted();
    for (SimulatedNode node : cluster.listNodes()) {
      cluster.setSyncLatency(node.getId(), Duration.ofMillis(1));
      cluster.runPeriodically(node.getId(), node.getStore()::probeDisk);
    }
    cluster.waitUntil(
        () -> cluster.hasAllVoters() && !cluster.getControllerId().isEmpty(),
        Duration.ofSeconds(30));
    cluster.runFor(Duration.ofSeconds(3));
    return cluster;
  }

  static ScriptedCluster startWithoutOracle(
      long seed, AccessPolicy accessPolicy, NodeMetrics metrics) {
    return startWithoutOracle(seed, accessPolicy, metrics, 1);
  }

  /** Returns a cluster for clients that the oracle does not follow, such as a {@link RawClient}. */
  static ScriptedCluster startWithoutOracle(
      long seed, AccessPolicy accessPolicy, NodeMetrics metrics, int nodesPerZone) {
    ClusterSettings settings =
        ClusterSettings.createDefault(nodesPerZone)
            .withPartitionCount(PARTITION_COUNT)
            .withStore(StoreSettings.createDefault(64 << 20));
    return new ScriptedCluster(seed, settings, accessPolicy, metrics, false).waitUntilStarted();
  }

  /** Like {@link #startWithoutOracle}, but no simulated time has passed, so no node has started. */
  static ScriptedCluster createUnstarted(long seed) {
    ClusterSettings settings = ClusterSettings.createDefault(1).withPartitionCount(PARTITION_COUNT);
    return new ScriptedCluster(seed, settings, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE, false);
  }

  static Stream<Member> streamMembers(ClusterState state) {
    return state.partitions().stream().flatMap(membership -> membership.members().stream());
  }

  ClusterState getState() {
    return machines.getOracle().listHeadStates().getFirst();
  }

  void changeState(UnaryOperator<ClusterState> change) {
    machines.changeState(change);
  }

  String getControllerId() {
    return getState().controllerNodeId();
  }

  SimulatedNode getNode(String nodeId) {
    return machines.getNode(nodeId);
  }

  List<SimulatedNode> listNodes() {
    return machines.listNodes();
  }

  boolean hasAllVoters() {
    return streamMembers(getState()).allMatch(Member::isVoter);
  }

  /** Returns the number of partitions that the node votes in or is to join. */
  long countPartitions(String nodeId) {
    return streamMembers(getState()).filter(member -> member.targetNodeId().equals(nodeId)).count();
  }

  SimulatedProcess createProcess(String hostName) {
    return machines.createProcess(new Host(hostName, 0, false));
  }

  Network createNetwork(SimulatedProcess process) {
    return machines.getNetwork().createEndpoint(process);
  }

  List<String> listEndpoints() {
    return listNodes().stream().map(SimulatedNode::getAddress).toList();
  }

  /**
   * Blocks the traffic between the host names for which {@code isCut} holds, until the task runs.
   */
  Runnable cutLinks(BiPredicate<String, String> isCut) {
    return machines
        .getNetwork()
        .addPartition((source, destination) -> isCut.test(source.name(), destination.name()));
  }

  void setSyncLatency(String nodeId, Duration latency) {
    getNode(nodeId).getDisk().setLatency(latency, latency);
  }

  /** Overwrites a private log of the node's store continuously. */
  void startDiskLoad(String nodeId, int bytesPerSync) {
    LogStore store = getNode(nodeId).getStore();
    StoredLog log = createPrivateLog(store);
    runPeriodically(
        nodeId, () -> writeRecord(store, log, bytesPerSync, log.getState().position().end()));
  }

  void stopDiskLoad(String nodeId) {
    diskLoads.remove(nodeId).cancel();
  }

  void fillDisk(String nodeId) {
    LogStore store = getNode(nodeId).getStore();
    StoredLog log = createPrivateLog(store);
    while (!store.isFull()) {
      writeRecord(store, log, 64 << 10, 0);
    }
  }

  void pauseNode(String nodeId) {
    getNode(nodeId).getProcess().pause();
  }

  void killNode(String nodeId) {
    getNode(nodeId).crash();
  }

  void stopNode(String nodeId) {
    getNode(nodeId).shutDown(() -> {});
  }

  /** Starts a new process on the node's disk, in place of a running one. */
  void startNode(String nodeId) {
    killNode(nodeId);
    getNode(nodeId).start();
  }

  void restartNode(String nodeId) {
    startNode(nodeId);
    waitUntilReady();
  }

  /** Waits for the joins of all nodes that are up. */
  void waitUntilReady() {
    waitUntil(
        () -> listNodes().stream().allMatch(node -> !node.isUp() || node.isReady()),
        Duration.ofSeconds(60));
  }

  void runFor(Duration duration) {
    scheduler.runFor(duration);
  }

  /** Returns the simulated time until {@code condition} held; fails after {@code timeout}. */
  Duration waitUntil(BooleanSupplier condition, Duration timeout) {
    Duration elapsed = Duration.ZERO;
    for (Duration step = Duration.ofMillis(10);
        !condition.getAsBoolean();
        elapsed = elapsed.plus(step)) {
      if (elapsed.compareTo(timeout) >= 0) {
        throw new AssertionError("Condition is still false after " + timeout);
      }
      runFor(step);
    }
    return elapsed;
  }

  /**
   * Passes the id and the error of each node that stops itself to {@code handler}, instead of
   * failing.
   */
  void setFatalErrorHandler(BiConsumer<String, Throwable> handler) {
    fatalErrorHandler = handler;
  }

  private void runPeriodically(String nodeId, Runnable write) {
    EventLoop.Timer previous =
        diskLoads.put(
            nodeId, getNode(nodeId).getProcess().schedulePeriodically(DISK_LOAD_INTERVAL, write));
    if (previous != null) {
      previous.cancel();
    }
  }

  static StoredLog createPrivateLog(LogStore store) {
    return store.createLog(new QuorumLogId(LogName.of("private"), 0, 1, 0));
  }

  static void writeRecord(LogStore store, StoredLog log, int sizeBytes, long trimIndex) {
    long index = log.getState().position().end();
    Position end = new Position(1, index + 1);
    store.write(
        log,
        new ReplicaState(1, ReplicaState.NO_OWNER, end, end, trimIndex, false, new byte[0]),
        RecordBatch.create(log.getId(), index, List.of(new byte[sizeBytes])));
  }
}

package io.puffinwal.simulation.cluster;

import io.puffinwal.migration.ReleaseMigration;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.server.audit.AuditEntry;
import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.server.lifecycle.StartHistory;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.NodeRestartException;
import io.puffinwal.server.metadata.NodeSupersededException;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.node.NodeEnvironment;
import io.puffinwal.server.node.NodeGauges;
import io.puffinwal.server.node.StorageNode;
import io.puffinwal.server.session.SessionLimits;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.oracle.DiskHistory;
import io.puffinwal.simulation.oracle.Oracle;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.runtime.Violation.Invariant;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.disk.MemoryDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machine of one storage node: its disk, and the production process that runs on it. */
public final class SimulatedNode {
  private static final Duration MIN_DISK_LATENCY = Duration.ofNanos(50_000);
  private static final Duration MAX_DISK_LATENCY = Duration.ofNanos(900_000);

  private record Instance(SimulatedProcess process, LogStore store, StorageNode node) {}

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final String id;
  private final Host host;
  private final MemoryDisk disk;
  private final DiskHistory history;
  private final DiskCondition diskCondition;
  private final SimulatedKeptCopies keptCopies;
  private String address;
  private SessionLimits sessionLimits;
  private StartHistory startHistory = new StartHistory();
  private @Nullable Instance instance;
  private int injectedWriteFailureCount;
  private boolean isRetired;
  private boolean isStartAllowed = true;

  SimulatedNode(SimulatedCluster cluster, String id, Host host, String address) {
    this.cluster = cluster;
    this.id = id;
    this.host = host;
    this.address = address;
    scheduler = cluster.getScheduler();
    sessionLimits = cluster.getSettings().createSessionLimits();
    disk = new MemoryDisk(scheduler.getRandom().split(), cluster.getSettings().blockBytes());
    history = cluster.getOracle().addDisk(id, host);
    keptCopies = new SimulatedKeptCopies(disk);
    diskCondition = new DiskCondition(cluster, id, host, disk, history);
    restoreDiskLatency();
    diskCondition.formatDisk();
  }

  public String getId() {
    return id;
  }

  public Host getHost() {
    return host;
  }

  public MemoryDisk getDisk() {
    return disk;
  }

  /** Returns the copies that the node has made of its disk (R22), oldest first. */
  public List<MemoryDisk.Snapshot> listKeptCopies() {
    return keptCopies.listSnapshots();
  }

  /** While {@code isReported}, the operator leaves the kept copies on the node. */
  public void setReportsKeptCopies(boolean isReported) {
    keptCopies.setReported(isReported);
  }

  public DiskCondition getDiskCondition() {
    return diskCondition;
  }

  public String getAddress() {
    return address;
  }

  public boolean isUp() {
    return instance != null;
  }

  public boolean isReady() {
    return instance != null && instance.node.isReady();
  }

  /** Returns true if this machine never starts the node again. */
  public boolean isRetired() {
    return isRetired;
  }

  /** Returns the process, which must be up. */
  public SimulatedProcess getProcess() {
    return Objects.requireNonNull(instance).process;
  }

  /** Returns the store of the process, which must be up. */
  public LogStore getStore() {
    return Objects.requireNonNull(instance).store;
  }

  /** Receives the audit entries of later connections to the process, which must be up. */
  public void setAuditLog(Consumer<AuditEntry> auditLog) {
    Objects.requireNonNull(instance).node.setAuditLog(auditLog);
  }

  /** Connects to the process, which must be up, without the network. */
  public ConnectionListener acceptConnection(Connection connection) {
    return Objects.requireNonNull(instance).node.acceptConnection(connection);
  }

  public @Nullable NodeGauges getGauges() {
    return instance == null ? null : instance.node.getGauges();
  }

  /** Returns the version of the cluster state that the node uses, or -1 if it does not serve. */
  public long getServedVersion() {
    NodeGauges gauges = getGauges();
    return gauges == null ? -1 : gauges.clusterState().version();
  }

  /** Sets this node's replica limit from its next start on, as another heap size would. */
  public void setMaxReplicaCount(long maxReplicaCount) {
    sessionLimits = sessionLimits.withMaxReplicaCount(maxReplicaCount);
  }

  /** Sets the heap at which this node's joins and repair stop, from its next start on. */
  public void setMaxReplicaBytes(long maxReplicaBytes) {
    sessionLimits = sessionLimits.withMaxReplicaBytes(maxReplicaBytes);
  }

  /** Opens the store, checks its content and starts the node, unless it is up or retired. */
  public void start() {
    if (instance != null || isRetired || !isStartAllowed) {
      return;
    }
    scheduler.writeTrace(host, "starts at", address);
    cluster.getNetwork().restorePower(host);
    SimulatedProcess process = cluster.createProcess(host);
    LogStore store = diskCondition.openStore(process);
    if (store == null) {
      scheduleRestart();
      return;
    }

    StorageNode node =
        new StorageNode(
            new NodeEnvironment(
                process,
                cluster.getNetwork().createEndpoint(process),
                cluster.overrides.isChecked() ? history.observeStore(store) : store,
                cluster.getMetadata().createClient(process),
                keptCopies,
                startHistory,
                new ReleaseMigration(),
                cluster.overrides.accessPolicy(),
                cluster.getSettings().createNodeSettings(address),
                cluster.overrides.metrics(),
                this::handleFatalError),
            sessionLimits);
    node.setRetentionLimits(cluster.retentionLimits);
    instance = new Instance(process, store, node);
    cluster.getNetwork().listen(address, process, node::acceptConnection);
    process.execute(node::start);
  }

  /** Starts the node, which must be down, with a warm-up that lasts {@code duration}. */
  public void startWithWarmUp(Duration duration) {
    start();
    Instance started = Objects.requireNonNull(instance);
    started.node.setWarmingUp(true);
    started.process.schedule(duration.toNanos(), () -> started.node.setWarmingUp(false));
  }

  /** Kills the process. Its unsynced writes may stay readable until the power fails. */
  public void crash() {
    scheduler.writeTrace(host, "crashes");
    killProcess(false);
    disk.killProcess();
  }

  /** Kills the process without closing its connections, and drops or tears unsynced writes. */
  public void losePower() {
    scheduler.writeTrace(host, "loses power");
    killProcess(true);
    disk.losePower();
  }

  /** Closes the connections, lets the node record its last mark, and then calls {@code onDown}. */
  public void shutDown(Runnable onDown) {
    Instance stopping = Objects.requireNonNull(instance);
    stopping.process.execute(
        () ->
            stopping.node.prepareShutdown(
                () -> {
                  scheduler.writeTrace(host, "shuts down");
                  cluster.getNetwork().stopListening(address);
                  cluster
                      .getNetwork()
                      .resetConnections(end -> end.getProcess() == stopping.process);
                  stopping.node.stop(
                      () -> {
                        crash();
                        onDown.run();
                      });
                }));
  }

  public long getStoreReadCount() {
    return history.getReadCount();
  }

  void reloadRetentionLimits() {
    setRetentionLimits(cluster.retentionLimits);
  }

  /** Replaces the limits of this node alone, until it restarts. */
  public void setRetentionLimits(RetentionLimits limits) {
    Instance running = instance;
    if (running != null) {
      running.process.execute(() -> running.node.setRetentionLimits(limits));
    }
  }

  /** While that is false, neither {@link #start} nor the supervisor starts the node. */
  public void setStartAllowed(boolean isAllowed) {
    isStartAllowed = isAllowed;
  }

  public void retire() {
    isRetired = true;
  }

  /** Exchanges the addresses of two nodes that are down. */
  public void swapAddress(SimulatedNode other) {
    String otherAddress = other.address;
    other.address = address;
    address = otherAddress;
  }

  public void setDiskLatency(Duration latency) {
    scheduler.writeTrace(host, "has a disk latency of", latency);
    disk.setLatency(latency.dividedBy(2), latency);
  }

  public void restoreDiskLatency() {
    disk.setLatency(MIN_DISK_LATENCY, MAX_DISK_LATENCY);
    disk.resumeOperations();
  }

  public void failNextWrite() {
    scheduler.writeTrace(host, "will fail its next write");
    injectedWriteFailureCount++;
    disk.failNextWrite();
  }

  public void flipBit(String fileName, int offset, int bitIndex) {
    scheduler.writeTrace(host, "flips bit", bitIndex, "of", fileName, "at", offset);
    diskCondition.markLatentDamage();
    disk.getContent(fileName)[offset] ^= (byte) (1 << bitIndex);
  }

  /** Cuts the power and replaces the disk with an empty, formatted one. */
  public void wipeDisk() {
    losePower();
    scheduler.writeTrace(host, "gets an empty disk");
    diskCondition.markDamaged();
    diskCondition.formatDisk();
  }

  /** Cuts the power and restores {@code snapshot}. */
  public void rollBackDisk(MemoryDisk.Snapshot snapshot) {
    losePower();
    scheduler.writeTrace(host, "has its disk rolled back");
    diskCondition.markDamaged();
    disk.restoreSnapshot(snapshot);
  }

  /** The recorded mark that revealed a rollback at the start may no longer exist. */
  void handleMetadataRestore() {
    history.setMustDeclareLoss(instance != null && instance.store.hasLostState());
  }

  public NodeRegistration getRegistration() {
    return new NodeRegistration(id, SimulatedCluster.getZoneName(host.zoneIndex()), address);
  }

  private void killProcess(boolean isPowerLoss) {
    if (instance != null) {
      history.advanceDurability();
      diskCondition.recordFinalMark(instance.store.getDurableMark());
      cluster.getNetwork().killProcess(instance.process, isPowerLoss);
      instance = null;
    }
    startHistory = new StartHistory();
  }

  /** Stops the node, and starts it again as its {@code NodeSupervisor} does. */
  private void handleFatalError(Throwable cause) {
    scheduler.writeTrace(host, "stops:", cause);
    BiConsumer<String, Throwable> onFatalError = cluster.overrides.onFatalError();
    if (onFatalError != null) {
      crash();
      onFatalError.accept(id, cause);
      return;
    }
    Oracle oracle = cluster.getOracle();
    if (isRetired
        || !(oracle.listHeadStates().getFirst().nodes().containsKey(id)
            || cluster.getState().nodes().containsKey(id))) {
      oracle.countPath(RarePath.SUPERSEDED_PROCESS_STOPPED);
      isRetired = true;
    } else if (cause instanceof ClusterOperationException
        && getProcess().getRelease().maxFeatureLevel() < oracle.getMaxFeatureLevel()) {
      oracle.countPath(RarePath.OLD_NODE_REFUSED);
      cluster.getInstallations().installRelease(host, Release.CURRENT);
    } else if (cause instanceof IOException && diskCondition.hasChangedFiles()) {
      oracle.countPath(RarePath.NODE_STOPPED_ON_DISK_ERROR);
    } else if (cause instanceof IOException && injectedWriteFailureCount > 0) {
      injectedWriteFailureCount--;
      oracle.countPath(RarePath.NODE_STOPPED_ON_DISK_ERROR);
    } else if (!isCausedByRestoredMetadata(cause)
        && !isRestartForCopy(cause)
        && !isRegisteredAgain(cause)) {
      scheduler.reportViolation(Invariant.NO_UNEXPECTED_ERROR, host + " stopped: " + cause, cause);
    }
    StartHistory processHistory = startHistory;
    crash();
    if (cause instanceof NodeRestartException || cause instanceof IOException) {
      startHistory = processHistory;
    }
    scheduleRestart();
  }

  /** A node stops if it finds a forked history, or if a rebuild has not found it serving. */
  private boolean isCausedByRestoredMetadata(Throwable cause) {
    MetadataHistory metadataHistory = cluster.getMetadataHistory();
    return (metadataHistory.hasUnresolvedFork(
                StoredClusterState.decodeCopy(getStore().getNodeMetadata()))
            || metadataHistory.isRevoked(id, getStore().getDurableMark().incarnation()))
        && (cause instanceof NodeRestartException || cause instanceof NodeSupersededException);
  }

  private boolean isRestartForCopy(Throwable cause) {
    long incarnation = getStore().getDurableMark().incarnation();
    return cause instanceof NodeRestartException
        && cluster.getOracle().mayHaveGivenUpState()
        && cluster.getOracle().listHeadStates().stream()
            .flatMap(state -> Stream.ofNullable(state.nodes().get(id)))
            .anyMatch(node -> node.minDiskIncarnation() > incarnation);
  }

  /** The node was removed, and registered again before its process had noticed. */
  private boolean isRegisteredAgain(Throwable cause) {
    NodeInfo node = cluster.getState().nodes().get(id);
    return (cause instanceof NodeRestartException || cause instanceof NodeSupersededException)
        && node != null
        && node.incarnation() == 0;
  }

  private void scheduleRestart() {
    scheduler.schedule(scheduler.getRandom().drawNanos(1, 500), this::start);
  }

  @Override
  public String toString() {
    return host.name();
  }
}

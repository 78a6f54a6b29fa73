package io.puffinwal.simulation.cluster;

import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.PuffinClientBuilder;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.lifecycle.InitialClusterState;
import io.puffinwal.server.metadata.MetadataStore.VersionedValue;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.oracle.Oracle;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.Scheduler;
import io.puffinwal.simulation.runtime.SimulatedMetadataService;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.storage.disk.MemoryDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** All machines of one simulation. Creating it formats and starts the nodes. */
public final class SimulatedCluster {
  static final UUID CLUSTER_ID = new UUID(1, 1);

  final NodeOverrides overrides;
  private final Installations installations;
  private final Scheduler scheduler;
  private final ClusterSettings settings;
  private final SimulatedNetwork network;
  private final SimulatedMetadataService metadata;
  private final Oracle oracle;
  private final Operator operator;
  private final MetadataOperator metadataOperator;
  private final MetadataHistory metadataHistory;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final List<String> addresses = new ArrayList<>();
  private final Map<Host, List<String>> endpointsByHost = new HashMap<>();
  private final int[] nodeCountByZone;
  RetentionLimits retentionLimits = RetentionLimits.NONE;
  private int clientCount;

  public SimulatedCluster(Scheduler scheduler, ClusterSettings settings) {
    this(scheduler, settings, NodeOverrides.NONE);
  }

  public SimulatedCluster(Scheduler scheduler, ClusterSettings settings, NodeOverrides overrides) {
    this(scheduler, settings, overrides, Installations.createCurrent());
  }

  public SimulatedCluster(
      Scheduler scheduler,
      ClusterSettings settings,
      NodeOverrides overrides,
      Installations installations) {
    this.installations = installations;
    this.overrides = overrides;
    this.scheduler = scheduler;
    this.settings = settings;
    network = new SimulatedNetwork(scheduler, settings.network().withoutFaults());
    metadata = new SimulatedMetadataService(scheduler);
    oracle = new Oracle(scheduler, settings.zoneCount());
    metadataHistory = new MetadataHistory(oracle);
    metadataOperator = new MetadataOperator(this, this::listMachineAddresses);
    nodeCountByZone = new int[settings.zoneCount()];
    if (overrides.isChecked()) {
      network.addObserver(oracle.createMessageChecker());
    } else {
      oracle.ignoreViolations();
    }
    metadata.addWriteObserver(
        (key, value) -> {
          if (key.equals(StoredClusterState.KEY)) {
            metadataHistory.observeWrite(StoredClusterState.decode(metadata.getValue(key)));
          }
        });
    for (int index = 0; index < settings.zoneCount() * settings.nodesPerZone(); index++) {
      createNode(index / settings.nodesPerZone());
    }
    metadata.putState(
        StoredClusterState.createFirst(
            InitialClusterState.create(
                    CLUSTER_ID,
                    nodes.stream().map(SimulatedNode::getRegistration).toList(),
                    settings.partitionCount())
                .withFeatureLevel(installations.getInitialFeatureLevel())));
    nodes.forEach(SimulatedNode::start);
    operator = new Operator(this);
    if (overrides.onFatalError() == null) {
      operator.startMaintenance();
    }
  }

  /** Sets the limits of running nodes, and of those that start later. */
  public void setRetentionLimits(RetentionLimits limits) {
    retentionLimits = limits;
    if (limits.maxHeldShare() > 0) {
      // With a replica limit, a consumer can expire for its segments at any size.
      oracle.setMaxHeldBytes(
          settings.maxReplicaCount() == Long.MAX_VALUE
              ? (long) (limits.maxHeldShare() * settings.store().capacityBytes())
              : 0);
    }
    nodes.forEach(SimulatedNode::reloadRetentionLimits);
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SimulatedMetadataService getMetadata() {
    return metadata;
  }

  public Installations getInstallations() {
    return installations;
  }

  public Operator getOperator() {
    return operator;
  }

  public Oracle getOracle() {
    return oracle;
  }

  /** Returns the latest state that the metadata store has held. */
  public ClusterState getState() {
    return oracle.getClusterState();
  }

  /** Returns the current machine of each registered node. */
  public List<SimulatedNode> listNodes() {
    return nodes.stream().filter(node -> getState().nodes().containsKey(node.getId())).toList();
  }

  /** Returns the registered nodes in the zone of {@code neighbor}. */
  public List<SimulatedNode> listZoneNodes(SimulatedNode neighbor) {
    return listNodes().stream()
        .filter(node -> node.getHost().zoneIndex() == neighbor.getHost().zoneIndex())
        .toList();
  }

  /** Returns how many nodes in the zone of {@code neighbor} are neither destroyed nor draining. */
  public long countUsableNodes(SimulatedNode neighbor) {
    return listZoneNodes(neighbor).stream()
        .filter(node -> !node.isRetired())
        .filter(node -> getState().getNode(node.getId()).mode() == NodeInfo.Mode.ACTIVE)
        .count();
  }

  public SimulatedNode getNode(String nodeId) {
    return nodes.stream().filter(node -> node.getId().equals(nodeId)).findFirst().orElseThrow();
  }

  /** Returns the clients that are neither killed nor closed. */
  public List<SimulatedClient> listClients() {
    clients.removeIf(client -> !client.getProcess().isAlive() || client.isClosed());
    return clients;
  }

  /** Starts a client process on a new machine. */
  public SimulatedClient startClient(int zoneIndex, Consumer<PuffinClientBuilder> configuration) {
    return startClientOnHost(new Host("client" + clientCount++, zoneIndex, false), configuration);
  }

  /** Starts a client process on {@code host}, which may run other clients. */
  public SimulatedClient startClientOnHost(Host host, Consumer<PuffinClientBuilder> configuration) {
    SimulatedProcess process = createProcess(host);
    List<String> endpoints = new ArrayList<>(addresses);
    Collections.shuffle(endpoints, scheduler.getRandom());
    endpointsByHost.put(process.getHost(), endpoints);
    PuffinClientBuilder builder =
        PuffinClient.createBuilder(String.join(",", endpoints))
            .setClusterId(CLUSTER_ID)
            .setZone(getZoneName(host.zoneIndex()));
    configuration.accept(builder);
    clients.add(
        new SimulatedClient(
            scheduler, oracle, process, builder.build(process, network.createEndpoint(process))));
    return clients.getLast();
  }

  /**
   * Points an endpoint of {@code client} at a running node, but only if every node has left both
   * its endpoints and the addresses in {@code knownState}. No client could find the cluster then.
   */
  public void restoreEndpoint(SimulatedClient client, @Nullable ClusterState knownState) {
    List<String> endpoints =
        Objects.requireNonNull(endpointsByHost.get(client.getProcess().getHost()));
    List<String> knownAddresses = new ArrayList<>(endpoints);
    if (knownState != null) {
      knownState.nodes().values().forEach(node -> knownAddresses.add(node.address()));
    }
    List<String> liveAddresses =
        nodes.stream()
            .filter(node -> node.isUp() && !node.isRetired())
            .map(SimulatedNode::getAddress)
            .toList();
    if (Collections.disjoint(knownAddresses, liveAddresses)) {
      String endpoint = endpoints.getFirst();
      scheduler.writeTrace("endpoint", endpoint, "now leads to", liveAddresses.getFirst());
      network.addAlias(client.getProcess().getHost(), endpoint, liveAddresses.getFirst());
    }
  }

  /** Registers and starts a further node. */
  public SimulatedNode addNode(int zoneIndex) {
    SimulatedNode node = createNode(zoneIndex);
    changeState(node.getRegistration()::addTo);
    node.start();
    return node;
  }

  /**
   * Starts the node on a new machine with an empty disk and another address. The process on the old
   * machine keeps running until it notices its successor.
   */
  public SimulatedNode replaceMachine(SimulatedNode oldNode) {
    SimulatedNode node = createSuccessor(oldNode);
    node.start();
    return node;
  }

  /** Like {@link #replaceMachine}, but the new disk holds {@code snapshot} of the old one. */
  public SimulatedNode cloneMachine(SimulatedNode oldNode, MemoryDisk.Snapshot snapshot) {
    SimulatedNode node = createSuccessor(oldNode);
    node.rollBackDisk(snapshot);
    if (oldNode.getDiskCondition().hasLatentDamage()) {
      node.getDiskCondition().markLatentDamage();
    }
    node.start();
    return node;
  }

  private SimulatedNode createSuccessor(SimulatedNode oldNode) {
    oldNode.retire();
    Host host = new Host(oldNode.getHost().name() + "'", oldNode.getHost().zoneIndex(), true);
    SimulatedNode node = new SimulatedNode(this, oldNode.getId(), host, createAddress());
    node.getDiskCondition().markDamaged();
    nodes.set(nodes.indexOf(oldNode), node);
    return node;
  }

  /** Like {@link #replaceMetadata}, and an operator then rebuilds the metadata. */
  public void restoreMetadata(Map<String, VersionedValue> backup) {
    replaceMetadata(backup);
    metadataOperator.handleRestore();
  }

  /** Replaces the metadata store's content by {@code backup}, which is empty if it is lost. */
  public void replaceMetadata(Map<String, VersionedValue> backup) {
    metadata.restoreValues(backup);
    VersionedValue value = backup.get(StoredClusterState.KEY);
    if (value == null) {
      scheduler.writeTrace("metadata store loses its data");
    } else {
      StoredClusterState restored = StoredClusterState.decode(value);
      scheduler.writeTrace("metadata store is restored to version", restored.state().version());
      metadataHistory.observeRestore(restored);
    }
    nodes.forEach(SimulatedNode::handleMetadataRestore);
  }

  /** Makes the operator repeat the rebuild from now on, although nothing may be lost. */
  public void startMetadataRebuilds() {
    metadataOperator.startRebuilds();
  }

  /** Returns false from {@link #restoreMetadata} until the operator has completed the rebuild. */
  public boolean isMetadataVerified() {
    return metadataOperator.isMetadataVerified();
  }

  MetadataHistory getMetadataHistory() {
    return metadataHistory;
  }

  /**
   * Changes the cluster state at once, as an operator or a second controller may. Does nothing
   * until a restored metadata store is verified.
   */
  public void changeState(UnaryOperator<ClusterState> change) {
    if (!isMetadataVerified() || !oracle.listHeadStates().getFirst().equals(getState())) {
      return;
    }
    ClusterState changed = change.apply(getState());
    StoredClusterState stored =
        StoredClusterState.decode(metadata.getValue(StoredClusterState.KEY));
    if (!changed.equals(getState()) && stored.rollback() == StoredClusterState.Rollback.NONE) {
      metadata.putState(stored.createSuccessor(changed));
    }
  }

  /** Vacates the zone of {@code target} in {@code partition}, for {@code target} to join. */
  public void moveVoter(int partition, SimulatedNode target) {
    changeState(
        state -> {
          List<Membership> partitions = new ArrayList<>(state.partitions());
          int zoneIndex = target.getHost().zoneIndex();
          Membership moved = partitions.get(partition).removeVoter(zoneIndex, target.getId());
          // As in a move by the controller, the same write proposes the join.
          Map<String, Integer> targetSet = new TreeMap<>(Map.of(target.getId(), zoneIndex));
          moved.commitSet().entries().stream()
              .filter(entry -> entry.zoneIndex() != zoneIndex)
              .forEach(entry -> targetSet.put(entry.nodeId(), entry.zoneIndex()));
          boolean isProposed = target.isUp() && moved.isInitialized() && !moved.canJoin(zoneIndex);
          partitions.set(partition, isProposed ? moved.proposeSet(targetSet) : moved);
          return state.withPartitions(partitions);
        });
  }

  /** Returns true if every partition has a voter in every zone, whose process has joined it. */
  public boolean hasAllVoters() {
    for (Membership membership : getState().partitions()) {
      if (membership.countVoters() < settings.zoneCount()) {
        return false;
      }
    }
    return listNodes().stream().allMatch(node -> node.isRetired() || node.isReady());
  }

  public SimulatedProcess createProcess(Host host) {
    double clockError = settings.maxClockError() * (2 * scheduler.getRandom().nextDouble() - 1);
    SimulatedProcess process = new SimulatedProcess(scheduler, host, 1 + clockError);
    installations.configureProcess(process);
    return process;
  }

  static String getZoneName(int zoneIndex) {
    return Character.toString('a' + zoneIndex);
  }

  /** Formats a further node, which is neither registered nor started. */
  public SimulatedNode createNode(int zoneIndex) {
    String nodeId = getZoneName(zoneIndex) + nodeCountByZone[zoneIndex]++;
    nodes.add(new SimulatedNode(this, nodeId, new Host(nodeId, zoneIndex, true), createAddress()));
    return nodes.getLast();
  }

  private List<String> listMachineAddresses() {
    return nodes.stream().filter(node -> !node.isRetired()).map(SimulatedNode::getAddress).toList();
  }

  private String createAddress() {
    addresses.add("host" + addresses.size() + ":7400");
    return addresses.getLast();
  }
}

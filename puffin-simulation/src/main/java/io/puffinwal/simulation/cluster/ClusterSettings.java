package io.puffinwal.simulation.cluster;

import io.puffinwal.server.controller.ControllerSettings;
import io.puffinwal.server.node.NodeSettings;
import io.puffinwal.server.replica.DeletedLogSettings;
import io.puffinwal.server.session.SessionLimits;
import io.puffinwal.simulation.runtime.NetworkProfile;
import io.puffinwal.storage.StoreSettings;
import java.time.Duration;

/**
 * The shape and the configuration of a simulated cluster.
 *
 * @param blockBytes the disks' write alignment, and the unit in which writes are torn
 * @param maxClockError clock rates are within this fraction of 1
 * @param node the settings of all nodes; each replaces the address
 */
public record ClusterSettings(
    int zoneCount,
    int nodesPerZone,
    int partitionCount,
    int blockBytes,
    double maxClockError,
    StoreSettings store,
    NodeSettings node,
    NetworkProfile network,
    long maxReplicaCount) {

  /** Returns three zones with one partition, production timing and no random faults. */
  public static ClusterSettings createDefault(int nodesPerZone) {
    return new ClusterSettings(
        3,
        nodesPerZone,
        1,
        512,
        0,
        StoreSettings.createDefault(8 << 20),
        NodeSettings.createDefault(""),
        NetworkProfile.RELIABLE,
        Long.MAX_VALUE);
  }

  public ClusterSettings withZoneCount(int count) {
    return new ClusterSettings(
        count,
        nodesPerZone,
        partitionCount,
        blockBytes,
        maxClockError,
        store,
        node,
        network,
        maxReplicaCount);
  }

  public ClusterSettings withPartitionCount(int count) {
    return new ClusterSettings(
        zoneCount,
        nodesPerZone,
        count,
        blockBytes,
        maxClockError,
        store,
        node,
        network,
        maxReplicaCount);
  }

  public ClusterSettings withNetwork(NetworkProfile profile) {
    return new ClusterSettings(
        zoneCount,
        nodesPerZone,
        partitionCount,
        blockBytes,
        maxClockError,
        store,
        node,
        profile,
        maxReplicaCount);
  }

  public ClusterSettings withMaxReplicaCount(long count) {
    return new ClusterSettings(
        zoneCount,
        nodesPerZone,
        partitionCount,
        blockBytes,
        maxClockError,
        store,
        node,
        network,
        count);
  }

  SessionLimits createSessionLimits() {
    SessionLimits limits = SessionLimits.EMBEDDED;
    return new SessionLimits(
        limits.maxConnectionCount(),
        limits.bufferBytes(),
        limits.maxRequestCount(),
        maxReplicaCount);
  }

  public ClusterSettings withStore(StoreSettings newStore) {
    return new ClusterSettings(
        zoneCount,
        nodesPerZone,
        partitionCount,
        blockBytes,
        maxClockError,
        newStore,
        node,
        network,
        maxReplicaCount);
  }

  public ClusterSettings withTombstoneGenerationInterval(Duration tombstoneGenerationInterval) {
    return withNode(
        node.controller().withTombstoneGenerationInterval(tombstoneGenerationInterval),
        node.deletedLogs());
  }

  public ClusterSettings withDeletedLogs(DeletedLogSettings deletedLogs) {
    return withNode(node.controller(), deletedLogs);
  }

  private ClusterSettings withNode(ControllerSettings controller, DeletedLogSettings deletedLogs) {
    NodeSettings newNode =
        new NodeSettings(
            "", node.joinSourceTimeout(), node.repair(), controller, null, deletedLogs);
    return new ClusterSettings(
        zoneCount,
        nodesPerZone,
        partitionCount,
        blockBytes,
        maxClockError,
        store,
        newNode,
        network,
        maxReplicaCount);
  }

  NodeSettings createNodeSettings(String address) {
    return new NodeSettings(
        address,
        node.joinSourceTimeout(),
        node.repair(),
        node.controller(),
        null,
        node.deletedLogs());
  }
}

package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.runtime.transport.Addresses;
import io.puffinwal.server.metadata.ClusterOperationException;
import java.net.InetSocketAddress;
import java.util.regex.Pattern;

/**
 * What an operator states about a new node. The constructor throws {@link
 * ClusterOperationException} for an invalid value.
 *
 * @param address the {@code host:port} that clients and peers connect to; each start updates it
 */
public record NodeRegistration(String id, String zone, String address) {
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
  private static final int MAX_HOST_LENGTH = 255;

  /** One request of 1 MiB, less the consumers, the delta and the lineage's minimum. */
  private static final int NODES_AND_PARTITIONS_BYTES = 860_000;

  /** The registrations that clients can create. */
  private static final int CONSUMER_BYTES = 128 << 10;

  // Encoded sizes with the longest names, a full lineage, and four former members and four nodes of
  // the commit set per zone.
  private static final int MAX_NODE_BYTES = 500;
  private static final int MAX_PARTITION_BYTES = 15;
  private static final int MAX_MEMBER_BYTES = 23;

  public NodeRegistration {
    validateName("node id", id);
    validateName("zone", zone);
    if (!isValidAddress(address)) {
      throw new ClusterOperationException(
          "Invalid address '%s' of node %s: expected HOST:PORT or [IPV6]:PORT with a port from 1 to 65535"
              .formatted(address, id));
    }
  }

  /** Returns the entry of a node that has never started. */
  public NodeInfo toNodeInfo() {
    return new NodeInfo(id, zone, address, 0, NodeInfo.Mode.ACTIVE, NodeInfo.Condition.HEALTHY);
  }

  /**
   * Returns {@code state} with this node. Idempotent: returns {@code state} itself if the node is
   * already registered with the same zone and address.
   */
  public ClusterState addTo(ClusterState state) {
    NodeInfo existing = state.nodes().get(id);
    if (existing != null) {
      if (existing.zone().equals(zone) && existing.address().equals(address)) {
        return state;
      }
      throw new ClusterOperationException(
          "Node %s is already registered with zone=%s address=%s. Choose another node id."
              .formatted(id, existing.zone(), existing.address()));
    }
    if (!state.zones().contains(zone)) {
      throw new ClusterOperationException(
          "Unknown zone '%s' of node %s: the cluster's zones are %s"
              .formatted(zone, id, state.zones()));
    }
    int maxNodeCount = computeMaxNodeCount(state.zones().size(), state.partitions().size());
    if (state.nodes().size() >= maxNodeCount) {
      throw new ClusterOperationException(
          "Cannot register node %s: a cluster with these zones and partitions holds at most %d nodes, so that its state fits in one ZooKeeper request. Decommission a node, or create another cluster."
              .formatted(id, maxNodeCount));
    }
    if (computeFreeBytes(state) < MAX_NODE_BYTES) {
      throw new ClusterOperationException(
          "Cannot register node %s: the consumers leave no room for it in one ZooKeeper request: consumerCount=%d. Drop the obsolete ones."
              .formatted(id, state.consumers().registrations().size()));
    }
    for (NodeInfo node : state.nodes().values()) {
      if (node.address().equals(address)) {
        throw new ClusterOperationException(
            "Address %s of node %s belongs to node %s. Choose another address."
                .formatted(address, id, node.id()));
      }
    }
    // A node that has not started is no target for placement.
    NodeInfo added = toNodeInfo().withCondition(NodeInfo.Condition.DOWN);
    // The data directory of a removed node with this id is never erased.
    return state.withNode(added.raiseMinDiskIncarnation(state.version() + 1));
  }

  /** Keeps the largest possible state, with its delta, below ZooKeeper's {@code jute.maxbuffer}. */
  static int computeMaxNodeCount(int zoneCount, int partitionCount) {
    int partitionBytes = computePartitionBytes(zoneCount, partitionCount);
    return Math.min(
        (NODES_AND_PARTITIONS_BYTES - partitionBytes) / MAX_NODE_BYTES, Limits.MAX_NODE_COUNT);
  }

  /** Returns the room for further nodes and consumers, if every node and partition is largest. */
  public static int computeFreeBytes(ClusterState state) {
    return NODES_AND_PARTITIONS_BYTES
        + CONSUMER_BYTES
        - computePartitionBytes(state.zones().size(), state.partitions().size())
        - state.nodes().size() * MAX_NODE_BYTES
        - Wire.encode(state.consumers()::encode).length;
  }

  private static int computePartitionBytes(int zoneCount, int partitionCount) {
    return partitionCount * (MAX_PARTITION_BYTES + zoneCount * MAX_MEMBER_BYTES);
  }

  static boolean isValidAddress(String address) {
    try {
      InetSocketAddress parsed = Addresses.parse(address);
      return parsed.getPort() > 0 && parsed.getHostString().length() <= MAX_HOST_LENGTH;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private static void validateName(String kind, String name) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw new ClusterOperationException(
          ("Invalid %s '%s': expected 1 to 63 letters, digits, '.', '_' or '-', "
                  + "starting with a letter or digit")
              .formatted(kind, name));
    }
  }
}

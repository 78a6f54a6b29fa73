package io.puffinwal.cli.local;

import io.puffinwal.cli.zookeeper.EnsembleMember;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.text.Units;
import io.puffinwal.server.config.NodeConfigLoader;
import io.puffinwal.server.lifecycle.InitialClusterState;
import java.time.Duration;

/**
 * The shape of a local cluster. From {@code basePort} on, each zone's ZooKeeper server takes three
 * ports, and then each node two.
 *
 * @param basePort 0 selects a free range
 * @param proxied whether all traffic between zones passes through a zone proxy
 * @param zoneRoundTripMicros if positive, the cluster runs that proxy itself, with this latency
 */
public record LocalClusterSpec(
    int zoneCount,
    int nodesPerZone,
    int basePort,
    long nodeCapacityBytes,
    int partitionCount,
    boolean tls,
    boolean proxied,
    long zoneRoundTripMicros) {
  private static final int MAX_NODES_PER_ZONE = 100;
  private static final int PORTS_PER_NODE = 2;
  private static final int MAX_BASE_PORT = 64_000;

  public LocalClusterSpec {
    if (zoneCount < 3 || zoneCount > Limits.MAX_ZONE_COUNT || zoneCount % 2 == 0) {
      throw new IllegalArgumentException("--zones must be 3, 5 or 7: value=" + zoneCount);
    }
    requireRange("--nodes-per-zone", nodesPerZone, 1, MAX_NODES_PER_ZONE);
    requireRange("--base-port", basePort, 0, MAX_BASE_PORT);
    if (nodeCapacityBytes < NodeConfigLoader.MIN_CAPACITY_BYTES) {
      throw new IllegalArgumentException(
          "--node-capacity must be at least %s: value=%s"
              .formatted(
                  Units.formatByteSize(NodeConfigLoader.MIN_CAPACITY_BYTES),
                  Units.formatByteSize(nodeCapacityBytes)));
    }
    requireRange("--partitions", partitionCount, 1, Limits.MAX_PARTITION_COUNT);
  }

  /** Returns three zones with one 8 GiB node each, in plaintext, on free ports. */
  public static LocalClusterSpec createDefault() {
    return new LocalClusterSpec(
        3, 1, 0, 8L << 30, InitialClusterState.DEFAULT_PARTITION_COUNT, false, false, 0);
  }

  public LocalClusterSpec withZoneCount(int value) {
    return new LocalClusterSpec(
        value,
        nodesPerZone,
        basePort,
        nodeCapacityBytes,
        partitionCount,
        tls,
        proxied,
        zoneRoundTripMicros);
  }

  public LocalClusterSpec withNodesPerZone(int value) {
    return new LocalClusterSpec(
        zoneCount,
        value,
        basePort,
        nodeCapacityBytes,
        partitionCount,
        tls,
        proxied,
        zoneRoundTripMicros);
  }

  public LocalClusterSpec withBasePort(int value) {
    return new LocalClusterSpec(
        zoneCount,
        nodesPerZone,
        value,
        nodeCapacityBytes,
        partitionCount,
        tls,
        proxied,
        zoneRoundTripMicros);
  }

  public LocalClusterSpec withNodeCapacityBytes(long value) {
    return new LocalClusterSpec(
        zoneCount,
        nodesPerZone,
        basePort,
        value,
        partitionCount,
        tls,
        proxied,
        zoneRoundTripMicros);
  }

  public LocalClusterSpec withPartitionCount(int value) {
    return new LocalClusterSpec(
        zoneCount,
        nodesPerZone,
        basePort,
        nodeCapacityBytes,
        value,
        tls,
        proxied,
        zoneRoundTripMicros);
  }

  public LocalClusterSpec withTls(boolean value) {
    return new LocalClusterSpec(
        zoneCount,
        nodesPerZone,
        basePort,
        nodeCapacityBytes,
        partitionCount,
        value,
        proxied,
        zoneRoundTripMicros);
  }

  /** Makes the cluster expect a proxy that the caller runs; see {@link LocalLayout#getRoutes}. */
  public LocalClusterSpec withExternalProxy() {
    return new LocalClusterSpec(
        zoneCount, nodesPerZone, basePort, nodeCapacityBytes, partitionCount, tls, true, 0);
  }

  /** Makes the cluster run a proxy that adds {@code roundTrip} between zones, unless it is zero. */
  public LocalClusterSpec withZoneRoundTrip(Duration roundTrip) {
    long micros = roundTrip.toNanos() / 1000;
    return new LocalClusterSpec(
        zoneCount,
        nodesPerZone,
        basePort,
        nodeCapacityBytes,
        partitionCount,
        tls,
        micros > 0,
        micros);
  }

  int computeZooKeeperPort(int zoneIndex) {
    return basePort + zoneIndex * EnsembleMember.PORT_COUNT;
  }

  /** Nodes are numbered across zones first, so adding nodes changes no existing port. */
  int computeNodePort(int nodeIndex) {
    return computeZooKeeperPort(zoneCount) + nodeIndex * PORTS_PER_NODE;
  }

  int countNodes() {
    return zoneCount * nodesPerZone;
  }

  int countPorts() {
    return computeNodePort(countNodes()) - basePort;
  }

  private static void requireRange(String flag, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be from %d to %d: value=%d".formatted(flag, minimum, maximum, value));
    }
  }
}

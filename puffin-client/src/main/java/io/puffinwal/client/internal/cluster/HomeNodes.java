package io.puffinwal.client.internal.cluster;

import static java.util.Objects.requireNonNull;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.ForwardingPolicy;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections of one event loop. In each zone it selects the <em>home nodes</em>, which
 * forward its calls: a random node, and as the spare the one that it appends to. In a large zone it
 * keeps those connected, and closes the connections that are idle. In a small one, home nodes only
 * replace a direct connection that has failed. Not thread-safe.
 */
public final class HomeNodes implements ForwardingPolicy {
  /** Also limits the handshakes with which a client searches a zone that is down. */
  private static final int SELECTION_INTERVAL_TICKS = 10;

  private static final class Zone {
    /** From the client's random offset on. */
    final List<NodeInfo> nodes = new ArrayList<>();

    /** Empty until the first call that needs them. */
    List<NodeChannel> homes = List.of();

    @Nullable NodeChannel slowHome;
  }

  private final NodePool pool;
  private final ConnectionContinuity continuity;
  private final ClientSettings settings;
  private final int sampleOffset;
  private final Map<String, Zone> zonesByName = new LinkedHashMap<>();
  private Map<String, NodeInfo> nodes = Map.of();
  private List<String> appendNodeIds = List.of();
  private boolean isEnabled;
  private boolean retainsBulkChannels;
  private long tick;

  HomeNodes(
      NodePool pool, ConnectionContinuity continuity, ClientSettings settings, int sampleOffset) {
    this.pool = pool;
    this.continuity = continuity;
    this.settings = settings;
    this.sampleOffset = sampleOffset;
  }

  /** Names the nodes to which the loop has control connections anyway, one per zone. */
  public void setAppendNodes(List<String> nodeIds) {
    appendNodeIds = nodeIds;
  }

  /** Returns true if the calls to any zone are forwarded. */
  public boolean hasLargeZone() {
    return zonesByName.keySet().stream().anyMatch(this::isLarge);
  }

  /** Opens the connections of a takeover's calls. */
  public void connectCallPaths() {
    nodes.keySet().forEach(nodeId -> pool.getCallChannel(nodeId).connectPath());
  }

  /** Opens the connections of a replay, and keeps them. */
  public void connectBulkChannels() {
    retainsBulkChannels = true;
    nodes.values().stream()
        .filter(node -> !isLarge(node.zone()) || isReadZone(node.zone()))
        .forEach(node -> pool.getChannel(node.id(), TrafficClass.BULK).connect());
  }

  @Override
  public boolean prefersDirect(String nodeId, String zone) {
    if (!isLarge(zone)) {
      return true;
    }
    for (NodeChannel home : listForwarders(zone)) {
      if (home.getNodeId().equals(nodeId)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public List<NodeChannel> listForwarders(String zoneName) {
    Zone zone = zonesByName.get(zoneName);
    if (zone == null || !isEnabled) {
      return List.of();
    }
    if (zone.homes.isEmpty()) {
      selectHomes(zoneName, zone);
    }
    return zone.homes;
  }

  @Override
  public void handleSlowForwarder(String zoneName, NodeChannel forwarder) {
    Zone zone = requireNonNull(zonesByName.get(zoneName));
    if (zone.slowHome != forwarder) {
      zone.slowHome = forwarder;
      selectHomes(zoneName, zone);
    }
  }

  @Override
  public long getContinuityLossCount() {
    return continuity.getLossCount();
  }

  @Override
  public boolean isConfirmed(NodeChannel forwarder) {
    return continuity.requestConfirmation(forwarder);
  }

  /** Precedes the pool's adoption of {@code state}, whose callbacks may select paths. */
  void updateState(ClusterState state) {
    isEnabled = state.featureLevel() >= Release.RELEASE_040_FEATURE_LEVEL;
    if (state.nodes().equals(nodes)) {
      return;
    }
    nodes = state.nodes();
    state.zones().forEach(name -> zonesByName.computeIfAbsent(name, key -> new Zone()));
    zonesByName.values().forEach(zone -> zone.nodes.clear());
    nodes.values().forEach(node -> requireNonNull(zonesByName.get(node.zone())).nodes.add(node));
    zonesByName.values().forEach(zone -> Collections.rotate(zone.nodes, -sampleOffset));
  }

  void advanceTick() {
    if (++tick % SELECTION_INTERVAL_TICKS != 0 || !isEnabled) {
      return;
    }
    zonesByName.forEach(
        (name, zone) -> {
          if (!zone.homes.isEmpty()) {
            selectHomes(name, zone);
          }
        });
    pool.listChannels().stream().filter(this::isClosable).forEach(NodeChannel::resetToUnused);
  }

  private void selectHomes(String zoneName, Zone zone) {
    List<NodeInfo> candidates = new ArrayList<>(zone.nodes);
    for (int index = 2; index < candidates.size(); index++) {
      if (appendNodeIds.contains(candidates.get(index).id())) {
        candidates.add(1, candidates.remove(index));
      }
    }
    // The sorts are stable.
    candidates.sort(Comparator.comparing(node -> !isHealthy(node)));
    zone.homes =
        candidates.stream()
            .limit(settings.forwarding().homeNodeCount())
            .map(node -> pool.getChannel(node.id(), TrafficClass.CONTROL))
            .sorted(Comparator.comparing(home -> home == zone.slowHome))
            .toList();
    if (isLarge(zoneName)) {
      zone.homes.forEach(NodeChannel::markNeeded);
      zone.homes.forEach(NodeChannel::connect);
    }
  }

  private boolean isHealthy(NodeInfo node) {
    return node.condition() != NodeInfo.Condition.DOWN
        && node.condition() != NodeInfo.Condition.SLOW
        && pool.getChannel(node.id(), TrafficClass.CONTROL).getLastFailure() == null;
  }

  private boolean isClosable(NodeChannel channel) {
    if (!channel.isIdle(settings.forwarding().idleTimeout())) {
      return false;
    }
    NodeInfo node = nodes.get(channel.getNodeId());
    return node != null
        && isLarge(node.zone())
        && !(retainsBulkChannels
            && channel.getTrafficClass() == TrafficClass.BULK
            && isReadZone(node.zone()))
        && !continuity.isLastWitness(channel);
  }

  private boolean isLarge(String zoneName) {
    Zone zone = zonesByName.get(zoneName);
    return isEnabled
        && zone != null
        && zone.nodes.size() > settings.forwarding().maxDirectNodesPerZone();
  }

  private boolean isReadZone(String zoneName) {
    return settings.zone().isEmpty() || settings.zone().equals(zoneName);
  }
}

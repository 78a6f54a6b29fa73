package io.puffinwal.server.node;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.IdentifyPeer;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.ForwardingPolicy;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Decides how a node uses its channels to other nodes. In a large cluster it connects to the nodes
 * of its zone and of its partitions, and the latter forward its other calls. Not thread-safe.
 */
final class PeerTopology implements ChannelListener {
  /** With so few, nearly every node shares a partition with this one. */
  private static final int MAX_DIRECT_NODES_PER_ZONE = 3;

  private static final int FORWARDER_COUNT = 2;

  private final String nodeId;
  private final Supplier<ClusterState> latestState;

  /** The nodes that share a partition with this one, as a voter, a target or a former member. */
  private final Set<String> partitionPeerIds = new LinkedHashSet<>();

  /** The first partition peers that are not down, for each large zone but this node's. */
  private final Map<String, List<String>> forwarderIdsByZone = new HashMap<>();

  private final Set<String> largeZones = new HashSet<>();
  private long stateVersion = -1;

  PeerTopology(String nodeId, Supplier<ClusterState> latestState) {
    this.nodeId = nodeId;
    this.latestState = latestState;
  }

  /** Only repair and the isolation check need to notice a silent peer without a request. */
  @Override
  public boolean needsIdlePings(NodeChannel channel) {
    updatePartitionPeers();
    return partitionPeerIds.contains(channel.getNodeId());
  }

  @Override
  public void handleConnect(NodeChannel channel) {
    channel.send(0, new IdentifyPeer());
  }

  ForwardingPolicy createForwardingPolicy(NodePool peers) {
    return new ForwardingPolicy() {
      @Override
      public boolean prefersDirect(String peerId, String zone) {
        updatePartitionPeers();
        return !largeZones.contains(zone) || partitionPeerIds.contains(peerId);
      }

      @Override
      public List<NodeChannel> listForwarders(String zone) {
        updatePartitionPeers();
        return forwarderIdsByZone.getOrDefault(zone, List.of()).stream()
            .map(peerId -> peers.getChannel(peerId, TrafficClass.CONTROL))
            .toList();
      }
    };
  }

  private void updatePartitionPeers() {
    ClusterState state = latestState.get();
    if (state.version() == stateVersion) {
      return;
    }
    stateVersion = state.version();
    partitionPeerIds.clear();
    for (Membership membership : state.partitions()) {
      if (membership.involvesNode(nodeId)) {
        for (Member member : membership.members()) {
          partitionPeerIds.add(member.nodeId());
          partitionPeerIds.add(member.targetNodeId());
        }
        partitionPeerIds.addAll(membership.formerNodeIds());
      }
    }
    updateForwarders(state);
  }

  private void updateForwarders(ClusterState state) {
    Map<String, Integer> nodeCountByZone = new HashMap<>();
    largeZones.clear();
    for (NodeInfo node : state.nodes().values()) {
      if (nodeCountByZone.merge(node.zone(), 1, Integer::sum) > MAX_DIRECT_NODES_PER_ZONE) {
        largeZones.add(node.zone());
      }
    }
    forwarderIdsByZone.clear();
    NodeInfo self = state.nodes().get(nodeId);
    if (self == null || state.featureLevel() < Release.RELEASE_040_FEATURE_LEVEL) {
      return;
    }
    for (String peerId : partitionPeerIds) {
      NodeInfo peer = state.nodes().get(peerId);
      if (peer != null
          && peer.condition() != NodeInfo.Condition.DOWN
          && largeZones.contains(peer.zone())
          && !peer.zone().equals(self.zone())) {
        List<String> ids = forwarderIdsByZone.computeIfAbsent(peer.zone(), _ -> new ArrayList<>());
        if (ids.size() < FORWARDER_COUNT) {
          ids.add(peerId);
        }
      }
    }
  }
}

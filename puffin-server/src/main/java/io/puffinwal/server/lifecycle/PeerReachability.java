package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.GetNodeMetadata;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R21: postpones the start of a given-up node until it reaches a majority of zones. The start makes
 * joins wait for the node again, so an isolated node would undo {@code trust-disks}. Safety does
 * not depend on this. Not thread-safe.
 */
final class PeerReachability {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerReachability.class);

  private final EventLoop loop;
  private final Network network;
  private final String nodeId;
  private final Set<String> reachedZones = new HashSet<>();
  private final Set<String> queriedNodeIds = new HashSet<>();
  private @Nullable String waitCause;

  PeerReachability(EventLoop loop, Network network, String nodeId) {
    this.loop = loop;
    this.network = network;
    this.nodeId = nodeId;
  }

  /**
   * Returns true if the node may record its start in {@code state}. Otherwise asks one node of each
   * unreached zone, for a later call.
   */
  boolean checkReachability(ClusterState state) {
    NodeInfo own = state.getNode(nodeId);
    reachedZones.add(own.zone());
    // Given-up nodes must not wait for each other: only a start records a new address.
    Map<String, List<NodeInfo>> peersByZone =
        state.nodes().values().stream()
            .filter(node -> !node.isGivenUp())
            .collect(Collectors.groupingBy(NodeInfo::zone, TreeMap::new, Collectors.toList()));
    int quorumSize = state.zones().size() / 2 + 1;
    if (own.incarnation() == 0
        || !own.isGivenUp()
        || peersByZone.size() < quorumSize
        || reachedZones.size() >= quorumSize) {
      waitCause = null;
      return true;
    }
    if (waitCause == null) {
      waitCause =
          "Node %s was given up, and starts once it reaches nodes in a majority of zones"
              .formatted(nodeId);
      LOGGER.info("{}", waitCause);
    }
    peersByZone.keySet().removeAll(reachedZones);
    peersByZone.values().forEach(peers -> queryRandomPeer(peers, state));
    return false;
  }

  @Nullable String findWaitCause() {
    return waitCause;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure is a response too.
  private void queryRandomPeer(List<NodeInfo> peers, ClusterState state) {
    NodeInfo peer = peers.get(loop.getRandom().nextInt(peers.size()));
    if (queriedNodeIds.add(peer.id())) {
      NodeMetadataQuery.queryNode(
              loop, network, peer.address(), new GetNodeMetadata(/* verifiesStore= */ false))
          .thenAccept(
              response -> {
                queriedNodeIds.remove(peer.id());
                if (response instanceof NodeMetadata metadata
                    && metadata.clusterId().equals(state.clusterId())
                    && metadata.nodeId().equals(peer.id())) {
                  reachedZones.add(peer.zone());
                }
              });
    }
  }
}

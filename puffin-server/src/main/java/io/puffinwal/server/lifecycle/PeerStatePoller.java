package io.puffinwal.server.lifecycle;

import io.puffinwal.protocol.message.GetNodeMetadata;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.metadata.BatchingClusterStateStore;
import java.time.Duration;
import java.util.List;

/**
 * Fetches the cluster state from a few peers in turn while a node cannot use the metadata store.
 * The node thus remains a source for joins, and learns that it was superseded or that the history
 * has forked. Not thread-safe.
 */
final class PeerStatePoller {
  static final Duration INTERVAL = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** They are evenly spaced in the node list. Each one that is ever asked keeps a connection. */
  private static final int MAX_PEER_COUNT = 8;

  private final String nodeId;
  private final BatchingClusterStateStore stateStore;
  private final NodePool peers;
  private int pollCount;

  PeerStatePoller(String nodeId, BatchingClusterStateStore stateStore, NodePool peers) {
    this.nodeId = nodeId;
    this.stateStore = stateStore;
    this.peers = peers;
  }

  void pollNextPeer() {
    if (stateStore.isFollowingMetadataStore()) {
      return;
    }
    // The offset from this node's own index spreads the polls of all nodes over all peers.
    List<String> nodeIds = List.copyOf(stateStore.getState().nodes().keySet());
    int peerCount = Math.min(MAX_PEER_COUNT, nodeIds.size() - 1);
    int offset = 1 + Math.floorMod(pollCount++, peerCount) * (nodeIds.size() - 1) / peerCount;
    fetchState(nodeIds.get((nodeIds.indexOf(nodeId) + offset) % nodeIds.size()), () -> {});
  }

  void fetchState(String peerId, Runnable onComplete) {
    peers
        .getChannel(peerId, TrafficClass.CONTROL)
        .request(
            new GetNodeMetadata(),
            TIMEOUT,
            response -> {
              if (response instanceof NodeMetadata metadata) {
                stateStore.handlePeerCopy(peerId, metadata.storedState(), onComplete);
              } else {
                onComplete.run();
              }
            });
  }
}

package io.puffinwal.server.node;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.IdentifyPeer;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;

/** Decides how a node uses its channels to other nodes. Not thread-safe. */
final class PeerTopology implements ChannelListener {
  private final String nodeId;
  private final Supplier<ClusterState> latestState;

  /** The nodes that share a partition with this one, as a voter, a target or a former member. */
  private final Set<String> partitionPeerIds = new LinkedHashSet<>();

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
  }
}

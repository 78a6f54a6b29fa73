package io.puffinwal.runtime.rpc;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The {@link NodeChannel}s to all registered nodes, created on demand. Not thread-safe. */
public final class NodePool {
  private final EventLoop loop;
  private final Network network;
  private final ChannelListener listener;
  private final EventLoop.Timer ticker;
  private final Map<String, Map<TrafficClass, NodeChannel>> channelsByNodeId =
      new LinkedHashMap<>();
  private ClusterState state;
  private boolean isClosed;

  public NodePool(EventLoop loop, Network network, ClusterState state, ChannelListener listener) {
    this.loop = loop;
    this.network = network;
    this.state = state;
    this.listener = listener;
    ticker =
        loop.schedulePeriodically(
            NodeChannel.TICK, () -> listChannels().forEach(NodeChannel::advanceTick));
  }

  /**
   * Returns the channel to the node. Callers may keep it until the next {@link #updateState}. The
   * channel to a node that is no longer registered is closed, so its requests fail.
   */
  public NodeChannel getChannel(String nodeId, TrafficClass trafficClass) {
    NodeInfo node = state.nodes().get(nodeId);
    if (node == null || isClosed) {
      NodeChannel channel = createChannel(nodeId, "an unknown address", trafficClass);
      channel.close();
      return channel;
    }
    return channelsByNodeId
        .computeIfAbsent(nodeId, key -> new EnumMap<>(TrafficClass.class))
        .computeIfAbsent(trafficClass, key -> createChannel(nodeId, node.address(), trafficClass));
  }

  /** Closes the channels to nodes that have been removed or have another address. */
  public void updateState(ClusterState newState) {
    state = newState;
    List<NodeChannel> obsolete = new ArrayList<>();
    for (NodeChannel channel : listChannels()) {
      NodeInfo node = newState.nodes().get(channel.getNodeId());
      if (node == null || !node.address().equals(channel.getAddress())) {
        channelsByNodeId.remove(channel.getNodeId());
        obsolete.add(channel);
      }
    }
    obsolete.forEach(NodeChannel::close);
  }

  /** Returns a snapshot of the channels created so far. */
  public List<NodeChannel> listChannels() {
    List<NodeChannel> channels = new ArrayList<>();
    channelsByNodeId.values().forEach(byClass -> channels.addAll(byClass.values()));
    return channels;
  }

  public void close() {
    isClosed = true;
    ticker.cancel();
    listChannels().forEach(NodeChannel::close);
  }

  private NodeChannel createChannel(String nodeId, String address, TrafficClass trafficClass) {
    return new NodeChannel(
        loop, network, address, state.clusterId(), nodeId, trafficClass, listener);
  }
}

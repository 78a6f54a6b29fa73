package io.puffinwal.runtime.rpc;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The {@link NodeChannel}s to all registered nodes, created on demand. Not thread-safe. */
public final class NodePool {
  /** The memory that the send queues of all channels share, unless it is raised. */
  public static final long MIN_QUEUE_BUDGET_BYTES = 2L * NodeChannel.MAX_QUEUED_BYTES;

  /** The timeout of a node's request for a peer's protocol state. */
  public static final Duration PEER_REQUEST_TIMEOUT = Duration.ofSeconds(3);

  private final EventLoop loop;
  private final Network network;
  private final ChannelListener listener;
  private final EventLoop.Timer ticker;

  private final Map<String, Map<TrafficClass, NodeChannel>> channelsByNodeId =
      new LinkedHashMap<>();

  private final Map<String, CallChannel> callChannelsByNodeId = new LinkedHashMap<>();

  private ForwardingPolicy forwarding = new ForwardingPolicy() {};
  private ClusterState state;
  private long queueBudgetBytes = MIN_QUEUE_BUDGET_BYTES;
  private boolean isClosed;

  public NodePool(EventLoop loop, Network network, ClusterState state, ChannelListener listener) {
    this.loop = loop;
    this.network = network;
    this.state = state;
    this.listener = listener;
    ticker = loop.schedulePeriodically(NodeChannel.TICK, this::advanceTick);
  }

  /** Precedes the first {@link #getCallChannel}. Without it, all calls are direct. */
  public void setForwardingPolicy(ForwardingPolicy policy) {
    forwarding = policy;
  }

  /** Raises the memory that all send queues share. Ignores a lower {@code byteCount}. */
  public void raiseQueueBudget(long byteCount) {
    queueBudgetBytes = Math.max(queueBudgetBytes, byteCount);
  }

  /** Limits each send queue to the budget's free memory. */
  private void advanceTick() {
    List<NodeChannel> channels = listChannels();
    long freeBytes =
        queueBudgetBytes - channels.stream().mapToLong(NodeChannel::getQueuedBytes).sum();
    for (NodeChannel channel : channels) {
      channel.limitQueue(freeBytes);
      channel.advanceTick();
    }
    List.copyOf(callChannelsByNodeId.values()).forEach(CallChannel::advanceTick);
    startNextRenewal(channels);
  }

  /** Renews one connection at a time, the most overdue first. */
  private void startNextRenewal(List<NodeChannel> channels) {
    ConnectionRenewal next = null;
    long dueMillis = loop.getWallClockMillis();
    for (NodeChannel channel : channels) {
      ConnectionRenewal renewal = channel.findRenewal();
      if (renewal != null && renewal.isRunning()) {
        return;
      }
      if (renewal != null && renewal.getDueMillis() < dueMillis) {
        next = renewal;
        dueMillis = renewal.getDueMillis();
      }
    }
    if (next != null) {
      next.startAttempt();
    }
  }

  /**
   * Returns the channel to the node. Callers may keep it until the next {@link #updateState}. The
   * channel to a node that is no longer registered is closed, so its requests fail.
   */
  public NodeChannel getChannel(String nodeId, TrafficClass trafficClass) {
    Map<TrafficClass, NodeChannel> channels = channelsByNodeId.get(nodeId);
    NodeChannel existing = channels == null || isClosed ? null : channels.get(trafficClass);
    if (existing != null) {
      return existing;
    }
    NodeInfo node = state.nodes().get(nodeId);
    if (node == null || isClosed) {
      NodeChannel channel = createChannel(nodeId, "an unknown address", trafficClass);
      channel.close();
      return channel;
    }
    return channelsByNodeId
        .computeIfAbsent(nodeId, key -> new LinkedHashMap<>())
        .computeIfAbsent(trafficClass, key -> createChannel(nodeId, node.address(), trafficClass));
  }

  /** Like {@link #getChannel}, for control calls that may be forwarded. */
  public CallChannel getCallChannel(String nodeId) {
    CallChannel existing = callChannelsByNodeId.get(nodeId);
    if (existing != null) {
      return existing;
    }
    NodeChannel direct = getChannel(nodeId, TrafficClass.CONTROL);
    NodeInfo node = state.nodes().get(nodeId);
    if (node == null || isClosed) {
      return new CallChannel(direct, "", new ForwardingPolicy() {});
    }
    return callChannelsByNodeId.computeIfAbsent(
        nodeId, key -> new CallChannel(direct, node.zone(), forwarding));
  }

  /** Returns true if calls to the node justify a connection of their own. */
  public boolean prefersDirect(String nodeId) {
    NodeInfo node = state.nodes().get(nodeId);
    return node == null || forwarding.prefersDirect(nodeId, node.zone());
  }

  /** Returns the channel of {@code trafficClass} if {@link #prefersDirect}, else that of calls. */
  public RequestChannel getRequestChannel(String nodeId, TrafficClass trafficClass) {
    return prefersDirect(nodeId) ? getChannel(nodeId, trafficClass) : getCallChannel(nodeId);
  }

  /** Closes the channels to nodes that have been removed or have another address. */
  public void updateState(ClusterState newState) {
    ClusterState previous = state;
    state = newState;
    List<NodeChannel> obsolete = new ArrayList<>();
    List<NodeChannel> restarted = new ArrayList<>();
    for (NodeChannel channel : listChannels()) {
      NodeInfo node = newState.nodes().get(channel.getNodeId());
      if (node == null || !node.address().equals(channel.getAddress())) {
        channelsByNodeId.remove(channel.getNodeId());
        obsolete.add(channel);
      } else if (node.incarnation() != previous.getNode(node.id()).incarnation()) {
        restarted.add(channel);
      }
      if (node == null || node.condition() != NodeInfo.Condition.DOWN) {
        channel.setNodeRetired(false);
      }
    }
    List<CallChannel> obsoleteCalls =
        obsolete.stream()
            .map(channel -> callChannelsByNodeId.remove(channel.getNodeId()))
            .filter(Objects::nonNull)
            .toList();
    obsolete.forEach(NodeChannel::close);
    obsoleteCalls.forEach(CallChannel::close);
    restarted.forEach(NodeChannel::handleNodeRestart);
    if (newState.nodes().values().stream()
        .anyMatch(node -> node.condition() == NodeInfo.Condition.DOWN)) {
      loop.offloadControlTask(
          () -> findRetiredNodeIds(newState), nodeIds -> retireChannels(newState, nodeIds));
    }
  }

  private void retireChannels(ClusterState examinedState, Set<String> nodeIds) {
    if (examinedState.version() == state.version()) {
      listChannels()
          .forEach(channel -> channel.setNodeRetired(nodeIds.contains(channel.getNodeId())));
    }
  }

  /** Returns the nodes that are down and vote nowhere. */
  private static Set<String> findRetiredNodeIds(ClusterState state) {
    Set<String> nodeIds = new HashSet<>();
    for (NodeInfo node : state.nodes().values()) {
      if (node.condition() == NodeInfo.Condition.DOWN) {
        nodeIds.add(node.id());
      }
    }
    for (int partition = 0;
        partition < state.partitions().size() && !nodeIds.isEmpty();
        partition++) {
      for (Member member : state.getMembership(partition).members()) {
        if (member.isVoter()) {
          nodeIds.remove(member.nodeId());
        }
      }
    }
    return nodeIds;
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
    List.copyOf(callChannelsByNodeId.values()).forEach(CallChannel::close);
  }

  private NodeChannel createChannel(String nodeId, String address, TrafficClass trafficClass) {
    return new NodeChannel(
        loop, network, address, state.clusterId(), nodeId, trafficClass, listener);
  }
}

package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.storage.LogStore;
import java.util.function.Consumer;

/** What the services of a started node share. */
public record NodeContext(
    EventLoop loop,
    LogStore store,
    ReplicaTable table,
    DurabilityQueue durability,
    ClusterStateStore cluster,
    NodePool peers,
    TailReader tails,
    NodeMetrics metrics) {

  /** Like {@link #requestPeer}, for a forwardable request to a node of any partition. */
  public void callNode(
      String nodeId, TrafficClass trafficClass, Message request, Consumer<Message> callback) {
    peers
        .getRequestChannel(nodeId, trafficClass)
        .request(request, NodePool.PEER_REQUEST_TIMEOUT, callback);
  }

  /** Asks a peer about its protocol state. {@code callback} receives the response or a failure. */
  public void requestPeer(
      String nodeId, TrafficClass trafficClass, Message request, Consumer<Message> callback) {
    peers
        .getChannel(nodeId, trafficClass)
        .request(request, NodePool.PEER_REQUEST_TIMEOUT, callback);
  }
}

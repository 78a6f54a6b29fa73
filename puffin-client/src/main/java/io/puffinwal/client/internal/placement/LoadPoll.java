package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.DeclareLoad;
import io.puffinwal.protocol.message.NodeLoad;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.CallChannel;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Asks nodes for their load, once. Not thread-safe. */
final class LoadPoll {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(150);

  /** Bounds the connections and messages per poll in a large cluster. */
  private static final int MAX_NODES_PER_ZONE = 12;

  private final Map<String, NodeLoad> loadByNodeId = new HashMap<>();
  private final Map<String, Long> roundTripNanosByNodeId = new HashMap<>();
  private final Collection<String> nodeIds;
  private int pendingCount;

  private LoadPoll(Collection<String> nodeIds) {
    this.nodeIds = nodeIds;
  }

  /**
   * Polls those of {@code nodeIds} that are responsive and pass {@code isAwaited}, and completes
   * during the call if there is none.
   *
   * @param requestByNodeId returns the load that this client declares to a node
   */
  static void start(
      ClusterView cluster,
      Collection<String> nodeIds,
      Predicate<String> isAwaited,
      Function<String, DeclareLoad> requestByNodeId,
      Consumer<LoadPoll> onComplete) {
    LoadPoll poll = new LoadPoll(nodeIds);
    long startNanos = cluster.getLoop().getNanoTime();
    for (String nodeId : nodeIds) {
      CallChannel channel = cluster.getCallChannel(nodeId);
      // Appends are never forwarded, so a node that answers only through a forwarder is of no use.
      if (isAwaited.test(nodeId)
          && cluster.getChannel(nodeId, TrafficClass.CONTROL).isResponsive()) {
        poll.pendingCount++;
        channel.request(
            requestByNodeId.apply(nodeId),
            REQUEST_TIMEOUT,
            response -> {
              if (response instanceof NodeLoad load) {
                poll.loadByNodeId.put(nodeId, load);
                poll.roundTripNanosByNodeId.put(
                    nodeId, cluster.getLoop().getNanoTime() - startNanos);
              }
              if (--poll.pendingCount == 0) {
                onComplete.accept(poll);
              }
            });
      }
    }
    if (poll.pendingCount == 0) {
      onComplete.accept(poll);
    }
  }

  /** Returns all nodes of the poll, also those without a response. */
  Collection<String> getNodeIds() {
    return nodeIds;
  }

  /** Returns the loads of the nodes that answered in time. The caller may update them. */
  Map<String, NodeLoad> getLoads() {
    return loadByNodeId;
  }

  long getRoundTripNanos(String nodeId) {
    return roundTripNanosByNodeId.getOrDefault(nodeId, REQUEST_TIMEOUT.toNanos());
  }

  /**
   * Returns the members of {@code currentPartition} and of the client's sample of partitions. Only
   * partitions whose members all answer can be compared.
   */
  static Set<String> sampleNodes(ClusterView cluster, int currentPartition) {
    List<Membership> partitions = cluster.getState().partitions();
    int maxNodeCount =
        Math.min(
            cluster.getState().nodes().size(),
            MAX_NODES_PER_ZONE * cluster.getState().zones().size());
    int firstPartition = cluster.getSampleOffset() % partitions.size();
    Set<String> nodeIds = new LinkedHashSet<>();
    partitions.get(currentPartition).members().forEach(member -> nodeIds.add(member.nodeId()));
    for (int offset = 0; offset < partitions.size() && nodeIds.size() < maxNodeCount; offset++) {
      partitions
          .get((firstPartition + offset) % partitions.size())
          .members()
          .forEach(member -> nodeIds.add(member.nodeId()));
    }
    return nodeIds;
  }
}

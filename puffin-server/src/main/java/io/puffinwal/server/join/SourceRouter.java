package io.puffinwal.server.join;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.JoinRead;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.protocol.message.ProbeNode;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.server.replica.NodeContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds a node of a third zone that forwards the requests of joins and repair while the link to
 * their source is down or drops large packets. The controller reaches such a source, so it stays a
 * voter and no barrier excludes it. Not thread-safe.
 */
public final class SourceRouter {
  /** The delay before the first probe through a forwarder, and between later ones. */
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  /** The search for a forwarder to one source that does not answer directly. */
  private static final class Route {
    @Nullable String forwarderId;
    long nextProbeNanos;
    int failureCount;
    boolean isProbing;

    Route(long nextProbeNanos) {
      this.nextProbeNanos = nextProbeNanos;
    }
  }

  private final NodeContext context;
  private final Map<String, Route> routeBySourceId = new HashMap<>();

  /** The stalls of direct CONTROL connections. */
  private final StallHistory stalls;

  public SourceRouter(NodeContext context) {
    this.context = context;
    stalls = new StallHistory(context.loop());
  }

  /** Returns true if the source answers, directly or through a forwarder. Starts due probes. */
  boolean isReachable(String sourceId) {
    boolean isResponsive = isControlChannelResponsive(sourceId);
    context
        .peers()
        .getChannel(sourceId, TrafficClass.CONTROL)
        .getLastStallNanos()
        .ifPresent(stallNanos -> stalls.recordStall(sourceId, stallNanos));
    if (isResponsive && !stalls.hasRepeatedStalls(sourceId)) {
      routeBySourceId.remove(sourceId);
      return true;
    }
    return findForwarder(sourceId) != null || isResponsive;
  }

  /** Returns true if the source answers on its direct CONTROL connection. */
  public boolean isControlChannelResponsive(String sourceId) {
    // An unused channel counts as responsive, and an idle one is probed only once per second.
    NodeChannel channel = context.peers().getChannel(sourceId, TrafficClass.CONTROL);
    channel.connect();
    channel.expectMessage();
    return channel.isResponsive();
  }

  /** Returns the node that reached the source in the last probe, or null. Starts due probes. */
  public @Nullable String findForwarder(String sourceId) {
    Route route = routeBySourceId.computeIfAbsent(sourceId, _ -> new Route(computeProbeNanos()));
    if (!route.isProbing && context.loop().getNanoTime() - route.nextProbeNanos >= 0) {
      probeSource(sourceId, route);
    }
    return route.forwarderId;
  }

  /** Returns the node that is to receive a request for the source: itself, or a forwarder. */
  public String selectRecipient(String sourceId) {
    Route route = isReachable(sourceId) ? routeBySourceId.get(sourceId) : null;
    if (route == null || route.forwarderId == null) {
      return sourceId;
    }
    if (stalls.hasRepeatedStalls(sourceId)) {
      // One direct request would stall, and restart a join that takes longer than the retention.
      stalls.recordStall(sourceId, context.loop().getNanoTime());
    }
    return route.forwarderId;
  }

  /** Sends {@code read} to the source, directly or through a forwarder. */
  void sendJoinRead(String sourceId, JoinRead read, Consumer<Message> onResponse) {
    String recipientId = selectRecipient(sourceId);
    context.requestPeer(
        recipientId,
        TrafficClass.CONTROL,
        recipientId.equals(sourceId) ? read : ProbeNode.wrapRequest(sourceId, read),
        onResponse);
  }

  private void probeSource(String sourceId, Route route) {
    List<String> candidateIds = listCandidates(sourceId);
    route.nextProbeNanos = computeProbeNanos();
    if (candidateIds.isEmpty()) {
      route.forwarderId = null;
      return;
    }
    // The offset spreads the forwarding for different joiners over the candidates.
    int index = context.table().getNodeId().hashCode() + route.failureCount;
    String candidateId = candidateIds.get(Math.floorMod(index, candidateIds.size()));
    route.isProbing = true;
    context.requestPeer(
        candidateId,
        TrafficClass.CONTROL,
        new ProbeNode(sourceId, ""),
        response -> {
          route.isProbing = false;
          if (route.forwarderId != null && !(response instanceof NodeReport)) {
            // The forwarder's links may drop large packets too, and the direct one may work again.
            stalls.clearStalls(sourceId);
          }
          route.forwarderId = response instanceof NodeReport ? candidateId : null;
          route.failureCount += response instanceof NodeReport ? 0 : 1;
        });
  }

  /** The controller has already probed a source that is down through the other zones. */
  private List<String> listCandidates(String sourceId) {
    ClusterState state = context.cluster().getState();
    NodeInfo source = state.nodes().get(sourceId);
    if (source == null || source.condition() == NodeInfo.Condition.DOWN) {
      return List.of();
    }
    String ownZone = state.getNode(context.table().getNodeId()).zone();
    return state.nodes().values().stream()
        .filter(node -> !node.zone().equals(ownZone) && !node.zone().equals(source.zone()))
        .filter(node -> node.condition() != NodeInfo.Condition.DOWN)
        .map(NodeInfo::id)
        .toList();
  }

  private long computeProbeNanos() {
    return context.loop().getNanoTime() + PROBE_INTERVAL.toNanos();
  }
}

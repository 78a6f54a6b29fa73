package io.puffinwal.server.controller;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.protocol.message.ProbeNode;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodeChannel;
import io.puffinwal.runtime.rpc.NodePool;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Probes nodes and counts how long each has been silent. A node that does not answer directly is
 * also probed through an indirect prober in each other zone, so one failed link makes no node look
 * silent. Silence is counted only while this node hears a majority of zones, so its own isolation
 * does not either. Not thread-safe.
 */
final class PeerMonitor {
  /** Silence after which a node is no longer relied on. */
  static final int SUSPECT_TICKS = 3;

  private static final int INDIRECT_PROBE_TICKS = 2;

  /** A node that has been silent for this long is probed indirectly only once in so many ticks. */
  private static final int SLOW_PROBE_TICKS = 20;

  /** This many nodes of each other zone can be the controller's indirect prober for one node. */
  private static final int PROBER_CANDIDATE_COUNT = 3;

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** A process that has been observed in every tick since {@code firstTick}. */
  private static final class Peer {
    long firstTick;
    long incarnation = -1;
    long observedTick;
    long probedTick = -1;
    long heardTick = -1;
    long directlyHeardTick = -1;
    long reportProbeTick = -1;
    @Nullable NodeReport report;

    /** The indirect probers that have yet to answer a probe of this node. */
    final Set<String> pendingProberIds = new HashSet<>();

    Peer(long firstTick) {
      this.firstTick = firstTick;
    }
  }

  private final EventLoop loop;
  private final String localNodeId;
  private final NodePool pool;
  private final Supplier<NodeReport> localReport;
  private final Map<String, Peer> peerById = new LinkedHashMap<>();
  private final Map<String, String> indirectProberIdByZone = new TreeMap<>();
  private final Set<String> seenNodeIds = new HashSet<>();
  private long tick;

  /** The last tick at which no majority of zones had been heard recently. */
  private long isolatedTick;

  private String activeControllerId = "";

  PeerMonitor(EventLoop loop, String localNodeId, NodePool pool, Supplier<NodeReport> localReport) {
    this.loop = loop;
    this.localNodeId = localNodeId;
    this.pool = pool;
    this.localReport = localReport;
  }

  /** Starts a tick, and forgets the nodes that the last one did not observe. */
  void advanceTick(ClusterState state, boolean isActiveController) {
    peerById.values().removeIf(peer -> peer.observedTick < tick);
    seenNodeIds.retainAll(state.nodes().keySet());
    tick++;
    activeControllerId = isActiveController ? localNodeId : "";
    Set<String> heardZones = new HashSet<>();
    heardZones.add(state.getNode(localNodeId).zone());
    peerById.forEach(
        (nodeId, peer) -> {
          NodeInfo node = state.nodes().get(nodeId);
          if (node != null && isDirectlyResponsive(peer, SUSPECT_TICKS)) {
            heardZones.add(node.zone());
          }
        });
    if (heardZones.size() <= state.zones().size() / 2) {
      isolatedTick = tick;
    }
  }

  /** Probes the indirect prober of each zone, which also shows whether this node is isolated. */
  void probeZones(ClusterState state) {
    for (String zone : state.zones()) {
      chooseIndirectProber(state, zone);
    }
  }

  /** Returns true if this node has just heard from a majority of zones. */
  boolean hasMajorityContact() {
    return isolatedTick < tick;
  }

  /** Returns the number of ticks since this node last lacked a majority of zones. */
  long getContactTicks() {
    return tick - isolatedTick;
  }

  /** Keeps counting the node's silence in this tick, without a probe. */
  void observeNode(String nodeId) {
    getPeer(nodeId).observedTick = tick;
  }

  /**
   * Probes every node. Its indirect probers are the nodes at and just before its index in the other
   * zones, which connect to it anyway to confirm states. A single prober per zone would stall in
   * hundreds of TLS handshakes, and so would each of its replacements.
   */
  void probeAllNodes(ClusterState state) {
    Map<String, List<String>> nodeIdsByZone = new TreeMap<>();
    state.zones().forEach(zone -> nodeIdsByZone.put(zone, listNodeIds(state, zone)));
    for (List<String> nodeIds : nodeIdsByZone.values()) {
      for (int index = 0; index < nodeIds.size(); index++) {
        int nodeIndex = index;
        probeNode(
            state.getNode(nodeIds.get(index)),
            zone ->
                findResponsiveProber(Objects.requireNonNull(nodeIdsByZone.get(zone)), nodeIndex));
      }
    }
  }

  private @Nullable String findResponsiveProber(List<String> nodeIds, int nodeIndex) {
    for (int offset = 0; offset < PROBER_CANDIDATE_COUNT; offset++) {
      String nodeId = nodeIds.get(Math.floorMod(nodeIndex - offset, nodeIds.size()));
      if (!nodeId.equals(localNodeId)
          && isDirectlyResponsive(getPeer(nodeId), INDIRECT_PROBE_TICKS)) {
        return nodeId;
      }
    }
    return null;
  }

  /** Probes one node, if necessary through the probers of {@link #probeZones}. */
  void probeNode(NodeInfo node) {
    probeNode(node, indirectProberIdByZone::get);
  }

  private void probeNode(NodeInfo node, Function<String, @Nullable String> proberIdByZone) {
    Peer peer = probeDirectly(node.id());
    if (peer.incarnation >= 0 && peer.incarnation != node.incarnation()) {
      // The silence was that of an earlier process, and the connection may still lead to that one.
      peer.firstTick = tick;
      peer.reportProbeTick = tick;
      peer.report = null;
    }
    peer.incarnation = node.incarnation();
    boolean isDue = getSilentTicks(node.id()) < SLOW_PROBE_TICKS || tick % SLOW_PROBE_TICKS == 0;
    if (isDue && tick - Math.max(peer.firstTick, peer.directlyHeardTick) >= INDIRECT_PROBE_TICKS) {
      // A node that only its own zone reaches is of no use to a quorum.
      for (String zone : indirectProberIdByZone.keySet()) {
        String proberId = zone.equals(node.zone()) ? null : proberIdByZone.apply(zone);
        if (proberId != null && !proberId.equals(localNodeId)) {
          sendProbe(proberId, node.id(), peer);
        }
      }
    }
  }

  /** Records that the node has sent a probe of its own. */
  void recordHeartbeat(String nodeId) {
    getPeer(nodeId).heardTick = tick;
    seenNodeIds.add(nodeId);
  }

  long getSilentTicks(String nodeId) {
    Peer peer = getPeer(nodeId);
    return Math.min(tick - Math.max(peer.firstTick, peer.heardTick), getContactTicks());
  }

  /** Returns true if the node has just been heard. Unlike silence, this ignores isolation. */
  boolean hasRecentAnswer(String nodeId) {
    Peer peer = getPeer(nodeId);
    return peer.heardTick >= 0 && tick - peer.heardTick < SUSPECT_TICKS;
  }

  /** Records that all nodes but those that {@code state} shows as down are running. */
  void recordRunningNodes(ClusterState state) {
    state.nodes().values().stream()
        .filter(node -> node.condition() != NodeInfo.Condition.DOWN)
        .forEach(node -> seenNodeIds.add(node.id()));
  }

  /**
   * Returns true if this process is at most {@code startupTicks} old and has no evidence that the
   * node has been running meanwhile, so both may be part of one restart.
   */
  boolean isPossiblyStarting(String nodeId, long startupTicks) {
    return tick <= startupTicks && !seenNodeIds.contains(nodeId);
  }

  /** Returns the latest report of the node's process, however old, or null if none has arrived. */
  @Nullable NodeReport getReport(String nodeId) {
    return getPeer(nodeId).report;
  }

  /** Returns the tick of the probe that {@link #getReport} answers. */
  long getReportProbeTick(String nodeId) {
    return getPeer(nodeId).reportProbeTick;
  }

  /**
   * Keeps an indirect prober while it answers; otherwise tries another node of the zone. Connected
   * nodes come first, because a handshake can take longer than a prober is given to answer.
   */
  private void chooseIndirectProber(ClusterState state, String zone) {
    String indirectProberId = indirectProberIdByZone.get(zone);
    if (indirectProberId == null || !isUsableIndirectProber(state, indirectProberId)) {
      List<String> nodeIds = listNodeIds(state, zone);
      List<String> connectedIds =
          pool.listChannels().stream()
              .filter(channel -> channel.getTrafficClass() == TrafficClass.CONTROL)
              .filter(channel -> channel.isConnected() && channel.isResponsive())
              .map(NodeChannel::getNodeId)
              .filter(nodeIds::contains)
              .toList();
      List<String> candidateIds = connectedIds.isEmpty() ? nodeIds : connectedIds;
      indirectProberId = candidateIds.get(loop.getRandom().nextInt(candidateIds.size()));
      indirectProberIdByZone.put(zone, indirectProberId);
    }
    probeDirectly(indirectProberId);
  }

  private static List<String> listNodeIds(ClusterState state, String zone) {
    return state.nodes().values().stream()
        .filter(node -> node.zone().equals(zone))
        .map(NodeInfo::id)
        .toList();
  }

  private boolean isUsableIndirectProber(ClusterState state, String nodeId) {
    Peer peer = peerById.get(nodeId);
    return state.nodes().containsKey(nodeId)
        && peer != null
        && (tick - peer.firstTick <= INDIRECT_PROBE_TICKS
            || isDirectlyResponsive(peer, INDIRECT_PROBE_TICKS));
  }

  private boolean isDirectlyResponsive(Peer peer, int maxSilentTicks) {
    return peer.directlyHeardTick >= 0 && tick - peer.directlyHeardTick <= maxSilentTicks;
  }

  private Peer probeDirectly(String nodeId) {
    Peer peer = getPeer(nodeId);
    peer.observedTick = tick;
    if (peer.probedTick < tick) {
      peer.probedTick = tick;
      if (nodeId.equals(localNodeId)) {
        recordReport(nodeId, peer, localReport.get(), tick, true);
      } else {
        sendProbe(nodeId, nodeId, peer);
      }
    }
    return peer;
  }

  /**
   * Indirect probes are not repeated while pending, which would triple a late controller's load.
   */
  private void sendProbe(String recipientId, String nodeId, Peer peer) {
    if (!recipientId.equals(nodeId) && !peer.pendingProberIds.add(recipientId)) {
      return;
    }
    long probeTick = tick;
    pool.getChannel(recipientId, TrafficClass.CONTROL)
        .request(
            new ProbeNode(nodeId, activeControllerId),
            PROBE_TIMEOUT,
            response -> {
              peer.pendingProberIds.remove(recipientId);
              if (response instanceof NodeReport report) {
                recordReport(nodeId, peer, report, probeTick, recipientId.equals(nodeId));
              }
            });
  }

  private void recordReport(
      String nodeId, Peer peer, NodeReport report, long probeTick, boolean isDirect) {
    seenNodeIds.add(nodeId);
    peer.heardTick = tick;
    if (isDirect) {
      peer.directlyHeardTick = tick;
    }
    if (probeTick >= peer.reportProbeTick) {
      peer.reportProbeTick = probeTick;
      peer.report = report;
    }
  }

  private Peer getPeer(String nodeId) {
    return peerById.computeIfAbsent(nodeId, key -> new Peer(tick));
  }
}

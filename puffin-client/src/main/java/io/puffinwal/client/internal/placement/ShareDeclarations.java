package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.placement.SharePlanner.Move;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.DeclareLoad;
import io.puffinwal.protocol.message.NodeLoad;
import io.puffinwal.protocol.message.TrafficClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Declares the shares' loads to their nodes, and keeps the responses. Not thread-safe. */
final class ShareDeclarations {
  /** Declared besides the measured rate, so that writers spread out before their load starts. */
  private static final int BASE_KIB_PER_SECOND = 1024;

  private static final int DELAYED_INTERVAL_TICKS = 4;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  private final ClusterView cluster;
  private final ShareTable shares;
  private final VoterFailures failures;
  private final Map<String, NodeLoad> loadByNodeId = new HashMap<>();
  private Map<String, DeclareLoad> declarationByNodeId = Map.of();
  private @Nullable Move reservedMove;

  /**
   * A partition in which appends are stalled, or -1. Logs cannot leave it before they have
   * committed those, so declarations name it even after a move, and its substitutes join it first.
   */
  private int stalledPartition = -1;

  private long lastStallTick;
  private long previousPayloadBytes;
  private long measuredKibPerSecond;

  ShareDeclarations(ClusterView cluster, ShareTable shares, VoterFailures failures) {
    this.cluster = cluster;
    this.shares = shares;
    this.failures = failures;
  }

  void recordStall(int partition) {
    if (stalledPartition < 0 || stalledPartition == partition) {
      stalledPartition = partition;
      lastStallTick = cluster.getTick();
    }
  }

  /** {@code isDelayed} makes declarations frequent, because other writers' loads then change. */
  void handleTick(boolean isDelayed) {
    boolean isStalled = stalledPartition >= 0;
    stalledPartition = cluster.getTick() - lastStallTick > 1 ? -1 : stalledPartition;
    boolean isNewSecond = cluster.getTick() % SharePlacement.TICKS_PER_SECOND == 0;
    if (isNewSecond) {
      long payloadBytes = cluster.getCounters().get(Counters.Name.COMMITTED_PAYLOAD_BYTES);
      measuredKibPerSecond =
          (measuredKibPerSecond + ((payloadBytes - previousPayloadBytes) >> 10)) / 2;
      previousPayloadBytes = payloadBytes;
      shares.decayLoads();
    }
    if (isNewSecond
        || (isDelayed && cluster.getTick() % DELAYED_INTERVAL_TICKS == 0)
        || (isStalled && !computeDeclarations().equals(declarationByNodeId))) {
      declareLoads();
    }
  }

  /** Tells a substitute at once which partition to join first. */
  void handleStateChange() {
    if (!declarationByNodeId.keySet().containsAll(computeDeclarations().keySet())) {
      declareLoads();
    }
  }

  int getOwnKibPerSecond() {
    return cluster.getCounters().get(Counters.Name.ACTIVE_WRITERS) > 0
        ? (int) Math.min(Integer.MAX_VALUE, BASE_KIB_PER_SECOND + measuredKibPerSecond)
        : 0;
  }

  /** Returns the last response of a node in use. */
  @Nullable NodeLoad findLoad(String nodeId) {
    return loadByNodeId.get(nodeId);
  }

  DeclareLoad getDeclaration(String nodeId) {
    return declarationByNodeId.getOrDefault(
        nodeId, new DeclareLoad(0, shares.listPartitions().get(0)));
  }

  /** Until the next call, declarations include the load of {@code move} at its destination too. */
  void reserveMove(@Nullable Move move) {
    reservedMove = move;
    declareLoads();
  }

  /** Declares the load to the nodes in use, and withdraws it elsewhere. */
  void declareLoads() {
    Set<String> nodeIds = new LinkedHashSet<>(declarationByNodeId.keySet());
    declarationByNodeId = computeDeclarations();
    nodeIds.addAll(declarationByNodeId.keySet());
    loadByNodeId.keySet().retainAll(declarationByNodeId.keySet());
    cluster.getHomeNodes().setAppendNodes(listNodes(shares.listPartitions().get(0)));
    for (String nodeId : nodeIds) {
      cluster
          .getChannel(nodeId, TrafficClass.CONTROL)
          .request(
              getDeclaration(nodeId),
              REQUEST_TIMEOUT,
              response -> {
                if (response instanceof NodeLoad load && declarationByNodeId.containsKey(nodeId)) {
                  loadByNodeId.put(nodeId, load);
                } else {
                  loadByNodeId.remove(nodeId);
                }
              });
    }
  }

  /** A node that has yet to join learns from the declaration which partition to join first. */
  List<String> listNodes(int partition) {
    return cluster.getState().getMembership(partition).members().stream()
        .map(Member::targetNodeId)
        .toList();
  }

  private Map<String, DeclareLoad> computeDeclarations() {
    Map<String, DeclareLoad> declarations = new LinkedHashMap<>();
    if (stalledPartition >= 0) {
      cluster.getState().getMembership(stalledPartition).members().stream()
          .filter(member -> !member.isVoter() && failures.isWorking(member.targetNodeId()))
          .forEach(
              member ->
                  declarations.put(member.targetNodeId(), new DeclareLoad(1, stalledPartition)));
    }
    for (int partition : shares.listPartitions()) {
      addLoad(
          declarations, listNodes(partition), partition, shares.selectAll(partition).fraction());
    }
    Move move = reservedMove;
    if (move != null) {
      List<String> oldNodeIds = listNodes(move.shares().partition());
      List<String> newNodeIds =
          listNodes(move.destination()).stream().filter(id -> !oldNodeIds.contains(id)).toList();
      addLoad(declarations, newNodeIds, move.destination(), move.shares().fraction());
    }
    return declarations;
  }

  private void addLoad(
      Map<String, DeclareLoad> declarations, List<String> nodeIds, int partition, double fraction) {
    DeclareLoad load =
        new DeclareLoad((int) Math.round(fraction * getOwnKibPerSecond()), partition);
    for (String nodeId : nodeIds) {
      declarations.merge(
          nodeId,
          load,
          (first, second) ->
              new DeclareLoad(first.kibPerSecond() + second.kibPerSecond(), first.partition()));
    }
  }
}

package io.puffinwal.server.controller;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.server.placement.NodeAssessment;
import io.puffinwal.server.report.SlowNodeDetector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns the {@link PeerMonitor}'s observations into assessments and published conditions. One
 * instance lives for one term as controller. Not thread-safe.
 */
final class FailureDetector {
  /** At most one in this many nodes of a zone, but at least one, is replaced without delay. */
  private static final int EVICTION_LIMIT_DIVISOR = 3;

  /** Slowness of less than this multiple of the limit must last for several stall timeouts. */
  private static final int SEVERE_SLOWNESS_FACTOR = 2;

  private static final int MAX_SEVERITY_DOUBLING_COUNT = 4;

  private static final double MAX_RECEIVER_SPACE_FRACTION = 0.75;

  /** What is remembered about a node between ticks. */
  private static final class Observation {
    NodeInfo.Condition condition = NodeInfo.Condition.HEALTHY;
    String evidence = "";
    boolean isSuspect;
    long healthyTicks;
    long fullTicks;
    long slowTicks;
    double severity;

    /** True if the node is slow for a reason that a substitute would not inherit. */
    boolean isSlownessLocal;

    /** Ticks since the node went down or, if later, since a node of its zone returned. */
    long downTicks;

    long incarnation = -1;

    /**
     * True if, during its current silence, the node has shut down cleanly or started, or a node of
     * its zone has returned. It stays set because a node can rejoin before its probes succeed.
     */
    boolean isExpectedBack;
  }

  private final ControllerSettings settings;
  private final PeerMonitor monitor;
  private final RecoveryBackoff backoff;
  private final LagDetector lagDetector;
  private final Map<String, Observation> observationByNodeId = new HashMap<>();
  private Map<String, NodeAssessment> assessments = new TreeMap<>();
  private List<Membership> lastPartitions = List.of();
  private Set<String> rejoiningNodeIds = Set.of();

  FailureDetector(ControllerSettings settings, PeerMonitor monitor, RecoveryBackoff backoff) {
    this.settings = settings;
    this.monitor = monitor;
    this.backoff = backoff;
    lagDetector = new LagDetector(settings, monitor);
  }

  /** Returns the assessments of the last tick. */
  Map<String, NodeAssessment> getAssessments() {
    return assessments;
  }

  /** Returns why the node has its observed condition. */
  String describeCondition(String nodeId) {
    return getObservation(nodeId).evidence;
  }

  void advanceTick(ClusterState state) {
    observationByNodeId.keySet().retainAll(state.nodes().keySet());
    Map<String, NodeReport> reports = new TreeMap<>();
    for (String nodeId : state.nodes().keySet()) {
      NodeReport report = monitor.getReport(nodeId);
      if (report != null && monitor.getSilentTicks(nodeId) < settings.getStallTicks()) {
        reports.put(nodeId, report);
      }
    }
    SlowNodeDetector slowNodes = new SlowNodeDetector(reports, settings.slowSyncThreshold());
    lagDetector.advanceTick(reports, slowNodes);
    if (!state.partitions().equals(lastPartitions)) {
      lastPartitions = state.partitions();
      rejoiningNodeIds = findRejoiningNodeIds(state);
    }
    assessments = new TreeMap<>();
    for (String zone : state.zones()) {
      List<NodeInfo> nodes =
          state.nodes().values().stream().filter(node -> node.zone().equals(zone)).toList();
      observeZone(nodes, reports, slowNodes);
      assessZone(nodes);
    }
  }

  /** Returns {@code state} with the observed conditions. A recovery must last to be published. */
  ClusterState publishConditions(ClusterState state) {
    ClusterState newState = state;
    for (NodeInfo node : state.nodes().values()) {
      Observation observation = getObservation(node.id());
      long requiredHealthyTicks =
          node.condition() == NodeInfo.Condition.DOWN
              ? PeerMonitor.SUSPECT_TICKS
              : 2 * settings.getStallTicks();
      if (observation.condition != node.condition()
          && (observation.condition != NodeInfo.Condition.HEALTHY
              || observation.healthyTicks >= requiredHealthyTicks)) {
        newState = newState.withNode(node.withCondition(observation.condition));
      }
    }
    return newState;
  }

  private void observeZone(
      List<NodeInfo> nodes, Map<String, NodeReport> reports, SlowNodeDetector slowNodes) {
    boolean hasNodeReturned = false;
    for (NodeInfo node : nodes) {
      Observation observation = getObservation(node.id());
      boolean wasDown = observation.condition == NodeInfo.Condition.DOWN;
      NodeReport report = reports.get(node.id());
      observeNode(node, observation, report, slowNodes);
      hasNodeReturned |= wasDown && report != null;
    }
    for (NodeInfo node : nodes) {
      Observation observation = getObservation(node.id());
      boolean isDown = observation.condition == NodeInfo.Condition.DOWN;
      observation.downTicks = isDown && !hasNodeReturned ? observation.downTicks + 1 : 0;
      boolean hasRestarted =
          observation.incarnation >= 0 && observation.incarnation != node.incarnation();
      observation.incarnation = node.incarnation();
      observation.isExpectedBack =
          monitor.getSilentTicks(node.id()) >= PeerMonitor.SUSPECT_TICKS
              && (observation.isExpectedBack
                  || hasRestarted
                  || (isDown && hasNodeReturned)
                  || rejoiningNodeIds.contains(node.id()));
    }
  }

  private void observeNode(
      NodeInfo node,
      Observation observation,
      @Nullable NodeReport report,
      SlowNodeDetector slowNodes) {
    String nodeId = node.id();
    long silentTicks = monitor.getSilentTicks(nodeId);
    Optional<String> slowDisk = slowNodes.describeSlowDisk(nodeId);
    Optional<String> lagFault = lagDetector.describeFault(nodeId);
    observation.fullTicks = report != null && report.isFull() ? observation.fullTicks + 1 : 0;
    observation.slowTicks = slowDisk.isPresent() ? observation.slowTicks + 1 : 0;
    observation.severity = slowNodes.computeSeverity(nodeId);
    observation.isSlownessLocal = lagFault.isPresent() || isDiskFaulty(nodeId, observation);
    observation.isSuspect = report == null || silentTicks >= PeerMonitor.SUSPECT_TICKS;
    if (silentTicks >= settings.getStallTicks()) {
      observation.condition = NodeInfo.Condition.DOWN;
      observation.evidence =
          "no response for " + silentTicks * ControllerSettings.TICK.toMillis() + " ms";
    } else if (observation.fullTicks >= settings.getStallTicks()) {
      observation.condition = NodeInfo.Condition.FULL;
      observation.evidence = "it refuses new records";
    } else if (observation.isSlownessLocal
        || (slowDisk.isPresent() && node.condition() == NodeInfo.Condition.SLOW)) {
      // Writers leave a node that is published as slow, so publishing needs a replacement's
      // evidence.
      observation.condition = NodeInfo.Condition.SLOW;
      observation.evidence = slowDisk.or(() -> lagFault).orElseThrow();
    } else {
      observation.condition = NodeInfo.Condition.HEALTHY;
      observation.evidence = "it responds normally";
      observation.isSuspect |=
          observation.fullTicks > 0 || slowDisk.isPresent() || slowNodes.isRecentlySlow(nodeId);
    }
    observation.healthyTicks = isDegraded(observation) ? 0 : observation.healthyTicks + 1;
  }

  /**
   * When slowness moves from node to node, the cause is load, and a substitute makes it worse. Each
   * other node that has been slow recently therefore doubles the severity that is required.
   */
  private boolean isDiskFaulty(String nodeId, Observation observation) {
    return observation.slowTicks > 0
        && (observation.severity >= SEVERE_SLOWNESS_FACTOR
            || observation.slowTicks >= settings.getMildSlownessTicks())
        && observation.severity
            >= 1 << Math.min(MAX_SEVERITY_DOUBLING_COUNT, backoff.countOtherSlowNodes(nodeId));
  }

  private void assessZone(List<NodeInfo> nodes) {
    List<NodeInfo> activeNodes =
        nodes.stream()
            .filter(node -> node.mode() == NodeInfo.Mode.ACTIVE && node.incarnation() > 0)
            .toList();
    long degradedCount =
        activeNodes.stream().filter(node -> isDegraded(getObservation(node.id()))).count();
    boolean isWithinLimit =
        degradedCount <= Math.max(1, activeNodes.size() / EVICTION_LIMIT_DIVISOR);
    for (NodeInfo node : nodes) {
      Observation observation = getObservation(node.id());
      NodeReport report = monitor.getReport(node.id());
      assessments.put(
          node.id(),
          new NodeAssessment(
              observation.condition,
              observation.isSuspect,
              isEvictable(node.id(), observation, isWithinLimit),
              backoff.isInBackoff(node.id()),
              report != null
                  && report.liveBytes() < MAX_RECEIVER_SPACE_FRACTION * report.capacityBytes(),
              lagDetector.isLagging(node.id()),
              observation.condition == NodeInfo.Condition.SLOW ? observation.severity : 0,
              report == null ? 0 : report.writtenBytesPerSecond()));
    }
  }

  private boolean isEvictable(String nodeId, Observation observation, boolean isWithinLimit) {
    if (observation.condition == NodeInfo.Condition.SLOW && !observation.isSlownessLocal) {
      return false;
    }
    long restartTicks = ControllerSettings.toTicks(settings.restartTimeout());
    boolean isStarting =
        observation.isExpectedBack || monitor.isPossiblyStarting(nodeId, restartTicks);
    return observation.downTicks >= restartTicks
        || (observation.condition != NodeInfo.Condition.HEALTHY && isWithinLimit && !isStarting);
  }

  /** Returns the nodes that have vacated a zone for themselves, as a shutdown and a start do. */
  private static Set<String> findRejoiningNodeIds(ClusterState state) {
    return state.partitions().stream()
        .flatMap(membership -> membership.members().stream())
        .filter(member -> !member.isContinuous() || member.memberId() == 0)
        .filter(member -> !member.isVoter() && member.nodeId().equals(member.targetNodeId()))
        .map(Member::nodeId)
        .collect(Collectors.toSet());
  }

  private static boolean isDegraded(Observation observation) {
    return observation.condition != NodeInfo.Condition.HEALTHY || observation.isSuspect;
  }

  private Observation getObservation(String nodeId) {
    return observationByNodeId.computeIfAbsent(nodeId, key -> new Observation());
  }
}

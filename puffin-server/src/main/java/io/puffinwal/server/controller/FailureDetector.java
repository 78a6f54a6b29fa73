package io.puffinwal.server.controller;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.server.placement.NodeAssessment;
import io.puffinwal.server.placement.PartitionPlanner;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns the {@link PeerMonitor}'s observations into assessments and published conditions. One
 * instance lives for one term as controller. Not thread-safe.
 *
 * <p>A node is {@code DOWN} if it is silent, if its disk completes no write, or if it does not
 * store the cluster state or answer its peers. Placement, barriers and joins do not distinguish
 * these causes. A node whose reads stall is only {@code SLOW}, because it can still complete a
 * quorum.
 */
final class FailureDetector {
  /** At most one in this many nodes of a zone, but at least one, is replaced without delay. */
  private static final int EVICTION_LIMIT_DIVISOR = 3;

  /** What is remembered about a node between ticks. */
  private static final class Observation {
    NodeInfo.Condition condition = NodeInfo.Condition.HEALTHY;

    /** The evidence for each condition, from the last tick in which the node had it. */
    final Map<NodeInfo.Condition, String> causeByCondition =
        new EnumMap<>(NodeInfo.Condition.class);

    boolean isSuspect;
    long healthyTicks;

    /** Ticks without space, since the node last had space for a whole stall timeout. */
    long fullTicks;

    long ticksSinceFull;

    /** Ticks since the node went down or, if later, since a node of its zone returned. */
    long downTicks;

    /** True from a return until the node has been healthy for the restart timeout. */
    boolean hasReturned;

    long incarnation = -1;
    final VersionLag stored = new VersionLag();
    final VersionLag confirmed = new VersionLag();

    /**
     * True if the node answers, but not its peers, or cannot store a record or the cluster state.
     */
    boolean isStalled;

    boolean isReadStalled;
    final CrashLoopDetector crashLoop;

    /** The last reported sizes. Not every report has them. */
    List<NodeReport.PartitionSize> partitionSizes = List.of();

    /**
     * True if, during its current silence, the node has shut down cleanly or started, or a node of
     * its zone has returned. It stays set because a node can rejoin before its probes succeed.
     */
    boolean isExpectedBack;

    Observation(long restartTicks) {
      crashLoop = new CrashLoopDetector(restartTicks);
    }
  }

  private final ControllerSettings settings;
  private final long restartTicks;
  private final PeerMonitor monitor;
  private final RecoveryBackoff backoff;
  private final OutlierDetector outliers;
  private final PeerReports peerReports = new PeerReports();
  private final Map<String, Observation> observationByNodeId = new HashMap<>();

  /** Each tick replaces it, because control tasks read it. */
  private Map<String, Observations.Node> observedNodeById = Map.of();

  private List<Membership> lastPartitions = List.of();
  private Set<String> rejoiningNodeIds = Set.of();
  private Map<String, NodeInfo> lastNodes = Map.of();

  /** The first observed version of the cluster state that has {@code lastNodes}. */
  private long nodeChangeVersion;

  private boolean hasBlockingTombstones;

  FailureDetector(ControllerSettings settings, PeerMonitor monitor, RecoveryBackoff backoff) {
    this.settings = settings;
    restartTicks = ControllerSettings.toTicks(settings.restartTimeout());
    this.monitor = monitor;
    this.backoff = backoff;
    outliers = new OutlierDetector(settings, backoff);
  }

  /** Returns the conclusions of the last tick. */
  Observations getObservations() {
    boolean hasStoredNodeChanges =
        observationByNodeId.values().stream()
            .allMatch(
                observation ->
                    observation.condition == NodeInfo.Condition.DOWN
                        || !observation.stored.isBefore(nodeChangeVersion));
    return new Observations(
        observedNodeById,
        hasStoredNodeChanges ? lastNodes : Map.of(),
        2 * settings.getStallTicks());
  }

  /** Returns true if any node has just reported {@link NodeReport#hasBlockingTombstones}. */
  boolean hasBlockingTombstones() {
    return hasBlockingTombstones;
  }

  /**
   * Returns why {@code node} has its published condition, which may have ended during the write.
   */
  String describeCondition(NodeInfo node) {
    return getObservation(node.id())
        .causeByCondition
        .getOrDefault(node.condition(), "an earlier controller has observed that");
  }

  private String describeObservation(String nodeId, Observation observation) {
    if (peerReports.isExcluded(nodeId)) {
      return "it answers the controller, but not the requests of its peers. Check its network, including the MTU";
    }
    if (observation.isStalled) {
      return isOutdated(observation.stored)
          ? "it does not store the cluster state: stateVersion=" + observation.stored.getVersion()
          : "its disk completes no write";
    }
    return switch (observation.condition) {
      case HEALTHY -> "it responds normally";
      case FULL -> "it refuses new records";
      case DOWN ->
          "no response for %d ms"
              .formatted(monitor.getSilentTicks(nodeId) * ControllerSettings.TICK.toMillis());
      case SLOW ->
          observation.isReadStalled
              ? "a read of its disk has stalled"
              : outliers.describeLatency(Objects.requireNonNull(monitor.getReport(nodeId)));
    };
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
    outliers.advanceTick(reports);
    hasBlockingTombstones = reports.values().stream().anyMatch(NodeReport::hasBlockingTombstones);
    if (!state.partitions().equals(lastPartitions)) {
      lastPartitions = state.partitions();
      rejoiningNodeIds = findRejoiningNodeIds(state);
    }
    if (!state.nodes().equals(lastNodes)) {
      lastNodes = state.nodes();
      nodeChangeVersion = state.version();
    }
    Map<String, List<String>> failingIdsByNodeId = new HashMap<>();
    reports.forEach((nodeId, report) -> failingIdsByNodeId.put(nodeId, report.failingVoterIds()));
    peerReports.advanceTick(state, failingIdsByNodeId);
    for (String nodeId : state.nodes().keySet()) {
      observeWrites(nodeId, reports.get(nodeId), state.version());
    }
    observedNodeById = new TreeMap<>();
    for (String zone : state.zones()) {
      List<NodeInfo> nodes =
          state.nodes().values().stream().filter(node -> node.zone().equals(zone)).toList();
      observeZone(nodes, reports);
      assessZone(nodes);
    }
  }

  private void observeWrites(String nodeId, @Nullable NodeReport report, long stateVersion) {
    Observation observation = getObservation(nodeId);
    // Without a majority of zones, reports are old and no node can confirm a state.
    long expectedVersion = monitor.hasMajorityContact() ? stateVersion : 0;
    observation.stored.advanceTick(report == null ? 0 : report.stateVersion(), expectedVersion);
    observation.confirmed.advanceTick(
        report == null ? 0 : report.confirmedVersion(), expectedVersion);
    observation.isStalled =
        report != null
            && (report.isDiskStalled()
                || isOutdated(observation.stored)
                || peerReports.isExcluded(nodeId));
  }

  private boolean isOutdated(VersionLag lag) {
    return lag.getLagTicks() >= settings.getStateLagTicks();
  }

  /** Such a node is replaced, but is not down: it is the best voter of a zone that has no other. */
  private boolean isUnableToJoin(Observation observation) {
    return observation.crashLoop.isCrashLooping() || isOutdated(observation.confirmed);
  }

  private void observeZone(List<NodeInfo> nodes, Map<String, NodeReport> reports) {
    boolean hasNodeReturned = false;
    for (NodeInfo node : nodes) {
      Observation observation = getObservation(node.id());
      boolean wasDown = observation.condition == NodeInfo.Condition.DOWN;
      observeNode(node, observation, reports.get(node.id()));
      // A node that keeps failing is no sign that its zone returns.
      if (wasDown && observation.condition != NodeInfo.Condition.DOWN && !observation.hasReturned) {
        hasNodeReturned = true;
        observation.hasReturned = true;
      }
      observation.hasReturned &= observation.healthyTicks < restartTicks;
    }
    for (NodeInfo node : nodes) {
      Observation observation = getObservation(node.id());
      boolean isDown = observation.condition == NodeInfo.Condition.DOWN;
      observation.downTicks = isDown && !hasNodeReturned ? observation.downTicks + 1 : 0;
      boolean hasRestarted =
          observation.incarnation >= 0 && observation.incarnation != node.incarnation();
      observation.incarnation = node.incarnation();
      observation.crashLoop.advanceTick(hasRestarted, rejoiningNodeIds.contains(node.id()));
      observation.isExpectedBack =
          monitor.getSilentTicks(node.id()) >= PeerMonitor.SUSPECT_TICKS
              && (observation.isExpectedBack
                  || hasRestarted
                  || (isDown && hasNodeReturned)
                  || rejoiningNodeIds.contains(node.id()));
    }
  }

  private void observeNode(NodeInfo node, Observation observation, @Nullable NodeReport report) {
    String nodeId = node.id();
    long silentTicks = monitor.getSilentTicks(nodeId);
    OutlierDetector.Verdict verdict = outliers.getVerdict(nodeId);
    // Each truncation gives a full node space for a moment.
    if (report != null && report.isFull()) {
      observation.fullTicks++;
      observation.ticksSinceFull = 0;
    } else if (++observation.ticksSinceFull >= settings.getStallTicks()) {
      observation.fullTicks = 0;
    }
    if (report != null && !report.partitionSizes().isEmpty()) {
      observation.partitionSizes = report.partitionSizes();
    }
    observation.isSuspect = report == null || silentTicks >= PeerMonitor.SUSPECT_TICKS;
    observation.isReadStalled = report != null && report.isReadStalled();
    if (silentTicks >= settings.getStallTicks() || observation.isStalled) {
      observation.condition = NodeInfo.Condition.DOWN;
    } else if (observation.fullTicks >= settings.getStallTicks()) {
      observation.condition = NodeInfo.Condition.FULL;
    } else if (verdict.isFaulty()
        || observation.isReadStalled
        || (verdict.severity() > 1 && node.condition() == NodeInfo.Condition.SLOW)) {
      // Writers leave a node that is published as slow, so publishing needs a replacement's
      // evidence.
      observation.condition = NodeInfo.Condition.SLOW;
      observation.isSuspect |= verdict.isDegrading();
    } else {
      observation.condition = NodeInfo.Condition.HEALTHY;
      observation.isSuspect |= observation.fullTicks > 0 || verdict.isDiskSlow();
    }
    observation.causeByCondition.put(
        observation.condition, describeObservation(nodeId, observation));
    observation.healthyTicks = isDegraded(observation) ? 0 : observation.healthyTicks + 1;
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
      OutlierDetector.Verdict verdict = outliers.getVerdict(node.id());
      var assessment =
          new NodeAssessment(
              observation.condition,
              observation.isSuspect,
              !monitor.hasRecentAnswer(node.id()) || observation.isStalled,
              isEvictable(node.id(), observation, isWithinLimit),
              observation.downTicks >= restartTicks,
              backoff.isInBackoff(node.id()) || isUnableToJoin(observation),
              report != null && PartitionPlanner.hasFreeSpace(report),
              verdict.isLagging(),
              observation.condition == NodeInfo.Condition.SLOW ? verdict.severity() : 0,
              report == null ? 0 : report.writtenBytesPerSecond(),
              report == null ? 0 : report.liveBytes(),
              report == null ? 0 : report.capacityBytes(),
              report == null ? 0 : report.nearlyFullBytes(),
              observation.partitionSizes,
              verdict.isDiskPersistentlySlow());
      observedNodeById.put(
          node.id(),
          new Observations.Node(observation.incarnation, observation.healthyTicks, assessment));
    }
  }

  private boolean isEvictable(String nodeId, Observation observation, boolean isWithinLimit) {
    if (isUnableToJoin(observation)) {
      return true;
    }
    if (observation.condition == NodeInfo.Condition.SLOW
        && !observation.isReadStalled
        && !outliers.getVerdict(nodeId).isFaulty()) {
      return false;
    }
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
    return observationByNodeId.computeIfAbsent(nodeId, key -> new Observation(restartTicks));
  }
}

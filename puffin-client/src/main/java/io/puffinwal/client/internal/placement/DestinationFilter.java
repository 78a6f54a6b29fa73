package io.puffinwal.client.internal.placement;

import static io.puffinwal.client.internal.placement.PathDelay.SLOWNESS_FACTOR;

import io.puffinwal.client.internal.placement.VoterStatus.State;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.NodeLoad;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which polled nodes may replace the voter of their zone. It compares measurements: a node
 * that has not been measured counts as fast until it is probed.
 */
final class DestinationFilter {
  /** Why a writer looks for another partition. */
  enum Purpose {
    /** To even out load or space. A destination must not be much slower. */
    BALANCING,
    /** To replace a voter. A delayed voter's replacement must be much faster. */
    RECOVERY,
    /** The same while appends fall behind. A destination may pause more often than its peers. */
    EMERGENCY,
    /** The same if no destination is within its load limits, which it then tests. */
    LAST_RESORT;

    boolean isEmergency() {
      return this == EMERGENCY || this == LAST_RESORT;
    }
  }

  /** Why a node is no destination. The log names these. */
  enum Obstacle {
    NO_RESPONSE,
    UNHEALTHY,
    NOT_FASTER,
    SLOWER,
    PAUSES,
    LOAD_SHARE,
    CONGESTION,
    LOOP_LIMIT,
    LOST_WRITERS,
    SPACE,
    /** The node is usable, but votes in no partition whose other voters are. */
    NO_PARTITION
  }

  /** The reported peak recurs in a minority of the intervals, so it adds less to the mean. */
  private static final int PEAK_TO_MEAN_DIVISOR = 4;

  /** The reports of nodes that pause equally often differ by less than this factor. */
  private static final int PAUSE_FACTOR = 3;

  /** A writer with this many recent moves has tested the nodes' limits itself. */
  private static final int MAX_TRIAL_MOVE_COUNT = 2;

  private final ClusterState state;
  private final MoveSearch.Origin origin;
  private final List<VoterStatus> voters;
  private final LoadPoll poll;
  private final Map<String, NodeLoad> loadByNodeId;
  private final Purpose purpose;
  private final boolean awaitsZoneReturn;
  private final ToLongFunction<String> getLatencyNanos;
  private final long ownKibPerSecond;

  /** All writers use each zone, so the zone with the most responses shows the total. */
  private final long totalKibPerSecond;

  /**
   * @param awaitsZoneReturn true if the failed voters' zones are expected back, node by node
   * @param getLatencyNanos returns a node's measured latency, or 0 if there is none
   */
  DestinationFilter(
      ClusterState state,
      MoveSearch.Origin origin,
      LoadPoll poll,
      Purpose purpose,
      boolean awaitsZoneReturn,
      ToLongFunction<String> getLatencyNanos) {
    this.state = state;
    this.origin = origin;
    voters = origin.voters();
    this.poll = poll;
    this.purpose = purpose;
    this.awaitsZoneReturn = awaitsZoneReturn;
    this.getLatencyNanos = getLatencyNanos;
    ownKibPerSecond = origin.kibPerSecond();
    loadByNodeId = poll.getLoads();
    totalKibPerSecond =
        IntStream.range(0, voters.size())
            .mapToLong(zone -> listLoads(zone).mapToLong(NodeLoad::otherKibPerSecond).sum())
            .max()
            .orElseThrow();
  }

  /** Returns null if the writer may use {@code nodeId}, which may be a current voter. */
  @Nullable Obstacle findObstacle(String nodeId) {
    NodeLoad load = loadByNodeId.get(nodeId);
    NodeInfo node = state.nodes().get(nodeId);
    if (load == null || node == null) {
      return Obstacle.NO_RESPONSE;
    }
    int zoneIndex = state.getZoneIndex(nodeId);
    VoterStatus voter = voters.get(zoneIndex);
    // The controller's verdict predates the delay of a voter that took over the node's load.
    boolean isSlowNodeUsable = purpose == Purpose.LAST_RESORT && voter.state() == State.DELAYED;
    boolean isHealthy =
        node.condition() == NodeInfo.Condition.HEALTHY
            || (node.condition() == NodeInfo.Condition.SLOW && isSlowNodeUsable);
    if (load.isFull() || !isHealthy || node.mode() != NodeInfo.Mode.ACTIVE) {
      return Obstacle.UNHEALTHY;
    }
    if (nodeId.equals(voter.nodeId())) {
      return null;
    }
    long latencyNanos = getLatencyNanos.applyAsLong(nodeId);
    if (latencyNanos == PathProbe.FAILED_NANOS) {
      return Obstacle.NO_RESPONSE;
    }
    if (isReplacedForDelay(voter) && !isFaster(load, latencyNanos, voter)) {
      return Obstacle.NOT_FASTER;
    }
    if (purpose != Purpose.BALANCING && lacksSpace(nodeId, load, voter)) {
      return Obstacle.SPACE;
    }
    boolean isReturning = awaitsZoneReturn && voter.state() == State.FAILED;
    if ((purpose != Purpose.LAST_RESORT || isReturning)
        && load.otherKibPerSecond() > computeLoadLimit(zoneIndex, isReturning)) {
      return Obstacle.LOAD_SHARE;
    }
    // A mild delay is better than a full node.
    if (SpaceLimits.isNearlyFull(loadByNodeId.get(voter.nodeId()))) {
      return null;
    }
    if (exceedsAdmissionLimit(load, voter)) {
      return Obstacle.CONGESTION;
    }
    if (exceedsLoopLimit(load, voter)) {
      return Obstacle.LOOP_LIMIT;
    }
    if (purpose == Purpose.BALANCING && load.hasLostWriters() && !origin.isOverloaded()) {
      return Obstacle.LOST_WRITERS;
    }
    if (isSlower(latencyNanos, voter)) {
      return Obstacle.SLOWER;
    }
    return !purpose.isEmergency() && isPausing(load, zoneIndex) ? Obstacle.PAUSES : null;
  }

  /** Returns true if {@code voter} is to be left, provided that its zone has a destination. */
  boolean isReplacedForDelay(VoterStatus voter) {
    return purpose != Purpose.BALANCING
        && voter.state() == State.DELAYED
        && (isSevere(voter) || !SpaceLimits.isNearlyFull(loadByNodeId.get(voter.nodeId())));
  }

  private static boolean isSevere(VoterStatus voter) {
    return voter.state() == State.DELAYED
        && voter.getDelayNanos() >= DelayBudget.SEVERE_DELAY_NANOS;
  }

  /**
   * Compares either the paths or the event loops. A destination's loop is judged by its peak, so
   * that writers do not move between nodes that pause equally often.
   */
  private boolean isFaster(NodeLoad load, long latencyNanos, VoterStatus voter) {
    PathDelay path = voter.path();
    // A standing delay excludes the voter's pauses, so only a difference of pauses counts.
    long pauseNanos =
        getPeakNanos(load)
            - (path.isStanding() ? getPeakNanos(loadByNodeId.get(voter.nodeId())) : 0);
    long gainNanos =
        path.latencyNanos() - latencyNanos - Math.max(0, pauseNanos) / PEAK_TO_MEAN_DIVISOR;
    long minGainNanos = Math.max(PathDelay.MIN_NANOS, (SLOWNESS_FACTOR - 1) * latencyNanos);
    return (path.delayNanos() > 0 && gainNanos >= minGainNanos)
        || PAUSE_FACTOR * TimeUnit.MICROSECONDS.toNanos(load.peakQueueDelayMicros())
            < voter.queueDelayNanos()
        || pausesLessOften(load, voter);
  }

  /** A node that pauses only under load has a low mean if its writers have left in time. */
  private boolean pausesLessOften(NodeLoad load, VoterStatus voter) {
    NodeLoad source = loadByNodeId.get(voter.nodeId());
    return source != null
        && voter.queueDelayNanos() > 0
        && !load.wasLeftForDelay()
        && isMuchGreater(source.meanQueueDelayMicros(), load.peakMeanQueueDelayMicros());
  }

  /** Unlike an admission limit, this one is never outdated, so no writer needs to test it. */
  private boolean exceedsLoopLimit(NodeLoad load, VoterStatus voter) {
    return load.loopLimitKibPerSecond() > 0
        && load.otherKibPerSecond() >= load.loopLimitKibPerSecond()
        && voter.state() != State.FAILED
        && origin.hasQuorum()
        && !isSevere(voter)
        && !evensOutLoad(load, voter);
  }

  private boolean evensOutLoad(NodeLoad load, VoterStatus voter) {
    NodeLoad source = loadByNodeId.get(voter.nodeId());
    return source == null
        || load.otherKibPerSecond() + ownKibPerSecond < source.otherKibPerSecond();
  }

  /**
   * A limit may be outdated, so it never keeps a writer that falls behind from evening out the
   * load, or from a first trial. Below feature level 7, a node may send a limit that it has not
   * measured.
   */
  private boolean exceedsAdmissionLimit(NodeLoad load, VoterStatus voter) {
    long kibPerSecond = load.otherKibPerSecond() + ownKibPerSecond;
    boolean evensOutLoad = evensOutLoad(load, voter);
    boolean isWaived =
        purpose == Purpose.LAST_RESORT
            ? evensOutLoad
                || !origin.hasQuorum()
                || isSevere(voter)
                || origin.recentMoveCount() < MAX_TRIAL_MOVE_COUNT
            : evensOutLoad && origin.isOverloaded();
    return state.featureLevel() >= Release.RELEASE_041_FEATURE_LEVEL
        && kibPerSecond > load.maxKibPerSecond()
        && !isWaived;
  }

  /** The poll's round trip stands in for the latency of a writer without appends. */
  private boolean isSlower(long latencyNanos, VoterStatus voter) {
    long currentNanos =
        Math.max(voter.path().latencyNanos(), poll.getRoundTripNanos(voter.nodeId()));
    return latencyNanos > SLOWNESS_FACTOR * currentNanos + PathDelay.MIN_NANOS;
  }

  /** Writers have left a starved node, so by its load it would be the best destination. */
  private boolean isPausing(NodeLoad load, int zoneIndex) {
    return getPeakNanos(load)
            > SLOWNESS_FACTOR * findTypicalValue(zoneIndex, DestinationFilter::getPeakNanos)
        || isMuchGreater(
            load.peakMeanQueueDelayMicros(),
            findTypicalValue(zoneIndex, NodeLoad::peakMeanQueueDelayMicros));
  }

  /** Returns the value that a third of the zone's nodes do not exceed. */
  private long findTypicalValue(int zoneIndex, ToLongFunction<NodeLoad> getValue) {
    long[] values = listLoads(zoneIndex).mapToLong(getValue).sorted().toArray();
    return values[(values.length - 1) / 3];
  }

  private static boolean isMuchGreater(long delayMicros, long otherMicros) {
    return delayMicros > SLOWNESS_FACTOR * otherMicros
        && TimeUnit.MICROSECONDS.toNanos(delayMicros - otherMicros) >= PathDelay.MIN_NANOS;
  }

  /** While appends hardly commit, the destination's other writers have to make room. */
  private boolean lacksSpace(String nodeId, NodeLoad load, VoterStatus voter) {
    return voter.state() != State.FAILED
        && voters.stream().noneMatch(DestinationFilter::isSevere)
        && load.otherKibPerSecond() > 0
        && load.otherKibPerSecond() + ownKibPerSecond
            > new SpaceLimits(state, loadByNodeId, ownKibPerSecond)
                .computeMaxKibPerSecond(nodeId, load);
  }

  /**
   * Returns a node's share of the load if a third of its zone is unusable, or more if they are
   * known to be slow. In a returning zone, all nodes count.
   */
  private long computeLoadLimit(int zoneIndex, boolean isReturning) {
    List<String> nodeIds =
        poll.getNodeIds().stream().filter(nodeId -> isInZone(nodeId, zoneIndex)).toList();
    long fastCount =
        nodeIds.stream().filter(id -> !isKnownToBeSlow(id, voters.get(zoneIndex))).count();
    return totalKibPerSecond
        / Math.max(1, isReturning ? nodeIds.size() : Math.min(fastCount, 2L * nodeIds.size() / 3));
  }

  private boolean isKnownToBeSlow(String nodeId, VoterStatus voter) {
    NodeLoad load = loadByNodeId.get(nodeId);
    return load != null
        && isReplacedForDelay(voter)
        && (nodeId.equals(voter.nodeId())
            || load.hasLostWriters()
            || !isFaster(load, getLatencyNanos.applyAsLong(nodeId), voter));
  }

  private Stream<NodeLoad> listLoads(int zoneIndex) {
    return loadByNodeId.entrySet().stream()
        .filter(entry -> isInZone(entry.getKey(), zoneIndex))
        .map(Map.Entry::getValue);
  }

  private boolean isInZone(String nodeId, int zoneIndex) {
    return state.nodes().containsKey(nodeId) && state.getZoneIndex(nodeId) == zoneIndex;
  }

  private static long getPeakNanos(@Nullable NodeLoad load) {
    return load == null
        ? 0
        : PathDelay.selectSignificantNanos(
            TimeUnit.MICROSECONDS.toNanos(load.peakQueueDelayMicros()));
  }
}

package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.placement.DestinationFilter.Obstacle;
import io.puffinwal.client.internal.placement.DestinationFilter.Purpose;
import io.puffinwal.client.internal.placement.PartitionRanking.Score;
import io.puffinwal.client.internal.placement.VoterStatus.State;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.NodeLoad;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One search for a better partition, after a poll. It selects the best one that nothing known
 * excludes, reserves its new nodes, and probes them. If a response contradicts the selection, it
 * selects again. Not thread-safe.
 *
 * <p>All writers of a slow node poll at about the same time, but a node handles their reservations
 * one at a time. A writer that finds another one's load there selects again, so they spread out.
 */
final class MoveSearch {
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** A node's load may have grown by this fraction since the poll without another writer. */
  private static final int LOAD_TOLERANCE_DIVISOR = 32;

  /**
   * After this many recent moves, load is the likely cause, which a node without writers relieves.
   */
  private static final int MAX_AVOIDING_MOVE_COUNT = 2;

  /** The placement that searches. A search ends with one call of a {@code handle} method. */
  interface Owner {
    /** Declares the load to {@code nodeIds} too, and withdraws the previous reservation. */
    void reserveNodes(List<String> nodeIds, Consumer<Map<String, NodeLoad>> onResponses);

    void handleDestination(Destination destination);

    /** {@code obstacles} tells why each node could not replace a slow voter. */
    void handleNoDestination(SortedMap<String, Obstacle> obstacles);
  }

  /**
   * The writer's situation when the search starts.
   *
   * @param sustainedZones the mask of the zones that have failed for longer than a stall
   * @param hasQuorum false if the failed voters prevent commits
   * @param isOverloaded true if appends fall behind on all voters
   */
  record Origin(
      int partition,
      List<VoterStatus> voters,
      int sustainedZones,
      boolean hasQuorum,
      boolean isOverloaded,
      int recentMoveCount,
      long kibPerSecond) {}

  /**
   * @param newNodeIds its usable voters that the origin lacks
   * @param isForDelay true if the move is due to a voter's delay
   */
  record Destination(int partition, List<String> newNodeIds, Purpose purpose, boolean isForDelay) {}

  private final ClusterView cluster;
  private final MoveRules rules;
  private final PathMemory memory;
  private final Origin origin;
  private final LoadPoll poll;
  private final Owner owner;
  private final Map<String, Long> probeNanosByNodeId = new HashMap<>();
  private final SortedMap<String, Obstacle> obstacles = new TreeMap<>();
  private final boolean mayExceedLimits;
  private int attemptCount;

  MoveSearch(
      ClusterView cluster,
      MoveRules rules,
      PathMemory memory,
      Origin origin,
      LoadPoll poll,
      Owner owner) {
    this.cluster = cluster;
    this.rules = rules;
    this.memory = memory;
    this.origin = origin;
    this.poll = poll;
    this.owner = owner;
    mayExceedLimits = !origin.hasQuorum || (isFallingBehind() && drawLastResort());
  }

  /**
   * Selects about one of a delayed node's writers per round of searches, so that the effect of each
   * move beyond a limit is measured before the next.
   */
  private boolean drawLastResort() {
    long otherKibPerSecond =
        origin.voters.stream()
            .filter(VoterStatus::isSlow)
            .map(voter -> poll.getLoads().get(voter.nodeId()))
            .mapToLong(load -> load == null ? 0 : load.otherKibPerSecond())
            .max()
            .orElse(0);
    return cluster.getLoop().getRandom().nextLong(otherKibPerSecond + origin.kibPerSecond + 1)
        <= origin.kibPerSecond;
  }

  void startAttempt() {
    Destination destination = ++attemptCount > MAX_ATTEMPT_COUNT ? null : selectDestination();
    if (destination == null) {
      owner.handleNoDestination(obstacles);
    } else {
      owner.reserveNodes(destination.newNodeIds, loads -> handleReservation(destination, loads));
    }
  }

  private void handleReservation(Destination destination, Map<String, NodeLoad> loadByNodeId) {
    boolean isAdmitted = true;
    for (String nodeId : destination.newNodeIds) {
      NodeLoad load = loadByNodeId.get(nodeId);
      NodeLoad polledLoad =
          load == null ? poll.getLoads().remove(nodeId) : poll.getLoads().put(nodeId, load);
      isAdmitted &= load != null && polledLoad != null && !hasNewWriter(polledLoad, load);
    }
    if (!isAdmitted) {
      startAttempt();
      return;
    }
    PathProbe.probeNodes(
        cluster,
        destination.newNodeIds.stream().filter(id -> !probeNanosByNodeId.containsKey(id)).toList(),
        probeNanos -> {
          probeNanosByNodeId.putAll(probeNanos);
          DestinationFilter filter = createFilter(destination.purpose);
          if (destination.newNodeIds.stream().allMatch(id -> filter.findObstacle(id) == null)) {
            owner.handleDestination(destination);
          } else {
            startAttempt();
          }
        });
  }

  private boolean hasNewWriter(NodeLoad polledLoad, NodeLoad load) {
    long polledKibPerSecond = polledLoad.otherKibPerSecond();
    return load.otherKibPerSecond() - polledKibPerSecond
        > Math.max(origin.kibPerSecond / 2, polledKibPerSecond / LOAD_TOLERANCE_DIVISOR);
  }

  private @Nullable Destination selectDestination() {
    poll.getLoads().keySet().retainAll(cluster.getState().nodes().keySet());
    Destination destination = selectReplacement(Purpose.RECOVERY);
    if (destination == null && isFallingBehind()) {
      destination = selectReplacement(Purpose.EMERGENCY);
    }
    if (destination == null && mayExceedLimits) {
      destination = selectReplacement(Purpose.LAST_RESORT);
    }
    return destination == null ? selectBalancedPartition() : destination;
  }

  private boolean isFallingBehind() {
    return !origin.hasQuorum
        || origin.voters.stream()
            .filter(VoterStatus::isSlow)
            .anyMatch(voter -> voter.path().latencyNanos() >= PathDelay.BACKLOG_NANOS);
  }

  private @Nullable Destination selectReplacement(Purpose purpose) {
    DestinationFilter filter = createFilter(purpose);
    Map<String, NodeLoad> usableLoads = selectUsableLoads(filter, purpose);
    int slowZones = 0;
    for (int zoneIndex = 0; zoneIndex < origin.voters.size(); zoneIndex++) {
      VoterStatus voter = origin.voters.get(zoneIndex);
      if (voter.state() == State.SLOW
          || (filter.isReplacedForDelay(voter) && hasAlternative(zoneIndex, usableLoads))) {
        slowZones |= 1 << zoneIndex;
        usableLoads.remove(voter.nodeId());
      }
    }
    PartitionRanking ranking =
        new PartitionRanking(
            cluster.getState(), usableLoads, origin.kibPerSecond, drawSurcharges(usableLoads));
    Score current = ranking.computeScore(origin.partition);
    Score best = findBest(ranking, usableLoads);
    int degradedCount = Integer.bitCount(origin.sustainedZones | slowZones);
    rules.recordOutage(current, best, degradedCount, cluster.getTick());
    boolean isBetter =
        slowZones == 0
            ? rules.improvesHealth(
                current, best, degradedCount, origin.voters.size(), cluster.getTick())
            : best.degradedCount() < Math.min(degradedCount, current.degradedCount());
    return isBetter ? createDestination(best, usableLoads, purpose, slowZones != 0) : null;
  }

  /**
   * A measured voter is preferred to a new one, and a node that has lost its writers or that only
   * an emergency permits comes last. The random part spreads simultaneous searches.
   */
  private Map<String, Long> drawSurcharges(Map<String, NodeLoad> usableLoads) {
    DestinationFilter filter = createFilter(Purpose.RECOVERY);
    Map<String, Long> surchargeByNodeId = new HashMap<>();
    for (String nodeId : poll.getNodeIds()) {
      NodeLoad load = usableLoads.get(nodeId);
      if (load != null && !isVoter(nodeId)) {
        long randomPart = cluster.getLoop().getRandom().nextLong(origin.kibPerSecond + 1);
        boolean isSuspect =
            filter.findObstacle(nodeId) != null
                || (load.hasLostWriters() && origin.recentMoveCount < MAX_AVOIDING_MOVE_COUNT);
        long penalty = isSuspect ? NodeLoad.NO_LIMIT : 0;
        surchargeByNodeId.put(nodeId, origin.kibPerSecond + randomPart + penalty);
      }
    }
    return surchargeByNodeId;
  }

  private @Nullable Destination selectBalancedPartition() {
    Map<String, NodeLoad> usableLoads =
        selectUsableLoads(createFilter(Purpose.BALANCING), Purpose.BALANCING);
    PartitionRanking ranking =
        new PartitionRanking(cluster.getState(), usableLoads, origin.kibPerSecond);
    Score current = ranking.computeScore(origin.partition);
    Score best = findBest(ranking, usableLoads);
    return rules.permitsBalancing(ranking.lacksSpace(current), cluster.getTick())
            && ranking.improvesBalance(current, best)
        ? createDestination(best, usableLoads, Purpose.BALANCING, /* isForDelay= */ false)
        : null;
  }

  private DestinationFilter createFilter(Purpose purpose) {
    long tick = cluster.getTick();
    return new DestinationFilter(
        cluster.getState(),
        origin,
        poll,
        purpose,
        origin.hasQuorum && rules.isZoneReturning(tick),
        nodeId ->
            Math.max(
                probeNanosByNodeId.getOrDefault(nodeId, 0L),
                memory.getLatencyNanos(
                    nodeId, purpose != Purpose.BALANCING || origin.isOverloaded, tick)));
  }

  private Map<String, NodeLoad> selectUsableLoads(DestinationFilter filter, Purpose purpose) {
    Map<String, NodeLoad> usableLoads = new HashMap<>(poll.getLoads());
    for (String nodeId : poll.getNodeIds()) {
      Obstacle obstacle = filter.findObstacle(nodeId);
      if (obstacle != null) {
        usableLoads.remove(nodeId);
      }
      if (purpose != Purpose.BALANCING && isInSlowZone(nodeId)) {
        obstacles.put(nodeId, obstacle == null ? Obstacle.NO_PARTITION : obstacle);
      }
    }
    return usableLoads;
  }

  private boolean isInSlowZone(String nodeId) {
    return !isVoter(nodeId)
        && cluster.getState().nodes().containsKey(nodeId)
        && (!origin.hasQuorum
            || origin.voters.get(cluster.getState().getZoneIndex(nodeId)).isSlow());
  }

  private boolean hasAlternative(int zoneIndex, Map<String, NodeLoad> usableLoads) {
    return usableLoads.keySet().stream()
        .anyMatch(id -> !isVoter(id) && cluster.getState().getZoneIndex(id) == zoneIndex);
  }

  private boolean isVoter(String nodeId) {
    return origin.voters.stream().anyMatch(voter -> voter.nodeId().equals(nodeId));
  }

  private Score findBest(PartitionRanking ranking, Map<String, NodeLoad> usableLoads) {
    int partitionCount = cluster.getState().partitions().size();
    return ranking.findBest(
        origin.partition,
        cluster.getLoop().getRandom().nextInt(partitionCount),
        partition -> partition == origin.partition || isPermitted(partition, usableLoads));
  }

  /** Returns false if {@code partition} replaces a working voter by an unusable node. */
  private boolean isPermitted(int partition, Map<String, NodeLoad> usableLoads) {
    List<Member> members = cluster.getState().getMembership(partition).members();
    return IntStream.range(0, members.size())
        .allMatch(
            zoneIndex -> {
              VoterStatus voter = origin.voters.get(zoneIndex);
              String nodeId = members.get(zoneIndex).nodeId();
              return voter.state() == State.FAILED
                  || voter.nodeId().equals(nodeId)
                  || usableLoads.containsKey(nodeId);
            });
  }

  private Destination createDestination(
      Score score, Map<String, NodeLoad> usableLoads, Purpose purpose, boolean isForDelay) {
    List<String> newNodeIds =
        cluster.getState().getMembership(score.partition()).members().stream()
            .filter(Member::isVoter)
            .map(Member::nodeId)
            .filter(nodeId -> !isVoter(nodeId) && usableLoads.containsKey(nodeId))
            .toList();
    return new Destination(score.partition(), newNodeIds, purpose, isForDelay);
  }
}

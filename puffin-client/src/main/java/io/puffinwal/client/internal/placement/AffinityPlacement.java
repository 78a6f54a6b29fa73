package io.puffinwal.client.internal.placement;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.client.internal.placement.PartitionRanking.Score;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.DeclareLoad;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeLoad;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link PlacementPolicy#AFFINITY}: keeps all segments in one preferred partition, and so on one
 * node per zone. Not thread-safe.
 *
 * <p>The first preferred partition is that of the first log's metadata log, so no open waits for a
 * poll. The client declares its load to that partition's nodes, and polls other nodes at random
 * times. {@link MoveRules} decides whether it then prefers another partition.
 */
public final class AffinityPlacement implements Placement, Watcher {
  private static final Logger LOG = LoggerFactory.getLogger(AffinityPlacement.class);

  /** Declared besides the measured rate, so that writers spread out before their load starts. */
  private static final int BASE_KIB_PER_SECOND = 1024;

  static final int TICKS_PER_SECOND = (int) (1000 / NodeChannel.TICK.toMillis());

  /** One move often follows another, and idle logs need only the last. */
  private static final int SETTLING_TICKS = 5 * TICKS_PER_SECOND;

  private static final Duration DECLARATION_TIMEOUT = Duration.ofSeconds(1);
  private static final int POLL_STEP_PERCENT = 3;

  /** A node is left if its delay is this multiple of that of another one in its zone. */
  static final int SLOWNESS_FACTOR = 2;

  private final ClusterView cluster;
  private final DelayEstimator delays;
  private final MoveRules rules = new MoveRules();

  /**
   * Overlapping polls unbalance the nodes, so their times are random, and a move does not make them
   * more frequent (journal/writer-affinity.md).
   */
  private final Backoff pollBackoff = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(16));

  /** The delay of each zone's node at the last poll. */
  private final long[] polledDelayNanos = new long[Integer.SIZE];

  /** The last answers of the nodes in {@link #declaredNodeIds}. */
  private final Map<String, NodeLoad> loadByDeclaredNodeId = new HashMap<>();

  private final Set<String> declaredNodeIds = new LinkedHashSet<>();
  private List<String> reservedNodeIds = List.of();
  private int preferredPartition = -1;

  /** Shared by all opens while the preferred partition is unusable, to bound the connections. */
  private int fallbackPartition = -1;

  /**
   * A partition in which appends are stalled, or -1. Logs cannot leave it before they have
   * committed those, so declarations name it even after a move, and its substitutes join it first.
   */
  private int stalledPartition = -1;

  private long lastStallTick;
  private int declaredPartition = -1;
  private long previousPayloadBytes;
  private long measuredKibPerSecond;
  private LongSummaryStatistics incarnations = new LongSummaryStatistics();
  private long lastMoveTick;
  private long nextPollTick;
  private long nextDegradedPollTick;
  private int nextPollPercent = SpaceLimits.LOW_SPACE_PERCENT;
  private boolean isPolling;

  public AffinityPlacement(ClusterView cluster, DelayEstimator delays) {
    this.cluster = cluster;
    this.delays = delays;
    cluster.addWatcher(this);
  }

  @Override
  public int choosePartition(QuorumLogId metadataLogId) {
    if (preferredPartition < 0) {
      preferredPartition = metadataLogId.partition();
      handleStateChange();
      declareLoad();
      nextPollTick = drawPollTick();
    }
    if (mayBeUsable(preferredPartition)) {
      fallbackPartition = -1;
      return preferredPartition;
    }
    if (fallbackPartition < 0 || !mayBeUsable(fallbackPartition)) {
      fallbackPartition =
          FallbackSearch.findUsablePartition(
              cluster.getState(), metadataLogId.partition(), this::mayBeUsable);
    }
    return fallbackPartition;
  }

  @Override
  public int chooseDestination(int partition) {
    boolean isWorthMoving =
        partition != preferredPartition
            && isUsable(preferredPartition)
            && Integer.bitCount(findFailedZones(preferredPartition))
                <= Integer.bitCount(findFailedZones(partition));
    return isWorthMoving ? preferredPartition : partition;
  }

  @Override
  public boolean movesIdleLogs() {
    return preferredPartition >= 0
        && cluster.getTick() - lastMoveTick >= SETTLING_TICKS
        && cluster.getHomeNodes().hasLargeZone()
        && findFailedZones(preferredPartition) == 0;
  }

  @Override
  public void recordStall(int partition) {
    if (stalledPartition < 0 || stalledPartition == partition) {
      stalledPartition = partition;
      lastStallTick = cluster.getTick();
    }
  }

  @Override
  public void handleTick() {
    if (preferredPartition < 0) {
      return;
    }
    long tick = cluster.getTick();
    if (tick - lastStallTick > 1) {
      stalledPartition = -1;
    }
    if (tick % TICKS_PER_SECOND == 0) {
      measureLoad();
      declareLoad();
    } else if (declaredPartition != selectDeclaredPartition()
        || !declaredNodeIds.containsAll(listLoadedNodes())) {
      declareLoad();
    }
    rules.recordRestart(isVoterRestarting(), tick);
    boolean isDue =
        tick >= nextPollTick
            || (tick >= nextDegradedPollTick && findSustainedZones() != 0)
            || hasDelayGrown();
    if (isDue && !isPolling && hasWriters()) {
      isPolling = true;
      // Processes that start together tick together, and would all choose the same idle nodes.
      cluster
          .getLoop()
          .schedule(
              cluster.getLoop().getRandom().nextLong(NodeChannel.TICK.toNanos()), this::startPoll);
    }
  }

  private void startPoll() {
    Set<String> nodeIds = LoadPoll.sampleNodes(cluster, preferredPartition);
    // Waiting for a silent node would make all its writers act on the same stale loads.
    int responsiveZones = cluster.getAppendRoute(preferredPartition).getResponsiveZones();
    nodeIds.removeIf(
        nodeId -> (findZones(preferredPartition, nodeId::equals) & ~responsiveZones) != 0);
    LoadPoll.start(cluster, nodeIds, this::createDeclaration, this::handlePoll);
  }

  /** A node that has started for the first time is idle, so polls become frequent again. */
  @Override
  public void handleStateChange() {
    if (preferredPartition < 0) {
      return;
    }
    LongSummaryStatistics previous = incarnations;
    incarnations =
        cluster.getState().nodes().values().stream()
            .mapToLong(NodeInfo::incarnation)
            .filter(incarnation -> incarnation > 0)
            .summaryStatistics();
    if (previous.getCount() == 0) {
      return;
    }
    if (incarnations.getCount() > previous.getCount()) {
      pollBackoff.resetDelay();
      nextPollTick = drawPollTick();
    } else if (incarnations.getMax() > previous.getMax()) {
      rules.recordNodeReturn(cluster.getTick());
    }
  }

  private boolean isVoterRestarting() {
    return cluster.getState().getMembership(preferredPartition).members().stream()
        .anyMatch(member -> member.state() == Member.State.RESTARTED);
  }

  private boolean hasWriters() {
    return cluster.getCounters().get(Counters.Name.ACTIVE_WRITERS) > 0;
  }

  private boolean isUsable(int partition) {
    return !cluster.getAppendRoute(partition).intersectsEveryQuorum(findFailedZones(partition));
  }

  /** A starting process is short of CPU time, so its first handshakes are often overdue. */
  private boolean mayBeUsable(int partition) {
    int failedZones =
        findFailedZones(
            partition, route -> route.getResponsiveZones() | route.getConnectingZones());
    return !cluster.getAppendRoute(partition).intersectsEveryQuorum(failedZones);
  }

  /** Returns the mask of the zones whose voter is silent, missing, down, full or draining. */
  private int findFailedZones(int partition) {
    return findFailedZones(partition, Route::getResponsiveZones);
  }

  private int findFailedZones(int partition, ToIntFunction<Route> selectResponsiveZones) {
    Route appendRoute = cluster.getAppendRoute(partition);
    int responsiveZones =
        selectResponsiveZones.applyAsInt(appendRoute)
            & selectResponsiveZones.applyAsInt(cluster.getControlRoute(partition));
    int allZones = (1 << appendRoute.getZoneCount()) - 1;
    return (allZones & ~responsiveZones) | findZones(partition, nodeId -> !isWorking(nodeId));
  }

  private int findZones(int partition, Predicate<String> nodeFilter) {
    List<Member> members = cluster.getAppendRoute(partition).getMembership().members();
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      zoneMask |= nodeFilter.test(members.get(zoneIndex).nodeId()) ? 1 << zoneIndex : 0;
    }
    return zoneMask;
  }

  private boolean isSlow(String nodeId) {
    NodeInfo node = cluster.getState().nodes().get(nodeId);
    return node != null && node.condition() == NodeInfo.Condition.SLOW;
  }

  private boolean isWorking(String nodeId) {
    NodeInfo node = cluster.getState().nodes().get(nodeId);
    return node != null
        && (node.condition() == NodeInfo.Condition.HEALTHY
            || node.condition() == NodeInfo.Condition.SLOW)
        && node.mode() == NodeInfo.Mode.ACTIVE;
  }

  /** Returns the zones that have failed for longer than a stall, or whose node is declared slow. */
  private int findSustainedZones() {
    int delayedZones = findZones(preferredPartition, nodeId -> delays.getDelayNanos(nodeId) > 0);
    return (delayedZones & findFailedZones(preferredPartition))
        | findZones(preferredPartition, nodeId -> !isWorking(nodeId) || isSlow(nodeId));
  }

  private boolean hasDelayGrown() {
    return IntStream.range(0, cluster.getState().zones().size())
        .anyMatch(
            zoneIndex ->
                findCostlyDelayNanos(zoneIndex) > SLOWNESS_FACTOR * polledDelayNanos[zoneIndex]);
  }

  /** Returns the delay of the zone's node if it justifies a move, and otherwise 0. */
  private long findCostlyDelayNanos(int zoneIndex) {
    String nodeId = getPreferredNodeId(zoneIndex);
    long delayNanos = Math.max(delays.getDelayNanos(nodeId), getQueueDelayNanos(nodeId));
    if (delayNanos == 0) {
      return 0;
    }
    Route route = cluster.getAppendRoute(preferredPartition);
    int otherStarvedZones =
        findZones(preferredPartition, id -> !id.equals(nodeId) && getQueueDelayNanos(id) > 0);
    boolean hasSpareVoter =
        route.getZoneCount()
                - Integer.bitCount(findFailedZones(preferredPartition) | otherStarvedZones)
            > route.getQuorumSize();
    long delayedTickCount = delays.getDelayedTickCount(nodeId);
    return rules.justifiesMove(
            delayNanos,
            delayedTickCount,
            getQueueDelayNanos(nodeId) > 0,
            hasSpareVoter,
            cluster.getTick())
        ? delayNanos
        : 0;
  }

  private long getQueueDelayNanos(String nodeId) {
    return delays.selectSignificantNanos(
        QueueDelays.getCurrentNanos(loadByDeclaredNodeId.get(nodeId)));
  }

  private String getPreferredNodeId(int zoneIndex) {
    return cluster.getState().getMembership(preferredPartition).members().get(zoneIndex).nodeId();
  }

  /**
   * Removes from {@code nodeIds} those of one zone that would delay commits. The round trip stands
   * in for a node without samples, so a distant zone moves nothing. A mild delay is better than a
   * full node, so a writer of a nearly full one considers all nodes.
   *
   * @return true if the zone has a much faster node than the one in use
   */
  private boolean removeDelayedNodes(Set<String> nodeIds, int zoneIndex, LoadPoll poll) {
    String currentId = getPreferredNodeId(zoneIndex);
    polledDelayNanos[zoneIndex] = findCostlyDelayNanos(zoneIndex);
    if (SpaceLimits.isNearlyFull(poll.getLoads().get(currentId))
        && polledDelayNanos[zoneIndex] < MoveRules.SEVERE_DELAY_NANOS) {
      return false;
    }
    long maxNanos = polledDelayNanos[zoneIndex] / SLOWNESS_FACTOR;
    Predicate<String> isInZone = nodeId -> cluster.getState().getZoneIndex(nodeId) == zoneIndex;
    Predicate<String> isFaster =
        nodeId ->
            delays.getPeakDelayNanos(nodeId, currentId) < maxNanos
                && QueueDelays.getPeakNanos(poll.getLoads().get(nodeId)) < maxNanos
                && poll.getRoundTripNanos(nodeId) < maxNanos;
    // Writers have left a starved node, so by its load it would be the best destination.
    QueueDelays.findStarvedNodes(nodeIds.stream().filter(isInZone).toList(), poll.getLoads())
        .stream()
        .filter(nodeId -> !nodeId.equals(currentId))
        .forEach(nodeIds::remove);
    boolean hasFasterNode = nodeIds.stream().anyMatch(isInZone.and(isFaster));
    Predicate<String> wasLeft =
        nodeId ->
            isWorking(currentId) && !nodeId.equals(currentId) && delays.getDelayNanos(nodeId) > 0;
    nodeIds.removeIf(isInZone.and(hasFasterNode ? isFaster.negate() : wasLeft));
    return hasFasterNode;
  }

  private void handlePoll(LoadPoll poll) {
    Map<String, NodeLoad> polledLoads = new HashMap<>(poll.getLoads());
    polledLoads.keySet().retainAll(cluster.getState().nodes().keySet());
    loadByDeclaredNodeId.putAll(polledLoads);
    loadByDeclaredNodeId.keySet().retainAll(declaredNodeIds);
    Map<String, NodeLoad> usableLoads = new HashMap<>(polledLoads);
    usableLoads.values().removeIf(NodeLoad::isFull);
    usableLoads.keySet().removeIf(nodeId -> !isWorking(nodeId) || isSlow(nodeId));
    int slowZones = findZones(preferredPartition, this::isSlow);
    for (int zoneIndex = 0; zoneIndex < cluster.getState().zones().size(); zoneIndex++) {
      slowZones |= removeDelayedNodes(usableLoads.keySet(), zoneIndex, poll) ? 1 << zoneIndex : 0;
    }
    nextDegradedPollTick = cluster.getTick() + TICKS_PER_SECOND;
    nextPollTick = drawPollTick();
    isPolling = false;
    moveIfWorthwhile(
        new PartitionRanking(cluster.getState(), usableLoads, getOwnKibPerSecond()),
        new LoadLimits(
            cluster.getState(), polledLoads, preferredPartition, getOwnKibPerSecond(), isStalled()),
        slowZones);
  }

  /** Returns true if the last poll found a severe delay of a voter that has not failed. */
  private boolean isStalled() {
    int failedZones = findFailedZones(preferredPartition);
    return IntStream.range(0, cluster.getState().zones().size())
        .filter(zoneIndex -> (failedZones & (1 << zoneIndex)) == 0)
        .anyMatch(zoneIndex -> polledDelayNanos[zoneIndex] >= MoveRules.SEVERE_DELAY_NANOS);
  }

  /**
   * {@code limits} apply if {@code slowZones} is not 0, unless the move replaces a failed voter.
   */
  private void moveIfWorthwhile(PartitionRanking ranking, LoadLimits limits, int slowZones) {
    long tick = cluster.getTick();
    int firstPartition =
        cluster.getLoop().getRandom().nextInt(cluster.getState().partitions().size());
    Score current = ranking.computeScore(preferredPartition);
    Score best = ranking.findBest(preferredPartition, firstPartition, partition -> true);
    int sustainedZones = findSustainedZones() | slowZones;
    int failedCount = Integer.bitCount(sustainedZones & findFailedZones(preferredPartition));
    boolean isLimited = slowZones != 0 && best.degradedCount() >= failedCount;
    Score destination =
        isLimited
            ? ranking.findBest(preferredPartition, firstPartition, limits::permitsMove)
            : best;
    int zoneCount = cluster.getState().zones().size();
    int degradedCount = Integer.bitCount(sustainedZones);
    rules.recordOutage(current, best, degradedCount, tick);
    if (!rules.improvesHealth(current, destination, degradedCount, zoneCount, tick)) {
      if (slowZones != 0) {
        scheduleRetry();
      } else if (rules.permitsBalancing(ranking.lacksSpace(current), tick)
          && ranking.improvesBalance(current, best)) {
        connectAndMove(best.partition(), this::moveTo);
      }
    } else if (isLimited) {
      // All writers of a slow node poll at about the same time, but a node handles their
      // declarations one at a time.
      int partition = destination.partition();
      reserveAndMove(
          limits.listNewNodes(partition),
          loads -> limits.permitsMove(partition, loads),
          () -> {
            rules.recordDelayMove(cluster.getTick());
            leaveDegradedNode(partition);
          });
    } else {
      connectAndMove(destination.partition(), this::leaveDegradedNode);
    }
  }

  /** A forwarded poll does not show that this client reaches a node, as its appends must. */
  private void connectAndMove(int partition, IntConsumer move) {
    List<String> nodeIds =
        cluster.getState().getMembership(partition).members().stream()
            .filter(Member::isVoter)
            .map(Member::nodeId)
            .filter(this::isWorking)
            .filter(nodeId -> cluster.getChannel(nodeId, TrafficClass.CONTROL).isUnused())
            .toList();
    if (nodeIds.isEmpty()) {
      move.accept(partition);
    } else {
      reserveAndMove(
          nodeIds, loads -> loads.keySet().containsAll(nodeIds), () -> move.accept(partition));
    }
  }

  /** Declares the load to {@code nodeIds} first, and moves only if their responses permit that. */
  private void reserveAndMove(
      List<String> nodeIds, Predicate<Map<String, NodeLoad>> permitsMove, Runnable move) {
    isPolling = true;
    reservedNodeIds = nodeIds;
    declaredNodeIds.addAll(reservedNodeIds);
    LoadPoll.start(
        cluster,
        reservedNodeIds,
        this::createDeclaration,
        poll -> {
          isPolling = false;
          reservedNodeIds = List.of();
          if (permitsMove.test(poll.getLoads())) {
            move.run();
          } else {
            scheduleRetry();
            declareLoad();
          }
        });
  }

  /** A delay of the destination then starts a poll, even if it is less than the one left behind. */
  private void leaveDegradedNode(int partition) {
    Arrays.fill(polledDelayNanos, 0);
    moveTo(partition);
  }

  private void moveTo(int partition) {
    LOG.debug("Moving segments to another partition: from={} to={}", preferredPartition, partition);
    // The last delay of a node that is used again would cause another move before its next sample.
    List<String> previousNodeIds = listTargets(preferredPartition);
    listTargets(partition).stream()
        .filter(nodeId -> !previousNodeIds.contains(nodeId))
        .forEach(delays::resetDelay);
    preferredPartition = partition;
    lastMoveTick = cluster.getTick();
    nextPollPercent = SpaceLimits.LOW_SPACE_PERCENT;
    declareLoad();
  }

  private void scheduleRetry() {
    int jitterTicks = cluster.getLoop().getRandom().nextInt(TICKS_PER_SECOND);
    nextPollTick = Math.min(nextPollTick, nextDegradedPollTick + jitterTicks);
  }

  private long drawPollTick() {
    long delayNanos = pollBackoff.computeNextDelayNanos(cluster.getLoop().getRandom());
    return cluster.getTick() + 1 + delayNanos / NodeChannel.TICK.toNanos();
  }

  private void measureLoad() {
    long payloadBytes = cluster.getCounters().get(Counters.Name.COMMITTED_PAYLOAD_BYTES);
    long kibPerSecond = (payloadBytes - previousPayloadBytes) >> 10;
    previousPayloadBytes = payloadBytes;
    measuredKibPerSecond = (measuredKibPerSecond + kibPerSecond) / 2;
  }

  private int getOwnKibPerSecond() {
    return hasWriters()
        ? (int) Math.min(Integer.MAX_VALUE, BASE_KIB_PER_SECOND + measuredKibPerSecond)
        : 0;
  }

  /** Declares the load to the nodes in use and the reserved ones; withdraws it elsewhere. */
  private void declareLoad() {
    Set<String> nodeIds = new LinkedHashSet<>(declaredNodeIds);
    declaredNodeIds.clear();
    cluster.getHomeNodes().setAppendNodes(listTargets(preferredPartition));
    declaredPartition = selectDeclaredPartition();
    declaredNodeIds.addAll(listLoadedNodes());
    declaredNodeIds.addAll(reservedNodeIds);
    nodeIds.addAll(declaredNodeIds);
    loadByDeclaredNodeId.keySet().retainAll(declaredNodeIds);
    for (String nodeId : nodeIds) {
      cluster
          .getChannel(nodeId, TrafficClass.CONTROL)
          .request(
              createDeclaration(nodeId),
              DECLARATION_TIMEOUT,
              response -> handleDeclarationResponse(nodeId, response));
    }
  }

  /** Stores the answer of a node in use, and brings the next poll forward if it is filling up. */
  private void handleDeclarationResponse(String nodeId, Message response) {
    if (!declaredNodeIds.contains(nodeId) || !(response instanceof NodeLoad load)) {
      loadByDeclaredNodeId.remove(nodeId);
      return;
    }
    loadByDeclaredNodeId.put(nodeId, load);
    if (load.livePercent() >= nextPollPercent) {
      nextPollPercent = load.livePercent() + POLL_STEP_PERCENT;
      nextPollTick = cluster.getTick();
    }
  }

  private DeclareLoad createDeclaration(String nodeId) {
    return new DeclareLoad(
        declaredNodeIds.contains(nodeId) ? getOwnKibPerSecond() : 0, declaredPartition);
  }

  private int selectDeclaredPartition() {
    return stalledPartition < 0 ? preferredPartition : stalledPartition;
  }

  /**
   * Returns the preferred partition's targets, and the working nodes that are to join the stalled
   * one.
   */
  private List<String> listLoadedNodes() {
    Stream<String> joiningNodeIds =
        cluster.getState().getMembership(selectDeclaredPartition()).members().stream()
            .filter(member -> !member.isVoter())
            .map(Member::targetNodeId)
            .filter(this::isWorking);
    return Stream.concat(listTargets(preferredPartition).stream(), joiningNodeIds).toList();
  }

  /** A node that has yet to join learns from the declaration which partition to join first. */
  private List<String> listTargets(int partition) {
    return cluster.getState().getMembership(partition).members().stream()
        .map(Member::targetNodeId)
        .toList();
  }
}

package io.puffinwal.client.internal.placement;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Counters;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.client.internal.placement.DestinationFilter.Obstacle;
import io.puffinwal.client.internal.placement.MoveSearch.Destination;
import io.puffinwal.client.internal.placement.VoterStatus.State;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.DeclareLoad;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeLoad;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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
 * times, or as soon as a voter has failed or has exhausted the {@link DelayBudget}. A {@link
 * MoveSearch} then decides whether it prefers another partition (journal/measured-placement.md).
 */
public final class AffinityPlacement implements Placement, Watcher {
  private static final Logger LOG = LoggerFactory.getLogger(AffinityPlacement.class);

  /** Declared besides the measured rate, so that writers spread out before their load starts. */
  private static final int BASE_KIB_PER_SECOND = 1024;

  static final int TICKS_PER_SECOND = (int) (1000 / NodeChannel.TICK.toMillis());

  /** One move often follows another, and idle logs need only the last. */
  private static final int SETTLING_TICKS = 5 * TICKS_PER_SECOND;

  private static final Duration DECLARATION_TIMEOUT = Duration.ofSeconds(1);

  private static final int STAY_LOG_INTERVAL_TICKS = 5 * TICKS_PER_SECOND;

  private final ClusterView cluster;
  private final DelayEstimator delays;
  private final MoveRules rules = new MoveRules();
  private final DelayBudget pathBudget = new DelayBudget();

  /** Separate, so that moves on noisy hosts do not postpone the one off a saturated path. */
  private final DelayBudget pauseBudget = new DelayBudget();

  private final PathMemory memory = new PathMemory();
  private final SpacePollTrigger spaceTrigger = new SpacePollTrigger();

  /**
   * Overlapping polls unbalance the nodes, so their times are random, and a move does not make them
   * more frequent (journal/writer-affinity.md).
   */
  private final Backoff pollBackoff = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(16));

  /** Spaces the searches that find no replacement for a delayed voter. */
  private final Backoff retryBackoff = new Backoff(Duration.ofMillis(250), Duration.ofSeconds(2));

  /** The last answers of the nodes in {@link #declaredNodeIds}. */
  private final Map<String, NodeLoad> loadByDeclaredNodeId = new HashMap<>();

  private final Set<String> declaredNodeIds = new LinkedHashSet<>();
  private List<String> reservedNodeIds = List.of();

  /** The nodes to which the last declaration has reported a delay. */
  private List<String> delayedNodeIds = List.of();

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

  /** The zones that the last search knew to be degraded. A further one starts the next. */
  private int searchedZones;

  private long nextRetryTick;
  private long nextStayLogTick;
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
      nextPollTick = drawTick(pollBackoff);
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
        || !declaredNodeIds.containsAll(listLoadedNodes())
        || !delayedNodeIds.containsAll(listDelayedNodes())
        || (spaceTrigger.isSampleDue(tick) && hasWriters())) {
      declareLoad();
    }
    rules.recordRestart(isVoterRestarting(), tick);
    int sustainedZones = findSustainedZones();
    searchedZones &= sustainedZones;
    boolean needsRecovery =
        recordDelays() || isOverloaded() || (sustainedZones != 0 && !isUsable(preferredPartition));
    boolean isRecoveryDue = needsRecovery && tick >= nextRetryTick;
    boolean isDue =
        tick >= nextPollTick
            || sustainedZones != searchedZones
            || (sustainedZones != 0 && tick >= nextDegradedPollTick);
    if ((isRecoveryDue || isDue) && !isPolling && hasWriters()) {
      isPolling = true;
      // Processes that start together tick together, and would all choose the same idle nodes.
      long maxJitterNanos = NodeChannel.TICK.toNanos() / (isRecoveryDue ? 4 : 1);
      cluster
          .getLoop()
          .schedule(cluster.getLoop().getRandom().nextLong(maxJitterNanos), this::startPoll);
    }
  }

  private void startPoll() {
    Set<String> nodeIds = LoadPoll.sampleNodes(cluster, preferredPartition);
    // Waiting for a silent node would make all its writers act on the same stale loads.
    int responsiveZones = cluster.getAppendRoute(preferredPartition).getResponsiveZones();
    LoadPoll.start(
        cluster,
        nodeIds,
        nodeId ->
            !hasCondition(nodeId, NodeInfo.Condition.DOWN)
                && (findZones(preferredPartition, nodeId::equals) & ~responsiveZones) == 0,
        this::createDeclaration,
        this::handlePoll);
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
    if (!declaredNodeIds.containsAll(listLoadedNodes())) {
      declareLoad();
    }
    if (incarnations.getCount() > previous.getCount()) {
      pollBackoff.resetDelay();
      nextPollTick = drawTick(pollBackoff);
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
    return hasCondition(nodeId, NodeInfo.Condition.SLOW);
  }

  private boolean hasCondition(String nodeId, NodeInfo.Condition condition) {
    NodeInfo node = cluster.getState().nodes().get(nodeId);
    return node != null && node.condition() == condition;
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
    List<VoterStatus> voters = listVoters();
    int delayedZones = 0;
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      delayedZones |= voters.get(zoneIndex).path().delayNanos() > 0 ? 1 << zoneIndex : 0;
    }
    return (delayedZones & findFailedZones(preferredPartition))
        | findZones(preferredPartition, nodeId -> !isWorking(nodeId) || isSlow(nodeId));
  }

  private List<VoterStatus> listVoters() {
    List<Member> members = cluster.getState().getMembership(preferredPartition).members();
    int failedZones = findFailedZones(preferredPartition);
    return IntStream.range(0, members.size())
        .mapToObj(zone -> createStatus(members.get(zone).nodeId(), zone, failedZones))
        .toList();
  }

  private VoterStatus createStatus(String nodeId, int zoneIndex, int failedZones) {
    PathDelay path = delays.getDelay(nodeId, zoneIndex);
    NodeLoad load = loadByDeclaredNodeId.get(nodeId);
    long queueDelayNanos =
        delays.selectSignificantNanos(
            load == null ? 0 : TimeUnit.MICROSECONDS.toNanos(load.queueDelayMicros()));
    State state = State.HEALTHY;
    if ((failedZones & (1 << zoneIndex)) != 0) {
      state = State.FAILED;
    } else if (pathBudget.isExhausted(zoneIndex) || pauseBudget.isExhausted(zoneIndex)) {
      state = State.DELAYED;
    } else if (isSlow(nodeId)) {
      state = State.SLOW;
    }
    return new VoterStatus(nodeId, state, path, queueDelayNanos);
  }

  /** Charges this tick's delays to the budget. Returns true if a voter has exhausted it. */
  private boolean recordDelays() {
    List<VoterStatus> voters = listVoters();
    int quorumSize = cluster.getAppendRoute(preferredPartition).getQuorumSize();
    boolean hasDelay = false;
    boolean hasPauses = false;
    for (int zoneIndex = 0; zoneIndex < voters.size(); zoneIndex++) {
      VoterStatus voter = voters.get(zoneIndex);
      long otherVoterCount =
          voters.stream()
              .filter(other -> !other.nodeId().equals(voter.nodeId()))
              .filter(other -> other.state() != State.FAILED && other.queueDelayNanos() == 0)
              .count();
      boolean isUrgent = otherVoterCount < quorumSize && !rules.isRestartRecent(cluster.getTick());
      boolean isWorking = voter.state() != State.FAILED;
      // A voter that only pauses costs nothing while the others are a quorum.
      long queueDelayNanos = isWorking && isUrgent ? voter.queueDelayNanos() : 0;
      pauseBudget.recordDelay(zoneIndex, queueDelayNanos, isUrgent);
      hasPauses |= queueDelayNanos > 0;
      long delayNanos = isWorking ? voter.path().delayNanos() : 0;
      // A saturated voter alternates between late and silent, so its silence must not reduce the
      // sum.
      boolean isStalling = !isWorking && isUrgent;
      if (isStalling || (delayNanos > 0 && !delays.hasFreshSample(voter.nodeId()))) {
        continue;
      }
      pathBudget.recordDelay(zoneIndex, delayNanos, isUrgent);
      hasDelay |= delayNanos > 0;
      if (isUrgent && delayNanos > 0 && !pathBudget.isExhausted(zoneIndex) && isStayLogDue()) {
        LOG.info(
            "Staying on a delayed voter after recent moves: partition={} voters={}"
                + " recentMoveCount={} usedBudgetPercent={}",
            preferredPartition,
            voters,
            pathBudget.getRecentMoveCount(),
            pathBudget.getUsedPercent(zoneIndex));
      }
    }
    memory.recordTick(hasDelay, cluster.getTick());
    pathBudget.recordTick(hasDelay);
    pauseBudget.recordTick(hasPauses);
    if (!hasDelay && !hasPauses && isUsable(preferredPartition)) {
      retryBackoff.resetDelay();
    }
    return pathBudget.isExhausted() || pauseBudget.isExhausted();
  }

  /** Returns true if appends fall behind on all voters, which a more even load may end. */
  private boolean isOverloaded() {
    return listVoters().stream()
        .allMatch(
            voter ->
                voter.path().delayNanos() >= PathDelay.BACKLOG_NANOS
                    && delays.hasFreshSample(voter.nodeId()));
  }

  private boolean isStayLogDue() {
    boolean isDue = cluster.getTick() >= nextStayLogTick;
    nextStayLogTick = isDue ? cluster.getTick() + STAY_LOG_INTERVAL_TICKS : nextStayLogTick;
    return isDue;
  }

  /**
   * A delay that all voters share may be this writer's own, so it counts as far as pings show it.
   */
  private void handlePoll(LoadPoll poll) {
    loadByDeclaredNodeId.putAll(poll.getLoads());
    loadByDeclaredNodeId.keySet().retainAll(declaredNodeIds);
    poll.getLoads().keySet().retainAll(cluster.getState().nodes().keySet());
    for (String nodeId : poll.getLoads().keySet()) {
      delays.recordZoneRoundTrip(
          cluster.getState().getZoneIndex(nodeId), poll.getRoundTripNanos(nodeId));
    }
    List<String> unconfirmedNodeIds =
        listVoters().stream()
            .filter(voter -> voter.state() == State.DELAYED && voter.path().isShared())
            .map(VoterStatus::nodeId)
            .toList();
    PathProbe.probeNodes(cluster, unconfirmedNodeIds, probeNanos -> startSearch(poll, probeNanos));
  }

  private void startSearch(LoadPoll poll, Map<String, Long> probeNanosByNodeId) {
    List<VoterStatus> voters =
        listVoters().stream()
            .map(
                voter ->
                    voter.limitLatency(
                        probeNanosByNodeId.getOrDefault(voter.nodeId(), Long.MAX_VALUE)))
            .toList();
    searchedZones = findSustainedZones();
    MoveSearch.Origin origin =
        new MoveSearch.Origin(
            preferredPartition,
            voters,
            searchedZones,
            isUsable(preferredPartition),
            isOverloaded(),
            pathBudget.getRecentMoveCount(),
            getOwnKibPerSecond());
    nextPollTick = drawTick(pollBackoff);
    new MoveSearch(cluster, rules, memory, origin, poll, new SearchOwner(voters)).startAttempt();
  }

  private final class SearchOwner implements MoveSearch.Owner {
    private final List<VoterStatus> voters;

    SearchOwner(List<VoterStatus> voters) {
      this.voters = voters;
    }

    @Override
    public void reserveNodes(List<String> nodeIds, Consumer<Map<String, NodeLoad>> onResponses) {
      releaseReservation();
      reservedNodeIds = nodeIds;
      declaredNodeIds.addAll(nodeIds);
      LoadPoll.start(
          cluster,
          nodeIds,
          nodeId -> true,
          AffinityPlacement.this::createDeclaration,
          poll -> onResponses.accept(poll.getLoads()));
    }

    @Override
    public void handleDestination(Destination destination) {
      if (destination.isForDelay() && listVoters().stream().noneMatch(VoterStatus::isSlow)) {
        // The delay has ended during the search.
        releaseReservation();
      } else {
        reservedNodeIds = List.of();
        moveTo(destination, voters);
        retryBackoff.resetDelay();
      }
      finishSearch();
    }

    @Override
    public void handleNoDestination(SortedMap<String, Obstacle> obstacles) {
      releaseReservation();
      boolean isNeeded =
          voters.stream().anyMatch(VoterStatus::isSlow)
              || (searchedZones != 0 && !isUsable(preferredPartition));
      if (isNeeded && isStayLogDue()) {
        LOG.info(
            "Staying for lack of a destination: partition={} voters={} obstacles={}",
            preferredPartition,
            voters,
            obstacles);
      }
      if (isNeeded || isOverloaded()) {
        nextRetryTick = drawTick(retryBackoff);
      }
      finishSearch();
    }

    private void releaseReservation() {
      if (!reservedNodeIds.isEmpty()) {
        reservedNodeIds = List.of();
        declareLoad();
      }
    }

    private void finishSearch() {
      nextDegradedPollTick = cluster.getTick() + TICKS_PER_SECOND;
      isPolling = false;
    }
  }

  private void moveTo(Destination destination, List<VoterStatus> voters) {
    List<String> nodeIds = listTargets(destination.partition());
    LOG.info(
        "Moving logs: purpose={} fromPartition={} voters={} toPartition={} nodes={}",
        destination.purpose(),
        preferredPartition,
        voters,
        destination.partition(),
        nodeIds);
    if (destination.isForDelay()) {
      (pathBudget.isExhausted() ? pathBudget : pauseBudget).recordDelayMove();
      delays.resetSharedDelay();
    }
    pathBudget.resetSums();
    pauseBudget.resetSums();
    voters.stream()
        .filter(voter -> voter.path().delayNanos() > 0 && isWorking(voter.nodeId()))
        .filter(voter -> !nodeIds.contains(voter.nodeId()))
        .forEach(
            voter ->
                memory.recordLatency(
                    voter.nodeId(), voter.path().latencyNanos(), cluster.getTick()));
    // The last delay of a node that is used again would cause another move before its next sample.
    List<String> previousNodeIds = listTargets(preferredPartition);
    nodeIds.stream().filter(id -> !previousNodeIds.contains(id)).forEach(delays::resetDelay);
    preferredPartition = destination.partition();
    lastMoveTick = cluster.getTick();
    spaceTrigger.recordMove();
    declareLoad(
        voters.stream()
            .filter(voter -> voter.state() == State.DELAYED && !nodeIds.contains(voter.nodeId()))
            .map(VoterStatus::nodeId)
            .toList());
  }

  private long drawTick(Backoff backoff) {
    long delayNanos = backoff.computeNextDelayNanos(cluster.getLoop().getRandom());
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

  private void declareLoad() {
    declareLoad(List.of());
  }

  /**
   * Declares the load to the nodes in use and the reserved ones; withdraws it elsewhere.
   *
   * @param leftNodeIds the nodes that the writer has just left for a delay
   */
  private void declareLoad(List<String> leftNodeIds) {
    Set<String> nodeIds = new LinkedHashSet<>(declaredNodeIds);
    declaredNodeIds.clear();
    cluster.getHomeNodes().setAppendNodes(listTargets(preferredPartition));
    declaredPartition = selectDeclaredPartition();
    delayedNodeIds = listDelayedNodes();
    declaredNodeIds.addAll(listLoadedNodes());
    declaredNodeIds.addAll(reservedNodeIds);
    nodeIds.addAll(declaredNodeIds);
    loadByDeclaredNodeId.keySet().retainAll(declaredNodeIds);
    for (String nodeId : nodeIds) {
      cluster
          .getChannel(nodeId, TrafficClass.CONTROL)
          .request(
              createDeclaration(nodeId, leftNodeIds.contains(nodeId)),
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
    int maxLivePercent =
        loadByDeclaredNodeId.values().stream().mapToInt(NodeLoad::livePercent).max().orElseThrow();
    if (spaceTrigger.recordOccupancy(maxLivePercent)) {
      nextPollTick = cluster.getTick();
    }
  }

  private DeclareLoad createDeclaration(String nodeId) {
    return createDeclaration(nodeId, /* isLeftForDelay= */ false);
  }

  private DeclareLoad createDeclaration(String nodeId, boolean isLeftForDelay) {
    return new DeclareLoad(
        declaredNodeIds.contains(nodeId) ? getOwnKibPerSecond() : 0,
        declaredPartition,
        List.of(),
        (isLeftForDelay && reportsDelays()) || delayedNodeIds.contains(nodeId));
  }

  private boolean reportsDelays() {
    return cluster.getState().featureLevel() >= Release.RELEASE_041_FEATURE_LEVEL;
  }

  private List<String> listDelayedNodes() {
    if (!reportsDelays()) {
      return List.of();
    }
    return listVoters().stream()
        .filter(voter -> voter.state() != State.FAILED && delays.hasFreshSample(voter.nodeId()))
        .filter(voter -> voter.path().delayNanos() > 0)
        .filter(voter -> voter.path().isStanding() && !voter.path().isShared())
        .map(VoterStatus::nodeId)
        .toList();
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

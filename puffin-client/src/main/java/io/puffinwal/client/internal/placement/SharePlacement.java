package io.puffinwal.client.internal.placement;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Route;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.client.internal.placement.SharePlanner.Move;
import io.puffinwal.client.internal.placement.SharePlanner.NodeEstimate;
import io.puffinwal.protocol.Limits;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.NodeLoad;
import io.puffinwal.runtime.Backoff;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps all of an event loop's logs in one partition while that serves them well. If a voter is
 * delayed or lacks space, the busiest {@link ShareTable shares} of the logs move first, and more
 * follow only while that persists and the destination is measured as better. They are merged again
 * afterwards. See journal/placement-shares.md. Not thread-safe.
 */
public final class SharePlacement implements Placement, Watcher {
  private static final Logger LOG = LoggerFactory.getLogger(SharePlacement.class);

  static final int TICKS_PER_SECOND = (int) (1000 / NodeChannel.TICK.toMillis());

  /** The time in which moved shares measure their destination, before further ones follow. */
  private static final int STEP_TICKS = 6;

  /** The time after a move or a node's restart in which loads and delays are not yet steady. */
  private static final int SETTLING_TICKS = 5 * TICKS_PER_SECOND;

  private static final int LOG_INTERVAL_TICKS = 2 * TICKS_PER_SECOND;
  private static final int POLL_STEP_PERCENT = 3;

  /** For this long, a node that was left is no destination for a delay of the same length. */
  private static final Duration EXCLUSION_HALF_LIFE = Duration.ofSeconds(1);

  private static final Duration RANKING_HALF_LIFE = Duration.ofSeconds(20);

  // Levels of the ShareBudget.
  private static final int TWO_DELAYED_VOTERS_LEVEL = 3;
  private static final int SPARE_VOTER_LEVEL = 4;
  private static final int RESTART_LEVEL = 4;

  private record DelayedVoter(
      int partition,
      int zoneIndex,
      String nodeId,
      long delayNanos,
      boolean isReported,
      boolean hasSpareVoter,
      boolean isDue) {}

  private final ClusterView cluster;
  private final ShareTable shares = new ShareTable();
  private final List<ShareBudget> budgetByZone =
      Stream.generate(ShareBudget::new).limit(Limits.MAX_ZONE_COUNT).toList();
  private final AckDelays delays;
  private final VoterFailures failures;
  private final ShareDeclarations declarations;

  /** Overlapping polls unbalance the nodes, so their times are random. */
  private final Backoff pollBackoff = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(16));

  /** In descending order of delay. */
  private List<DelayedVoter> delayedVoters = List.of();

  /** Shared by all opens while their partition is unusable, to bound the connections. */
  private int fallbackPartition = -1;

  private LongSummaryStatistics incarnations = new LongSummaryStatistics();
  private long balancingStartTick;
  private @Nullable Move lastMove;
  private long lastMoveTick;
  private long nextPollTick;
  private long nextUrgentPollTick;
  private long nextDelayPollTick;
  private long nextLogTick;
  private int polledLivePercent;
  private boolean isPolling;

  public SharePlacement(ClusterView cluster) {
    this.cluster = cluster;
    delays = new AckDelays(cluster);
    failures = new VoterFailures(cluster);
    declarations = new ShareDeclarations(cluster, shares, failures);
    cluster.addWatcher(this);
  }

  @Override
  public int choosePartition(QuorumLogId metadataLogId) {
    if (shares.listPartitions().isEmpty()) {
      shares.initialize(metadataLogId.partition());
      handleStateChange();
      nextPollTick = drawPollTick();
    }
    int partition = shares.getPartition(metadataLogId.name());
    if (mayBeUsable(partition)) {
      return partition;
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
    List<Integer> partitions = shares.listPartitions();
    Move move = lastMove;
    if (move != null
        && move.shares().partition() == partition
        && cluster.getTick() - lastMoveTick < STEP_TICKS) {
      // All logs are offered a move, and those whose share has left accept it.
      return chooseUsablePartition(partition, move.destination());
    }
    return partitions.contains(partition)
        ? partition
        : chooseUsablePartition(partition, partitions.get(0));
  }

  @Override
  public int chooseDestination(LogName name, int partition) {
    return chooseUsablePartition(partition, shares.getPartition(name));
  }

  private int chooseUsablePartition(int partition, int destination) {
    boolean isWorthMoving =
        partition != destination
            && failures.isUsable(destination, /* acceptsHandshakes= */ false)
            && Integer.bitCount(findFailedZones(destination))
                <= Integer.bitCount(findFailedZones(partition));
    return isWorthMoving ? destination : partition;
  }

  @Override
  public boolean movesIdleLogs() {
    return shares.listPartitions().size() == 1
        && cluster.getTick() - lastMoveTick >= SETTLING_TICKS
        && cluster.getHomeNodes().hasLargeZone()
        && findFailedZones(shares.listPartitions().get(0)) == 0;
  }

  @Override
  public void recordStall(int partition) {
    declarations.recordStall(partition);
  }

  @Override
  public void recordCommit(LogName name, int byteCount) {
    shares.recordBytes(name, byteCount);
  }

  @Override
  public void recordAckLatency(String nodeId, long latencyNanos, boolean isPending) {
    delays.recordAckLatency(nodeId, latencyNanos, isPending);
  }

  /** A node that has started for the first time is idle, so polls become frequent again. */
  @Override
  public void handleStateChange() {
    if (shares.listPartitions().isEmpty()) {
      return;
    }
    declarations.handleStateChange();
    LongSummaryStatistics previous = incarnations;
    incarnations =
        cluster.getState().nodes().values().stream()
            .mapToLong(NodeInfo::incarnation)
            .filter(incarnation -> incarnation > 0)
            .summaryStatistics();
    if (previous.getCount() > 0 && incarnations.getCount() > previous.getCount()) {
      pollBackoff.resetDelay();
      nextPollTick = drawPollTick();
    } else if (previous.getCount() > 0 && incarnations.getMax() > previous.getMax()) {
      balancingStartTick = cluster.getTick() + SETTLING_TICKS;
    }
  }

  @Override
  public void handleTick() {
    List<Integer> partitions = shares.listPartitions();
    if (partitions.isEmpty()) {
      return;
    }
    long tick = cluster.getTick();
    declarations.handleTick(delayedVoters.stream().anyMatch(DelayedVoter::isDue));
    failures.handleTick(partitions);
    measureDelays();
    boolean isDue =
        tick >= nextPollTick
            || (tick >= nextDelayPollTick && delayedVoters.stream().anyMatch(DelayedVoter::isDue))
            || (tick >= nextUrgentPollTick
                && (partitions.stream().anyMatch(each -> failures.findSustainedZones(each) != 0)
                    || computeLivePercent()
                        >= Math.max(
                            SharePlanner.SPLIT_PERCENT + 1,
                            polledLivePercent + POLL_STEP_PERCENT)));
    if (isDue && !isPolling && declarations.getOwnKibPerSecond() > 0) {
      isPolling = true;
      // Processes that start together tick together, and would all choose the same idle nodes.
      long jitterNanos = cluster.getLoop().getRandom().nextLong(NodeChannel.TICK.toNanos());
      List<DelayedVoter> dueVoters = delayedVoters.stream().filter(DelayedVoter::isDue).toList();
      cluster.getLoop().schedule(jitterNanos, () -> startPoll(dueVoters));
    }
  }

  private void measureDelays() {
    Set<String> nodeIds = new LinkedHashSet<>();
    shares.listPartitions().forEach(each -> nodeIds.addAll(listWorkingVoters(each)));
    delays.finishTick(nodeIds);
    budgetByZone.forEach(budget -> budget.retainNodes(nodeIds));
    nodeIds.stream()
        .filter(delays::isActive)
        .forEach(nodeId -> getBudget(nodeId).addDelay(nodeId, computeDelayNanos(nodeId)));
    List<DelayedVoter> voters = new ArrayList<>();
    shares.listPartitions().forEach(partition -> addDelayedVoters(partition, voters));
    voters.sort(Comparator.comparingLong(voter -> -voter.delayNanos));
    delayedVoters = voters;
  }

  private void addDelayedVoters(int partition, List<DelayedVoter> voters) {
    Route route = cluster.getAppendRoute(partition);
    List<String> nodeIds = listWorkingVoters(partition);
    List<String> delayedIds = nodeIds.stream().filter(id -> computeDelayNanos(id) > 0).toList();
    boolean delaysCommits = nodeIds.size() - delayedIds.size() < route.getQuorumSize();
    int minLevel =
        !delaysCommits
            ? SPARE_VOTER_LEVEL
            : failures.hasRecentRestart()
                ? RESTART_LEVEL
                : nodeIds.size() > route.getQuorumSize() ? TWO_DELAYED_VOTERS_LEVEL : 0;
    for (String nodeId : delayedIds) {
      long delayNanos = computeDelayNanos(nodeId);
      boolean isReported = computeReportedDelayNanos(nodeId) > 0;
      boolean isCostly =
          delaysCommits || delayNanos >= SharePlanner.SEVERE_DELAY_NANOS || isReported;
      voters.add(
          new DelayedVoter(
              partition,
              cluster.getState().getZoneIndex(nodeId),
              nodeId,
              delayNanos,
              isReported,
              nodeIds.size() > route.getQuorumSize(),
              isCostly
                  && (isReported || !delays.isFalling(nodeId))
                  && getBudget(nodeId).isExceeded(nodeId, minLevel, cluster.getTick())));
    }
  }

  private ShareBudget getBudget(String nodeId) {
    return budgetByZone.get(cluster.getState().getZoneIndex(nodeId));
  }

  private long computeDelayNanos(String nodeId) {
    return Math.max(delays.getDelayNanos(nodeId), computeReportedDelayNanos(nodeId));
  }

  /** Returns the delay that the node or the controller reports, which covers rarer pauses. */
  private long computeReportedDelayNanos(String nodeId) {
    NodeInfo node = cluster.getState().nodes().get(nodeId);
    if (node != null && node.condition() == NodeInfo.Condition.SLOW) {
      return SharePlanner.SEVERE_DELAY_NANOS;
    }
    NodeLoad load = declarations.findLoad(nodeId);
    return load == null
        ? 0
        : delays.selectSignificantNanos(TimeUnit.MICROSECONDS.toNanos(load.queueDelayMicros()));
  }

  private void startPoll(List<DelayedVoter> dueVoters) {
    Set<String> nodeIds = LoadPoll.sampleNodes(cluster, shares.listPartitions().get(0));
    for (int partition : shares.listPartitions()) {
      List<Member> members = cluster.getState().getMembership(partition).members();
      int responsiveZones = cluster.getAppendRoute(partition).getResponsiveZones();
      for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
        Member member = members.get(zoneIndex);
        nodeIds.add(member.nodeId());
        // Waiting for a silent node would make all its writers act on the same stale loads.
        if (member.isVoter() && (responsiveZones >> zoneIndex & 1) == 0) {
          nodeIds.remove(member.nodeId());
        }
      }
    }
    // A saturated path delays the poll too, so the response to the last declaration stands in.
    dueVoters.forEach(voter -> nodeIds.remove(voter.nodeId));
    LoadPoll.start(
        cluster,
        nodeIds,
        nodeId -> true,
        declarations::getDeclaration,
        poll -> handlePoll(poll, dueVoters));
  }

  private void handlePoll(LoadPoll poll, List<DelayedVoter> dueVoters) {
    ClusterState state = cluster.getState();
    Map<String, NodeLoad> loads = new TreeMap<>(poll.getLoads());
    loads.keySet().retainAll(state.nodes().keySet());
    Map<Integer, Long> roundTripByZone = new HashMap<>();
    for (String nodeId : loads.keySet()) {
      roundTripByZone.merge(state.getZoneIndex(nodeId), poll.getRoundTripNanos(nodeId), Math::min);
    }
    roundTripByZone.forEach(delays::setRoundTrip);
    dueVoters.forEach(voter -> loads.computeIfAbsent(voter.nodeId, declarations::findLoad));
    Map<String, NodeEstimate> estimates = new TreeMap<>();
    loads.forEach(
        (nodeId, load) -> {
          if (failures.isWorking(nodeId) && !load.isFull()) {
            estimates.put(nodeId, estimateNode(nodeId, load, computeUsualPeakNanos(nodeId, loads)));
          }
        });
    long tick = cluster.getTick();
    isPolling = false;
    polledLivePercent = computeLivePercent();
    nextPollTick = drawPollTick();
    nextUrgentPollTick = tick + TICKS_PER_SECOND;
    SharePlanner planner =
        new SharePlanner(
            state,
            shares,
            estimates,
            declarations.getOwnKibPerSecond(),
            cluster.getLoop().getRandom().nextInt(state.partitions().size()));
    if (!repairFailure(planner, loads) && !relieveDelay(planner, loads, estimates, dueVoters)) {
      balanceNodes(planner, loads);
    }
  }

  /** Returns the delay that the event loops of the node's zone reach by chance. */
  private long computeUsualPeakNanos(String nodeId, Map<String, NodeLoad> loads) {
    ClusterState state = cluster.getState();
    long[] peakMicros =
        loads.entrySet().stream()
            .filter(entry -> state.getZoneIndex(entry.getKey()) == state.getZoneIndex(nodeId))
            .mapToLong(entry -> entry.getValue().peakQueueDelayMicros())
            .sorted()
            .toArray();
    return Math.max(
        AckDelays.MIN_DELAY_NANOS,
        2 * TimeUnit.MICROSECONDS.toNanos(peakMicros[(peakMicros.length - 1) / 3]));
  }

  private NodeEstimate estimateNode(String nodeId, NodeLoad load, long usualPeakNanos) {
    long peakNanos = toSignificantNanos(load.peakQueueDelayMicros());
    long delayNanos =
        Math.max(computeDelayNanos(nodeId), toSignificantNanos(load.queueDelayMicros()));
    long ownKibPerSecond = declarations.getDeclaration(nodeId).kibPerSecond();
    return new NodeEstimate(
        (double) (load.otherKibPerSecond() + ownKibPerSecond),
        (double) ownKibPerSecond,
        load.livePercent(),
        Math.max(delayNanos, delays.getDepartureNanos(nodeId, EXCLUSION_HALF_LIFE)),
        peakNanos,
        Math.max(
            Math.max(delayNanos, peakNanos) - usualPeakNanos,
            delays.getDepartureNanos(nodeId, RANKING_HALF_LIFE)));
  }

  private static long toSignificantNanos(long delayMicros) {
    long delayNanos = TimeUnit.MICROSECONDS.toNanos(delayMicros);
    return delayNanos < AckDelays.MIN_DELAY_NANOS ? 0 : delayNanos;
  }

  private boolean repairFailure(SharePlanner planner, Map<String, NodeLoad> loads) {
    for (int partition : shares.listPartitions()) {
      int failedZones = failures.findSustainedZones(partition);
      if (failedZones == 0) {
        continue;
      }
      boolean hasQuorum = !cluster.getAppendRoute(partition).intersectsEveryQuorum(failedZones);
      int repairableZones = hasQuorum ? failedZones & ~failures.findReturningZones() : failedZones;
      for (int zoneIndex = 0; failedZones >> zoneIndex != 0; zoneIndex++) {
        if ((failedZones >> zoneIndex & 1) != 0
            && planner.planRepair(partition, failedZones, 1 << zoneIndex) == null) {
          failures.expectReturn(zoneIndex);
        }
      }
      Move move = planner.planRepair(partition, failedZones, repairableZones);
      if (move != null) {
        reserveAndMove(move, loads, () -> {});
        return true;
      }
    }
    return false;
  }

  private boolean relieveDelay(
      SharePlanner planner,
      Map<String, NodeLoad> loads,
      Map<String, NodeEstimate> estimates,
      List<DelayedVoter> dueVoters) {
    for (DelayedVoter voter : dueVoters) {
      nextDelayPollTick = cluster.getTick() + TICKS_PER_SECOND / 2;
      Move move =
          planner.planRelief(
              voter.partition,
              findFailedZones(voter.partition) & ~(1 << voter.zoneIndex),
              voter.zoneIndex,
              voter.delayNanos,
              voter.isReported,
              budgetByZone
                  .get(voter.zoneIndex)
                  .computeMaxExcessKibPerSecond(
                      voter.nodeId,
                      voter.isReported && !voter.hasSpareVoter,
                      voter.hasSpareVoter ? 0 : declarations.getOwnKibPerSecond(),
                      planner.getUnitKibPerSecond(),
                      cluster.getTick()));
      if (move != null) {
        reserveAndMove(
            move,
            loads,
            () -> {
              // The effect of a step shows only after several round trips to the delayed node.
              long waitTicks =
                  Math.min(
                      2L * TICKS_PER_SECOND, 4 * voter.delayNanos / NodeChannel.TICK.toNanos());
              nextDelayPollTick = cluster.getTick() + STEP_TICKS + waitTicks;
              budgetByZone.get(voter.zoneIndex).recordMove(voter.nodeId, cluster.getTick());
              delays.recordDeparture(voter.nodeId, voter.delayNanos);
            });
        return true;
      }
    }
    if (!delayedVoters.isEmpty()) {
      logStay(delayedVoters.get(0), estimates);
    }
    return false;
  }

  private void balanceNodes(SharePlanner planner, Map<String, NodeLoad> loads) {
    long tick = cluster.getTick();
    if (tick < balancingStartTick) {
      return;
    }
    boolean hasReturningZone = failures.findReturningZones() != 0;
    shares.listPartitions().stream()
        .map(
            partition ->
                planner.planBalance(
                    partition,
                    failures.findSustainedZones(partition),
                    !hasReturningZone && findFailedZones(partition) == 0))
        .filter(Objects::nonNull)
        .filter(
            move ->
                move.reason() != SharePlanner.Reason.MERGE
                    || (tick - lastMoveTick >= SETTLING_TICKS && delayedVoters.isEmpty()))
        .max(Comparator.comparingDouble(Move::score))
        .ifPresent(move -> reserveAndMove(move, loads, () -> {}));
  }

  /**
   * Declares the load to the new voters first. That shows that this client reaches them, unlike a
   * forwarded poll, and whether other writers have chosen them since {@code loads} were polled.
   */
  private void reserveAndMove(Move move, Map<String, NodeLoad> loads, Runnable onMoved) {
    List<String> oldNodeIds = declarations.listNodes(move.shares().partition());
    List<String> newNodeIds =
        declarations.listNodes(move.destination()).stream()
            .filter(nodeId -> loads.containsKey(nodeId) && !oldNodeIds.contains(nodeId))
            .toList();
    isPolling = true;
    declarations.reserveMove(move);
    LoadPoll.start(
        cluster,
        newNodeIds,
        nodeId -> true,
        declarations::getDeclaration,
        poll -> {
          isPolling = false;
          long tick = cluster.getTick();
          if (newNodeIds.stream()
              .allMatch(id -> isUncontended(loads.get(id), poll.getLoads().get(id)))) {
            onMoved.run();
            moveShares(move);

          } else {
            nextPollTick =
                tick
                    + 1
                    + cluster
                        .getLoop()
                        .getRandom()
                        .nextInt(
                            move.reason() == SharePlanner.Reason.DELAY
                                    || move.reason() == SharePlanner.Reason.FAILURE
                                ? STEP_TICKS
                                : TICKS_PER_SECOND);
          }
          declarations.reserveMove(null);
        });
  }

  private boolean isUncontended(@Nullable NodeLoad polled, @Nullable NodeLoad current) {
    return polled != null
        && current != null
        && current.otherKibPerSecond() - polled.otherKibPerSecond()
            < 0.75 * declarations.getOwnKibPerSecond();
  }

  private void moveShares(Move move) {
    shares.moveShares(move.shares(), move.destination());
    lastMove = move;
    lastMoveTick = cluster.getTick();
    LOG.info(
        "Moving logs: reason={} loadPercent={} from={} to={} partitionCount={} delays={}",
        move.reason(),
        Math.round(100 * move.shares().fraction()),
        declarations.listNodes(move.shares().partition()),
        declarations.listNodes(move.destination()),
        shares.listPartitions().size(),
        delayedVoters.stream()
            .map(voter -> voter.nodeId + "=" + voter.delayNanos / 1_000_000 + "ms")
            .distinct()
            .toList());
    if (shares.listPartitions().size() > 1) {
      // The next poll may merge the shares.
      nextPollTick = Math.min(nextPollTick, lastMoveTick + SETTLING_TICKS);
    }
  }

  private void logStay(DelayedVoter voter, Map<String, NodeEstimate> estimates) {
    if (cluster.getTick() < nextLogTick
        || (!voter.isDue && findFailedZones(voter.partition) == 0)) {
      return;
    }
    nextLogTick = cluster.getTick() + LOG_INTERVAL_TICKS;
    LOG.info(
        "Logs stay on a delayed voter: reason={} node={} delayMillis={} budgetLevel={} "
            + "partitionCount={} candidates={}",
        voter.isDue ? "NO_DESTINATION" : "RATE_LIMIT",
        voter.nodeId,
        voter.delayNanos / 1_000_000,
        budgetByZone.get(voter.zoneIndex).getLevel(cluster.getTick()),
        shares.listPartitions().size(),
        estimates.entrySet().stream()
            .filter(entry -> cluster.getState().getZoneIndex(entry.getKey()) == voter.zoneIndex)
            .map(
                entry ->
                    "%s=%dms/%dms/%.0fKiB/%d%%"
                        .formatted(
                            entry.getKey(),
                            entry.getValue().minDelayNanos() / 1_000_000,
                            entry.getValue().peakNanos() / 1_000_000,
                            entry.getValue().kibPerSecond(),
                            entry.getValue().livePercent()))
            .toList());
  }

  private int computeLivePercent() {
    return shares.listPartitions().stream()
        .flatMap(partition -> declarations.listNodes(partition).stream())
        .map(declarations::findLoad)
        .mapToInt(load -> load == null ? 0 : load.livePercent())
        .max()
        .orElse(0);
  }

  /** Includes a voter that has just fallen silent, as one on a saturated path does repeatedly. */
  private List<String> listWorkingVoters(int partition) {
    List<Member> members = cluster.getState().getMembership(partition).members();
    int failedZones = failures.findSustainedZones(partition);
    List<String> nodeIds = new ArrayList<>();
    for (int zoneIndex = 0; zoneIndex < members.size(); zoneIndex++) {
      Member member = members.get(zoneIndex);
      if ((failedZones >> zoneIndex & 1) == 0
          && member.isVoter()
          && failures.isWorking(member.nodeId())) {
        nodeIds.add(member.nodeId());
      }
    }
    return nodeIds;
  }

  private int findFailedZones(int partition) {
    return failures.findFailedZones(partition, /* acceptsHandshakes= */ false);
  }

  private boolean mayBeUsable(int partition) {
    return failures.isUsable(partition, /* acceptsHandshakes= */ true);
  }

  private long drawPollTick() {
    long delayNanos = pollBackoff.computeNextDelayNanos(cluster.getLoop().getRandom());
    return cluster.getTick() + 1 + delayNanos / NodeChannel.TICK.toNanos();
  }
}

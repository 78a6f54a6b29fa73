package io.puffinwal.client.placement;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.client.cluster.ClusterView;
import io.puffinwal.client.cluster.Counters;
import io.puffinwal.client.cluster.Route;
import io.puffinwal.client.cluster.Watcher;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.DeclareLoad;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeLoad;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.rpc.NodeChannel;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link PlacementPolicy#AFFINITY}: keeps all segments in one preferred partition, and so on one
 * node per zone. Not thread-safe.
 *
 * <p>The first preferred partition is that of the first log's directory, so no open waits for a
 * survey. The client declares its load to that partition's nodes, and surveys other nodes at random
 * times. It prefers another partition if that has more healthy voters or evens out the load. During
 * a zone outage no partition has more healthy voters, so nothing moves.
 */
public final class AffinityPlacement implements Placement, Watcher {
  private static final Logger LOG = LoggerFactory.getLogger(AffinityPlacement.class);

  /** Declared besides the measured rate, so that writers spread out before their load starts. */
  private static final int BASE_KIB_PER_SECOND = 1024;

  private static final int TICKS_PER_SECOND = (int) (1000 / NodeChannel.TICK.toMillis());
  private static final int MIN_SURVEY_INTERVAL_TICKS = TICKS_PER_SECOND;
  private static final int MAX_SURVEY_INTERVAL_TICKS = 16 * TICKS_PER_SECOND;

  /** A shorter impairment is a stall, or a replacement of a voter that ends by itself. */
  private static final int IMPAIRED_TICKS = TICKS_PER_SECOND / 2;

  /** Bounds the pause between moves for health, which doubles so that a slow zone causes few. */
  private static final int MAX_MOVE_PAUSE_TICKS = 30 * TICKS_PER_SECOND;

  /** The more logs a move has to roll, the longer the controller gets to replace the voter. */
  private static final int WRITERS_PER_EXTRA_TICK = 200;

  private static final int MAX_EXTRA_IMPAIRED_TICKS = 5 * TICKS_PER_SECOND / 2;

  /**
   * After a zone outage, the time that the preferred partition has to regain its voter. The nodes
   * of a zone return seconds apart, and the lag monitor then still counts the one in use as slow.
   */
  private static final int ZONE_RETURN_TICKS = 10 * TICKS_PER_SECOND + LagMonitor.PROBATION_TICKS;

  private static final Duration DECLARATION_TIMEOUT = Duration.ofSeconds(1);
  private static final int SURVEY_STEP_PERCENT = 3;

  private final ClusterView cluster;
  private final LagMonitor lagMonitor;
  private final Runnable onMove;
  private List<String> declaredNodeIds = List.of();
  private int preferredPartition = -1;
  private long previousPayloadBytes;
  private long measuredKibPerSecond;
  private int impairedTicks;
  private int surveyIntervalTicks = MIN_SURVEY_INTERVAL_TICKS;
  private long nextSurveyTick;
  private long nextImpairedSurveyTick;
  private int nextSurveyPercent = PartitionRanking.LOW_SPACE_PERCENT;
  private int movePauseTicks;
  private long lastHealthMoveTick = Long.MIN_VALUE;
  private long zoneReturnEndTick;
  private int outageZoneCount;
  private boolean isSurveying;

  /** Creates a placement that calls {@code onMove} after it has changed its preferred partition. */
  public AffinityPlacement(ClusterView cluster, LagMonitor lagMonitor, Runnable onMove) {
    this.cluster = cluster;
    this.lagMonitor = lagMonitor;
    this.onMove = onMove;
    cluster.addWatcher(this);
  }

  @Override
  public int choosePartition(QuorumLogId directoryId) {
    if (preferredPartition < 0) {
      preferredPartition = directoryId.partition();
      declareLoad();
      scheduleSurvey();
    }
    Route route = cluster.getAppendRoute(preferredPartition);
    boolean isUsable = !route.intersectsEveryQuorum(findImpairedZones(preferredPartition));
    return isUsable ? preferredPartition : chooseDestination(directoryId.partition());
  }

  @Override
  public int chooseDestination(int partition) {
    if (partition == preferredPartition) {
      return partition;
    }
    int impairedZones = findImpairedZones(preferredPartition);
    boolean isBetter =
        Integer.bitCount(impairedZones) <= Integer.bitCount(findImpairedZones(partition))
            && !cluster.getAppendRoute(preferredPartition).intersectsEveryQuorum(impairedZones);
    return isBetter ? preferredPartition : partition;
  }

  @Override
  public void handleTick() {
    if (preferredPartition < 0) {
      return;
    }
    long tick = cluster.getTick();
    if (tick % TICKS_PER_SECOND == 0) {
      measureLoad();
      declareLoad();
    }
    impairedTicks = findImpairedZones(preferredPartition) == 0 ? 0 : impairedTicks + 1;
    boolean isDue = tick >= nextSurveyTick || (isImpaired() && tick >= nextImpairedSurveyTick);
    if (isDue && !isSurveying && hasWriters()) {
      isSurveying = true;
      // Processes that start together tick together, and would all choose the same idle nodes.
      cluster
          .getLoop()
          .schedule(
              cluster.getLoop().getRandom().nextLong(NodeChannel.TICK.toNanos()),
              this::startSurvey);
    }
  }

  private void startSurvey() {
    LoadSurvey.start(cluster, preferredPartition, this::createDeclaration, this::handleSurvey);
  }

  private boolean hasWriters() {
    return cluster.getCounters().get(Counters.Name.ACTIVE_WRITERS) > 0;
  }

  /** The lag monitor has already waited before it calls a node slow. */
  private boolean isImpaired() {
    long writerCount = cluster.getCounters().get(Counters.Name.ACTIVE_WRITERS);
    long ticks =
        impairedTicks - Math.min(MAX_EXTRA_IMPAIRED_TICKS, writerCount / WRITERS_PER_EXTRA_TICK);
    return ticks >= IMPAIRED_TICKS
        || (ticks >= 0 && listVoters(preferredPartition).stream().anyMatch(lagMonitor::isSlow));
  }

  private int findImpairedZones(int partition) {
    Route appendRoute = cluster.getAppendRoute(partition);
    int responsiveZones =
        appendRoute.getResponsiveZones() & cluster.getControlRoute(partition).getResponsiveZones();
    int zoneMask = 0;
    for (int zoneIndex = 0; zoneIndex < appendRoute.getZoneCount(); zoneIndex++) {
      String nodeId = appendRoute.getMembership().members().get(zoneIndex).nodeId();
      zoneMask |=
          (responsiveZones & (1 << zoneIndex)) != 0 && isHealthy(nodeId) ? 0 : 1 << zoneIndex;
    }
    return zoneMask;
  }

  private boolean isHealthy(String nodeId) {
    NodeInfo node = cluster.getState().nodes().get(nodeId);
    return node != null
        && node.condition() == NodeInfo.Condition.HEALTHY
        && node.mode() == NodeInfo.Mode.ACTIVE
        && !lagMonitor.isSlow(nodeId);
  }

  private void handleSurvey(Map<String, NodeLoad> loadByNodeId) {
    isSurveying = false;
    loadByNodeId.entrySet().removeIf(node -> node.getValue().isFull() || !isHealthy(node.getKey()));
    ClusterState state = cluster.getState();
    int firstPartition = cluster.getLoop().getRandom().nextInt(state.partitions().size());
    PartitionRanking ranking = new PartitionRanking(state, loadByNodeId, getOwnKibPerSecond());
    PartitionRanking.Score current = ranking.computeScore(preferredPartition);
    PartitionRanking.Score best = ranking.findBest(firstPartition);
    long tick = cluster.getTick();
    if (best.impairedCount() > 0 && best.impairedCount() == current.impairedCount()) {
      outageZoneCount = best.impairedCount();
      zoneReturnEndTick = tick + ZONE_RETURN_TICKS;
    }
    boolean isZoneReturning =
        tick < zoneReturnEndTick
            && current.impairedCount() <= Math.min(outageZoneCount, state.zones().size() / 2);
    boolean isHealthier =
        isImpaired()
            && !isZoneReturning
            && best.impairedCount() < current.impairedCount()
            && tick >= lastHealthMoveTick + movePauseTicks;
    if (isHealthier) {
      boolean isRepeated = tick < lastHealthMoveTick + 2L * MAX_MOVE_PAUSE_TICKS;
      movePauseTicks =
          isRepeated ? Math.min(MAX_MOVE_PAUSE_TICKS, 2 * movePauseTicks + TICKS_PER_SECOND) : 0;
      lastHealthMoveTick = tick;
    }
    if (isHealthier || ranking.improvesBalance(current, best)) {
      LOG.debug("Moving segments to another partition: from={} to={}", current, best);
      moveTo(best.partition());
    }
    // Overlapping surveys unbalance the nodes, so a move must not make them more frequent
    // (journal/writer-affinity.md).
    surveyIntervalTicks = Math.min(MAX_SURVEY_INTERVAL_TICKS, 2 * surveyIntervalTicks);
    nextImpairedSurveyTick = tick + MIN_SURVEY_INTERVAL_TICKS;
    scheduleSurvey();
  }

  private void moveTo(int partition) {
    preferredPartition = partition;
    impairedTicks = 0;
    nextSurveyPercent = PartitionRanking.LOW_SPACE_PERCENT;
    declareLoad();
    onMove.run();
  }

  /** Random times keep writers from acting on the same survey results. */
  private void scheduleSurvey() {
    nextSurveyTick =
        cluster.getTick() + 1 + cluster.getLoop().getRandom().nextInt(surveyIntervalTicks);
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

  /** Declares the load to the preferred partition's voters, and withdraws it from earlier ones. */
  private void declareLoad() {
    Set<String> nodeIds = new LinkedHashSet<>(declaredNodeIds);
    declaredNodeIds = listVoters(preferredPartition);
    nodeIds.addAll(declaredNodeIds);
    for (String nodeId : nodeIds) {
      cluster
          .getChannel(nodeId, TrafficClass.CONTROL)
          .request(createDeclaration(nodeId), DECLARATION_TIMEOUT, this::checkFreeSpace);
    }
  }

  /** Brings the next survey forward while a node in use is filling up. */
  private void checkFreeSpace(Message response) {
    if (response instanceof NodeLoad load && load.livePercent() >= nextSurveyPercent) {
      nextSurveyPercent = load.livePercent() + SURVEY_STEP_PERCENT;
      nextSurveyTick = cluster.getTick();
    }
  }

  private DeclareLoad createDeclaration(String nodeId) {
    return new DeclareLoad(declaredNodeIds.contains(nodeId) ? getOwnKibPerSecond() : 0);
  }

  private List<String> listVoters(int partition) {
    return cluster.getState().getMembership(partition).members().stream()
        .filter(Member::isVoter)
        .map(Member::nodeId)
        .toList();
  }
}

package io.puffinwal.server.hold;

import static java.util.Objects.requireNonNull;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.GetReleaseLimits;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.ReleaseLimits;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.runtime.rpc.RequestChannel;
import io.puffinwal.server.metadata.Lineage;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.Replica;
import io.puffinwal.server.replica.ReplicaRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * R26: trims this node's segments to the lesser of their committed truncation index and their log's
 * cursors. See journal/consumer-holds.md. Not thread-safe.
 *
 * <p>This node's cluster state may lack a consumer. A round therefore takes the truncations that
 * are known when it starts, and applies one only after a quorum of its partition's voters has
 * answered that it holds the same state. That costs one request per peer, not per log.
 *
 * <p>Only a voter trims. No peer learns the trim index of a former member, so the voters could
 * later hold records for a new consumer that only this node had stored.
 */
public final class RecordReleaser {
  private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_ROUND_INTERVAL = Duration.ofSeconds(1);

  /** With a consumer, an interval may cost a request to each node of a zone. */
  private static final Duration ROUND_INTERVAL_PER_NODE = Duration.ofMillis(10);

  /** One in this many rounds of held segments asks a random zone instead of this node's. */
  private static final int ROTATION_PERIOD = 4;

  /**
   * Bounds the time for which a round occupies the event loop. Further rounds follow at once for
   * new truncations, but held segments take turns at this number per minimum interval.
   */
  private static final int MAX_ROUND_SEGMENT_COUNT = 256;

  /** A consumer of many logs commits about once per second, so more frequent turns find nothing. */
  private static final Duration MIN_TURN_PERIOD = Duration.ofSeconds(1);

  /** This many held segments have a turn in every interval. */
  private static final int MIN_TURN_COUNT = 32;

  private final NodeContext context;
  private final CursorService cursors;
  private final SequencedSet<Replica> truncatedSegments = new LinkedHashSet<>();
  private final SequencedSet<Replica> heldSegments = new LinkedHashSet<>();
  private final HoldCap cap;
  private boolean isRoundScheduled;

  public RecordReleaser(NodeContext context, CursorService cursors, DoubleSupplier maxHeldShare) {
    this.context = context;
    this.cursors = cursors;
    cap = new HoldCap(context, maxHeldShare);
  }

  public void start() {
    context.table().setTruncationListener(this::handleTruncation);
    for (Partition partition : context.table().getPartitions()) {
      partition.getReplicasAfter(null).forEach(this::handleTruncation);
    }
  }

  /** Returns what each consumer holds on this node, as of the last scan. */
  public Map<String, HeldSpace> listHeldSpace() {
    return cap.listTotals();
  }

  private static boolean hasTruncatedRecords(Replica segment) {
    ReplicaState state = segment.getState();
    return !segment.isRemoved() && state.commit().truncationIndex() > state.trimIndex();
  }

  private void handleTruncation(Replica segment) {
    if (hasTruncatedRecords(segment)) {
      heldSegments.remove(segment);
      truncatedSegments.add(segment);
      scheduleRounds();
    }
  }

  private void scheduleRounds() {
    if (!isRoundScheduled && !(truncatedSegments.isEmpty() && heldSegments.isEmpty())) {
      isRoundScheduled = true;
      context.loop().schedule(computeIntervalNanos(), this::startRounds);
    }
  }

  private long computeIntervalNanos() {
    ClusterState state = context.cluster().getState();
    int sourceCount =
        state.consumers().registrations().isEmpty()
            ? 0
            : state.nodes().size() / state.zones().size();
    return Math.clamp(
        sourceCount * ROUND_INTERVAL_PER_NODE.toNanos(),
        MIN_ROUND_INTERVAL.toNanos(),
        MAX_ROUND_INTERVAL.toNanos());
  }

  private void startRounds() {
    ClusterState state = context.cluster().getState();
    int ownZoneIndex = state.getZoneIndex(context.table().getNodeId());
    // A voter may lack a cursor until anti-entropy has copied it.
    RandomGenerator random = context.loop().getRandom();
    int retryZoneIndex =
        random.nextInt(ROTATION_PERIOD) == 0 ? random.nextInt(state.zones().size()) : ownZoneIndex;
    int maxCount =
        (int) (MAX_ROUND_SEGMENT_COUNT * computeIntervalNanos() / MIN_ROUND_INTERVAL.toNanos());
    int batchCount = Math.ceilDiv(truncatedSegments.size(), maxCount);
    for (int index = 0; index < batchCount; index++) {
      context
          .loop()
          .executeInGroup(
              SchedulingGroup.TAIL, () -> startBatch(truncatedSegments, maxCount, ownZoneIndex));
    }
    context
        .loop()
        .executeInGroup(
            SchedulingGroup.TAIL,
            () -> {
              long turnCount =
                  heldSegments.size() * computeIntervalNanos() / MIN_TURN_PERIOD.toNanos();
              startBatch(
                  heldSegments, Math.clamp(turnCount, MIN_TURN_COUNT, maxCount), retryZoneIndex);
              isRoundScheduled = false;
              scheduleRounds();
            });
  }

  /** Splits the first segments of {@code queue} into rounds that each ask few nodes. */
  private void startBatch(SequencedSet<Replica> queue, int maxCount, int zoneIndex) {
    ClusterState state = context.cluster().getState();
    Map<String, List<Replica>> segmentsBySourceId = new LinkedHashMap<>();
    for (int count = Math.min(queue.size(), maxCount); count > 0; count--) {
      Replica segment = queue.removeFirst();
      int partition = state.getMetadataLogId(segment.getId().name()).partition();
      String sourceId = state.getMembership(partition).members().get(zoneIndex).nodeId();
      segmentsBySourceId.computeIfAbsent(sourceId, _ -> new ArrayList<>()).add(segment);
    }
    segmentsBySourceId.values().stream()
        .flatMap(List::stream)
        .gather(Gatherers.windowFixed(MAX_ROUND_SEGMENT_COUNT))
        .forEach(
            segments ->
                context
                    .loop()
                    .executeInGroup(SchedulingGroup.TAIL, () -> startRound(segments, zoneIndex)));
  }

  private void startRound(List<Replica> segments, int zoneIndex) {
    Round round = new Round(zoneIndex);
    for (Replica segment : segments) {
      if (hasTruncatedRecords(segment)) {
        round.addSegment(segment);
      } else {
        cap.removeSegment(segment);
      }
    }
    round.sendRequests();
    scheduleRounds();
  }

  /** One segment in a round. */
  private static final class Release {
    final Replica segment;
    final long truncationIndex;

    /** Null until a voter of the metadata log has answered, if the log has a consumer. */
    ReleaseLimits.@Nullable Limit limit;

    Release(Replica segment) {
      this.segment = segment;
      truncationIndex = segment.getState().commit().truncationIndex();
    }
  }

  private final class Round {
    private final ClusterState state = context.cluster().getState();
    private final Lineage.Write write = context.cluster().getLastWrite();
    private final Map<Integer, List<Release>> releasesByPartition = new LinkedHashMap<>();

    /** For each node that is asked, the segments whose limits it supplies. */
    private final Map<String, List<Release>> releasesByNodeId = new LinkedHashMap<>();

    private final Set<String> agreeingNodeIds = new HashSet<>();

    /** The zone whose voter supplies a log's cursors, if it is responsive. */
    private final int firstZoneIndex;

    private int pendingRequestCount;

    Round(int firstZoneIndex) {
      this.firstZoneIndex = firstZoneIndex;
    }

    void addSegment(Replica segment) {
      QuorumLogId id = segment.getId();
      Release release = new Release(segment);
      boolean hasConsumer =
          state.consumers().registrations().stream()
              .anyMatch(consumer -> consumer.holdsLog(id.name()));
      List<String> sourceIds =
          hasConsumer
              ? listResponsiveVoters(state.getMetadataLogId(id.name()).partition())
              : List.of();
      if (!state.consumers().isMigrated()
          || !segment.getPartition().isVoter()
          || (hasConsumer && sourceIds.isEmpty())
          || !(releasesByPartition.containsKey(id.partition())
              || tryAddPartition(id.partition()))) {
        heldSegments.add(segment);
        return;
      }
      requireNonNull(releasesByPartition.get(id.partition())).add(release);
      if (hasConsumer) {
        addNode(sourceIds.getFirst()).add(release);
      } else {
        release.limit = new ReleaseLimits.Limit(Long.MAX_VALUE);
      }
    }

    private boolean tryAddPartition(int partition) {
      List<String> voterIds = listResponsiveVoters(partition);
      if (voterIds.size() < state.getMembership(partition).getQuorumSize()) {
        return false;
      }
      voterIds.forEach(this::addNode);
      releasesByPartition.put(partition, new ArrayList<>());
      return true;
    }

    private List<Release> addNode(String nodeId) {
      return releasesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>());
    }

    private List<String> listResponsiveVoters(int partition) {
      List<Member> members = new ArrayList<>(state.getMembership(partition).members());
      Collections.rotate(members, -firstZoneIndex);
      return members.stream()
          .filter(Member::isVoter)
          .map(Member::nodeId)
          .filter(nodeId -> isOwnNode(nodeId) || getChannel(nodeId).isResponsive())
          .toList();
    }

    private boolean isOwnNode(String nodeId) {
      return nodeId.equals(context.table().getNodeId());
    }

    private RequestChannel getChannel(String nodeId) {
      return context.peers().getRequestChannel(nodeId, TrafficClass.CONTROL);
    }

    void sendRequests() {
      pendingRequestCount = releasesByNodeId.size();
      releasesByNodeId.forEach(
          (nodeId, releases) -> {
            var request =
                new GetReleaseLimits(
                    write.version(),
                    write.writerId(),
                    releases.stream().map(release -> release.segment.getId()).toList());
            if (isOwnNode(nodeId)) {
              handleResponse(nodeId, releases, cursors.computeLimits(request));
            } else {
              getChannel(nodeId)
                  .request(
                      request,
                      NodePool.PEER_REQUEST_TIMEOUT,
                      response -> handleResponse(nodeId, releases, response));
            }
          });
    }

    private void handleResponse(String nodeId, List<Release> releases, Message response) {
      if (response instanceof ReleaseLimits limits && limits.limits().size() == releases.size()) {
        agreeingNodeIds.add(nodeId);
        for (int index = 0; index < releases.size(); index++) {
          releases.get(index).limit = limits.limits().get(index);
        }
        releasesByPartition.forEach(this::applyReleases);
      }
      if (--pendingRequestCount == 0) {
        releasesByPartition.values().stream()
            .flatMap(List::stream)
            .forEach(release -> heldSegments.add(release.segment));
        scheduleRounds();
      }
    }

    private void applyReleases(int partition, List<Release> releases) {
      Membership membership = state.getMembership(partition);
      int agreeingZoneMask =
          membership.selectZones(
              member -> member.isVoter() && agreeingNodeIds.contains(member.nodeId()));
      if (Integer.bitCount(agreeingZoneMask) >= membership.getQuorumSize()) {
        releases.removeIf(this::tryScheduleTrim);
      }
    }

    /** One socket read can answer many rounds, whose trims would delay appends by milliseconds. */
    private boolean tryScheduleTrim(Release release) {
      ReleaseLimits.Limit limit = release.limit;
      if (limit != null) {
        context.loop().executeInGroup(SchedulingGroup.TAIL, () -> trimSegment(release, limit));
      }
      return limit != null;
    }

    private void trimSegment(Release release, ReleaseLimits.Limit limit) {
      Replica segment = release.segment;
      if (segment.getPartition().isVoter() && hasTruncatedRecords(segment)) {
        long index = Math.min(release.truncationIndex, limit.index());
        context.table().update(segment, own -> ReplicaRules.applyTrim(own, index));
      }
      if (hasTruncatedRecords(segment)) {
        if (limit.index() < release.truncationIndex) {
          cap.addSegment(segment);
        }
        heldSegments.add(segment);
        scheduleRounds();
      } else {
        cap.removeSegment(segment);
      }
    }
  }
}

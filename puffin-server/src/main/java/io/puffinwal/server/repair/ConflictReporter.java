package io.puffinwal.server.repair;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.protocol.message.StatusResponse;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.replica.ArchiveComparison;
import io.puffinwal.server.replica.MetadataEntries;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.ReplicaTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R22: stops a partition whose replicas contradict each other, on this node at once and on the
 * others through the cluster state.
 *
 * <p>The remains of a deleted segment may contradict each other after its tombstones have expired,
 * and no client can read them (R15). A segment therefore counts only if a quorum of its metadata
 * log shows, after the contradiction was seen, that it is still in use.
 */
final class ConflictReporter implements ReplicaTable.ConflictListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConflictReporter.class);

  private final NodeContext context;
  private final Set<QuorumLogId> checkedSegmentIds = new HashSet<>();
  private final ArchiveComparisonQueue comparisons;

  ConflictReporter(NodeContext context) {
    this.context = context;
    comparisons = new ArchiveComparisonQueue(context);
  }

  @Override
  public void handleContradiction(QuorumLogId id, ReplicaState left, ReplicaState right) {
    if (id.isMetadataLog()) {
      stopPartition(id, left, right);
    } else if (checkedSegmentIds.add(id)) {
      new SegmentCheck(id, _ -> stopPartition(id, left, right)).start();
    }
  }

  @Override
  public void checkSealedEnd(QuorumLogId id, ReplicaState left, ReplicaState right) {
    long commitEnd = Math.max(left.commit().end(), right.commit().end());
    Consumer<Segment> compareEnds =
        segment -> {
          if (segment.isClosed() && commitEnd > segment.endSequence() - segment.startSequence()) {
            stopPartition(id, left, right);
          }
        };
    if (checkedSegmentIds.add(id)) {
      new SegmentCheck(id, compareEnds).start();
    }
  }

  @Override
  public void stopPartition(QuorumLogId id, ReplicaState left, ReplicaState right) {
    Partition partition = context.table().getPartition(id.partition());
    if (partition.hasConflict()) {
      return;
    }
    LOGGER.error(
        "Contradicting replicas stop partition {}: id={} left=[{}] right=[{}]",
        id.partition(),
        id,
        left,
        right);
    partition.setUnrecordedConflict(true);
    context
        .cluster()
        .update(
            state -> markConflict(state, id.partition()),
            () -> partition.setUnrecordedConflict(false));
  }

  /** A voter must not delay its response, so unlike a joiner it reads the archives afterwards. */
  @Override
  public void handleSkippedEpochs(QuorumLogId id, ReplicaState earlier, ReplicaState later) {
    ArchiveComparison comparison = ArchiveComparison.createIfNeeded(id, earlier, later);
    if (comparison != null) {
      comparisons.submitComparison(comparison);
    }
  }

  @Override
  public void deferComparison(ArchiveComparison comparison) {
    comparisons.deferComparison(comparison);
  }

  private static ClusterState markConflict(ClusterState state, int partition) {
    List<Membership> partitions = new ArrayList<>(state.partitions());
    partitions.set(partition, partitions.get(partition).markConflict());
    return state.withPartitions(partitions);
  }

  /** One read of a segment's metadata log, which is repeated until a quorum answers. */
  private final class SegmentCheck {
    private final QuorumLogId segmentId;
    private final Consumer<Segment> onInUse;
    private final QuorumLogId metadataLogId;
    private final Membership membership;
    private ReplicaState latestState = ReplicaState.EMPTY;
    private int missingVoteCount;
    private boolean isFinished;

    SegmentCheck(QuorumLogId segmentId, Consumer<Segment> onInUse) {
      this.segmentId = segmentId;
      this.onInUse = onInUse;
      ClusterState state = context.cluster().getState();
      metadataLogId = state.getMetadataLogId(segmentId.name());
      membership = state.getMembership(metadataLogId.partition());
      missingVoteCount = membership.getQuorumSize();
    }

    void start() {
      for (int zoneIndex = 0; zoneIndex < membership.members().size(); zoneIndex++) {
        requestStatus(zoneIndex);
      }
      context.loop().schedule(NodePool.PEER_REQUEST_TIMEOUT.toNanos(), this::retryIfUnfinished);
    }

    private void requestStatus(int zoneIndex) {
      context.requestPeer(
          membership.members().get(zoneIndex).nodeId(),
          TrafficClass.CONTROL,
          new GetStatus(metadataLogId, 0),
          message -> handleResponse(zoneIndex, message));
    }

    private void retryIfUnfinished() {
      if (!isFinished) {
        isFinished = true;
        new SegmentCheck(segmentId, onInUse).start();
      }
    }

    private void handleResponse(int zoneIndex, Message message) {
      if (isFinished
          || !(message instanceof StatusResponse response)
          || response.result() != Result.OK
          || !membership.isVote(zoneIndex, response.memberId(), response.generation())) {
        return;
      }
      if (response.state().position().isAfter(latestState.position())) {
        latestState = response.state();
      }
      if (--missingVoteCount == 0) {
        isFinished = true;
        checkedSegmentIds.remove(segmentId);
        checkEntry();
      }
    }

    /** If the segment's archive is unavailable, the replicas' next comparison repeats the check. */
    private void checkEntry() {
      MetadataEntry entry = MetadataEntries.decodeEntry(latestState);
      if (entry != null) {
        MetadataEntries.createArchiveLoader(context, segmentId.name())
            .loadArchives(
                entry,
                archive -> archive.containsEpoch(segmentId.epoch()),
                loaded -> findUsedSegment(loaded).ifPresent(onInUse));
      }
    }

    private Optional<Segment> findUsedSegment(@Nullable MetadataEntry entry) {
      return entry == null
          ? Optional.empty()
          : entry.segments().stream()
              .filter(segment -> segment.getId(segmentId.name()).equals(segmentId))
              .filter(segment -> !segment.isObsolete(entry.retainedSequence()))
              .findFirst();
    }
  }
}

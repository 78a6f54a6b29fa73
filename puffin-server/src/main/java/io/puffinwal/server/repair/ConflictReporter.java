package io.puffinwal.server.repair;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.server.quorum.QuorumRequest;
import io.puffinwal.server.replica.MetadataEntries;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.ReplicaTable;
import java.time.Duration;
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
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final NodeContext context;
  private final Set<QuorumLogId> checkedSegmentIds = new HashSet<>();

  ConflictReporter(NodeContext context) {
    this.context = context;
  }

  @Override
  public void handleContradiction(QuorumLogId id, ReplicaState left, ReplicaState right) {
    if (id.isMetadataLog()) {
      stopPartition(id, left, right);
    } else if (checkedSegmentIds.add(id)) {
      checkSegment(id, _ -> stopPartition(id, left, right));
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
      checkSegment(id, compareEnds);
    }
  }

  private void stopPartition(QuorumLogId id, ReplicaState left, ReplicaState right) {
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

  private static ClusterState markConflict(ClusterState state, int partition) {
    List<Membership> partitions = new ArrayList<>(state.partitions());
    partitions.set(partition, partitions.get(partition).markConflict());
    return state.withPartitions(partitions);
  }

  /** Reads the metadata log of {@code segmentId}, and repeats that until a quorum answers. */
  private void checkSegment(QuorumLogId segmentId, Consumer<Segment> onInUse) {
    QuorumRequest.readState(
        context,
        context.cluster().getState().getMetadataLogId(segmentId.name()),
        TrafficClass.CONTROL,
        metadataLog -> {
          if (metadataLog == null) {
            context.loop().schedule(RETRY_DELAY.toNanos(), () -> checkSegment(segmentId, onInUse));
          } else {
            checkedSegmentIds.remove(segmentId);
            checkEntry(segmentId, metadataLog, onInUse);
          }
        });
  }

  /** If the segment's archive is unavailable, the replicas' next comparison repeats the check. */
  private void checkEntry(
      QuorumLogId segmentId, ReplicaState metadataLog, Consumer<Segment> onInUse) {
    MetadataEntry entry = MetadataEntries.decodeEntry(metadataLog);
    if (entry != null) {
      MetadataEntries.createArchiveLoader(context, segmentId.name())
          .loadArchives(
              entry,
              archive -> archive.containsEpoch(segmentId.epoch()),
              loaded -> findUsedSegment(segmentId, loaded).ifPresent(onInUse));
    }
  }

  private static Optional<Segment> findUsedSegment(
      QuorumLogId segmentId, @Nullable MetadataEntry entry) {
    return entry == null
        ? Optional.empty()
        : entry.segments().stream()
            .filter(segment -> segment.getId(segmentId.name()).equals(segmentId))
            .filter(segment -> !segment.isObsolete(entry.retainedSequence()))
            .findFirst();
  }
}

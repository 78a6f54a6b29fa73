package io.puffinwal.server.join;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.CommitSet;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.server.replica.ConflictRules;
import io.puffinwal.server.replica.MetadataEntries;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import io.puffinwal.server.replica.ReplicaTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * R22: before a join replaces a metadata entry with that of a later epoch, verifies that the later
 * one includes the committed records of the replaced entry's open segment. It reads the segment's
 * partition like a joiner, because that partition may have no voters either. Not thread-safe.
 *
 * <p>It runs only after an accepted fork. Within one history, the remains of a deleted segment may
 * commit after their tombstones have expired (R15).
 */
final class OpenSegmentCheck {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** The open segment of {@code earlier}, of which {@code later} includes {@code maxCount}. */
  private record Replacement(
      QuorumLogId metadataLogId,
      ReplicaState earlier,
      ReplicaState later,
      QuorumLogId segmentId,
      long maxCount) {}

  private final NodeContext context;
  private final ReplicaTable table;
  private final SourceAvailability availability;
  private final RequestScope scope;
  private final Runnable onConsistent;
  private final NavigableMap<Integer, List<Replacement>> replacementsByPartition = new TreeMap<>();
  private final List<JoinSource> segmentSources = new ArrayList<>();

  /** {@code onConsistent} does not run after a conflict, or after {@code scope} has closed. */
  OpenSegmentCheck(
      NodeContext context,
      SourceAvailability availability,
      RequestScope scope,
      Runnable onConsistent) {
    this.context = context;
    this.availability = availability;
    this.scope = scope;
    this.onConsistent = onConsistent;
    table = context.table();
  }

  /**
   * Checks the metadata logs that this node and {@code sources} hold of {@code partition}.
   *
   * @param archivedCounts the result of the {@link ArchiveCheck}
   */
  void start(Partition partition, List<JoinSource> sources, Map<QuorumLogId, Long> archivedCounts) {
    for (QuorumLogId id : JoinSource.listMetadataLogIds(sources)) {
      addReplacements(id, JoinSource.listStates(table, partition, id, sources), archivedCounts);
    }
    readNextPartition();
  }

  private void addReplacements(
      QuorumLogId id, List<ReplicaState> states, Map<QuorumLogId, Long> archivedCounts) {
    ReplicaState later = states.stream().max(Comparator.comparing(ReplicaState::position)).get();
    for (ReplicaState earlier : states) {
      MetadataEntry entry =
          later.position().isAfter(earlier.position())
              ? MetadataEntries.decodeEntry(earlier)
              : null;
      Segment segment = entry == null ? null : entry.findOpenSegment();
      MetadataEntry laterEntry = segment == null ? null : MetadataEntries.decodeEntry(later);
      if (segment != null && laterEntry != null) {
        QuorumLogId segmentId = segment.getId(id.name());
        long maxCount =
            archivedCounts.getOrDefault(
                segmentId, ConflictRules.computeMaxRecordCount(segment, laterEntry));
        if (maxCount < Long.MAX_VALUE && segment.partition() < table.getPartitions().size()) {
          replacementsByPartition
              .computeIfAbsent(segment.partition(), _ -> new ArrayList<>())
              .add(new Replacement(id, earlier, later, segmentId, maxCount));
        }
      }
    }
  }

  private void readNextPartition() {
    segmentSources.clear();
    if (scope.isClosed()) {
      return;
    }
    if (replacementsByPartition.isEmpty()) {
      onConsistent.run();
      return;
    }
    Partition partition = table.getPartition(replacementsByPartition.firstKey());
    long generation = partition.getMembership().generation();
    for (CommitSet.Entry entry : partition.getMembership().commitSet().entries()) {
      if (!entry.nodeId().equals(table.getNodeId())) {
        segmentSources.add(
            new JoinSource(
                context,
                availability,
                entry,
                partition,
                () -> evaluateSources(partition, generation)));
      }
    }
    if (segmentSources.isEmpty()) {
      evaluateSources(partition, generation);
    } else {
      Set<QuorumLogId> segmentIds =
          replacementsByPartition.firstEntry().getValue().stream()
              .map(Replacement::segmentId)
              .collect(Collectors.toSet());
      List.copyOf(segmentSources).forEach(source -> source.startLookup(segmentIds));
    }
  }

  private void evaluateSources(Partition partition, long generation) {
    if (scope.isClosed() || !selectSources(JoinSource.Status.READING).isEmpty()) {
      return;
    }
    List<JoinSource> complete = selectSources(JoinSource.Status.COMPLETE);
    if (partition.getMembership().generation() != generation
        || !partition
            .getMembership()
            .coversAllQuorums(
                nodeId ->
                    nodeId.equals(table.getNodeId())
                        || JoinSource.includesNode(complete, nodeId))) {
      context.loop().schedule(RETRY_DELAY.toNanos(), this::readNextPartition);
      return;
    }
    for (Replacement replacement : replacementsByPartition.pollFirstEntry().getValue()) {
      if (computeCommitEnd(partition, replacement.segmentId, complete) > replacement.maxCount) {
        table.reportConflict(replacement.metadataLogId, replacement.earlier, replacement.later);
        return;
      }
    }
    readNextPartition();
  }

  /** A tombstone of the other history would override the states, so each one counts by itself. */
  private long computeCommitEnd(Partition partition, QuorumLogId id, List<JoinSource> sources) {
    List<ReplicaState> states = JoinSource.listStates(table, partition, id, sources);
    // R5: commit positions are not durable, but what a quorum has acknowledged is committed.
    long provenEnd =
        states.stream()
            .filter(
                state -> state.isPositionAcknowledged() && state.position().epoch() == id.epoch())
            .map(state -> state.position().end())
            .sorted(Comparator.reverseOrder())
            .skip(partition.getMembership().getQuorumSize() - 1)
            .findFirst()
            .orElse(0L);
    return states.stream()
        .filter(state -> !state.isDeleted())
        .mapToLong(state -> state.commit().end())
        .reduce(provenEnd, Math::max);
  }

  private List<JoinSource> selectSources(JoinSource.Status status) {
    return segmentSources.stream().filter(source -> source.getStatus() == status).toList();
  }
}

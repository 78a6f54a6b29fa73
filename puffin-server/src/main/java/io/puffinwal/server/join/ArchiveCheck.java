package io.puffinwal.server.join;

import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.server.replica.ArchiveComparison;
import io.puffinwal.server.replica.ConflictRules;
import io.puffinwal.server.replica.NodeContext;
import io.puffinwal.server.replica.Partition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * R22: runs every {@link ArchiveComparison} of one range of a join, before the join replaces an
 * entry. Single use. Not thread-safe.
 */
final class ArchiveCheck {
  private static final int MAX_PENDING_COUNT = 16;

  private final NodeContext context;
  private final Partition partition;
  private final List<JoinSource> sources;
  private final RequestScope scope;
  private final Consumer<Map<QuorumLogId, Long>> onConsistent;
  private final Iterator<QuorumLogId> remainingIds;
  private final Map<QuorumLogId, Long> maxCountBySegmentId = new HashMap<>();
  private int pendingCount;
  private boolean isScheduled;

  /**
   * {@code onConsistent} receives the most records that the loaded archives allow for each open
   * segment of an earlier entry. It does not run after a conflict, or after {@code scope} has
   * closed.
   */
  ArchiveCheck(
      NodeContext context,
      Partition partition,
      List<JoinSource> sources,
      RequestScope scope,
      Consumer<Map<QuorumLogId, Long>> onConsistent) {
    this.context = context;
    this.partition = partition;
    this.sources = sources;
    this.scope = scope;
    this.onConsistent = onConsistent;
    remainingIds = JoinSource.listMetadataLogIds(sources).iterator();
  }

  void checkNextLogs() {
    if (scope.isClosed() || partition.hasConflict()) {
      return;
    }
    while (remainingIds.hasNext() && pendingCount < MAX_PENDING_COUNT) {
      checkLog(remainingIds.next());
      if (context.loop().shouldYield()) {
        scheduleChecks();
        return;
      }
    }
    if (pendingCount == 0 && !isScheduled) {
      onConsistent.accept(maxCountBySegmentId);
    }
  }

  private void checkLog(QuorumLogId id) {
    List<ReplicaState> states = JoinSource.listStates(context.table(), partition, id, sources);
    ReplicaState later = states.stream().max(Comparator.comparing(ReplicaState::position)).get();
    for (ReplicaState earlier : states) {
      ArchiveComparison comparison = ArchiveComparison.createIfNeeded(id, earlier, later);
      if (comparison != null) {
        pendingCount++;
        comparison.compareRanges(context, laterEntry -> handleComparison(comparison, laterEntry));
      }
    }
  }

  private void handleComparison(ArchiveComparison comparison, MetadataEntry laterEntry) {
    if (!comparison.isComplete(laterEntry)) {
      // Waiting would let one lost archive block every log of the partition.
      context.table().deferComparison(comparison);
    }
    Segment segment = comparison.earlierEntry().findOpenSegment();
    if (segment != null) {
      maxCountBySegmentId.put(
          segment.getId(comparison.id().name()),
          ConflictRules.computeMaxRecordCount(segment, laterEntry));
    }
    pendingCount--;
    scheduleChecks();
  }

  private void scheduleChecks() {
    if (!isScheduled) {
      isScheduled = true;
      context
          .loop()
          .executeInGroup(
              SchedulingGroup.RECOVERY,
              () -> {
                isScheduled = false;
                checkNextLogs();
              });
    }
  }
}

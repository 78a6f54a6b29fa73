package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.StatusCall;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.Delete;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;

/**
 * R14 and R15: deletes the segments that a committed entry no longer needs. Its requests are valid
 * forever, so they outlive the writer until the operation timeout. Not thread-safe.
 */
final class SegmentCleaner {
  /** Bounds the burst when one truncation makes thousands of segments obsolete. */
  private static final int MAX_RUNNING_DELETIONS = 64;

  private final ClusterView cluster;
  private final LogName name;
  private final Runnable onIncomplete;

  /** True if a quorum holds the tombstone, false while the deletion is running. */
  private Map<Segment, Boolean> isDeletedBySegment = Map.of();

  private int runningDeletionCount;

  SegmentCleaner(ClusterView cluster, LogName name) {
    this(cluster, name, () -> {});
  }

  /** {@code onIncomplete} runs when {@link #deleteSegments} may have left a segment undeleted. */
  SegmentCleaner(ClusterView cluster, LogName name, Runnable onIncomplete) {
    this.onIncomplete = onIncomplete;
    this.cluster = cluster;
    this.name = name;
  }

  /** Returns {@code entry} without the segments whose tombstones a quorum holds. */
  MetadataEntry removeDeleted(MetadataEntry entry) {
    return isDeletedBySegment.isEmpty()
        ? entry
        : entry.removeSegments(segment -> isDeletedBySegment.getOrDefault(segment, false));
  }

  /** Deletes what {@code committedEntry} allows and is not done or in progress. */
  void deleteSegments(MetadataEntry committedEntry) {
    if (!isDeletedBySegment.isEmpty() && runningDeletionCount == 0) {
      isDeletedBySegment.keySet().retainAll(new HashSet<>(committedEntry.segments()));
    }
    for (Segment segment : committedEntry.segments()) {
      if (runningDeletionCount < MAX_RUNNING_DELETIONS
          && segment.isObsolete(committedEntry.retainedSequence())
          && !isDeletedBySegment.containsKey(segment)) {
        isDeletedBySegment = isDeletedBySegment.isEmpty() ? new HashMap<>(2) : isDeletedBySegment;
        isDeletedBySegment.put(segment, false);
        deleteSegment(segment, committedEntry);
      }
    }
  }

  private void deleteSegment(Segment segment, MetadataEntry committedEntry) {
    Scope scope =
        cluster
            .getOperations()
            .startOperation(
                "Delete",
                name,
                failure -> {
                  isDeletedBySegment.remove(segment);
                  onIncomplete.run();
                });
    runningDeletionCount++;
    scope.addEndListener(() -> runningDeletionCount--);
    new StatusCall(
            cluster,
            scope,
            new Delete(segment.getId(name)),
            votes -> {
              boolean wasLimited = runningDeletionCount == MAX_RUNNING_DELETIONS;
              isDeletedBySegment.put(segment, true);
              scope.end();
              if (wasLimited) {
                onIncomplete.run();
                deleteSegments(committedEntry);
              }
            })
        .start();
  }
}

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
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * R14 and R15: deletes the segments that a committed entry no longer needs. Its requests are valid
 * forever, so they outlive the writer until the operation timeout. Not thread-safe.
 */
final class SegmentCleaner {

  private final ClusterView cluster;
  private final LogName name;
  private final Runnable onFailure;

  /** True if a quorum holds the tombstone, false while the deletion is running. */
  private Map<Segment, Boolean> isDeletedBySegment = Map.of();

  private Consumer<Segment> deletionListener = segment -> {};

  SegmentCleaner(ClusterView cluster, LogName name) {
    this(cluster, name, () -> {});
  }

  /** {@code onFailure} runs when the deletion of a segment has failed. */
  SegmentCleaner(ClusterView cluster, LogName name, Runnable onFailure) {
    this.onFailure = onFailure;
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
    if (!isDeletedBySegment.isEmpty()) {
      isDeletedBySegment.keySet().retainAll(new HashSet<>(committedEntry.segments()));
    }
    for (Segment segment : committedEntry.segments()) {
      if (segment.isObsolete(committedEntry.retainedSequence())
          && !isDeletedBySegment.containsKey(segment)) {
        isDeletedBySegment = isDeletedBySegment.isEmpty() ? new HashMap<>(2) : isDeletedBySegment;
        isDeletedBySegment.put(segment, false);
        deleteSegment(segment);
      }
    }
  }

  /**
   * Runs {@code onDone} once the running deletions in partitions with a responsive quorum have
   * succeeded, or at once if they are fewer than {@code minDeletionCount}. It never runs after a
   * failure of one, so the caller needs a timeout.
   */
  void waitForDeletions(int minDeletionCount, Runnable onDone) {
    Set<Segment> remaining =
        isDeletedBySegment.entrySet().stream()
            .filter(deletion -> !deletion.getValue())
            .map(Map.Entry::getKey)
            .filter(segment -> cluster.getCallRoute(segment.partition()).hasResponsiveQuorum())
            .collect(Collectors.toCollection(HashSet::new));
    if (remaining.size() < minDeletionCount) {
      onDone.run();
      return;
    }
    deletionListener =
        segment -> {
          if (remaining.remove(segment) && remaining.isEmpty()) {
            onDone.run();
          }
        };
  }

  private void deleteSegment(Segment segment) {
    Scope scope =
        cluster
            .getOperations()
            .startOperation(
                "Delete",
                name,
                failure -> {
                  isDeletedBySegment.remove(segment);
                  onFailure.run();
                });

    new StatusCall(
            cluster,
            scope,
            new Delete(segment.getId(name)),
            votes -> {
              isDeletedBySegment.replace(segment, true);
              scope.end();
              deletionListener.accept(segment);
            })
        .start();
  }
}

package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.StatusCall;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.message.Trim;
import io.puffinwal.protocol.metadatalog.Archive;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.Backoff;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * R14 and R26: tells a log's closed segments how far they are truncated, and finds the oldest ones
 * that their nodes have wholly released. Only the oldest is asked, and rarely while a consumer
 * holds it. Its space does not wait for that. Not thread-safe.
 */
final class ReleaseTracker {
  private static final Duration MAX_DELAY = Duration.ofSeconds(30);

  private final ClusterView cluster;
  private final Scope scope;
  private final LogName name;
  private final Supplier<MetadataEntry> committedEntry;
  private final LongConsumer onReleased;
  private final Backoff backoff = new Backoff(Duration.ofMillis(400), MAX_DELAY);
  private long truncationPoint;
  private long releasedSequence;
  private long reportedSequence;
  private boolean isChecking;

  /** An earlier committed entry, in which the archive of the released sequence is loaded. */
  private @Nullable MetadataEntry loadedEntry;

  /** {@code onReleased} receives the end of the released segments whenever that has risen. */
  ReleaseTracker(
      ClusterView cluster,
      Scope scope,
      LogName name,
      long truncationPoint,
      Supplier<MetadataEntry> committedEntry,
      LongConsumer onReleased) {
    this.cluster = cluster;
    this.scope = scope;
    this.name = name;
    this.committedEntry = committedEntry;
    this.onReleased = onReleased;
    this.truncationPoint = truncationPoint;
    releasedSequence = committedEntry.get().retainedSequence();
    reportedSequence = releasedSequence;
  }

  /**
   * Handles a committed truncation point. A trim needs no response: voters copy it from each other
   * (R19), and if every copy is lost, a check or the nodes' scan of the entries repeats it.
   */
  void handleTruncation(long newTruncationPoint) {
    long previousPoint = truncationPoint;
    truncationPoint = Math.max(truncationPoint, newTruncationPoint);
    MetadataEntry entry = committedEntry.get();
    Predicate<Archive> isTrimmed =
        archive ->
            archive.hasSegmentsFrom(previousPoint) && archive.startSequence() < truncationPoint;
    if (entry.findArchive(isTrimmed) == null) {
      trimSegments(entry, previousPoint);
    } else {
      cluster
          .createArchiveLoader(name)
          .loadArchives(
              entry,
              isTrimmed,
              loaded -> trimSegments(loaded == null ? entry : loaded, previousPoint));
    }
    if (!isChecking
        && (entry.findArchive(this::isOldestTruncated) != null
            || findOldestTruncated(entry) != null)) {
      isChecking = true;
      backoff.scheduleRetry(cluster.getLoop(), this::checkOldestSegment);
    }
  }

  private void trimSegments(MetadataEntry entry, long previousPoint) {
    List<Segment> segments = entry.segments();
    for (int index = segments.size() - 2;
        index >= 0 && segments.get(index).endSequence() > previousPoint;
        index--) {
      Segment segment = segments.get(index);
      if (segment.startSequence() < truncationPoint) {
        cluster
            .getCallRoute(segment.partition())
            .broadcast(new Trim(segment.getId(name), segment.getCommit(truncationPoint)));
      }
    }
  }

  private boolean isOldestTruncated(Archive archive) {
    return releasedSequence < truncationPoint && archive.containsSequence(releasedSequence);
  }

  private @Nullable Segment findOldestTruncated(MetadataEntry entry) {
    for (Segment segment : entry.segments()) {
      if (!segment.isObsolete(releasedSequence)) {
        return segment.isObsolete(truncationPoint) ? segment : null;
      }
    }
    return null;
  }

  private void checkOldestSegment() {
    MetadataEntry entry = committedEntry.get();
    if (scope.isEnded() || entry.findArchive(this::isOldestTruncated) == null) {
      checkOldestSegment(entry);
    } else if (loadedEntry != null && loadedEntry.findArchive(this::isOldestTruncated) == null) {
      checkOldestSegment(loadedEntry);
    } else {
      cluster
          .createArchiveLoader(name)
          .loadArchives(
              entry,
              this::isOldestTruncated,
              loaded -> {
                loadedEntry = loaded;
                backoff.scheduleRetry(cluster.getLoop(), this::checkOldestSegment);
              });
    }
  }

  private void checkOldestSegment(MetadataEntry entry) {
    Segment segment = findOldestTruncated(entry);
    if (segment == null || scope.isEnded()) {
      isChecking = false;
      loadedEntry = null;
      reportRelease();
      return;
    }
    checkRelease(
        cluster,
        scope,
        new Trim(segment.getId(name), segment.getCommit(truncationPoint)),
        isReleased -> {
          if (isReleased) {
            releasedSequence = segment.endSequence();
            backoff.resetDelay();
            checkOldestSegment();
          } else {
            reportRelease();
            scheduleRetry();
          }
        });
  }

  /** The backoff's first delays would be thousands of calls per second for a stopped consumer. */
  private void scheduleRetry() {
    if (cluster.getState().consumers().listByLog(name).isEmpty()) {
      backoff.scheduleRetry(cluster.getLoop(), this::checkOldestSegment);
    } else {
      cluster.getLoop().schedule(MAX_DELAY.toNanos(), this::checkOldestSegment);
    }
  }

  /** Sends {@code trim} to a closed segment, and reports whether a node has released all of it. */
  static void checkRelease(
      ClusterView cluster, Scope scope, Trim trim, Consumer<Boolean> onResult) {
    new StatusCall(
            cluster,
            scope,
            trim,
            votes ->
                onResult.accept(
                    votes.stream()
                        .anyMatch(
                            vote -> vote.response().state().trimIndex() == trim.commit().end())))
        .start();
  }

  private void reportRelease() {
    if (releasedSequence > reportedSequence) {
      reportedSequence = releasedSequence;
      onReleased.accept(releasedSequence);
    }
  }
}

package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.quorum.StatusCall;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.message.Trim;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import io.puffinwal.runtime.Backoff;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * R14 and R26: tells a log's closed segments how far they are truncated, and finds the oldest ones
 * that their nodes have wholly released. Only the oldest is asked, and ever more rarely while a
 * consumer holds it. Its space does not wait for that. Not thread-safe.
 */
final class ReleaseTracker {
  private final ClusterView cluster;
  private final Scope scope;
  private final LogName name;
  private final Supplier<MetadataEntry> committedEntry;
  private final LongConsumer onReleased;
  private final Backoff backoff = new Backoff(Duration.ofMillis(400), Duration.ofSeconds(30));
  private long truncationPoint;
  private long releasedSequence;
  private long reportedSequence;
  private boolean isChecking;

  /** {@code onReleased} receives the end of the released segments whenever that has risen. */
  ReleaseTracker(
      ClusterView cluster,
      Scope scope,
      LogName name,
      Supplier<MetadataEntry> committedEntry,
      LongConsumer onReleased) {
    this.cluster = cluster;
    this.scope = scope;
    this.name = name;
    this.committedEntry = committedEntry;
    this.onReleased = onReleased;
    truncationPoint = committedEntry.get().truncationPoint();
    releasedSequence = committedEntry.get().retainedSequence();
    reportedSequence = releasedSequence;
  }

  /**
   * Handles a committed truncation point. A trim needs no response: voters copy it from each other
   * (R19), and if every copy is lost, a check or the nodes' scan of the entries repeats it.
   */
  void handleTruncation(long newTruncationPoint) {
    List<Segment> segments = committedEntry.get().segments();
    for (int index = segments.size() - 2;
        index >= 0 && segments.get(index).endSequence() > truncationPoint;
        index--) {
      Segment segment = segments.get(index);
      if (segment.startSequence() < newTruncationPoint) {
        cluster
            .getControlRoute(segment.partition())
            .broadcast(
                new Trim(
                    segment.getId(name),
                    segment.getCommit(Math.max(truncationPoint, newTruncationPoint))));
      }
    }
    truncationPoint = Math.max(truncationPoint, newTruncationPoint);
    if (!isChecking && findOldestTruncated() != null) {
      isChecking = true;
      backoff.scheduleRetry(cluster.getLoop(), this::checkOldestSegment);
    }
  }

  private @Nullable Segment findOldestTruncated() {
    for (Segment segment : committedEntry.get().segments()) {
      if (!segment.isObsolete(releasedSequence)) {
        return segment.isObsolete(truncationPoint) ? segment : null;
      }
    }
    return null;
  }

  private void checkOldestSegment() {
    Segment segment = findOldestTruncated();
    if (segment == null || scope.isEnded()) {
      isChecking = false;
      reportRelease();
      return;
    }
    Position commit = segment.getCommit(truncationPoint);
    new StatusCall(
            cluster,
            scope,
            new Trim(segment.getId(name), commit),
            votes -> {
              if (votes.stream()
                  .anyMatch(vote -> vote.response().state().trimIndex() == commit.end())) {
                releasedSequence = segment.endSequence();
                backoff.resetDelay();
                checkOldestSegment();
              } else {
                reportRelease();
                backoff.scheduleRetry(cluster.getLoop(), this::checkOldestSegment);
              }
            })
        .start();
  }

  private void reportRelease() {
    if (releasedSequence > reportedSequence) {
      reportedSequence = releasedSequence;
      onReleased.accept(releasedSequence);
    }
  }
}

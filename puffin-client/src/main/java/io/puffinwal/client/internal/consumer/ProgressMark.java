package io.puffinwal.client.internal.consumer;

import io.puffinwal.client.SlotProgress;
import io.puffinwal.client.internal.clock.ClusterClock;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.client.internal.consumer.ChangeReporter.KnownEntry;
import io.puffinwal.client.internal.consumer.ChangeReporter.Observation;
import io.puffinwal.client.internal.consumer.SegmentStateCall.Bounds;
import io.puffinwal.client.internal.reader.LogQuery;
import io.puffinwal.client.internal.reader.LogView;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.metadatalog.MetadataEntry;
import io.puffinwal.protocol.metadatalog.Segment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SlotProgress} that waits until the stream has reached an observed state of each log of
 * its slot. Not thread-safe.
 */
final class ProgressMark {
  /** An uncommitted record that has not arrived after this time may never commit. */
  private static final int MAX_UNCOMMITTED_TICKS = 4;

  private final ConsumerContext context;
  private final ClusterView cluster;
  private final ConsumerClock clock;
  private final PrefixFollower follower;
  private final Scope scope;
  private final SlotProgress progress;
  private final List<Target> targets = new ArrayList<>();
  private boolean hasAllLogs;

  /** {@code scope} ends with the slot's assignment, or when the mark is reached or abandoned. */
  ProgressMark(
      ConsumerContext context,
      ConsumerClock clock,
      PrefixFollower follower,
      Scope scope,
      SlotProgress progress) {
    this.context = context;
    this.clock = clock;
    this.follower = follower;
    this.scope = scope;
    this.progress = progress;
    cluster = context.cluster();
  }

  boolean hasEnded() {
    return scope.isEnded();
  }

  void abandon() {
    scope.end();
  }

  List<FollowedLog> listFollowedLogs() {
    return follower.listLogs(progress.slot());
  }

  /** Adds a log whose {@code entry} was current after {@code bounds} were read. */
  void addBoundedLog(LogName log, MetadataEntry entry, Segment segment, Bounds bounds) {
    long truncationPoint =
        Math.max(
            entry.truncationPoint(), segment.getTruncationPoint(bounds.commit().truncationIndex()));
    long timeMillis = clock.findLatestMillis();
    if (timeMillis == ClusterClock.UNCONFIRMED
        || segment.getTruncationPoint(bounds.maxTruncationIndex()) > truncationPoint) {
      addChangedLog(log);
    } else if (!hasEnded()) {
      var target = new Target(log);
      long maxEnd = segment.startSequence() + bounds.maxEnd();
      target.setObservation(
          new Observation(entry, truncationPoint, maxEnd, timeMillis),
          segment.startSequence() + bounds.commit().end());
      if (!target.tryReach()) {
        targets.add(target);
      }
    }
  }

  /** Adds a log whose state needs a query. */
  void addChangedLog(LogName log) {
    if (!hasEnded()) {
      var target = new Target(log);
      targets.add(target);
      target.queryLog();
    }
  }

  void finishRound() {
    hasAllLogs = true;
    checkTargets();
  }

  /** Reports the changes that the stream has reached, and then the progress. */
  void checkTargets() {
    if (hasEnded()) {
      return;
    }
    targets.removeIf(Target::tryReach);
    if (hasAllLogs && targets.isEmpty()) {
      scope.end();
      context.buffer().addEvent(progress);
    }
  }

  private final class Target {
    private final LogName name;
    private final long startTick = cluster.getTick();
    private FollowedLog log;

    /** Null during a query. Its end may exceed {@link #committedEnd}. */
    private @Nullable Observation observation;

    private long committedEnd;

    Target(LogName name) {
      this.name = name;
      log = follower.followLog(name);
    }

    void setObservation(Observation newObservation, long newCommittedEnd) {
      observation = newObservation;
      committedEnd = newCommittedEnd;
      log.requestRecords(newObservation, newCommittedEnd);
    }

    void queryLog() {
      observation = null;
      context
          .reads()
          .queryLog(
              scope,
              name,
              LogQuery.Goal.RANGE,
              view -> {
                log.getChanges()
                    .setKnownEntry(new KnownEntry(view.entry(), view.metadataLogCommit()));
                clock.waitForTime(time -> observeView(view, time.computeLatestMillis()));
              });
    }

    private void observeView(LogView view, long timeMillis) {
      if (!hasEnded()) {
        setObservation(
            new Observation(view.entry(), view.startSequence(), view.endSequence(), timeMillis),
            view.endSequence());
      }
    }

    boolean tryReach() {
      Observation current = observation;
      if (current == null) {
        return false;
      }
      if (log.tryReport(current)) {
        return true;
      }
      if (log.getChanges().hasEnded()) {
        // The log was created again, which its watch may have yet to report.
        log = follower.followLog(name);
      } else if (committedEnd < current.endSequence()
          && log.getNextSequence() >= committedEnd
          && cluster.getTick() - startTick >= MAX_UNCOMMITTED_TICKS) {
        queryLog();
      }
      return false;
    }
  }
}

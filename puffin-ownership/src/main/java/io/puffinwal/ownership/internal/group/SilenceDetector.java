package io.puffinwal.ownership.internal.group;

import io.puffinwal.client.LogRange;
import io.puffinwal.ownership.internal.io.MessageFollower;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long another member's log has not changed.
 *
 * <p>Its clock is this member's own committed heartbeats, so no silence accumulates while this
 * process is paused or the cluster is unreachable or full. Silence counts only after a quorum has
 * confirmed it.
 */
final class SilenceDetector {
  /**
   * A member has reconnected after an outage when its log has grown in this many intervals. One
   * does not suffice, because a heartbeat from before the outage can arrive late.
   */
  private static final int RECONNECTED_TICK_COUNT = 5;

  /** A query takes up to four round trips and its retry delays, whereas a heartbeat takes one. */
  private static final int QUERY_ROUND_TRIP_COUNT = 5;

  private final GroupContext context;
  private final MessageFollower follower;
  private final Runnable onConfirmation;
  private long observedSequence;

  /** The log's end at the last tick. */
  private long tickSequence;

  private long lastTickNanos;

  /** The time between the last two ticks, which grows with this member's round trip. */
  private long tickGapNanos;

  /** The ticks since the last outage before which the log had grown. */
  private long activeTickCount;

  /** Negative for a while after the log was unavailable. */
  private long silenceNanos;

  private long confirmedSilenceNanos;
  private long nextQuerySilenceNanos;
  private boolean isQuerying;
  private long resetCount;

  /** The result of the last query since the last record. */
  private @Nullable LogRange range;

  SilenceDetector(GroupContext context, MessageFollower follower, Runnable onConfirmation) {
    this.context = context;
    this.follower = follower;
    this.onConfirmation = onConfirmation;
    observedSequence = follower.getNextSequence();
    lastTickNanos = context.scope().getNanoTime();
  }

  /** Returns the log's range if it has not changed for at least {@code minSilenceNanos}. */
  @Nullable LogRange findSilentRange(long minSilenceNanos) {
    observeRecords();
    return confirmedSilenceNanos >= minSilenceNanos ? range : null;
  }

  /**
   * Counts one heartbeat interval.
   *
   * @param timeoutNanos the other member's failure timeout
   */
  void handleTick(GracePhase gracePhase, long timeoutNanos) {
    tickGapNanos = context.scope().getNanoTime() - lastTickNanos;
    lastTickNanos += tickGapNanos;
    if (gracePhase == GracePhase.STARTED) {
      activeTickCount = 0;
    } else if (follower.getNextSequence() != tickSequence) {
      activeTickCount++;
    }
    tickSequence = follower.getNextSequence();
    if (gracePhase != GracePhase.NONE && activeTickCount < RECONNECTED_TICK_COUNT) {
      resetSilence(0);
    } else if (!observeRecords()) {
      // A grace period is elapsed time, of which a slow member's tick covers several intervals.
      long elapsedGraceNanos = Math.min(-silenceNanos, Math.min(tickGapNanos, timeoutNanos));
      silenceNanos += Math.max(context.getHeartbeatIntervalNanos(), elapsedGraceNanos);
      // The first query may find a record that was in flight, and the measurement then restarts.
      long missedHeartbeatNanos = timeoutNanos / GroupContext.HEARTBEATS_PER_FAILURE_TIMEOUT;
      if (silenceNanos >= Math.max(missedHeartbeatNanos, nextQuerySilenceNanos)) {
        // Queries become rarer once no decision is imminent.
        nextQuerySilenceNanos = silenceNanos + Math.max(0, silenceNanos - 3 * timeoutNanos) / 2;
        queryRange();
      }
    }
  }

  /** Restarts the measurement after {@code graceNanos}. */
  void resetSilence(long graceNanos) {
    silenceNanos = -graceNanos;
    confirmedSilenceNanos = 0;
    nextQuerySilenceNanos = 0;
    range = null;
    resetCount++;
  }

  /** Starts a confirmation unless one is running. */
  void queryRange() {
    if (isQuerying) {
      return;
    }
    isQuerying = true;
    observeRecords();
    long startNanos = context.scope().getNanoTime();
    long startSilenceNanos = silenceNanos;
    long timeoutNanos = context.self().failureTimeoutNanos();
    long outageNanos =
        Math.max(timeoutNanos, QUERY_ROUND_TRIP_COUNT * Math.min(tickGapNanos, timeoutNanos));
    long startResetCount = resetCount;
    follower.queryRange(
        result -> {
          isQuerying = false;
          if (observeRecords() && lastTickNanos - startNanos <= 0) {
            // As for a record from the tail, the silence starts at the next tick.
            resetSilence(context.getHeartbeatIntervalNanos());
          }
          long durationNanos = context.scope().getNanoTime() - startNanos;
          if (durationNanos > outageNanos) {
            // The log was unavailable, so its writer could not append either.
            resetSilence(Math.min(durationNanos, HeartbeatWriter.MAX_GRACE_NANOS));
          } else if (range != null && !range.equals(result)) {
            resetSilence(0);
          } else if (resetCount == startResetCount) {
            range = result;
            confirmedSilenceNanos = startSilenceNanos;
            onConfirmation.run();
          }
        },
        failure -> {
          isQuerying = false;
          resetSilence(context.self().failureTimeoutNanos());
        });
  }

  private boolean observeRecords() {
    if (follower.getNextSequence() == observedSequence) {
      return false;
    }
    observedSequence = follower.getNextSequence();
    resetSilence(0);
    return true;
  }
}

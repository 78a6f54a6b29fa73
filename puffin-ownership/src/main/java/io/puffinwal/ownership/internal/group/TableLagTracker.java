package io.puffinwal.ownership.internal.group;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the members that append heartbeats but cannot read the table, as behind a link with a wrong
 * MTU. They would never take over the items that they are given. Its clock is the coordinator's
 * committed updates, so an outage of the cluster adds no lag.
 */
final class TableLagTracker {
  /** Twice the time for which a tail can lag without a fault of its member. */
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(10).toNanos();

  private static final class Progress {
    long tableSequence = Long.MIN_VALUE;
    long changeNanos;
    long heartbeatNanos;
    long maxLagNanos;
  }

  private final Map<Long, Progress> progressByIncarnation = new HashMap<>();
  private long clockNanos;

  /** Counts an interval in which the assignment log has grown. */
  void advanceClock(long intervalNanos) {
    clockNanos += intervalNanos;
    progressByIncarnation
        .values()
        .removeIf(progress -> clockNanos - progress.heartbeatNanos > progress.maxLagNanos);
  }

  void recordHeartbeat(Heartbeat heartbeat) {
    Progress progress =
        progressByIncarnation.computeIfAbsent(
            heartbeat.member().incarnation(), incarnation -> new Progress());
    progress.heartbeatNanos = clockNanos;
    progress.maxLagNanos = getMaxLagNanos(heartbeat.member());
    if (progress.tableSequence != heartbeat.tableSequence()) {
      progress.tableSequence = heartbeat.tableSequence();
      progress.changeNanos = clockNanos;
    }
  }

  /** Returns true if no heartbeat of {@code member} has arrived for longer than a tail can lag. */
  boolean isUnheard(MemberInfo member) {
    return clockNanos > getMaxLagNanos(member)
        && !progressByIncarnation.containsKey(member.incarnation());
  }

  boolean isLagging(MemberInfo member) {
    Progress progress = progressByIncarnation.get(member.incarnation());
    return progress != null
        && progress.heartbeatNanos - progress.changeNanos > progress.maxLagNanos;
  }

  private static long getMaxLagNanos(MemberInfo member) {
    return Math.max(MAX_LAG_NANOS, member.failureTimeoutNanos());
  }
}

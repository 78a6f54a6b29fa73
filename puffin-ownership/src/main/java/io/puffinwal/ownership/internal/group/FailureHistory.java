package io.puffinwal.ownership.internal.group;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's memory of recent failures, which keeps a crash-looping member and an item that
 * fails everywhere from disturbing the others. A new coordinator starts without it.
 */
final class FailureHistory {
  /** The failures of one unit. */
  static final class UnitFailure {
    final Set<Integer> memberIds = new HashSet<>();
    private int count;
    private long lastNanos;

    /** The first retry is immediate. */
    long getRetryNanos() {
      return lastNanos + computeBackoffNanos(MIN_RETRY_NANOS, count - 2, MAX_RETRY_NANOS);
    }

    long getExpiryNanos() {
      return lastNanos + RETENTION_NANOS;
    }
  }

  private static final class MemberFailure {
    int count;
    long eligibleNanos;
  }

  private static final long MIN_RETRY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_RETRY_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long RETENTION_NANOS = Duration.ofMinutes(5).toNanos();

  private final long rebalanceDelayNanos;
  private final Map<Long, UnitFailure> failureByUnit = new HashMap<>();
  private final Map<String, MemberFailure> failureByMember = new HashMap<>();

  FailureHistory(Duration rebalanceDelay) {
    rebalanceDelayNanos = rebalanceDelay.toNanos();
  }

  /** Returns {@code baseNanos} doubled {@code exponent} times, or 0 for a negative exponent. */
  static long computeBackoffNanos(long baseNanos, int exponent, long maxNanos) {
    return exponent < 0
        ? 0
        : (long) Math.min((double) maxNanos, Math.scalb((double) baseNanos, exponent));
  }

  /** Starts the rebalance delay of a new member, which doubles with each of its failures. */
  void recordAdmission(String memberName, long nowNanos) {
    MemberFailure failure = failureByMember.computeIfAbsent(memberName, key -> new MemberFailure());
    long maxNanos = Math.max(rebalanceDelayNanos, RETENTION_NANOS);
    long baseNanos =
        failure.count == 0 ? rebalanceDelayNanos : Math.max(rebalanceDelayNanos, MIN_RETRY_NANOS);
    failure.eligibleNanos = nowNanos + computeBackoffNanos(baseNanos, failure.count, maxNanos);
  }

  /** Failures during a member's delay do not extend it, because one cause fails many items. */
  void recordMemberFailure(String memberName, long nowNanos) {
    if (getEligibleNanos(memberName, nowNanos) - nowNanos <= 0) {
      failureByMember.computeIfAbsent(memberName, key -> new MemberFailure()).count++;
      recordAdmission(memberName, nowNanos);
    }
  }

  /** Only a unit's first failure counts against the member, since the unit may be the cause. */
  void recordUnitFailure(long unitKey, int memberId, String memberName, long nowNanos) {
    UnitFailure failure = failureByUnit.computeIfAbsent(unitKey, key -> new UnitFailure());
    failure.memberIds.add(memberId);
    failure.lastNanos = nowNanos;
    if (failure.count++ == 0) {
      recordMemberFailure(memberName, nowNanos);
    }
  }

  /** Ends the delays of the members that have not failed, when a group starts. */
  void admitInitialMembers() {
    failureByMember.values().removeIf(failure -> failure.count == 0);
  }

  /** Returns the time from which a member receives items that have other candidates. */
  long getEligibleNanos(String memberName, long nowNanos) {
    MemberFailure failure = failureByMember.get(memberName);
    return failure == null ? nowNanos : failure.eligibleNanos;
  }

  @Nullable UnitFailure findUnitFailure(long unitKey) {
    return failureByUnit.get(unitKey);
  }

  void removeExpired(long nowNanos) {
    failureByUnit.values().removeIf(failure -> nowNanos - failure.getExpiryNanos() >= 0);
    failureByMember
        .values()
        .removeIf(failure -> nowNanos - failure.eligibleNanos >= RETENTION_NANOS);
  }
}

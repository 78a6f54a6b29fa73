package io.puffinwal.ownership.internal.group;

import java.time.Duration;

/** Decides when the next plan is due: after a change, or at a deadline that the last one met. */
final class PlanTimer {
  private static final long MAX_PERIOD_NANOS = Duration.ofSeconds(30).toNanos();

  private boolean isRequested = true;
  private long planNanos;
  private long remainingNanos;

  void requestPlan() {
    isRequested = true;
  }

  boolean isPlanDue(long nowNanos) {
    return isRequested || nowNanos - planNanos >= remainingNanos;
  }

  void startPlan(long nowNanos) {
    isRequested = false;
    planNanos = nowNanos;
    remainingNanos = MAX_PERIOD_NANOS;
  }

  /** Returns true if the current plan started at or after the deadline, and else plans for it. */
  boolean hasPassed(long deadlineNanos) {
    long delayNanos = deadlineNanos - planNanos;
    if (delayNanos > 0) {
      remainingNanos = Math.min(remainingNanos, delayNanos);
    }
    return delayNanos <= 0;
  }
}

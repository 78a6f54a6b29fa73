package io.puffinwal.runtime;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Start-time fair queuing among scheduling groups. An idle group accumulates no credit. */
final class GroupSelector {
  private static final SchedulingGroup[] GROUPS = SchedulingGroup.values();

  /** Each group's virtual time, relative to the start of the last charge. Never negative. */
  private final long[] virtualTimes = new long[GROUPS.length];

  /** Returns the runnable group that is served next, or null if none is runnable. */
  @Nullable SchedulingGroup selectGroup(Predicate<SchedulingGroup> isRunnable) {
    SchedulingGroup selected = null;
    for (SchedulingGroup group : GROUPS) {
      if ((selected == null || virtualTimes[group.getIndex()] < virtualTimes[selected.getIndex()])
          && isRunnable.test(group)) {
        selected = group;
      }
    }
    return selected;
  }

  void chargeGroup(SchedulingGroup group, long cost) {
    long startTime = virtualTimes[group.getIndex()];
    for (int index = 0; index < virtualTimes.length; index++) {
      virtualTimes[index] = Math.max(0, virtualTimes[index] - startTime);
    }
    virtualTimes[group.getIndex()] = group.scaleCost(Math.max(1, cost));
  }
}

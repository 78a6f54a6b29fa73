package io.puffinwal.runtime;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Divides a loop's CPU time among scheduling groups, in production and in simulation. At most one
 * time slice is in the loop's queue. Not thread-safe.
 */
public final class TaskScheduler {
  /** The unit of time in which work other than live appends runs. */
  public static final long SLICE_NANOS = 200_000;

  /** A check reads the clock, which costs as much as a short step. */
  public static final int STEPS_PER_YIELD_CHECK = 16;

  private static final long SIMULATED_STEP_NANOS = SLICE_NANOS / 16;

  /** A longer slice is usually a pause of the process, which must not suspend one group. */
  public static final long MAX_CHARGE_NANOS = 8 * SLICE_NANOS;

  private final Executor loop;
  private final LongSupplier clock;
  private final GroupSelector selector = new GroupSelector();
  private final List<ArrayDeque<Runnable>> queues =
      Arrays.stream(SchedulingGroup.values()).map(group -> new ArrayDeque<Runnable>()).toList();
  private final Runnable sliceTask = this::runSlice;
  private final Predicate<SchedulingGroup> hasTasksFilter = this::hasTasks;
  private final Predicate<SchedulingGroup> appendOrTasksFilter = this::isAppendOrHasTasks;
  private boolean isSliceQueued;
  private boolean isSliceRunning;
  private long sliceStartNanos;

  /**
   * Runs its slices as tasks of {@code loop}, and measures them in nanoseconds of {@code clock}.
   */
  public TaskScheduler(Executor loop, LongSupplier clock) {
    this.loop = loop;
    this.clock = clock;
  }

  /** For a loop whose tasks take no time: each task and each yield check has a fixed cost. */
  public static TaskScheduler createSimulated(Executor loop) {
    long[] elapsedNanos = {0};
    return new TaskScheduler(loop, () -> elapsedNanos[0] += SIMULATED_STEP_NANOS);
  }

  /** See {@link EventLoop#executeInGroup}. */
  public void submitTask(SchedulingGroup group, Runnable task) {
    queues.get(group.getIndex()).add(task);
    if (!isSliceQueued) {
      isSliceQueued = true;
      loop.execute(sliceTask);
    }
  }

  /** See {@link EventLoop#shouldYield}. */
  public boolean shouldYield() {
    return !isSliceRunning || clock.getAsLong() - sliceStartNanos >= SLICE_NANOS;
  }

  /**
   * Charges {@code nanos} of ungrouped work to {@link SchedulingGroup#APPEND}. Returns true if a
   * backlog of such work precedes the next slice.
   */
  public boolean chargeBacklog(long nanos) {
    selector.chargeGroup(SchedulingGroup.APPEND, nanos);
    return !hasTasks(SchedulingGroup.APPEND) && !isSliceDue();
  }

  /** Returns true if a group with tasks has had less than its share beside the appends. */
  public boolean isSliceDue() {
    return selector.selectGroup(appendOrTasksFilter) != SchedulingGroup.APPEND;
  }

  private boolean isAppendOrHasTasks(SchedulingGroup group) {
    return group == SchedulingGroup.APPEND || hasTasks(group);
  }

  private boolean hasTasks(SchedulingGroup group) {
    return !queues.get(group.getIndex()).isEmpty();
  }

  private void runSlice() {
    SchedulingGroup group = selector.selectGroup(hasTasksFilter);
    if (group != null) {
      isSliceRunning = true;
      sliceStartNanos = clock.getAsLong();
      do {
        queues.get(group.getIndex()).remove().run();
      } while (hasTasks(group) && !shouldYield());
      isSliceRunning = false;
      selector.chargeGroup(group, Math.min(clock.getAsLong() - sliceStartNanos, MAX_CHARGE_NANOS));
    }
    isSliceQueued = selector.selectGroup(hasTasksFilter) != null;
    if (isSliceQueued) {
      loop.execute(sliceTask);
    }
  }
}

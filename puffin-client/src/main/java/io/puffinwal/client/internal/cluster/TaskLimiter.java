package io.puffinwal.client.internal.cluster;

import io.puffinwal.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the number of concurrent operations of one kind, so that thousands of them do not delay
 * the live appends on the same event loop. Not thread-safe.
 *
 * <p>Calls and streams wait in separate queues, which take turns, so neither delays the other by
 * its number. Each queue starts its operations in order.
 *
 * <p>Round trips across zones need many concurrent operations, but on a busy loop each one
 * lengthens every iteration. So while operations wait, the limit rises as long as a timer fires on
 * time, and falls when it is late.
 *
 * <p>An operation gives up its permit when its scope ends, or after {@code maxHoldTicks}:
 * operations that wait for an unavailable partition must not block the others.
 */
public final class TaskLimiter implements Watcher {
  private static final long ADJUSTMENT_INTERVAL_NANOS = 2_000_000;
  private static final long MAX_TIMER_LATENESS_NANOS = 1_000_000;

  /** The lowest limit, and the step by which it rises, is this fraction of the highest. */
  private static final int MIN_LIMIT_DIVISOR = 8;

  /** Selects the queue of an operation. */
  public enum Source {
    CALL,
    STREAM
  }

  private record Task(Scope scope, Runnable body) {}

  private final EventLoop loop;
  private final int minLimit;
  private final int maxLimit;
  private final int maxHoldTicks;
  private final ArrayDeque<Task> waitingCalls = new ArrayDeque<>();
  private final ArrayDeque<Task> waitingStreams = new ArrayDeque<>();
  private final Map<Scope, Long> startTickByScope = new LinkedHashMap<>();
  private int limit;
  private long tick;
  private boolean isStarting;
  private boolean isStreamNext;
  private boolean isAdjustmentScheduled;

  public TaskLimiter(EventLoop loop, int maxLimit, int maxHoldTicks) {
    this.loop = loop;
    this.maxLimit = maxLimit;
    this.maxHoldTicks = maxHoldTicks;
    minLimit = maxLimit / MIN_LIMIT_DIVISOR;
    limit = minLimit;
  }

  /** Runs {@code body} once a permit is free, unless {@code scope} has ended by then. */
  public void submit(Scope scope, Runnable body) {
    submit(Source.CALL, scope, body);
  }

  /** Like {@link #submit(Scope, Runnable)}, in the queue of {@code source}. */
  public void submit(Source source, Scope scope, Runnable body) {
    Task task = new Task(scope, body);
    switch (source) {
      case CALL -> waitingCalls.add(task);
      case STREAM -> waitingStreams.add(task);
    }
    scope.getRoot().startQueueWait(loop.getNanoTime());
    startTasks();
  }

  @Override
  public void handleTick() {
    tick++;
    startTickByScope.values().removeIf(startTick -> tick - startTick > maxHoldTicks);
    if (startTickByScope.isEmpty() && !hasWaitingTasks()) {
      limit = minLimit;
    }
    startTasks();
  }

  private void startTasks() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (startTickByScope.size() < limit && hasWaitingTasks()) {
      Task task = removeNextTask();
      task.scope.getRoot().endQueueWait(loop.getNanoTime());
      if (!task.scope.isEnded()) {
        startTickByScope.put(task.scope, tick);
        task.scope.addEndListener(() -> releasePermit(task.scope));
        task.body.run();
      }
    }
    isStarting = false;
    if (hasWaitingTasks() && !isAdjustmentScheduled) {
      isAdjustmentScheduled = true;
      long dueNanos = loop.getNanoTime() + ADJUSTMENT_INTERVAL_NANOS;
      loop.schedule(ADJUSTMENT_INTERVAL_NANOS, () -> adjustLimit(loop.getNanoTime() - dueNanos));
    }
  }

  private boolean hasWaitingTasks() {
    return !waitingCalls.isEmpty() || !waitingStreams.isEmpty();
  }

  private Task removeNextTask() {
    boolean isStream = waitingCalls.isEmpty() || (isStreamNext && !waitingStreams.isEmpty());
    isStreamNext = !isStream;
    return (isStream ? waitingStreams : waitingCalls).removeFirst();
  }

  private void adjustLimit(long latenessNanos) {
    isAdjustmentScheduled = false;
    limit =
        latenessNanos > MAX_TIMER_LATENESS_NANOS
            ? Math.max(minLimit, limit / 2)
            : Math.min(maxLimit, limit + minLimit);
    startTasks();
  }

  private void releasePermit(Scope scope) {
    startTickByScope.remove(scope);
    startTasks();
  }
}

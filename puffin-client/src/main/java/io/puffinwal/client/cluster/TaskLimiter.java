package io.puffinwal.client.cluster;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the number of concurrent operations of one kind, so that thousands of them do not delay
 * the live appends on the same event loop. Starts them in order. Not thread-safe.
 *
 * <p>An operation gives up its permit when its scope ends, or after {@code maxHoldTicks}:
 * operations that wait for an unavailable partition must not block the others.
 */
public final class TaskLimiter implements Watcher {
  private record Task(Scope scope, Runnable body) {}

  private final int maxRunningCount;
  private final int maxHoldTicks;
  private final ArrayDeque<Task> waitingTasks = new ArrayDeque<>();
  private final Map<Scope, Long> startTickByScope = new LinkedHashMap<>();
  private long tick;
  private boolean isStarting;

  public TaskLimiter(ClusterView cluster, int maxRunningCount, int maxHoldTicks) {
    this.maxRunningCount = maxRunningCount;
    this.maxHoldTicks = maxHoldTicks;
    cluster.addWatcher(this);
  }

  /** Runs {@code body} once a permit is free, unless {@code scope} has ended by then. */
  public void submit(Scope scope, Runnable body) {
    waitingTasks.add(new Task(scope, body));
    startTasks();
  }

  @Override
  public void handleTick() {
    tick++;
    startTickByScope.values().removeIf(startTick -> tick - startTick > maxHoldTicks);
    startTasks();
  }

  private void startTasks() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (startTickByScope.size() < maxRunningCount && !waitingTasks.isEmpty()) {
      Task task = waitingTasks.removeFirst();
      if (!task.scope.isEnded()) {
        startTickByScope.put(task.scope, tick);
        task.scope.addEndListener(() -> releasePermit(task.scope));
        task.body.run();
      }
    }
    isStarting = false;
  }

  private void releasePermit(Scope scope) {
    startTickByScope.remove(scope);
    startTasks();
  }
}

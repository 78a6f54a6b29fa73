package io.puffinwal.storage.engine;

import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.stream.FailureLatch;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs one caller's blocking and CPU-intensive work off the event loop. All runners of a store
 * share its threads, and thus the device's queue: by weight among scheduling groups, and in turn
 * within one. Used only on the loop.
 */
final class TaskRunner {
  private static final int MEMORY_THREAD_COUNT = 4;

  private final EventLoop loop;
  private final Disk disk;
  private final FailureLatch latch;
  private final AsyncSemaphore threads;
  private final AsyncSemaphore.Requester requester;
  private final SchedulingGroup group;

  /** Creates a store's first runner, in the maintenance group. */
  TaskRunner(EventLoop loop, Disk disk, FailureLatch latch) {
    this(
        loop,
        disk,
        latch,
        new AsyncSemaphore(loop, Disk.TASK_THREAD_COUNT - MEMORY_THREAD_COUNT),
        SchedulingGroup.MAINTENANCE);
  }

  private TaskRunner(
      EventLoop loop,
      Disk disk,
      FailureLatch latch,
      AsyncSemaphore threads,
      SchedulingGroup group) {
    this.loop = loop;
    this.disk = disk;
    this.latch = latch;
    this.threads = threads;
    this.group = group;
    requester = threads.createRequester();
  }

  /**
   * Returns a runner on the remaining threads, for tasks that never wait for the disk. Call it
   * once.
   */
  TaskRunner createMemoryRunner() {
    return new TaskRunner(loop, disk, latch, new AsyncSemaphore(loop, MEMORY_THREAD_COUNT), group);
  }

  /** Returns another runner on the same threads. */
  TaskRunner createRunner(SchedulingGroup otherGroup) {
    return new TaskRunner(loop, disk, latch, threads, otherGroup);
  }

  /** {@code completion} runs on the event loop, unless the store has stopped by then. */
  <T> void runTask(Supplier<T> task, Consumer<T> completion) {
    acquireThread(permit -> runTask(permit, task, completion));
  }

  /** Runs {@code task} with a permit from {@link #acquireThread}, and releases that. */
  <T> void runTask(AsyncSemaphore.Permit permit, Supplier<T> task, Consumer<T> completion) {
    disk.runTask(
        task,
        result ->
            loop.executeInGroup(
                group,
                () -> {
                  permit.release();
                  if (!latch.isStopped()) {
                    completion.accept(result);
                  }
                }));
  }

  void acquireThread(Consumer<AsyncSemaphore.Permit> onAcquired) {
    requester.acquirePermit(group, 1, new RequestScope(), onAcquired);
  }
}

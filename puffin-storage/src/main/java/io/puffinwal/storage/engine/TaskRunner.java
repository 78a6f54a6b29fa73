package io.puffinwal.storage.engine;

import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;
import io.puffinwal.storage.disk.Disk;
import io.puffinwal.storage.stream.FailureLatch;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs one caller's blocking and CPU-intensive work off the event loop. All runners of a store
 * share its threads, and thus the device's queue: by weight among scheduling groups, and in turn
 * within one. Used only on the loop.
 */
final class TaskRunner {
  /** The threads that no task may occupy while it can wait for the disk. */
  private static final int MEMORY_THREAD_COUNT = 4;

  /** A task can hold more than 2 MiB of records on the heap, so a small heap runs fewer tasks. */
  private static final long HEAP_BYTES_PER_THREAD = 32 << 20;

  private static final int MIN_THREAD_COUNT = 6;

  /**
   * The tasks that run for any runner of one store, numbered from 1 in the order of their starts.
   */
  private static final class RunningTasks {
    final SequencedSet<Long> numbers = new LinkedHashSet<>();
    long lastNumber;
  }

  private final EventLoop loop;
  private final Disk disk;
  private final FailureLatch latch;
  private final AsyncSemaphore threads;
  private final AsyncSemaphore memoryThreads;
  private final AsyncSemaphore.Requester requester;
  private final AsyncSemaphore.Requester memoryRequester;
  private final RunningTasks runningTasks;
  private final Supplier<SchedulingGroup> group;

  /** Creates a store's first runner, whose group may change between tasks. */
  TaskRunner(
      EventLoop loop,
      Disk disk,
      FailureLatch latch,
      long heapBytes,
      Supplier<SchedulingGroup> group) {
    this(
        loop,
        disk,
        latch,
        new AsyncSemaphore(
            loop,
            Math.clamp(
                heapBytes / HEAP_BYTES_PER_THREAD,
                MIN_THREAD_COUNT,
                Disk.TASK_THREAD_COUNT - MEMORY_THREAD_COUNT)),
        new AsyncSemaphore(
            loop,
            Math.clamp(
                heapBytes / HEAP_BYTES_PER_THREAD,
                MEMORY_THREAD_COUNT,
                2 * Disk.TASK_THREAD_COUNT)),
        new RunningTasks(),
        group);
  }

  private TaskRunner(
      EventLoop loop,
      Disk disk,
      FailureLatch latch,
      AsyncSemaphore threads,
      AsyncSemaphore memoryThreads,
      RunningTasks runningTasks,
      Supplier<SchedulingGroup> group) {
    this.loop = loop;
    this.disk = disk;
    this.latch = latch;
    this.threads = threads;
    this.memoryThreads = memoryThreads;
    this.runningTasks = runningTasks;
    this.group = group;
    memoryRequester = memoryThreads.createRequester();
    requester = threads.createRequester();
  }

  /** Returns another runner on the same threads. */
  TaskRunner createRunner(SchedulingGroup otherGroup) {
    return new TaskRunner(
        loop, disk, latch, threads, memoryThreads, runningTasks, () -> otherGroup);
  }

  SchedulingGroup getGroup() {
    return group.get();
  }

  /** As {@link io.puffinwal.storage.StoreStatistics#oldestTaskNumber}. */
  long getOldestTaskNumber() {
    return runningTasks.numbers.isEmpty() ? 0 : runningTasks.numbers.getFirst();
  }

  /** {@code completion} runs on the event loop, unless the store has stopped by then. */
  <T> void runTask(Supplier<T> task, Consumer<T> completion) {
    acquireThread(permit -> runTask(permit::release, task, completion));
  }

  /**
   * Runs {@code task} at once, and {@code onFinished} before its completion. The task must have a
   * permit from {@link #acquireThread} or {@link #acquireMemoryThread}.
   */
  <T> void runTask(Runnable onFinished, Supplier<T> task, Consumer<T> completion) {
    Long taskNumber = ++runningTasks.lastNumber;
    runningTasks.numbers.add(taskNumber);
    disk.runTask(
        task,
        result -> {
          runningTasks.numbers.remove(taskNumber);
          loop.executeInGroup(
              group.get(),
              () -> {
                onFinished.run();
                if (!latch.isStopped()) {
                  completion.accept(result);
                }
              });
        });
  }

  /** For a task that never waits for the disk. {@code onAcquired} may run during this call. */
  void acquireMemoryThread(Consumer<AsyncSemaphore.Permit> onAcquired) {
    AsyncSemaphore.Permit permit = memoryThreads.tryAcquirePermit(group.get(), 1);
    if (permit != null) {
      onAcquired.accept(permit);
    } else {
      memoryRequester.acquirePermit(group.get(), 1, new RequestScope(), onAcquired);
    }
  }

  void acquireThread(Consumer<AsyncSemaphore.Permit> onAcquired) {
    requester.acquirePermit(group.get(), 1, new RequestScope(), onAcquired);
  }
}

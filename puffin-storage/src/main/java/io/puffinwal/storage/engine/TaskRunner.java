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
 * Runs a store's blocking and CPU-intensive work off the event loop. The scheduling groups share
 * the threads, and thus the device's queue, by their weights. Used only on the loop.
 */
final class TaskRunner {
  private final EventLoop loop;
  private final Disk disk;
  private final FailureLatch latch;
  private final AsyncSemaphore.Requester maintenanceRequester;

  TaskRunner(EventLoop loop, Disk disk, FailureLatch latch) {
    this.loop = loop;
    this.disk = disk;
    this.latch = latch;
    AsyncSemaphore threads = new AsyncSemaphore(loop, Disk.TASK_THREAD_COUNT);
    maintenanceRequester = threads.createRequester();
  }

  /** {@code completion} runs on the event loop, unless the store has stopped by then. */
  <T> void runMaintenanceTask(Supplier<T> task, Consumer<T> completion) {
    runTask(
        maintenanceRequester, SchedulingGroup.MAINTENANCE, new RequestScope(), task, completion);
  }

  private <T> void runTask(
      AsyncSemaphore.Requester requester,
      SchedulingGroup group,
      RequestScope scope,
      Supplier<T> task,
      Consumer<T> completion) {
    requester.acquirePermit(
        group,
        1,
        scope,
        permit ->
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
                        })));
  }
}

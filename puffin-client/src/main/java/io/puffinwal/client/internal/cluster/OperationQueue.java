package io.puffinwal.client.internal.cluster;

import io.puffinwal.runtime.AsyncSemaphore;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.RequestScope;
import io.puffinwal.runtime.SchedulingGroup;

/**
 * Starts operations in order, each with a permit of a semaphore, so that thousands of them overload
 * neither this loop nor the nodes. Queues that share a semaphore take turns. Not thread-safe.
 *
 * <p>An operation keeps its permit until it ends or reports that a fault blocks it. Time alone
 * releases none: that would admit more operations exactly when the nodes are overloaded.
 */
public final class OperationQueue {
  private final EventLoop loop;

  private final AsyncSemaphore.Requester requester;

  public OperationQueue(EventLoop loop, AsyncSemaphore semaphore) {
    this.loop = loop;

    requester = semaphore.createRequester();
  }

  /** Runs {@code body} in a later task, unless {@code scope} has ended by then. */
  public void submit(Scope scope, Runnable body) {
    if (scope.isEnded()) {
      return;
    }
    Scope root = scope.getRoot();
    root.startQueueWait(loop.getNanoTime());
    requester.acquirePermit(
        SchedulingGroup.RECOVERY,
        1,
        new RequestScope(),
        permit -> {
          root.endQueueWait(loop.getNanoTime());
          runWithPermit(scope, permit, body);
        });
  }

  private static void runWithPermit(Scope scope, AsyncSemaphore.Permit permit, Runnable body) {
    if (scope.isEnded()) {
      permit.release();
      return;
    }
    RequestScope holder = scope.addResource(permit::release);
    scope.setBlockListener(holder::close);
    body.run();
  }
}

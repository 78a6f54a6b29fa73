package io.puffinwal.client.internal.core;

import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.runtime.EventLoop;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Delays the fencing step of one open until the previous owner has released the log, or for half of
 * the operation timeout, which leaves the other half to the open. Confined to the event loop.
 */
final class ReleaseBarrier implements Executor {
  private final EventLoop.Timer timer;
  private @Nullable Runnable delayedTask;
  private boolean isReleased;

  ReleaseBarrier(ClusterView cluster, CallDispatcher dispatcher, CompletionStage<?> release) {
    long timeoutNanos = cluster.getSettings().operationTimeout().toNanos() / 2;
    timer = cluster.getLoop().schedule(timeoutNanos, this::runDelayedTask);
    release.whenComplete((result, failure) -> dispatcher.tryExecute(this::runDelayedTask));
  }

  @Override
  public void execute(Runnable task) {
    if (isReleased) {
      task.run();
    } else {
      delayedTask = task;
    }
  }

  private void runDelayedTask() {
    timer.cancel();
    if (!isReleased) {
      isReleased = true;
      if (delayedTask != null) {
        delayedTask.run();
      }
    }
  }
}

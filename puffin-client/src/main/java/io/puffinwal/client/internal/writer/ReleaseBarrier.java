package io.puffinwal.client.internal.writer;

import io.puffinwal.client.ClosedException;
import io.puffinwal.client.internal.cluster.CallDispatcher;
import io.puffinwal.client.internal.cluster.ClusterView;
import io.puffinwal.client.internal.cluster.OperationQueue;
import io.puffinwal.client.internal.cluster.Scope;
import io.puffinwal.runtime.EventLoop;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Delays the fencing step of one open until the previous owner has released the log, or for half of
 * the operation timeout, which leaves the other half to the open. A delayed open holds no permit.
 * Confined to the event loop.
 */
final class ReleaseBarrier implements Executor {
  private final OperationQueue opens;
  private final Scope operation;
  private final PendingRelease release;
  private @Nullable Runnable delayedTask;

  /** From then on the open must finish, because only that settles the previous owner's appends. */
  private boolean isFencing;

  ReleaseBarrier(
      ClusterView cluster,
      CallDispatcher dispatcher,
      OperationQueue opens,
      Scope operation,
      PendingRelease release) {
    this.opens = opens;
    this.operation = operation;
    this.release = release;
    long timeoutNanos = cluster.getSettings().operationTimeout().toNanos() / 2;
    EventLoop.Timer timer = cluster.getLoop().schedule(timeoutNanos, () -> release.complete(false));
    var unused = release.thenRun(() -> dispatcher.tryExecute(() -> handleRelease(timer)));
    unused = release.getAbort().thenRun(() -> dispatcher.tryExecute(this::failIfAborted));
  }

  @Override
  public void execute(Runnable task) {
    if (release.isDone()) {
      startFencing(task);
    } else {
      delayedTask = task;
      operation.reportBlocked();
    }
  }

  private void handleRelease(EventLoop.Timer timer) {
    timer.cancel();
    Runnable task = delayedTask;
    if (task != null) {
      opens.submit(operation, () -> startFencing(task));
    }
  }

  private void startFencing(Runnable task) {
    failIfAborted();
    if (!operation.isEnded()) {
      isFencing = true;
      task.run();
    }
  }

  private void failIfAborted() {
    if (!isFencing && release.getAbort().isDone()) {
      operation.fail(new ClosedException("The takeover was aborted before it fenced the owner."));
    }
  }
}

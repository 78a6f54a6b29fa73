package io.puffinwal.client.internal.cluster;

import io.puffinwal.client.ClosedException;
import io.puffinwal.runtime.EventLoop;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Passes tasks from any thread to the event loop until the client closes. Every accepted task runs,
 * in order and before the closing task, so no future is left pending. Thread-safe.
 */
public final class LoopGate {
  /** Thousands of queued calls, as in a mass takeover, must not run ahead of live appends. */
  private static final int MAX_TASKS_PER_BATCH = 16;

  private final EventLoop loop;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Runnable batchRunner = this::runBatch;
  private final AtomicBoolean isBatchScheduled = new AtomicBoolean();
  private boolean isClosed;

  public LoopGate(EventLoop loop) {
    this.loop = loop;
  }

  public static ClosedException createClosedException() {
    return new ClosedException("Client is closed.");
  }

  /** Queues {@code task}, or returns false if the client is closed. */
  public boolean tryExecute(Runnable task) {
    return addTask(task, /* isLast= */ false);
  }

  /** Returns a future that {@code operation} completes from the event loop. */
  public <T> CompletableFuture<T> submit(Consumer<CompletableFuture<T>> operation) {
    CompletableFuture<T> future = new CompletableFuture<>();
    if (!tryExecute(() -> operation.accept(future))) {
      future.completeExceptionally(createClosedException());
    }
    return future;
  }

  /** Queues {@code lastTask} and refuses all later ones. Does nothing if already closed. */
  public void close(Runnable lastTask) {
    addTask(lastTask, /* isLast= */ true);
  }

  /** Runs the queued tasks on the thread of an event loop that has failed and runs none itself. */
  public void runRemainingTasks(Consumer<RuntimeException> onError) {
    while (!tasks.isEmpty()) {
      try {
        runNextTask();
      } catch (RuntimeException e) {
        onError.accept(e);
      }
    }
  }

  private boolean addTask(Runnable task, boolean isLast) {
    synchronized (this) {
      if (isClosed) {
        return false;
      }
      isClosed = isLast;
      tasks.add(task);
    }
    scheduleBatch();
    return true;
  }

  private void scheduleBatch() {
    if (isBatchScheduled.compareAndSet(false, true)) {
      loop.execute(batchRunner);
    }
  }

  private void runBatch() {
    for (int count = 0; count < MAX_TASKS_PER_BATCH; count++) {
      runNextTask();
    }
    isBatchScheduled.set(false);
    if (!tasks.isEmpty()) {
      scheduleBatch();
    }
  }

  private void runNextTask() {
    Runnable task = tasks.poll();
    if (task != null) {
      task.run();
    }
  }
}

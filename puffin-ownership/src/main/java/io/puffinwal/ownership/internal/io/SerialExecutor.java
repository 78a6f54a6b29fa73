package io.puffinwal.ownership.internal.io;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one log on a shared executor, in order and one at a time. Its users limit the
 * number of their tasks. Thread-safe.
 */
public final class SerialExecutor implements Executor {
  /** A future that refuses to block a task, because a later task may have to complete it. */
  public static final class CallbackFuture<T extends @Nullable Object>
      extends CompletableFuture<T> {
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return new CallbackFuture<>();
    }

    @Override
    public T join() {
      checkMayBlock();
      return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
      checkMayBlock();
      return super.get();
    }

    @Override
    public T get(long timeout, TimeUnit unit)
        throws InterruptedException, ExecutionException, TimeoutException {
      checkMayBlock();
      return super.get(timeout, unit);
    }

    private void checkMayBlock() {
      if (!isDone() && isInTask()) {
        throw new IllegalStateException(
            "Waiting for a future of a group in one of its callbacks could deadlock. The operation"
                + " continues. Use thenCompose, or wait on another thread.");
      }
    }
  }

  /** Unwinds a task whose callback has returned after {@link #abortCallbacks}. */
  private static final class AbortedTaskException extends RuntimeException {
    private static final long serialVersionUID = 1;

    AbortedTaskException() {
      super(null, null, false, false);
    }
  }

  /** A batch resets it instead of removing it, which would allocate an entry for the next. */
  private static final ThreadLocal<Boolean> IS_IN_TASK = ThreadLocal.withInitial(() -> false);

  /** After this many tasks, other logs get the thread. */
  private static final int BATCH_TASK_COUNT = 64;

  private final Executor executor;
  private final Consumer<Throwable> onFailure;
  private final Runnable batchRunner = this::runBatch;

  private volatile boolean hasProgressed;
  private volatile boolean isAborted;

  // Guarded by this.
  private final Queue<Runnable> tasks = new ArrayDeque<>(2);
  private boolean isScheduled;
  private int stalledCheckCount;
  private @Nullable Thread runner;
  private boolean hasInterruptedRunner;

  /** {@code onFailure} receives what a task throws, before the next task starts. */
  public SerialExecutor(Executor executor, Consumer<Throwable> onFailure) {
    this.executor = executor;
    this.onFailure = onFailure;
  }

  /** Returns true if the caller runs in a task of any instance. */
  public static boolean isInTask() {
    return IS_IN_TASK.get();
  }

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      tasks.add(task);
      if (isScheduled) {
        return;
      }
      isScheduled = true;
    }
    submitBatch();
  }

  /**
   * Calls application code from a task, and counts its return as progress. After {@link
   * #abortCallbacks}, the rest of the task does not run, however long {@code callback} has blocked.
   */
  public void invokeCallback(Runnable callback) {
    callback.run();
    recordProgress();
    if (isAborted) {
      throw new AbortedTaskException();
    }
  }

  /** Ends each current and later task at the return of its {@link #invokeCallback}. */
  public void abortCallbacks() {
    isAborted = true;
  }

  /** Restarts {@link #countStalledChecks}. It is cheap enough to be called for each byte. */
  public void recordProgress() {
    if (!hasProgressed) {
      hasProgressed = true;
    }
  }

  /** Returns the number of consecutive calls between which tasks waited and made no progress. */
  public synchronized int countStalledChecks() {
    if (hasProgressed) {
      hasProgressed = false;
      stalledCheckCount = 0;
    }
    return isScheduled ? stalledCheckCount++ : 0;
  }

  /** Returns true if the caller runs in a task of this instance. */
  public boolean isCurrent() {
    // No lock is needed: only a thread itself sets runner to that thread, and resets it.
    return Thread.currentThread().equals(runner);
  }

  /** Interrupts the running task. Returns false if the tasks only wait for a thread. */
  public synchronized boolean interruptTask() {
    if (runner != null) {
      hasInterruptedRunner = true;
      runner.interrupt();
    }
    return runner != null;
  }

  private void submitBatch() {
    try {
      executor.execute(batchRunner);
    } catch (RuntimeException rejection) {
      // The queue stays scheduled, so no further task runs.
      onFailure.accept(rejection);
    }
  }

  private void runBatch() {
    IS_IN_TASK.set(true);
    try {
      for (int count = 0; count < BATCH_TASK_COUNT; count++) {
        Runnable task = count == 0 ? startTask() : switchTask();
        if (task == null) {
          return;
        }
        try {
          task.run();
        } catch (AbortedTaskException aborted) {
          // The caller of abortCallbacks has already reported the end.
        } catch (Throwable thrown) {
          onFailure.accept(thrown);
        }
      }
      finishTask();
    } finally {
      IS_IN_TASK.set(false);
    }
    submitBatch();
  }

  private synchronized @Nullable Runnable switchTask() {
    finishTask();
    return startTask();
  }

  private synchronized @Nullable Runnable startTask() {
    Runnable task = tasks.poll();
    isScheduled = task != null;
    runner = isScheduled ? Thread.currentThread() : null;
    return task;
  }

  private synchronized void finishTask() {
    runner = null;
    recordProgress();
    if (hasInterruptedRunner) {
      hasInterruptedRunner = false;
      Thread.interrupted();
    }
  }
}

package io.puffinwal.client.internal.cluster;

import static java.util.Objects.requireNonNull;

import io.puffinwal.client.PuffinException;
import io.puffinwal.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the application's calls to the event loop until the client closes. Thread-safe.
 *
 * <p>Invariant: every future, stream and writer is registered here from before its first task until
 * after its last signal. {@link #abortPendingCalls} therefore ends all of them, at whichever
 * statement an error has stopped the loop.
 */
public final class CallDispatcher implements Watcher {
  /** A future, stream or writer whose end the application waits for. */
  public interface PendingCall {
    /** Ends the call without using the network. Idempotent, and resumes if it was interrupted. */
    void abort(PuffinException cause);
  }

  /** Thousands of queued calls, as in a mass takeover, must not run ahead of live appends. */
  private static final int MAX_TASKS_PER_BATCH = 16;

  private final EventLoop loop;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> streamTasks = new ConcurrentLinkedQueue<>();
  private final Runnable batchRunner = this::runBatch;
  private final AtomicBoolean isBatchScheduled = new AtomicBoolean();

  // Guarded by this.
  private final Set<PendingCall> pendingCalls = new LinkedHashSet<>();
  private @Nullable PuffinException closeCause;

  public CallDispatcher(EventLoop loop) {
    this.loop = loop;
  }

  /** Queues {@code task}, or returns false if the client is closed. Tasks run in order. */
  public boolean tryExecute(Runnable task) {
    return addTask(tasks, task, null);
  }

  /** Returns a future that {@code operation} completes from the event loop. */
  public <T> CompletableFuture<T> submit(Consumer<CompletableFuture<T>> operation) {
    return submit(operation, CompletableFuture::completeExceptionally);
  }

  /** Like {@link #submit(Consumer)}; {@code onAbort} ends the future if the client closes first. */
  public <T> CompletableFuture<T> submit(
      Consumer<CompletableFuture<T>> operation,
      BiConsumer<CompletableFuture<T>, PuffinException> onAbort) {

    CompletableFuture<T> future = new ClientFuture<>();
    PendingCall call = cause -> onAbort.accept(future, cause);
    var unused = future.handle((value, failure) -> unregisterCall(call));
    if (!addTask(tasks, () -> operation.accept(future), call)) {
      call.abort(getCloseCause());
    }
    return future;
  }

  /** Queues the first task of {@code stream}, or aborts it if the client is closed. */
  public void startStream(PendingCall stream, Runnable firstTask) {
    if (!addTask(streamTasks, firstTask, stream)) {
      stream.abort(getCloseCause());
    }
  }

  /**
   * Queues a task of a stream, which is dropped if the client closes. Streams have their own queue,
   * so that thousands of them do not delay another call.
   */
  public void executeStreamTask(Runnable task) {
    addTask(streamTasks, task, null);
  }

  /** Registers a call that starts on the event loop. */
  public synchronized void registerCall(PendingCall call) {
    pendingCalls.add(call);
  }

  /** Removes a call that has ended. Returns false if it was not registered. */
  public synchronized boolean unregisterCall(PendingCall call) {
    return pendingCalls.remove(call);
  }

  /** Queues {@code lastTask} and fails later calls with {@code cause}, unless already closed. */
  public void close(PuffinException cause, Runnable lastTask) {
    synchronized (this) {
      if (closeCause == null) {
        tasks.add(lastTask);
        closeCause = cause;
      }
    }
    scheduleBatch();
  }

  /**
   * Drops the queued tasks and aborts the pending calls, oldest first. Runs on the loop's thread
   * after {@link #close}. If it throws, a further call continues.
   */
  public void abortPendingCalls() {
    tasks.clear();
    streamTasks.clear();
    for (PendingCall call = findOldestCall(); call != null; call = findOldestCall()) {
      try {
        call.abort(getCloseCause());
      } catch (RuntimeException | LinkageError e) {
        ApplicationCalls.logThrowable("Cannot abort a pending call: call={}", call, e);
      }
      unregisterCall(call);
    }
  }

  /** Schedules the tasks of a caller that ran out of memory after it had queued them. */
  @Override
  public void handleTick() {
    scheduleBatch();
  }

  private synchronized @Nullable PendingCall findOldestCall() {
    return pendingCalls.isEmpty() ? null : pendingCalls.iterator().next();
  }

  private synchronized PuffinException getCloseCause() {
    return requireNonNull(closeCause);
  }

  private boolean addTask(Queue<Runnable> queue, Runnable task, @Nullable PendingCall call) {

    synchronized (this) {
      if (closeCause != null) {
        return false;
      }
      if (call != null) {
        pendingCalls.add(call);
      }
      queue.add(task);
    }
    scheduleBatch();
    return true;
  }

  /** Makes the loop run the queued tasks. */
  private void scheduleBatch() {
    if (!(tasks.isEmpty() && streamTasks.isEmpty())
        && isBatchScheduled.compareAndSet(false, true)) {
      try {
        loop.execute(batchRunner);
      } catch (VirtualMachineError e) {
        isBatchScheduled.set(false);
      }
    }
  }

  private void runBatch() {
    for (int count = 0; count < MAX_TASKS_PER_BATCH; count++) {
      runNextTask(streamTasks);
      runNextTask(tasks);
    }
    isBatchScheduled.set(false);
    scheduleBatch();
  }

  private static void runNextTask(Queue<Runnable> queue) {
    Runnable task = queue.poll();
    if (task != null) {
      task.run();
    }
  }
}

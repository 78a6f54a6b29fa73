package io.puffinwal.client.internal.callback;

import io.puffinwal.client.internal.cluster.ApplicationCalls;
import io.puffinwal.client.internal.cluster.ClientFuture;
import io.puffinwal.client.internal.cluster.DeferredSubscriber;
import io.puffinwal.client.internal.cluster.HeapBackoff;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs callbacks on the callback executor, in order and one at a time. Thread-safe. */
final class CallbackQueue {
  private final CallbackExecutor executor;
  private final Queue<Runnable> callbacks = new ConcurrentLinkedQueue<>();
  private final Runnable batchRunner = this::runBatches;

  /** Includes the running batch. The thread that raises it from 0 submits the next batch. */
  private final AtomicInteger callbackCount = new AtomicInteger();

  /** Can be 2 while one batch ends and the next starts on another thread. */
  private final AtomicInteger runningBatchCount = new AtomicInteger();

  private final AtomicInteger threadHoldCount = new AtomicInteger();
  private final AtomicReference<@Nullable Runnable> threadListener = new AtomicReference<>();
  private CompletableFuture<?> lastTurnEnd = CompletableFuture.completedFuture(null);

  CallbackQueue(CallbackExecutor executor) {
    this.executor = executor;
  }

  /** Returns a future that a callback of this queue completes like {@code source}. */
  <T> CompletableFuture<T> wrapFuture(CompletableFuture<T> source) {
    return wrapFuture(source, UnaryOperator.identity(), value -> {});
  }

  /** {@code onDiscarded} receives the value if the application has completed the future itself. */
  <T> CompletableFuture<T> wrapFuture(
      CompletableFuture<T> source, UnaryOperator<T> wrapValue, Consumer<T> onDiscarded) {
    CompletableFuture<T> future = new ClientFuture<>();
    var unused =
        source.whenComplete(
            (value, failure) ->
                addCallback(
                    () -> {
                      if (failure != null) {
                        future.completeExceptionally(failure);
                      } else if (!future.complete(wrapValue.apply(value))) {
                        onDiscarded.accept(value);
                      }
                    }));
    return future;
  }

  /** Like {@link #wrapFuture}. Completing or cancelling the result also ends {@code wait}. */
  CompletableFuture<Void> wrapWait(CompletableFuture<Void> wait) {
    CompletableFuture<Void> future = wrapFuture(wait);
    var unused = future.handle((value, failure) -> wait.complete(null));
    return future;
  }

  <T> Flow.Publisher<T> wrapPublisher(Flow.Publisher<T> source) {
    return subscriber -> source.subscribe(new QueuedSubscriber<>(this, subscriber));
  }

  /** See {@link DeferredSubscriber#requestTurn}. */
  void requestTurn(CompletableFuture<?> turnEnd, Runnable onTurn) {
    CompletableFuture<?> previousEnd;
    synchronized (this) {
      previousEnd = lastTurnEnd;
      lastTurnEnd = CompletableFuture.allOf(previousEnd, turnEnd);
    }
    var unused =
        previousEnd.thenRun(
            () -> {
              if (callbackCount.get() == 0) {
                onTurn.run();
              } else {
                addCallback(onTurn);
              }
            });
  }

  /** See {@link DeferredSubscriber#holdThread}. */
  void holdThread(Runnable onThreadHeld) {
    threadHoldCount.incrementAndGet();
    addCallback(threadHoldCount::decrementAndGet);
    threadListener.set(onThreadHeld);
    if (runningBatchCount.get() > 0) {
      notifyThreadListener();
    }
  }

  private void notifyThreadListener() {
    Runnable listener = threadListener.getAndSet(null);
    if (listener != null) {
      ApplicationCalls.runQueuedCallback(listener);
    }
  }

  /** Never throws: an outcome is reported only once, so a failed allocation is retried. */
  void addCallback(Runnable callback) {
    while (true) {
      try {
        callbacks.add(callback);
        break;
      } catch (OutOfMemoryError e) {
        HeapBackoff.delayRetry();
      }
    }
    if (callbackCount.getAndIncrement() == 0 && !executor.trySubmit(batchRunner)) {
      runBatches();
    }
  }

  /** Each batch is a separate task, so that a busy log does not keep a thread from other logs. */
  private void runBatches() {
    int remainingCount = callbackCount.get();
    do {
      runningBatchCount.incrementAndGet();
      notifyThreadListener();
      for (int batchCount = remainingCount; batchCount > 0; batchCount--) {
        ApplicationCalls.runQueuedCallback(callbacks.remove());
      }
      // One update per batch, because the I/O thread writes the same counter for each callback.
      remainingCount = callbackCount.addAndGet(-remainingCount);
      runningBatchCount.decrementAndGet();
    } while (remainingCount > 0 && (threadHoldCount.get() > 0 || !executor.trySubmit(batchRunner)));
  }
}

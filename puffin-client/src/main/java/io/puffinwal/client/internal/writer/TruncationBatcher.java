package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.LoopGate;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Starts the overlapping truncations of one event loop in batches, which share a wakeup of the
 * loop, socket writes and the nodes' fsyncs. A batch starts when it is full or at the next tick.
 * See journal/control-batching.md.
 */
final class TruncationBatcher {
  /** Bounds the time for which one batch keeps an event loop from appending. */
  static final int MAX_BATCH_COUNT = 64;

  /** Batching ends after an interval without a call. */
  static final Duration IDLE_INTERVAL = Duration.ofMillis(20);

  /** If it ends at once, the callers wait for their results, and it is suspended for this long. */
  static final Duration SUSPENSION = Duration.ofMillis(400);

  private final EventLoop loop;
  private final LoopGate gate;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final AtomicInteger deferredCount = new AtomicInteger();
  private final AtomicBoolean hasNewCall = new AtomicBoolean();
  private volatile boolean isBatching;
  private boolean isSuspended;

  TruncationBatcher(EventLoop loop, LoopGate gate) {
    this.loop = loop;
    this.gate = gate;
  }

  /** Returns a future that {@code truncation} completes from the event loop. Thread-safe. */
  CompletableFuture<Void> submit(Consumer<CompletableFuture<Void>> truncation) {
    CompletableFuture<Void> result = gate.submitDeferred(future -> startCall(truncation, future));
    hasNewCall.set(true);
    if (!isBatching || deferredCount.incrementAndGet() >= MAX_BATCH_COUNT) {
      gate.scheduleBatch();
    }
    return result;
  }

  private void startCall(
      Consumer<CompletableFuture<Void>> truncation, CompletableFuture<Void> future) {
    deferredCount.set(0);
    if (pendingCount.getAndIncrement() > 0 && !isBatching && !isSuspended) {
      isBatching = true;
      scheduleIdleCheck(0);
    }
    var unused = future.handle((value, failure) -> pendingCount.decrementAndGet());
    truncation.accept(future);
  }

  private void scheduleIdleCheck(long busyIntervalCount) {
    loop.schedule(
        IDLE_INTERVAL.toNanos(),
        () -> {
          if (hasNewCall.getAndSet(false)) {
            scheduleIdleCheck(busyIntervalCount + 1);
            return;
          }
          isBatching = false;
          gate.scheduleBatch();
          // Waiting callers submit once after the first results, and once more after a tick.
          if (busyIntervalCount <= 2) {
            isSuspended = true;
            loop.schedule(SUSPENSION.toNanos(), () -> isSuspended = false);
          }
        });
  }
}

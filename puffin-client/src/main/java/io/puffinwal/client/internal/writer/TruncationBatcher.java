package io.puffinwal.client.internal.writer;

import io.puffinwal.client.internal.cluster.LoopGate;
import io.puffinwal.client.internal.cluster.Watcher;
import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.rpc.NodeChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Starts the overlapping truncations of one event loop in batches, which share a wakeup of the
 * loop, socket writes and the nodes' fsyncs. A batch starts when it is full or at the next tick.
 * See journal/control-batching.md.
 */
final class TruncationBatcher implements Watcher {
  /** Bounds the time for which one batch keeps an event loop from appending. */
  static final int MAX_BATCH_COUNT = 64;

  /**
   * Callers that wait for their results gain nothing from a batch, and lose one tick in this many.
   */
  private static final int SUSPENSION_TICKS = 16;

  private final EventLoop loop;
  private final LoopGate gate;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final AtomicInteger deferredCount = new AtomicInteger();
  private volatile long lastCallNanos;
  private volatile boolean isBatching;
  private long batchStartNanos;
  private int remainingSuspensionTicks;

  TruncationBatcher(EventLoop loop, LoopGate gate) {
    this.loop = loop;
    this.gate = gate;
  }

  /** Returns a future that {@code truncation} completes from the event loop. Thread-safe. */
  CompletableFuture<Void> submit(Consumer<CompletableFuture<Void>> truncation) {
    CompletableFuture<Void> result = gate.submitDeferred(future -> startCall(truncation, future));
    lastCallNanos = loop.getNanoTime();
    if (!isBatching || deferredCount.incrementAndGet() >= MAX_BATCH_COUNT) {
      gate.scheduleBatch();
    }
    return result;
  }

  private void startCall(
      Consumer<CompletableFuture<Void>> truncation, CompletableFuture<Void> future) {
    deferredCount.set(0);
    if (pendingCount.getAndIncrement() > 0 && !isBatching && remainingSuspensionTicks == 0) {
      isBatching = true;
      batchStartNanos = loop.getNanoTime();
    }
    var unused = future.handle((value, failure) -> pendingCount.decrementAndGet());
    truncation.accept(future);
  }

  /**
   * Ends batching if no call came in the second half of a wait, because the batch had stopped
   * growing.
   */
  @Override
  public void handleTick() {
    long nowNanos = loop.getNanoTime();
    remainingSuspensionTicks = Math.max(0, remainingSuspensionTicks - 1);
    if (isBatching && nowNanos - lastCallNanos > NodeChannel.TICK.toNanos() / 2) {
      isBatching = false;
      // Independent callers pause now and then too, but waiting ones stop within the first two
      // ticks.
      remainingSuspensionTicks =
          nowNanos - batchStartNanos <= 2 * NodeChannel.TICK.toNanos() ? SUSPENSION_TICKS : 0;
    }
  }
}

package io.puffinwal.server.repair;

import io.puffinwal.runtime.EventLoop;
import io.puffinwal.runtime.SchedulingGroup;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs the journal writes of copied records in the maintenance group, and bounds the delay that
 * live appends spend behind them. A busy disk or event loop makes the copies durable later, which
 * slows repair down but never stops it. journal/repair.md has the measurements. Not thread-safe.
 */
final class RepairWriter {
  /** The window is the number of copied bytes that may be written but not durable. */
  static final int MIN_WINDOW_BYTES = 512 << 10;

  private static final int MAX_WINDOW_BYTES = 4 << 20;

  /** The window grows while copies are durable within this time, and shrinks otherwise. */
  private static final long TARGET_DELAY_NANOS = 5_000_000;

  private static final long PAUSE_POLL_INTERVAL_NANOS = 1_000_000;

  private record Write(int sizeBytes, Runnable action) {}

  private final EventLoop loop;
  private final long bytesPerSecond;
  private final Executor whenDurable;
  private final BooleanSupplier isPaused;
  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private int windowBytes = MIN_WINDOW_BYTES;
  private long pendingBytes;
  private long nextWriteNanos;
  private boolean isScheduled;

  /**
   * {@code whenDurable} runs a task once everything stored so far is durable. No write starts while
   * {@code isPaused} returns true.
   */
  RepairWriter(
      EventLoop loop, long bytesPerSecond, Executor whenDurable, BooleanSupplier isPaused) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
    this.whenDurable = whenDurable;
    this.isPaused = isPaused;
    nextWriteNanos = loop.getNanoTime();
  }

  /** Runs {@code action}, which stores {@code sizeBytes}, later. The caller bounds the queue. */
  void submitWrite(int sizeBytes, Runnable action) {
    writes.add(new Write(sizeBytes, action));
    scheduleWrites();
  }

  private boolean canWrite() {
    return !writes.isEmpty() && pendingBytes < windowBytes;
  }

  private long getRateDelayNanos() {
    return nextWriteNanos - loop.getNanoTime();
  }

  private void scheduleWrites() {
    if (isScheduled || !canWrite()) {
      return;
    }
    isScheduled = true;
    long delayNanos = getRateDelayNanos();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, this::submitTask);
    } else {
      submitTask();
    }
  }

  private void submitTask() {
    loop.executeInGroup(SchedulingGroup.MAINTENANCE, this::runWrites);
  }

  private void runWrites() {
    if (isPaused.getAsBoolean()) {
      loop.schedule(PAUSE_POLL_INTERVAL_NANOS, this::submitTask);
      return;
    }
    long startNanos = loop.getNanoTime();
    long previousBytes = pendingBytes;
    do {
      Write write = writes.remove();
      // A write may make up for a late timer, but not for an idle period.
      nextWriteNanos +=
          Math.max(0, -getRateDelayNanos() - TARGET_DELAY_NANOS / 4)
              + write.sizeBytes * 1_000_000_000L / bytesPerSecond;
      pendingBytes += write.sizeBytes;
      write.action.run();
    } while (canWrite() && getRateDelayNanos() <= 0 && !loop.shouldYield());
    isScheduled = false;
    long writtenBytes = pendingBytes - previousBytes;
    whenDurable.execute(() -> handleDurable(writtenBytes, loop.getNanoTime() - startNanos));
    scheduleWrites();
  }

  private void handleDurable(long sizeBytes, long delayNanos) {
    pendingBytes -= sizeBytes;
    long changeBytes = delayNanos <= TARGET_DELAY_NANOS ? sizeBytes / 8 : -sizeBytes / 4;
    windowBytes = Math.clamp(windowBytes + changeBytes, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    scheduleWrites();
  }
}

package io.puffinwal.client.internal.append;

import io.puffinwal.runtime.EventLoop;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one event loop sends its accepted appends: at once while little is in flight, and
 * otherwise when the acknowledgement of the earlier flushes arrives. A deadline bounds that wait,
 * so a long round trip has a few evenly spaced flushes in flight. The alternatives are in
 * journal/flush-trigger.md.
 *
 * <p>Only the methods that say so are thread-safe.
 */
public final class FlushTrigger {
  /** Few records in flight come from callers that wait for them, and no batch would grow. */
  private static final long DELAY_PER_RECORD_NANOS = 25_000;

  /** Makes the flush rate fall when the round trip grows, as it does in a congested network. */
  private static final long DELAY_PER_FLUSH_NANOS = 350_000;

  /** A shorter wait saves less than its timer costs. */
  private static final long MIN_DELAY_NANOS = 100_000;

  private static final long MAX_DELAY_NANOS = 4_000_000;

  private final EventLoop loop;
  private final Runnable flush;
  private final Runnable flushTask = this::runFlush;
  private final Runnable deadlineTask = this::endDelay;
  private final AtomicBoolean isTaskQueued = new AtomicBoolean();

  // A requester sets the first and then reads the second. The loop does the reverse.
  private volatile boolean isRequested;
  private volatile boolean isDelaying;

  private volatile int inFlightRecordCount;
  private EventLoop.@Nullable Timer deadlineTimer;
  private long delayNanos;
  private long lastFlushNanos;
  private long flushCount;
  private long settledFlushCount;
  private boolean hasSentRecords;

  public FlushTrigger(EventLoop loop, Runnable flush) {
    this.loop = loop;
    this.flush = flush;
  }

  /** Makes sure that a flush starts after this call. Thread-safe. */
  public void requestFlush() {
    if (!isRequested) {
      isRequested = true;
      if (!isDelaying) {
        requestImmediateFlush();
      }
    }
  }

  /** Like {@link #requestFlush}, for a batch that cannot grow. Thread-safe. */
  public void requestImmediateFlush() {
    if (!isTaskQueued.get() && isTaskQueued.compareAndSet(false, true)) {
      try {
        loop.execute(flushTask);
      } catch (VirtualMachineError e) {
        // The caller's append is accepted, so the call must not throw. The next tick retries.
        isRequested = true;
      }
    }
  }

  /** Serves a request whose thread ran out of memory or stack before it had queued the task. */
  public void handleTick() {
    if (isRequested && !isDelaying) {
      runFlush();
    }
  }

  /** Thread-safe. */
  public int getInFlightRecordCount() {
    return inFlightRecordCount;
  }

  /** Counts records of the current flush, and returns the number of that flush. */
  public long recordSent(int recordCount) {
    addInFlightRecords(recordCount);
    hasSentRecords = true;
    return flushCount + 1;
  }

  /** Counts sent records whose acknowledgement has arrived or is no longer expected. */
  public void recordSettled(long flushNumber, int recordCount) {
    addInFlightRecords(-recordCount);
    // The maximum keeps one stalled partition from delaying the others.
    settledFlushCount = Math.max(settledFlushCount, flushNumber);
    if (deadlineTimer != null && computeDelayNanos() < delayNanos) {
      startDelay();
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
  private void addInFlightRecords(int count) {
    inFlightRecordCount += count;
  }

  private void runFlush() {
    cancelDeadline();
    isDelaying = true;
    isRequested = false;
    isTaskQueued.set(false);
    flush.run();
    if (hasSentRecords) {
      hasSentRecords = false;
      flushCount++;
      lastFlushNanos = loop.getNanoTime();
    }
    startDelay();
  }

  private long computeDelayNanos() {
    return Math.min(
        Math.min(MAX_DELAY_NANOS, inFlightRecordCount * DELAY_PER_RECORD_NANOS),
        (flushCount - settledFlushCount + 1) * DELAY_PER_FLUSH_NANOS);
  }

  private void startDelay() {
    cancelDeadline();
    delayNanos = computeDelayNanos();
    long remainingNanos = delayNanos - (loop.getNanoTime() - lastFlushNanos);
    if (Math.min(delayNanos, remainingNanos) < MIN_DELAY_NANOS) {
      endDelay();
    } else {
      deadlineTimer = loop.schedule(Math.min(delayNanos, remainingNanos), deadlineTask);
    }
  }

  private void endDelay() {
    deadlineTimer = null;
    isDelaying = false;
    if (isRequested) {
      requestImmediateFlush();
    }
  }

  private void cancelDeadline() {
    if (deadlineTimer != null) {
      deadlineTimer.cancel();
      deadlineTimer = null;
    }
  }
}

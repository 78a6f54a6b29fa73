package io.puffinwal.client.internal.append;

import io.puffinwal.runtime.EventLoop;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one event loop sends its accepted appends: at once while little is in flight, and
 * otherwise when the acknowledgement of the earlier flushes arrives. A deadline bounds that wait,
 * so a long round trip has a few evenly spaced flushes in flight. A steady stream of appends always
 * waits for a deadline, because a short round trip would otherwise only cause more frames. The
 * alternatives are in journal/flush-spacing.md, journal/flush-trigger.md and
 * journal/delay-estimator.md.
 *
 * <p>Only the methods that say so are thread-safe.
 */
final class FlushTrigger {
  /** Each flush costs system calls and wake-ups here and on every voter, whatever its size. */
  private static final int FLUSHES_PER_ROUND_TRIP = 3;

  /** Few records in flight come from callers that wait for them, and no batch would grow. */
  private static final long DELAY_PER_RECORD_NANOS = 100_000;

  // The range of the deadline while many records are in flight.
  private static final long MIN_DEADLINE_NANOS = 700_000;
  private static final long MAX_DEADLINE_NANOS = 2_000_000;

  /** A steady stream's deadline is longer, because its throughput does not depend on the wait. */
  private static final double OPEN_LOOP_DEADLINE_FACTOR = 1.5;

  /**
   * Callers that wait for their own appends add nothing late in a wait. After this many such waits
   * in a row, waits are skipped for 64 times as many flushes.
   */
  private static final int CLOSED_LOOP_WAIT_COUNT = 8;

  /** Keeps many logs with small windows from flushing once per record. */
  private static final long MAX_UNDELAYED_WINDOW_COUNT = 16;

  private final EventLoop loop;
  private final LongSupplier meanRoundTripNanos;
  private final Runnable flush;
  private final Runnable flushTask = this::runFlush;
  private final Runnable deadlineTask = this::endDelay;
  private final OpenLoopDetector openLoop;
  private final AtomicBoolean isTaskQueued = new AtomicBoolean();

  // A requester sets the first and then reads the second. The loop does the reverse.
  private volatile boolean isRequested;
  private volatile boolean isDelaying;

  private final AtomicLong lastAppendNanos = new AtomicLong();
  private volatile int inFlightRecordCount;
  private int ineffectiveWaitCount;
  private int undelayedFlushCount;
  private EventLoop.@Nullable Timer deadlineTimer;
  private long delayNanos;
  private long lastFlushNanos;
  private boolean hasSentRecords;

  FlushTrigger(EventLoop loop, LongSupplier meanRoundTripNanos, Runnable flush) {
    this.loop = loop;
    this.meanRoundTripNanos = meanRoundTripNanos;
    this.flush = flush;
    lastFlushNanos = loop.getNanoTime();
    lastAppendNanos.set(lastFlushNanos);
    openLoop = new OpenLoopDetector(lastFlushNanos);
  }

  /** Like {@link #requestFlush}, for an append that was just accepted. Thread-safe. */
  void handleAppend() {
    lastAppendNanos.lazySet(loop.getNanoTime());
    requestFlush();
  }

  /** Makes sure that a flush starts after this call. Thread-safe. */
  void requestFlush() {
    if (!isRequested) {
      isRequested = true;
      if (!isDelaying) {
        requestImmediateFlush();
      }
    }
  }

  /** Like {@link #requestFlush}, for a batch that cannot grow. Thread-safe. */
  void requestImmediateFlush() {
    if (!isTaskQueued.get() && isTaskQueued.compareAndSet(false, true)) {
      try {
        loop.execute(flushTask);
      } catch (VirtualMachineError e) {
        // The caller's append is accepted, so the call must not throw. The next tick retries.
        isRequested = true;
      }
    }
  }

  /** Returns true if a flush will start without a further request. */
  boolean isFlushRequested() {
    return isRequested;
  }

  /** Serves a request whose thread ran out of memory or stack before it had queued the task. */
  void handleTick() {
    if (isRequested && !isDelaying) {
      runFlush();
    }
  }

  /**
   * Flushes for a log whose unsent records fill its window of {@code windowRecordCount}, because
   * any delay lowers that log's throughput. Thread-safe.
   */
  void handleFullWindow(int windowRecordCount) {
    if (inFlightRecordCount < MAX_UNDELAYED_WINDOW_COUNT * windowRecordCount) {
      requestImmediateFlush();
    }
  }

  /** Counts records of the current flush. */
  void recordSent(int recordCount) {
    addInFlightRecords(recordCount);
    hasSentRecords = true;
  }

  /** Counts sent records whose acknowledgement has arrived or is no longer expected. */
  void recordSettled(int recordCount) {
    addInFlightRecords(-recordCount);
    openLoop.recordCommit(recordCount, loop.getNanoTime(), lastAppendNanos.get());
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
      undelayedFlushCount = Math.max(0, undelayedFlushCount - 1);
      lastFlushNanos = loop.getNanoTime();
    }
    startDelay();
  }

  private long computeDelayNanos() {
    long spacingNanos = meanRoundTripNanos.getAsLong() / FLUSHES_PER_ROUND_TRIP;
    long deadlineNanos = Math.max(MIN_DEADLINE_NANOS, Math.min(MAX_DEADLINE_NANOS, spacingNanos));
    if (openLoop.isOpenLoop() && (isRequested || inFlightRecordCount > 0)) {
      return Math.min(MAX_DEADLINE_NANOS, (long) (OPEN_LOOP_DEADLINE_FACTOR * deadlineNanos));
    }
    return undelayedFlushCount > 0
        ? 0
        : Math.min(inFlightRecordCount * DELAY_PER_RECORD_NANOS, deadlineNanos);
  }

  /** Judges a wait that has delayed records, before any callback causes further appends. */
  private void detectClosedLoop() {
    long nowNanos = loop.getNanoTime();
    long idleNanos = nowNanos - lastAppendNanos.get();
    boolean isIneffective =
        idleNanos > Math.max(DELAY_PER_RECORD_NANOS, (nowNanos - lastFlushNanos) / 2);
    ineffectiveWaitCount = isIneffective ? ineffectiveWaitCount + 1 : 0;
    if (ineffectiveWaitCount == CLOSED_LOOP_WAIT_COUNT) {
      ineffectiveWaitCount = 0;
      undelayedFlushCount = 64 * CLOSED_LOOP_WAIT_COUNT;
    }
  }

  private void startDelay() {
    cancelDeadline();
    delayNanos = computeDelayNanos();
    long remainingNanos = delayNanos - (loop.getNanoTime() - lastFlushNanos);
    // Such a short wait saves less than its timer costs.
    if (remainingNanos <= DELAY_PER_RECORD_NANOS) {
      endDelay();
    } else {
      deadlineTimer = loop.schedule(remainingNanos, deadlineTask);
    }
  }

  private void endDelay() {
    deadlineTimer = null;
    isDelaying = false;
    if (isRequested) {
      detectClosedLoop();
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

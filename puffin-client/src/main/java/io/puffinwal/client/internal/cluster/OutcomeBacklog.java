package io.puffinwal.client.internal.cluster;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Counts, charges and times the outcomes of one writer's appends that wait for the callback
 * executor. Thread-safe, if outcomes are removed one at a time.
 */
public final class OutcomeBacklog {
  /** How long {@code WriterMetrics.latency} reports a finished wait. */
  public static final long LATENCY_WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  /** Outcomes are charged in whole blocks, so that a single one writes no shared counter. */
  public static final int OUTCOMES_PER_BLOCK = 32;

  /** The budget that the outcomes share with pending appends. Thread-safe. */
  public interface Memory {
    /** Charges a block, even beyond the limit: its appends have just released more. */
    void chargeBlock();

    void releaseBlock();

    /** Returns true if the remaining memory is for writers without a backlog. */
    boolean isScarce();

    long getLimitBytes();
  }

  private final Memory memory;
  private final LongSupplier nanoClock;
  private final AtomicInteger outcomeCount = new AtomicInteger();

  /** The oldest outcome has waited at least since then. Written before {@link #outcomeCount}. */
  private final AtomicLong waitStartNanos = new AtomicLong();

  private volatile long maxWaitNanos;
  private volatile long maxWaitEndNanos;

  public OutcomeBacklog(LongSupplier nanoClock, Memory memory) {
    this.nanoClock = nanoClock;
    this.memory = memory;
  }

  public Memory getMemory() {
    return memory;
  }

  /** Returns the argument for {@link #removeOutcome}. */
  public long addOutcome() {
    long nowNanos = nanoClock.getAsLong();
    if (outcomeCount.get() == 0) {
      waitStartNanos.setRelease(nowNanos);
    }
    if (outcomeCount.incrementAndGet() % OUTCOMES_PER_BLOCK == 0) {
      memory.chargeBlock();
    }
    return nowNanos;
  }

  /** Records that the callback of the outcome that was added at {@code addNanos} starts. */
  public void removeOutcome(long addNanos) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - addNanos >= getRecentMaxWaitNanos(nowNanos)) {
      maxWaitNanos = nowNanos - addNanos;
      maxWaitEndNanos = nowNanos;
    }
    waitStartNanos.setRelease(nowNanos);
    if (outcomeCount.getAndDecrement() % OUTCOMES_PER_BLOCK == 0) {
      memory.releaseBlock();
    }
  }

  public int getOutcomeCount() {
    return outcomeCount.get();
  }

  /** Returns the longest wait that has ended within the window, or the current one if longer. */
  public long getWaitNanos() {
    long nowNanos = nanoClock.getAsLong();
    return Math.max(
        outcomeCount.get() > 0 ? nowNanos - waitStartNanos.get() : 0,
        getRecentMaxWaitNanos(nowNanos));
  }

  private long getRecentMaxWaitNanos(long nowNanos) {
    return nowNanos - maxWaitEndNanos < LATENCY_WINDOW_NANOS ? maxWaitNanos : 0;
  }
}

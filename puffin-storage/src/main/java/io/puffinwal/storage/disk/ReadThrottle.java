package io.puffinwal.storage.disk;

import java.util.function.LongSupplier;

/**
 * Sizes the budget of bulk reads so that they add about 0.5 ms, or half of a slower reference, to a
 * group commit, which queues behind them at the device. The reference is the median duration of the
 * recent writes that were not near a bulk read. See journal/replay.md. One thread records writes;
 * any thread may read the budget.
 */
final class ReadThrottle {
  /** Four large requests, or 32 small ones. A deeper queue adds latency but little throughput. */
  static final int MAX_BUDGET_BYTES = 1152 << 10;

  static final int MIN_BUDGET_BYTES = 2 * ReadGroup.MIN_COST_BYTES;

  private static final double MIN_TARGET_DELAY_NANOS = 500_000;

  /** A slow or noisy disk varies by more than the minimum, which would keep the budget lowest. */
  private static final double TARGET_DELAY_SHARE = 0.5;

  /** After this time without a write or a read, that kind of I/O counts as stopped. */
  private static final long IDLE_NANOS = 100_000_000;

  /** The budget changes by this fraction per write and per target delay of error. */
  private static final double BUDGET_GAIN = 1.0 / 32;

  /** Limits the effect of one stalled write on the budget, in target delays. */
  private static final double MAX_ERROR = 2;

  /** The reference moves by this fraction per write, so a short overload hardly changes it. */
  private static final double REFERENCE_GAIN = 1.0 / 512;

  /** A delay that persists at the lowest budget has another cause, and slowly becomes normal. */
  private static final double REFERENCE_DRIFT_GAIN = 1.0 / 2048;

  private final LongSupplier clock;
  private double referenceNanos = MIN_TARGET_DELAY_NANOS;
  private long lastOverlapNanos;
  private volatile int budgetBytes = MAX_BUDGET_BYTES;
  private volatile long lastWriteNanos;

  ReadThrottle(LongSupplier clock) {
    this.clock = clock;
    lastOverlapNanos = clock.getAsLong() - IDLE_NANOS;
  }

  int getBudgetBytes() {
    return clock.getAsLong() - lastWriteNanos > IDLE_NANOS ? MAX_BUDGET_BYTES : budgetBytes;
  }

  void recordWrite(long durationNanos, boolean overlapsReads) {
    long nowNanos = clock.getAsLong();
    lastWriteNanos = nowNanos;
    lastOverlapNanos = overlapsReads ? nowNanos : lastOverlapNanos;
    double delayNanos = durationNanos - referenceNanos;
    if (nowNanos - lastOverlapNanos >= IDLE_NANOS) {
      referenceNanos *= 1 + Math.signum(delayNanos) * REFERENCE_GAIN;
    } else if (budgetBytes == MIN_BUDGET_BYTES) {
      referenceNanos *= 1 + Math.signum(delayNanos) * REFERENCE_DRIFT_GAIN;
    }
    double targetNanos = Math.max(MIN_TARGET_DELAY_NANOS, TARGET_DELAY_SHARE * referenceNanos);
    double error = Math.clamp(delayNanos / targetNanos - 1, -1, MAX_ERROR);
    budgetBytes =
        Math.clamp(
            Math.round(budgetBytes * (1 - BUDGET_GAIN * error)),
            MIN_BUDGET_BYTES,
            MAX_BUDGET_BYTES);
  }
}

package io.puffinwal.bench.load.generator;

/**
 * A cursor in the Poisson arrivals of one log. They are a function of the workload alone, so a new
 * owner continues them where the log ends, like a router that repeats unanswered requests. Not
 * thread-safe.
 */
final class LogArrivals {
  private final long key;
  private final double meanGapNanos;
  private final long endNanos;
  private long sequence;
  private long timeNanos;

  /** Starts at the log's first arrival. */
  LogArrivals(RunPlan plan, int logIndex) {
    key = PayloadCodec.mixBits(plan.getWorkload().seed << Integer.SIZE | logIndex);
    meanGapNanos = 1e9 / plan.getRate(logIndex);
    endNanos = plan.getWorkload().duration.toNanos();
    timeNanos = drawTimeAfter(-plan.getWorkload().warmUp.toNanos());
  }

  LogArrivals(LogArrivals other) {
    key = other.key;
    meanGapNanos = other.meanGapNanos;
    endNanos = other.endNanos;
    setPosition(other.sequence, other.timeNanos);
  }

  long getSequence() {
    return sequence;
  }

  /** Returns the scheduled time of the current arrival, or {@link ArrivalSchedule#NEVER}. */
  long getTimeNanos() {
    return timeNanos;
  }

  boolean isExhausted() {
    return timeNanos == ArrivalSchedule.NEVER;
  }

  /** Returns 64 pseudorandom bits of the current arrival. */
  long getHash() {
    return PayloadCodec.mixBits(PayloadCodec.mixBits(key + sequence));
  }

  void setPosition(long newSequence, long newTimeNanos) {
    sequence = newSequence;
    timeNanos = newTimeNanos;
  }

  void advanceCursor() {
    sequence++;
    timeNanos = isExhausted() ? timeNanos : drawTimeAfter(timeNanos);
  }

  /** {@code StrictMath} gives the same result on every machine. */
  private long drawTimeAfter(long previousNanos) {
    double gapNanos = -StrictMath.log1p(-(getHash() >>> 11) * 0x1.0p-53) * meanGapNanos;
    return gapNanos + 1 < endNanos - previousNanos
        ? previousNanos + Math.round(gapNanos)
        : ArrivalSchedule.NEVER;
  }
}

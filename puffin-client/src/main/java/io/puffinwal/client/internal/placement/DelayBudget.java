package io.puffinwal.client.internal.placement;

import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Decides when a voter's delay is worth a move, which costs a metadata log write per log. Every
 * node is delayed at times, so a writer stays until the delay, summed over time, exhausts a budget.
 * Each move multiplies the budget, and time without a delay reduces it again. That bounds the rate
 * of moves that do not help, but never forbids one. Not thread-safe.
 */
final class DelayBudget {
  /** Such a delay is urgent in any situation. */
  static final long SEVERE_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  /** One tick of an urgent delay exhausts the initial budget. Another delay of 25 ms takes 5 s. */
  private static final int URGENT_WEIGHT = 256;

  private static final long INITIAL_BUDGET = URGENT_WEIGHT * PathDelay.MIN_NANOS;

  /**
   * The budget's multiple by the count of recent moves. At the last one, an urgent delay of 25 ms
   * takes 5 s.
   */
  private static final int[] BUDGET_FACTORS = {1, 8, 64, 128, 256};

  /** From this count of recent moves, a great delay is more likely due to them than to a node. */
  private static final int CASCADE_MOVE_COUNT = 3;

  /** A greater delay then counts no more, which keeps further moves seconds apart. */
  private static final long MAX_CASCADE_DELAY_NANOS = Duration.ofMillis(25).toNanos();

  private static final int MAX_RECENT_MOVE_COUNT = BUDGET_FACTORS.length - 1;

  /** The count of recent moves falls by one after this many ticks without a delay. */
  private static final int MOVE_DECAY_TICKS = 15 * AffinityPlacement.TICKS_PER_SECOND;

  /** A tick without a delay forgets this fraction of a voter's sum. */
  private static final int SUM_DECAY_DIVISOR = 8;

  private final long[] sumByZoneIndex = new long[Integer.SIZE];
  private int remainingDecayTicks;

  /**
   * Adds one tick's delay of the zone's voter, which may be 0.
   *
   * @param isUrgent true if every commit waits for that voter
   */
  void recordDelay(int zoneIndex, long delayNanos, boolean isUrgent) {
    long sum = sumByZoneIndex[zoneIndex];
    long maxDelayNanos =
        getRecentMoveCount() >= CASCADE_MOVE_COUNT ? MAX_CASCADE_DELAY_NANOS : SEVERE_DELAY_NANOS;
    long charge =
        isUrgent || delayNanos >= SEVERE_DELAY_NANOS
            ? URGENT_WEIGHT * Math.min(delayNanos, maxDelayNanos)
            : delayNanos;
    sumByZoneIndex[zoneIndex] =
        delayNanos == 0 ? sum - sum / SUM_DECAY_DIVISOR : Math.min(getBudget(), sum + charge);
  }

  /** Call it once per tick, with {@code isDelayed} true if any working voter has a delay. */
  void recordTick(boolean isDelayed) {
    remainingDecayTicks = Math.max(0, remainingDecayTicks - (isDelayed ? 0 : 1));
  }

  /** Records a move away from a voter that is delayed, but works. */
  void recordDelayMove() {
    remainingDecayTicks =
        Math.min(remainingDecayTicks + MOVE_DECAY_TICKS, MAX_RECENT_MOVE_COUNT * MOVE_DECAY_TICKS);
  }

  /** Call it at any move. */
  void resetSums() {
    Arrays.fill(sumByZoneIndex, 0);
  }

  boolean isExhausted() {
    return IntStream.range(0, sumByZoneIndex.length).anyMatch(this::isExhausted);
  }

  boolean isExhausted(int zoneIndex) {
    return sumByZoneIndex[zoneIndex] >= getBudget();
  }

  int getUsedPercent(int zoneIndex) {
    return (int) Math.min(100, 100 * sumByZoneIndex[zoneIndex] / getBudget());
  }

  int getRecentMoveCount() {
    return (remainingDecayTicks + MOVE_DECAY_TICKS - 1) / MOVE_DECAY_TICKS;
  }

  private long getBudget() {
    return INITIAL_BUDGET * BUDGET_FACTORS[getRecentMoveCount()];
  }
}

package io.puffinwal.bench.load.generator;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * A Poisson process of appends over a set of logs. It never depends on how fast the service
 * responds. Candidates are drawn at the peak rate and thinned to the current rate. Not thread-safe.
 */
final class ArrivalSchedule {
  static final long NEVER = Long.MAX_VALUE;

  private final RateProfile profile;
  private final WeightedSampler logSampler;
  private final RandomGenerator random;
  private final double meanGapNanos;
  private final long endNanos;
  private long nextNanos;

  ArrivalSchedule(
      double[] rates, RateProfile profile, RandomGenerator random, long startNanos, long endNanos) {
    this.profile = profile;
    this.random = random;
    this.endNanos = endNanos;
    logSampler = new WeightedSampler(rates);
    meanGapNanos = 1e9 / (Arrays.stream(rates).sum() * profile.getPeakFactor());
    nextNanos = drawTimeAfter(startNanos);
  }

  /** Returns the scheduled time of the next append, or {@link #NEVER}. */
  long getNextNanos() {
    return nextNanos;
  }

  /** Consumes the next append and returns the index of its log in {@code rates}. */
  int takeArrival() {
    nextNanos = drawTimeAfter(nextNanos);
    return logSampler.drawIndex(random);
  }

  private long drawTimeAfter(long previousNanos) {
    long timeNanos = previousNanos;
    do {
      double gapNanos = random.nextExponential() * meanGapNanos;
      if (!(gapNanos + 1 < endNanos - timeNanos)) {
        return NEVER;
      }
      timeNanos += Math.round(gapNanos);
    } while (random.nextDouble() * profile.getPeakFactor() >= profile.getFactor(timeNanos));
    return timeNanos;
  }
}

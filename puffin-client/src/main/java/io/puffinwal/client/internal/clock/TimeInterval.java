package io.puffinwal.client.internal.clock;

import java.util.Collection;

/**
 * R28: the Unix times at one moment that the samples of a quorum of zones permit. A quorum's clocks
 * show at least {@code minMillis}, and a quorum's at most {@code maxMillis}. If a majority of zones
 * have correct clocks, each of the two quorums includes one, so the interval contains the true
 * time.
 *
 * @param isSlow whether a slow round trip has widened the interval
 * @param hasDisagreement whether differing clocks have widened it, which a further zone can decide
 */
record TimeInterval(long minMillis, long maxMillis, boolean isSlow, boolean hasDisagreement) {
  /** A longer round trip is slow, and clocks with a greater difference disagree. */
  static final long TOLERANCE_MILLIS = 500;

  /** {@code samples} has at most one element per zone, and at least {@code quorumSize}. */
  static TimeInterval computeInterval(
      Collection<TimeSample> samples, int quorumSize, ClockReading now) {
    long[] minTimes = samples.stream().mapToLong(TimeSample::minMillis).sorted().toArray();
    long[] maxTimes =
        samples.stream()
            .mapToLong(
                sample -> sample.maxMillis() + now.computeMaxElapsedMillis(sample.sendTime()))
            .sorted()
            .toArray();
    long fastCount =
        samples.stream()
            .filter(sample -> now.computeMaxElapsedMillis(sample.sendTime()) <= TOLERANCE_MILLIS)
            .count();
    int lowIndex = samples.size() - quorumSize;
    int highIndex = quorumSize - 1;
    return new TimeInterval(
        minTimes[lowIndex],
        maxTimes[highIndex],
        fastCount < quorumSize,
        minTimes[highIndex] - maxTimes[lowIndex] > TOLERANCE_MILLIS);
  }

  /** Returns the time in this interval that is nearest to {@code timeMillis}. */
  long clampTime(long timeMillis) {
    return Math.max(minMillis, Math.min(maxMillis, timeMillis));
  }

  /** Returns the greatest distance from {@code timeMillis} to a time in this interval. */
  long computeErrorMillis(long timeMillis) {
    return Math.max(timeMillis - minMillis, maxMillis - timeMillis);
  }
}

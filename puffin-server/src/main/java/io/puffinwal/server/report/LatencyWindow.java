package io.puffinwal.server.report;

import java.util.ArrayDeque;

/** The latencies of the recent sampling intervals. Not thread-safe. */
final class LatencyWindow {
  /** The long window, which detects intermittent slowness, as a multiple of the short one. */
  private static final int LONG_WINDOW_FACTOR = 4;

  /** The lifetime of a sample, as a multiple of the short window. */
  private static final int EXPIRY_FACTOR = 8;

  private record Sample(long intervalIndex, long latencyNanos) {}

  private final int shortWindowSize;
  private final ArrayDeque<Sample> newestFirst = new ArrayDeque<>();
  private long intervalIndex;

  /** Creates a window that ignores slowness of fewer than {@code shortWindowSize} intervals. */
  LatencyWindow(int shortWindowSize) {
    this.shortWindowSize = shortWindowSize;
  }

  /** Ends an interval. A {@code latencyNanos} of 0 adds no sample. */
  void addInterval(long latencyNanos) {
    intervalIndex++;
    if (latencyNanos > 0) {
      newestFirst.addFirst(new Sample(intervalIndex, latencyNanos));
    }
    long oldestIndex = intervalIndex - (long) EXPIRY_FACTOR * shortWindowSize;
    while (newestFirst.size() > LONG_WINDOW_FACTOR * shortWindowSize
        || (!newestFirst.isEmpty() && newestFirst.getLast().intervalIndex() < oldestIndex)) {
      newestFirst.removeLast();
    }
  }

  /** Returns the median of the short window, or 0 without samples. */
  long computeRecentNanos() {
    long[] latencies = sortNewest(shortWindowSize);
    return latencies.length == 0 ? 0 : latencies[latencies.length / 2];
  }

  /** Returns the latency reached by all of the short window or by most of the long one, or 0. */
  long computeSustainedNanos() {
    if (newestFirst.size() < shortWindowSize) {
      return 0;
    }
    int longWindowSize = LONG_WINDOW_FACTOR * shortWindowSize;
    long longMedianNanos =
        newestFirst.size() < longWindowSize
            ? 0
            : sortNewest(longWindowSize)[(longWindowSize - 1) / 2];
    return Math.max(sortNewest(shortWindowSize)[0], longMedianNanos);
  }

  /** Returns the latency that {@code sampleCount} samples of the long window have reached, or 0. */
  long computeRecurringNanos(int sampleCount) {
    long[] latencies = sortNewest(LONG_WINDOW_FACTOR * shortWindowSize);
    return latencies.length < sampleCount ? 0 : latencies[latencies.length - sampleCount];
  }

  /** Returns the mean of the long window, in which a sample counts up to {@code maxNanos}. */
  long computeMeanNanos(long maxNanos) {
    return newestFirst.stream().mapToLong(sample -> Math.min(maxNanos, sample.latencyNanos())).sum()
        / ((long) LONG_WINDOW_FACTOR * shortWindowSize);
  }

  private long[] sortNewest(int sampleCount) {
    return newestFirst.stream()
        .limit(sampleCount)
        .mapToLong(Sample::latencyNanos)
        .sorted()
        .toArray();
  }
}

package io.puffinwal.server.report;

import io.puffinwal.storage.StoreStatistics;
import java.util.ArrayDeque;

/**
 * The fsync latency of a disk's recent sampling intervals. Idle intervals are left out, so a
 * lightly loaded disk is judged by as many samples as a busy one. Not thread-safe.
 */
final class SyncLatencyWindow {
  /** The long window, which detects intermittent slowness, as a multiple of the short one. */
  private static final int LONG_WINDOW_FACTOR = 4;

  /** The lifetime of a sample, as a multiple of the short window. */
  private static final int EXPIRY_FACTOR = 8;

  private record Sample(long intervalIndex, long latencyNanos) {}

  private final int shortWindowSize;
  private final ArrayDeque<Sample> newestFirst = new ArrayDeque<>();
  private long intervalIndex;

  /** Creates a window that ignores slowness of fewer than {@code shortWindowSize} intervals. */
  SyncLatencyWindow(int shortWindowSize) {
    this.shortWindowSize = shortWindowSize;
  }

  /** Ends an interval. An unfinished fsync counts with its age, so a stalled disk is seen too. */
  void addInterval(StoreStatistics start, StoreStatistics end) {
    intervalIndex++;
    long syncCount = end.syncCount() - start.syncCount();
    long meanNanos = syncCount == 0 ? 0 : (end.syncNanos() - start.syncNanos()) / syncCount;
    long latencyNanos = Math.max(meanNanos, end.pendingSyncNanos());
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

  private long[] sortNewest(int sampleCount) {
    return newestFirst.stream()
        .limit(sampleCount)
        .mapToLong(Sample::latencyNanos)
        .sorted()
        .toArray();
  }
}

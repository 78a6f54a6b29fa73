package io.puffinwal.server.report;

import io.puffinwal.server.replica.LoadService.QueueDelay;
import io.puffinwal.storage.StoreStatistics;
import java.util.concurrent.TimeUnit;

/**
 * A node's latency: the time that work waits for its event loop, plus its fsync latency. Not
 * thread-safe.
 */
final class HealthSignal {
  /** A peak of the queue delay is kept for one to two times this many intervals. */
  private static final int PEAK_INTERVAL_COUNT = 150;

  /** One long pause must not look like many. */
  private static final long MAX_MEAN_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final class Peak {
    private long currentNanos;
    private long previousNanos;

    void addSample(long nanos, long intervalCount) {
      if (intervalCount % PEAK_INTERVAL_COUNT == 0) {
        previousNanos = currentNanos;
        currentNanos = 0;
      }
      currentNanos = Math.max(currentNanos, nanos);
    }

    long getMicros() {
      return TimeUnit.NANOSECONDS.toMicros(Math.max(currentNanos, previousNanos));
    }
  }

  private final Peak recurringPeak = new Peak();
  private final Peak meanPeak = new Peak();
  private final int stallIntervalCount;
  private final LatencyWindow queueDelays;
  private final LatencyWindow syncLatencies;
  private long maxQueueDelayNanos;
  private long intervalCount;
  private long recurringDelayNanos;
  private long meanDelayNanos;

  /** Slowness of fewer than {@code stallIntervalCount} intervals does not count as sustained. */
  HealthSignal(int stallIntervalCount) {
    this.stallIntervalCount = stallIntervalCount;
    queueDelays = new LatencyWindow(stallIntervalCount);
    syncLatencies = new LatencyWindow(stallIntervalCount);
  }

  /** Records a sample of the current interval, which counts with its greatest. */
  void recordQueueDelay(long delayNanos) {
    maxQueueDelayNanos = Math.max(maxQueueDelayNanos, delayNanos);
  }

  /**
   * Ends an interval. An unfinished fsync counts with its age, so a stalled disk is seen too. An
   * idle disk adds no sample, so a lightly loaded one is judged by as many samples as a busy one.
   */
  void finishInterval(StoreStatistics start, StoreStatistics end) {
    long syncCount = end.syncCount() - start.syncCount();
    long meanNanos = syncCount == 0 ? 0 : (end.syncNanos() - start.syncNanos()) / syncCount;
    syncLatencies.addInterval(Math.max(meanNanos, end.pendingSyncNanos()));
    queueDelays.addInterval(Math.max(1, maxQueueDelayNanos));
    maxQueueDelayNanos = 0;
    intervalCount++;
    recurringDelayNanos = queueDelays.computeRecurringNanos(stallIntervalCount);
    // With the same count, equally delayed nodes would differ by chance, and writers would move.
    long peakNanos = queueDelays.computeRecurringNanos(Math.max(1, stallIntervalCount / 2));
    recurringPeak.addSample(peakNanos, intervalCount);
    meanDelayNanos = queueDelays.computeMeanNanos(MAX_MEAN_SAMPLE_NANOS);
    meanPeak.addSample(meanDelayNanos, intervalCount);
  }

  /**
   * Returns the queue delay that a quarter of the recent intervals have reached, the mean one, and
   * their peaks.
   */
  QueueDelay getQueueDelay() {
    return new QueueDelay(
        TimeUnit.NANOSECONDS.toMicros(recurringDelayNanos),
        recurringPeak.getMicros(),
        TimeUnit.NANOSECONDS.toMicros(meanDelayNanos),
        meanPeak.getMicros());
  }

  /** Returns the median of the recent fsync latencies, or 0 if the disk is idle. */
  long computeRecentSyncNanos() {
    return syncLatencies.computeRecentNanos();
  }

  /** Returns the latency that has lasted for longer than a stall. */
  long computeSustainedNanos() {
    return queueDelays.computeSustainedNanos() + syncLatencies.computeSustainedNanos();
  }
}

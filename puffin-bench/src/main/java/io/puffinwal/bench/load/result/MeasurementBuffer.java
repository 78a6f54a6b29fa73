package io.puffinwal.bench.load.result;

import java.util.HashMap;
import java.util.Map;

/**
 * One thread's measurements since the last flush, by second of the run. Times are nanoseconds from
 * the start of the measured interval. The lock is contended only by the flush, once a second.
 */
public final class MeasurementBuffer {
  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final int NO_SECOND = Integer.MIN_VALUE;

  private final Map<Integer, Measurements> seconds = new HashMap<>();
  private int cachedSecond = NO_SECOND;
  private Measurements cached = new Measurements();

  MeasurementBuffer() {}

  /** Rounds down without the branch of {@code floorDiv}, which would deoptimize at second 0. */
  public static int computeSecond(long timeNanos) {
    return (int)
        ((timeNanos + Integer.MAX_VALUE * NANOS_PER_SECOND) / NANOS_PER_SECOND - Integer.MAX_VALUE);
  }

  public synchronized void recordLatency(Latency latency, long startNanos, long endNanos) {
    long micros = Math.max(0, Math.ceilDiv(endNanos - startNanos, 1000));
    selectSecond(startNanos).getHistogram(latency).recordValue(micros);
  }

  /**
   * Attributes a sampled record's wait to the window if {@code wasQueued}, else to the generator.
   */
  public void recordSendWait(long scheduledNanos, long sentNanos, boolean wasQueued) {
    recordLatency(Latency.GENERATOR_WAIT, scheduledNanos, wasQueued ? scheduledNanos : sentNanos);
    recordLatency(Latency.WINDOW_WAIT, scheduledNanos, wasQueued ? sentNanos : scheduledNanos);
  }

  /** Records {@code count} operations that began at {@code startNanos} and never succeeded. */
  public void recordInfiniteLatency(Latency latency, long startNanos, long count) {
    recordMicros(latency, startNanos, Measurements.INFINITE_MICROS, count);
  }

  public synchronized void recordMicros(Latency latency, long startNanos, long micros, long count) {
    if (count > 0) {
      selectSecond(startNanos).getHistogram(latency).recordValueWithCount(micros, count);
    }
  }

  public synchronized void addStageTimes(long timeNanos, StageTimes times) {
    selectSecond(timeNanos).getStageTimes().addRows(times.getRows());
  }

  public synchronized void recordAcknowledgement(
      Latency latency, long scheduledNanos, long ackedNanos, int byteCount) {
    recordLatency(latency, scheduledNanos, ackedNanos);
    Measurements measurements = selectSecond(ackedNanos);
    measurements.addCount(Counter.ACKED_RECORDS, 1);
    measurements.addCount(Counter.ACKED_BYTES, byteCount);
  }

  public synchronized void addCount(Counter counter, long timeNanos, long amount) {
    selectSecond(timeNanos).addCount(counter, amount);
  }

  synchronized Map<Integer, Measurements> drainSeconds() {
    Map<Integer, Measurements> drained = Map.copyOf(seconds);
    seconds.clear();
    cachedSecond = NO_SECOND;
    return drained;
  }

  private Measurements selectSecond(long timeNanos) {
    int second = computeSecond(timeNanos);
    if (second != cachedSecond) {
      cached = seconds.computeIfAbsent(second, _ -> new Measurements());
      cachedSecond = second;
    }
    return cached;
  }
}

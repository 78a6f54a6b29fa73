package io.puffinwal.server.replica;

import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import java.util.Arrays;

/**
 * Measures how long work waits for this node's event loop, as the lateness of a timer. That
 * includes CPU time that a hypervisor or a quota withholds, collector pauses and the loop's own
 * backlog, and it needs no requests. Not thread-safe.
 */
final class LoopDelayMonitor {
  /** Intervals are random, so that they do not synchronize with a periodic CPU quota. */
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(70).toNanos();

  /** About one second. A stall of any length delays one sample, and the greatest is ignored. */
  private static final int SAMPLES_PER_WINDOW = 25;

  /** The delay is the median of this many windows, which ignores a burst of up to two seconds. */
  private static final int WINDOW_COUNT = 5;

  /** The peak halves in about 70 s. */
  private static final double PEAK_DECAY_PER_WINDOW = 0.99;

  private final EventLoop loop;
  private final long[] sampleNanos = new long[SAMPLES_PER_WINDOW];
  private final long[] windowNanos = new long[WINDOW_COUNT];
  private int sampleIndex;
  private int windowIndex;
  private long delayNanos;
  private long peakDelayNanos;

  LoopDelayMonitor(EventLoop loop) {
    this.loop = loop;
  }

  void start() {
    scheduleSample();
  }

  /** Returns about the 92nd percentile of the delay in a typical one of the last five seconds. */
  long getDelayMicros() {
    return delayNanos / 1000;
  }

  /** Returns the greatest value of {@link #getDelayMicros}, decayed exponentially by its age. */
  long getPeakDelayMicros() {
    return peakDelayNanos / 1000;
  }

  private void scheduleSample() {
    long intervalNanos = loop.getRandom().nextLong(MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    long dueNanos = loop.getNanoTime() + intervalNanos;
    loop.schedule(intervalNanos, () -> recordSample(Math.max(0, loop.getNanoTime() - dueNanos)));
  }

  private void recordSample(long latenessNanos) {
    sampleNanos[sampleIndex] = latenessNanos;
    sampleIndex = (sampleIndex + 1) % SAMPLES_PER_WINDOW;
    if (sampleIndex == 0) {
      windowNanos[windowIndex] = selectByRank(sampleNanos, SAMPLES_PER_WINDOW - 2);
      windowIndex = (windowIndex + 1) % WINDOW_COUNT;
      delayNanos = selectByRank(windowNanos, WINDOW_COUNT / 2);
      peakDelayNanos = Math.max(delayNanos, (long) (peakDelayNanos * PEAK_DECAY_PER_WINDOW));
    }
    scheduleSample();
  }

  private static long selectByRank(long[] values, int rank) {
    long[] sorted = values.clone();
    Arrays.sort(sorted);
    return sorted[rank];
  }
}

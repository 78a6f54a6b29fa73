package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.NodeLoad;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Estimates the declared load that this node's event loop can carry, by linear extrapolation of its
 * CPU time. Fixed costs, reads and repair count as if they grew with the load, so the estimate is
 * low for a lightly loaded node. Not thread-safe.
 */
final class CapacityEstimator {
  private static final double MIN_UTILIZATION = 0.01;
  private static final Duration WINDOW = Duration.ofSeconds(1);

  /** A writer declares its load before its logs arrive, which inflates the latest estimates. */
  private static final int WINDOW_COUNT = 5;

  private final EventLoop loop;
  private final LongSupplier declaredKibPerSecond;
  private final long[] windowKibPerSecond = new long[WINDOW_COUNT];
  private int windowIndex;
  private long windowStartNanos;
  private long windowStartCpuNanos;

  CapacityEstimator(EventLoop loop, LongSupplier declaredKibPerSecond) {
    this.loop = loop;
    this.declaredKibPerSecond = declaredKibPerSecond;
  }

  void start() {
    windowStartNanos = loop.getNanoTime();
    windowStartCpuNanos = loop.getCpuNanos();
    loop.schedulePeriodically(WINDOW, this::finishWindow);
  }

  /** Returns the lowest estimate of the last five seconds; 0 if one of them had no writer. */
  long getMaxKibPerSecond() {
    return Arrays.stream(windowKibPerSecond).min().orElseThrow();
  }

  private void finishWindow() {
    long nowNanos = loop.getNanoTime();
    long cpuNanos = loop.getCpuNanos();
    double utilization = (double) (cpuNanos - windowStartCpuNanos) / (nowNanos - windowStartNanos);
    double factor = NodeLoad.MAX_UTILIZATION / Math.max(MIN_UTILIZATION, utilization);
    windowKibPerSecond[windowIndex] = (long) (factor * declaredKibPerSecond.getAsLong());
    windowIndex = (windowIndex + 1) % WINDOW_COUNT;
    windowStartNanos = nowNanos;
    windowStartCpuNanos = cpuNanos;
  }
}

package io.puffinwal.server.replica;

import io.puffinwal.protocol.message.NodeLoad;
import io.puffinwal.runtime.EventLoop;
import java.time.Duration;

/**
 * The declared load at which this node's event loop would be saturated if its CPU time were
 * proportional to the load. Batching makes it grow much less, so the limit is a lower bound. It
 * exceeds the measured load until the loop is really saturated. A busy node therefore still admits
 * writers, but measures each one before the next. Not thread-safe.
 */
final class LoopLimit {
  private static final Duration WINDOW = Duration.ofMillis(400);

  /** A load is part of the measured utilization this long after its first declaration. */
  static final long MEASUREMENT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final double SATURATED_UTILIZATION = 0.95;

  /** Below this, fixed costs dominate the CPU time. */
  private static final double MIN_UTILIZATION = 0.5;

  private final EventLoop loop;
  private long windowStartNanos;
  private long windowStartCpuNanos;
  private double utilization;

  LoopLimit(EventLoop loop) {
    this.loop = loop;
  }

  void start() {
    windowStartNanos = loop.getNanoTime();
    windowStartCpuNanos = loop.getCpuNanos();
    loop.schedulePeriodically(WINDOW, this::finishWindow);
  }

  /** See {@link NodeLoad#loopLimitKibPerSecond}. */
  long computeKibPerSecond(long measuredKibPerSecond) {
    return utilization < MIN_UTILIZATION
        ? 0
        : 1 + (long) (measuredKibPerSecond * SATURATED_UTILIZATION / utilization);
  }

  private void finishWindow() {
    long nowNanos = loop.getNanoTime();
    long cpuNanos = loop.getCpuNanos();
    utilization =
        (double) (cpuNanos - windowStartCpuNanos)
            / Math.max(WINDOW.toNanos(), nowNanos - windowStartNanos);
    windowStartNanos = nowNanos;
    windowStartCpuNanos = cpuNanos;
  }
}

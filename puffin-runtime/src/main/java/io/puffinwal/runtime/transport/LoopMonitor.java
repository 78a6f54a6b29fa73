package io.puffinwal.runtime.transport;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Attributes the time of each iteration of an event loop to its activities, and counts the long
 * iterations in {@link LoopStalls}. It reads the clock twice per message or task, and allocates
 * only for a stall. Used only on the loop. See journal/loop-stalls.md.
 */
final class LoopMonitor {
  /** Reading the CPU time is a system call, so it is read once per this much busy time. */
  private static final long CPU_SAMPLE_INTERVAL_NANOS = 500_000;

  /** The activities that are neither a message nor a task. */
  enum SocketActivity {
    /** Everything that Netty does between other activities: polling, reading and decrypting. */
    SOCKET_READ,
    SOCKET_WRITE
  }

  private final LongSupplier clock;
  private final LongSupplier cpuClock;
  private final @Nullable LoopTrace trace;
  private final LoopStalls stalls = new LoopStalls();
  private final ActivityTimes times = new ActivityTimes();
  private Object activity = SocketActivity.SOCKET_READ;
  private boolean isInIteration;
  private long iterationStartNanos;
  private long activityStartNanos;
  private long cpuSampleNanos;
  private long busyNanosSinceSample;

  /** Both clocks return nanoseconds. {@code cpuClock} is that of the calling thread. */
  LoopMonitor(LongSupplier clock, LongSupplier cpuClock, @Nullable LoopTrace trace) {
    this.clock = clock;
    this.cpuClock = cpuClock;
    this.trace = trace;
  }

  LoopStalls getStalls() {
    return stalls;
  }

  /**
   * Charges the following time to {@code nextActivity}, and starts an iteration if the loop was
   * idle. Returns the interrupted activity, which the caller must switch back to.
   */
  Object switchActivity(Object nextActivity) {
    long nowNanos = clock.getAsLong();
    if (isInIteration) {
      times.addTime(activity, nowNanos - activityStartNanos);
    } else {
      isInIteration = true;
      iterationStartNanos = nowNanos;
    }
    Object previousActivity = activity;
    activity = nextActivity;
    activityStartNanos = nowNanos;
    return previousActivity;
  }

  /** Starts an iteration that does not block. Any other starts with its first activity. */
  void startIteration() {
    switchActivity(SocketActivity.SOCKET_READ);
  }

  /** Ends the iteration at the end of its last activity. */
  void endIteration() {
    if (!isInIteration) {
      return;
    }
    long durationNanos = activityStartNanos - iterationStartNanos;
    long cpuNanos = measureCpuNanos(durationNanos);
    if (durationNanos >= LoopStalls.MIN_STALL_NANOS) {
      stalls.recordStall(
          2 * cpuNanos < durationNanos ? LoopStalls.OFF_CPU_CAUSE : times.getLongestName(),
          durationNanos);
    }
    if (trace != null) {
      trace.recordIteration(activityStartNanos, durationNanos, cpuNanos, times);
    }
    times.clear();
    isInIteration = false;
  }

  /** Assumes that the thread ran throughout the short iterations since the last sample. */
  private long measureCpuNanos(long durationNanos) {
    if (busyNanosSinceSample + durationNanos < CPU_SAMPLE_INTERVAL_NANOS) {
      busyNanosSinceSample += durationNanos;
      return durationNanos;
    }
    long sampleNanos = cpuClock.getAsLong();
    long cpuNanos = sampleNanos - cpuSampleNanos - busyNanosSinceSample;
    cpuSampleNanos = sampleNanos;
    busyNanosSinceSample = 0;
    return Math.max(0, Math.min(durationNanos, cpuNanos));
  }
}

package io.puffinwal.runtime.transport;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The long iterations of one event loop, by cause. Thread-safe. */
public final class LoopStalls {
  /**
   * An iteration of at least this length is a stall: it takes a third of a 15 ms latency target.
   */
  static final long MIN_STALL_NANOS = 5_000_000;

  /** The cause of a stall during most of which the loop's thread was not running. */
  public static final String OFF_CPU_CAUSE = "off_cpu";

  static final String OTHER_CAUSE = "other";

  /** Bounds the series of a metric. Later causes are counted as {@link #OTHER_CAUSE}. */
  static final int MAX_CAUSE_COUNT = 64;

  /** The number and the total duration of the stalls with one cause. */
  public record Total(long count, long durationNanos) {
    public Total addTotal(Total other) {
      return new Total(count + other.count, durationNanos + other.durationNanos);
    }
  }

  private final Map<String, Total> totalByCause =
      new ConcurrentHashMap<>(Map.of(OFF_CPU_CAUSE, new Total(0, 0)));

  LoopStalls() {}

  /** Returns a snapshot, which always has {@link #OFF_CPU_CAUSE}. */
  public Map<String, Total> getTotalByCause() {
    return Map.copyOf(totalByCause);
  }

  void recordStall(String cause, long durationNanos) {
    boolean hasSeries = totalByCause.size() < MAX_CAUSE_COUNT || totalByCause.containsKey(cause);
    totalByCause.merge(
        hasSeries ? cause : OTHER_CAUSE, new Total(1, durationNanos), Total::addTotal);
  }
}

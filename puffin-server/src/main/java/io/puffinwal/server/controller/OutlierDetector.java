package io.puffinwal.server.controller;

import io.puffinwal.protocol.message.NodeReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides which nodes are slow because of a fault of their own. Replacing a node that is only busy
 * overloads its substitutes, while a quorum hides a faulty one. Only a severely slow disk therefore
 * counts at once; any other slowness must last, and load must not explain it. Not thread-safe.
 */
final class OutlierDetector {
  /** The limit is this multiple of the median, so an overload of all nodes singles out none. */
  private static final int MEDIAN_FACTOR = 4;

  /** A disk at this multiple of the limit is faulty without a further delay. */
  private static final int SEVERE_FACTOR = 2;

  private static final double DEGRADING_FACTOR = 1.5;
  private static final int MAX_SEVERITY_DOUBLING_COUNT = 4;

  /** The doubling of the required severity needs one other slow node in this many. */
  private static final int NODES_PER_DOUBLING = 9;

  /** A node has a comparable load if this multiple of its write rate reaches another's. */
  private static final double COMPARABLE_RATE_FACTOR = 1.2;

  /** A saturated disk is faulty if it writes less than this share of the highest rate. */
  private static final double MIN_SATURATED_RATE_SHARE = 0.5;

  /** The reported write rate is a moving average, which shows a saturation only after this time. */
  private static final long RATE_SETTLING_TICKS =
      ControllerSettings.toTicks(Duration.ofMillis(1500));

  /** A node's latency is comparable to that at another write rate only from this share of it. */
  private static final double MIN_LOAD_SHARE = 0.5;

  /** From this mean size of its commits, a disk's latency may be due to its load. */
  private static final int LARGE_COMMIT_BYTES = 1 << 20;

  /**
   * The result for one node.
   *
   * @param isFaulty true if it is slow for a reason that a substitute would not inherit
   * @param isDiskSlow true if its disk is slow now, however briefly
   * @param isDiskPersistentlySlow true if a severely slow disk has made it faulty for several
   *     seconds
   * @param isDegrading true if its fsync latency is still rising, so {@code severity} is too low
   * @param isLagging true if it was slow in the last few seconds, so it has no spare capacity
   * @param severity its latency as a multiple of the limit
   */
  record Verdict(
      boolean isFaulty,
      boolean isDiskSlow,
      boolean isDiskPersistentlySlow,
      boolean isDegrading,
      boolean isLagging,
      double severity) {
    static final Verdict NONE = new Verdict(false, false, false, false, false, 0);
  }

  private static final class History {
    /** Rises in each slow tick and falls in each other one, so intermittent slowness adds up. */
    long slowTicks;

    /** The same for its fsync latency alone, also while its disk is saturated. */
    long slowDiskTicks;

    /** The consecutive ticks with a normal latency at a normal load. */
    long recoveredTicks;

    long laggingEndTick;
    long faultEndTick;

    /**
     * Until this tick, its slowness with a fast disk suggests that load is the cause of others'.
     */
    long recentLagEndTick;

    /** The sustained latency includes a slow disk for some seconds after its recovery. */
    long slowDiskEndTick;

    /** Until this tick, it has recently written about as fast as any node. */
    long highRateEndTick;

    Verdict verdict = Verdict.NONE;
  }

  private final ControllerSettings settings;
  private final RecoveryBackoff backoff;
  private final Map<String, History> historyByNodeId = new HashMap<>();
  private Map<String, NodeReport> reports = Map.of();
  private long medianMicros;
  private double meanBytesPerSecond;
  private long maxBytesPerSecond;
  private long tick;

  OutlierDetector(ControllerSettings settings, RecoveryBackoff backoff) {
    this.settings = settings;
    this.backoff = backoff;
  }

  /** Evaluates the reports of the nodes that respond, and forgets the other nodes. */
  void advanceTick(Map<String, NodeReport> newReports) {
    tick++;
    reports = newReports;
    historyByNodeId.keySet().retainAll(reports.keySet());
    // An idle disk has no latency to compare with.
    long[] latencies =
        reports.values().stream()
            .filter(report -> report.syncLatencyMicros() > 0)
            .mapToLong(OutlierDetector::getPeerLatencyMicros)
            .sorted()
            .toArray();
    medianMicros = latencies.length == 0 ? 0 : latencies[(latencies.length - 1) / 2];
    meanBytesPerSecond =
        reports.values().stream().mapToLong(NodeReport::writtenBytesPerSecond).average().orElse(0);
    maxBytesPerSecond =
        reports.values().stream().mapToLong(NodeReport::writtenBytesPerSecond).max().orElse(0);
    reports.forEach(this::evaluateNode);
  }

  String describeLatency(NodeReport report) {
    return String.format(
        Locale.ROOT,
        "queue delay and fsync take %.1f ms, the cluster's median is %.1f ms; fsync takes %.1f ms",
        report.latencyMicros() / 1e3,
        medianMicros / 1e3,
        report.syncLatencyMicros() / 1e3);
  }

  Verdict getVerdict(String nodeId) {
    History history = historyByNodeId.get(nodeId);
    return history == null ? Verdict.NONE : history.verdict;
  }

  private void evaluateNode(String nodeId, NodeReport report) {
    History history = historyByNodeId.computeIfAbsent(nodeId, key -> new History());
    long sustainedTicks = settings.getMildSlownessTicks();
    if (report.writtenBytesPerSecond() >= MIN_SATURATED_RATE_SHARE * maxBytesPerSecond) {
      history.highRateEndTick = tick + sustainedTicks;
    }
    double diskSeverity = computeSeverity(report.syncLatencyMicros());
    boolean isDiskSlow = diskSeverity > 1;
    history.slowDiskTicks =
        Math.clamp(history.slowDiskTicks + (isDiskSlow ? 1 : -1), 0, sustainedTicks);
    boolean isRateSettling = isDiskSlow && history.slowDiskTicks < RATE_SETTLING_TICKS;
    if (report.isDiskSaturated() && (tick < history.highRateEndTick || isRateSettling)) {
      // A substitute would inherit the load, and with it the latency.
      history.slowTicks = 0;
      history.laggingEndTick = tick + sustainedTicks;
      history.verdict = new Verdict(tick < history.faultEndTick, false, false, false, true, 0);
      return;
    }
    double severity = computeSeverity(report.latencyMicros());
    history.slowTicks = Math.clamp(history.slowTicks + (severity > 1 ? 1 : -1), 0, sustainedTicks);
    if (severity > 1) {
      history.laggingEndTick = tick + sustainedTicks;
    }
    if (severity > 1 && !isDiskSlow && tick >= history.slowDiskEndTick) {
      history.recentLagEndTick = tick + settings.getRecentSlownessTicks();
    }
    boolean isSustained = history.slowTicks == sustainedTicks;
    // Load does not explain slow small commits, so equally slow peers have a fault of their own.
    double commitBytes = report.writtenBytesPerSecond() * (report.syncLatencyMicros() / 1e6);
    boolean isDiskFaulty =
        !report.isDiskSaturated()
            && commitBytes < LARGE_COMMIT_BYTES
            && history.slowDiskTicks == sustainedTicks
            && diskSeverity >= SEVERE_FACTOR;
    boolean isOutlier =
        severity > 1
            && severity >= computeRequiredSeverity(nodeId)
            && (isDiskFaulty || !isTypicalOfItsLoad(report));
    if (isDiskSlow) {
      history.slowDiskEndTick = tick + sustainedTicks;
    }
    if (tick < history.slowDiskEndTick) {
      if (isOutlier && (isSustained || Math.min(severity, diskSeverity) >= SEVERE_FACTOR)) {
        history.faultEndTick = tick + 1;
      }
    } else if (isSustained
        && isOutlier
        && hasFasterPeerAtItsLoad(report)
        && severity >= computeRequiredLagSeverity(history)) {
      // An idle disk is probed, but a lack of CPU time shows only under load.
      history.faultEndTick = tick + settings.getRecentSlownessTicks();
    }
    boolean hasLoad = report.writtenBytesPerSecond() >= MIN_LOAD_SHARE * meanBytesPerSecond;
    history.recoveredTicks = severity <= 1 && hasLoad ? history.recoveredTicks + 1 : 0;
    if (history.recoveredTicks >= sustainedTicks) {
      history.faultEndTick = 0;
    }
    history.verdict =
        new Verdict(
            tick < history.faultEndTick,
            isDiskSlow,
            isSustained && isOutlier && Math.min(severity, diskSeverity) >= SEVERE_FACTOR,
            isDiskSlow && diskSeverity > DEGRADING_FACTOR * severity,
            tick < history.laggingEndTick,
            severity);
  }

  /**
   * Returns the latency with which other nodes are compared. The sustained one is 0 until a node
   * has enough samples, so a node whose load has just started would seem fast.
   */
  private static long getPeerLatencyMicros(NodeReport report) {
    return Math.max(report.syncLatencyMicros(), report.latencyMicros());
  }

  /** Returns {@code latencyMicros} as a multiple of the limit; above 1 it is an outlier. */
  private double computeSeverity(long latencyMicros) {
    long thresholdMicros = TimeUnit.MICROSECONDS.convert(settings.slowSyncThreshold());
    return (double) latencyMicros
        / Math.max(1, Math.max(thresholdMicros, MEDIAN_FACTOR * medianMicros));
  }

  /** When slowness moves from node to node, the cause is load, and a substitute makes it worse. */
  private int computeRequiredSeverity(String nodeId) {
    long doublingCount =
        backoff.countOtherSlowNodes(nodeId) / Math.max(1, reports.size() / NODES_PER_DOUBLING);
    return 1 << Math.min(MAX_SEVERITY_DOUBLING_COUNT, doublingCount);
  }

  /**
   * Near the cluster's capacity many nodes lag, and most too briefly to be published as slow. A few
   * nodes of a large cluster may each have a fault of their own.
   */
  private int computeRequiredLagSeverity(History own) {
    long otherCount =
        historyByNodeId.values().stream()
            .filter(history -> history != own && tick < history.recentLagEndTick)
            .count();
    return otherCount < reports.size() / NODES_PER_DOUBLING
        ? 1
        : 1 << Math.min(MAX_SEVERITY_DOUBLING_COUNT, otherCount);
  }

  /**
   * Returns true if other nodes have at least half of its load, and none of them is much faster.
   * Idle nodes can set the median, but do not show what a substitute would do under that load.
   */
  private boolean isTypicalOfItsLoad(NodeReport own) {
    long[] latencies =
        reports.values().stream()
            .filter(
                report ->
                    report.writtenBytesPerSecond() >= MIN_LOAD_SHARE * own.writtenBytesPerSecond())
            .mapToLong(OutlierDetector::getPeerLatencyMicros)
            .sorted()
            .toArray();
    // The array includes own.
    return latencies.length > 1 && MEDIAN_FACTOR * latencies[0] >= own.latencyMicros();
  }

  /** Otherwise its load may explain its latency, however idle the other nodes are. */
  private boolean hasFasterPeerAtItsLoad(NodeReport own) {
    return reports.values().stream()
        .anyMatch(
            report ->
                COMPARABLE_RATE_FACTOR * report.writtenBytesPerSecond()
                        >= own.writtenBytesPerSecond()
                    && MEDIAN_FACTOR * getPeerLatencyMicros(report) < own.latencyMicros());
  }
}

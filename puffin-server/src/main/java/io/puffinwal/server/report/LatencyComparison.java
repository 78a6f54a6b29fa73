package io.puffinwal.server.report;

import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.protocol.message.ReportSlowNode;
import java.time.Duration;
import java.util.Collection;
import java.util.IntSummaryStatistics;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Compares nodes with the median of one set of reports, so an overload of all nodes singles out
 * none. Immutable.
 */
public final class LatencyComparison {
  /** The latency below which no node counts as slow, unless configured otherwise. */
  public static final Duration DEFAULT_THRESHOLD = Duration.ofMillis(10);

  /** One observer cannot tell a lagging node from its own network path or its own overload. */
  static final int REQUIRED_OBSERVER_COUNT = 2;

  private static final int MEDIAN_FACTOR = 4;

  /** Writers' lag includes the network and batching, so its limit is this much higher. */
  private static final int LAG_FACTOR = 5;

  private final long medianMicros;
  private final long limitMicros;
  private final Map<String, IntSummaryStatistics> lagMillisByNodeId;

  /** {@code threshold} is the latency below which no node counts as slow. */
  public LatencyComparison(Collection<NodeReport> reports, Duration threshold) {
    // An idle disk has no latency to compare with.
    long[] latencies =
        reports.stream()
            .filter(report -> report.syncLatencyMicros() > 0)
            .mapToLong(report -> Math.max(report.syncLatencyMicros(), report.latencyMicros()))
            .sorted()
            .toArray();
    medianMicros = latencies.length == 0 ? 0 : latencies[(latencies.length - 1) / 2];
    limitMicros = Math.max(TimeUnit.MICROSECONDS.convert(threshold), MEDIAN_FACTOR * medianMicros);
    lagMillisByNodeId =
        reports.stream()
            .flatMap(report -> report.slowPeers().stream())
            .filter(lagReport -> isLag(TimeUnit.MILLISECONDS.toMicros(lagReport.lagMillis())))
            .collect(
                Collectors.groupingBy(
                    ReportSlowNode::nodeId, Collectors.summarizingInt(ReportSlowNode::lagMillis)));
  }

  /** Returns {@code latencyMicros} as a multiple of the limit; above 1 it is an outlier. */
  public double computeSeverity(long latencyMicros) {
    return (double) latencyMicros / Math.max(1, limitMicros);
  }

  /** Returns the evidence that the latency in {@code report} is an outlier, if it is. */
  public Optional<String> describeLatency(NodeReport report) {
    if (report.latencyMicros() <= limitMicros) {
      return Optional.empty();
    }
    return Optional.of(
        String.format(
            Locale.ROOT,
            "queue delay and fsync take %.1f ms, the cluster's median is %.1f ms;"
                + " fsync takes %.1f ms",
            report.latencyMicros() / 1e3,
            medianMicros / 1e3,
            report.syncLatencyMicros() / 1e3));
  }

  /**
   * Returns the evidence that the node lags, if independent observers agree. Each writer host is
   * one, and the caller is one if its own request took {@code probeLatencyMicros}, a lag too.
   */
  public Optional<String> describeLag(String nodeId, long probeLatencyMicros) {
    int probeCount = isLag(probeLatencyMicros) ? 1 : 0;
    return Optional.ofNullable(lagMillisByNodeId.get(nodeId))
        .filter(lagMillis -> lagMillis.getCount() + probeCount >= REQUIRED_OBSERVER_COUNT)
        .map(
            lagMillis ->
                "writers see its acknowledgements "
                    + lagMillis.getMax()
                    + " ms after the quorum's");
  }

  private boolean isLag(long latencyMicros) {
    return latencyMicros >= LAG_FACTOR * limitMicros;
  }
}

package io.puffinwal.server.report;

import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.protocol.message.ReportSlowNode;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Recognizes slow disks and lagging nodes in one set of reports. The limits are relative to the
 * cluster's median fsync latency, so an overload of all disks singles out none. Immutable.
 */
public final class SlowNodeDetector {
  /** The fsync latency below which no disk counts as slow, unless configured otherwise. */
  public static final Duration DEFAULT_SLOW_SYNC_THRESHOLD = Duration.ofMillis(10);

  /** A disk is slow at this multiple of the cluster's median fsync latency. */
  private static final int MEDIAN_FACTOR = 8;

  /**
   * Writers' lag includes the network and batching, so its threshold is this multiple of a disk's.
   */
  private static final int LAG_FACTOR = 5;

  /** One observer cannot tell a lagging node from its own network path or its own overload. */
  static final int REQUIRED_OBSERVER_COUNT = 2;

  private final Map<String, NodeReport> reportByNodeId;
  private final Map<String, IntSummaryStatistics> lagMillisByNodeId = new TreeMap<>();
  private final long medianSyncMicros;
  private final long syncLimitMicros;

  /** {@code slowSyncThreshold} is the fsync latency below which no disk counts as slow. */
  public SlowNodeDetector(Map<String, NodeReport> reportByNodeId, Duration slowSyncThreshold) {
    this.reportByNodeId = reportByNodeId;
    long[] latencies =
        reportByNodeId.values().stream()
            .mapToLong(NodeReport::syncLatencyMicros)
            .filter(micros -> micros > 0)
            .sorted()
            .toArray();
    medianSyncMicros = latencies.length == 0 ? 0 : latencies[(latencies.length - 1) / 2];
    syncLimitMicros =
        Math.max(
            TimeUnit.MICROSECONDS.convert(slowSyncThreshold), MEDIAN_FACTOR * medianSyncMicros);

    for (NodeReport report : reportByNodeId.values()) {
      for (ReportSlowNode lagReport : report.slowPeers()) {
        if (isLag(TimeUnit.MILLISECONDS.toMicros(lagReport.lagMillis()))) {
          lagMillisByNodeId
              .computeIfAbsent(lagReport.nodeId(), key -> new IntSummaryStatistics())
              .accept(lagReport.lagMillis());
        }
      }
    }
  }

  /**
   * Returns the evidence that the node's disk has been slow for longer than a short stall, if any.
   */
  public Optional<String> describeSlowDisk(String nodeId) {
    NodeReport report = reportByNodeId.get(nodeId);
    if (report != null && report.sustainedSyncLatencyMicros() > syncLimitMicros) {
      return Optional.of(
          String.format(
              Locale.ROOT,
              "fsync takes %.1f ms, the cluster's median is %.1f ms",
              report.sustainedSyncLatencyMicros() / 1e3,
              medianSyncMicros / 1e3));
    }
    return Optional.empty();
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

  /** Returns the sustained fsync latency as a multiple of the limit; above 1 it is slow. */
  public double computeSeverity(String nodeId) {
    NodeReport report = reportByNodeId.get(nodeId);
    long syncMicros = report == null ? 0 : report.sustainedSyncLatencyMicros();
    return (double) syncMicros / Math.max(1, syncLimitMicros);
  }

  /** Returns true if the node's disk is slow now, however briefly. */
  public boolean isRecentlySlow(String nodeId) {
    NodeReport report = reportByNodeId.get(nodeId);
    return report != null && report.syncLatencyMicros() > syncLimitMicros;
  }

  private boolean isLag(long latencyMicros) {
    return latencyMicros >= LAG_FACTOR * syncLimitMicros;
  }
}

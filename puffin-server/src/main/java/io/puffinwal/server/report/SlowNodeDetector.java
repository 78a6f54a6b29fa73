package io.puffinwal.server.report;

import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.protocol.message.ReportSlowNode;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Recognizes slow nodes in one set of reports. Slowness is relative to the rest of the cluster, so
 * an overload of all nodes singles out none. Immutable.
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

  private final Map<String, NodeReport> reportByNodeId;
  private final Map<String, Integer> lagMillisByNodeId = new TreeMap<>();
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
      for (ReportSlowNode complaint : report.slowPeers()) {
        if (reportByNodeId.containsKey(complaint.nodeId())
            && TimeUnit.MILLISECONDS.toMicros(complaint.lagMillis())
                >= LAG_FACTOR * syncLimitMicros) {
          lagMillisByNodeId.merge(complaint.nodeId(), complaint.lagMillis(), Math::max);
        }
      }
    }
    // Complaints about more than a third of the nodes indicate overload or a faulty writer.
    if (lagMillisByNodeId.size() > Math.max(1, reportByNodeId.size() / 3)) {
      lagMillisByNodeId.clear();
    }
  }

  /** Returns the evidence that the node has been slow for longer than a short stall, if any. */
  public Optional<String> describeSlowness(String nodeId) {
    NodeReport report = reportByNodeId.get(nodeId);
    if (report != null && report.sustainedSyncLatencyMicros() > syncLimitMicros) {
      return Optional.of(
          String.format(
              Locale.ROOT,
              "fsync takes %.1f ms, the cluster's median is %.1f ms",
              report.sustainedSyncLatencyMicros() / 1e3,
              medianSyncMicros / 1e3));
    }
    return Optional.ofNullable(lagMillisByNodeId.get(nodeId))
        .map(
            lagMillis ->
                "writers see its acknowledgements " + lagMillis + " ms after the quorum's");
  }

  /** Returns the node's sustained slowness as a multiple of the limit; above 1 it is slow. */
  public double computeSeverity(String nodeId) {
    NodeReport report = reportByNodeId.get(nodeId);
    long syncMicros = report == null ? 0 : report.sustainedSyncLatencyMicros();
    long lagMicros = TimeUnit.MILLISECONDS.toMicros(lagMillisByNodeId.getOrDefault(nodeId, 0));
    return Math.max((double) syncMicros, (double) lagMicros / LAG_FACTOR)
        / Math.max(1, syncLimitMicros);
  }

  /** Returns true if the node's disk is slow now, however briefly. */
  public boolean isRecentlySlow(String nodeId) {
    NodeReport report = reportByNodeId.get(nodeId);
    return report != null && report.syncLatencyMicros() > syncLimitMicros;
  }
}

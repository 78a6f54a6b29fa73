package io.puffinwal.server.report;

import io.puffinwal.protocol.message.ReportSlowNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the {@link ReportSlowNode} messages that have lasted, one per node and writer host. Writers
 * on one host share their network path and their CPUs, so they count as one. Not thread-safe.
 */
final class WriterLagReports {
  /** Writers repeat a report about every 200 ms while the lag lasts. */
  private static final long MAX_GAP_NANOS = Duration.ofMillis(500).toNanos();

  private record LagReport(long firstNanos, long lastNanos, ReportSlowNode latest) {}

  private final long minDurationNanos;
  private final Map<String, Map<String, LagReport>> lagReportsByNodeId = new TreeMap<>();

  WriterLagReports(Duration minDuration) {
    minDurationNanos = minDuration.toNanos();
  }

  void addReport(String writerHost, ReportSlowNode report, long nowNanos) {
    Map<String, LagReport> lagReportByHost =
        lagReportsByNodeId.computeIfAbsent(report.nodeId(), key -> new HashMap<>());
    LagReport previous = lagReportByHost.get(writerHost);
    long firstNanos =
        previous == null || isExpired(previous, nowNanos) ? nowNanos : previous.firstNanos();
    lagReportByHost.put(writerHost, new LagReport(firstNanos, nowNanos, report));
  }

  /** Returns for each node the greatest lags, from as many hosts as confirm a lag. */
  List<ReportSlowNode> listSustained(long nowNanos) {
    List<ReportSlowNode> reports = new ArrayList<>();
    for (Map<String, LagReport> lagReportByHost : lagReportsByNodeId.values()) {
      lagReportByHost.values().removeIf(lagReport -> isExpired(lagReport, nowNanos));
      lagReportByHost.values().stream()
          .filter(lagReport -> lagReport.lastNanos() - lagReport.firstNanos() >= minDurationNanos)
          .map(LagReport::latest)
          .sorted(Comparator.comparingInt(ReportSlowNode::lagMillis).reversed())
          .limit(LatencyComparison.REQUIRED_OBSERVER_COUNT)
          .forEach(reports::add);
    }
    lagReportsByNodeId.values().removeIf(Map::isEmpty);
    return reports;
  }

  private static boolean isExpired(LagReport lagReport, long nowNanos) {
    return nowNanos - lagReport.lastNanos() > MAX_GAP_NANOS;
  }
}

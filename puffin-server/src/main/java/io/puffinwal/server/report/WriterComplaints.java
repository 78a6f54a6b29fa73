package io.puffinwal.server.report;

import io.puffinwal.protocol.message.ReportSlowNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps the {@link ReportSlowNode} messages that have lasted, one per node. Not thread-safe. */
final class WriterComplaints {
  /** Writers repeat a report about every 200 ms while the lag lasts. */
  private static final long MAX_GAP_NANOS = Duration.ofMillis(500).toNanos();

  private record Complaint(long firstNanos, long lastNanos, ReportSlowNode latest) {}

  private final long minDurationNanos;
  private final Map<String, Complaint> complaintByNodeId = new TreeMap<>();

  WriterComplaints(Duration minDuration) {
    minDurationNanos = minDuration.toNanos();
  }

  void addReport(ReportSlowNode report, long nowNanos) {
    removeExpired(nowNanos);
    Complaint previous = complaintByNodeId.get(report.nodeId());
    long firstNanos = previous == null ? nowNanos : previous.firstNanos();
    complaintByNodeId.put(report.nodeId(), new Complaint(firstNanos, nowNanos, report));
  }

  List<ReportSlowNode> listSustained(long nowNanos) {
    removeExpired(nowNanos);
    return complaintByNodeId.values().stream()
        .filter(complaint -> complaint.lastNanos() - complaint.firstNanos() >= minDurationNanos)
        .map(Complaint::latest)
        .toList();
  }

  private void removeExpired(long nowNanos) {
    complaintByNodeId
        .values()
        .removeIf(complaint -> nowNanos - complaint.lastNanos() > MAX_GAP_NANOS);
  }
}

package io.puffinwal.server.metrics;

import static io.puffinwal.server.metrics.SnapshotBuilder.PREFIX;
import static io.puffinwal.server.metrics.SnapshotBuilder.formatLabel;

import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Result;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.server.replica.RepairStatus;
import io.puffinwal.storage.StoreStatistics;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** Accumulates a node's events. Used only on its loop, so per-append counters are plain fields. */
public final class RequestMetrics implements NodeMetrics {
  private final Histogram appendLatency =
      createLatencyHistogram(
          "append_latency_seconds",
          "Longest time from request to durability among the responses of a group commit");
  private final Histogram appendQueueTime =
      createLatencyHistogram(
          "append_queue_seconds",
          "Time from the receipt of a group commit's oldest frame until its disk write starts");
  private final Histogram appendDiskTime =
      createLatencyHistogram(
          "append_disk_seconds",
          "Time from the start of that write until the acknowledgement is queued");
  private final Histogram syncLatency =
      createLatencyHistogram("fsync_latency_seconds", "Duration of a synchronous journal write");
  private final Histogram groupCommitSize =
      Histogram.builder()
          .name(PREFIX + "group_commit_responses")
          .help("Responses released by one group commit")
          .classicOnly()
          .classicExponentialUpperBounds(1, 4, 8)
          .withoutExemplars()
          .build();
  private final Counter rejections =
      createCounter("rejections", "Responses other than OK; fenced counts fencing", "result");
  private final Counter failures =
      createCounter("request_failures", "Requests refused as invalid or unauthorized", "code");
  private final Map<Result, CounterDataPoint> rejectionByResult = new EnumMap<>(Result.class);
  private long appendCount;
  private long appendedRecordCount;
  private long appendedBytes;
  private long readBytes;
  private long syncCount;
  private long syncNanos;

  public RequestMetrics() {
    for (Result result : Result.values()) {
      if (result != Result.OK) {
        // Dashboards depend on the released label.
        String label = result == Result.EXPIRED_GENERATION ? "expired_era" : formatLabel(result);
        rejectionByResult.put(result, rejections.labelValues(label));
      }
    }
    for (Failure.Code code : Failure.Code.values()) {
      if (code != Failure.Code.UNVERIFIED_PEER) {
        failures.initLabelValues(formatLabel(code));
      }
    }
  }

  @Override
  public void recordAppends(int requestCount, int recordCount, int sizeBytes) {
    appendCount += requestCount;
    appendedRecordCount += recordCount;
    appendedBytes += sizeBytes;
  }

  @Override
  public void recordGroupCommit(int responseCount, long maxLatencyNanos) {
    groupCommitSize.observe(responseCount);
    appendLatency.observe(maxLatencyNanos / 1e9);
  }

  @Override
  public void recordAppendStages(long queueNanos, long diskNanos) {
    appendQueueTime.observe(queueNanos / 1e9);
    appendDiskTime.observe(diskNanos / 1e9);
  }

  /** A group commit that spans two files makes two writes; each counts with their mean. */
  @Override
  public void recordSyncs(StoreStatistics statistics) {
    long newCount = statistics.syncCount() - syncCount;
    for (long index = 0; index < newCount; index++) {
      syncLatency.observe((statistics.syncNanos() - syncNanos) / 1e9 / newCount);
    }
    syncCount = statistics.syncCount();
    syncNanos = statistics.syncNanos();
  }

  @Override
  public void recordResult(Result result) {
    if (result != Result.OK) {
      Objects.requireNonNull(rejectionByResult.get(result)).inc();
    }
  }

  @Override
  public void recordFailure(Failure.Code code) {
    failures.labelValues(formatLabel(code)).inc();
  }

  @Override
  public void recordRead(int sizeBytes) {
    readBytes += sizeBytes;
  }

  /** Returns the missing records times the mean size of those stored since the start, or 0. */
  double estimateMissingBytes(RepairStatus repair) {
    long recordCount = appendedRecordCount + repair.repairedRecordCount();
    double meanRecordBytes =
        (double) (appendedBytes + repair.repairedBytes()) / Math.max(1, recordCount);
    return meanRecordBytes * repair.missingRecordCount();
  }

  void collectMetrics(SnapshotBuilder builder) {
    builder.addCounter("append_requests", "Append requests", appendCount);
    builder.addCounter("appended_records", "Records stored by appends", appendedRecordCount);
    builder.addCounter("appended_bytes", "Record bytes stored by appends", appendedBytes);
    builder.addCounter("read_bytes", "Record bytes sent to readers and peers", readBytes);
    builder.addSnapshot(appendLatency.collect());
    builder.addSnapshot(appendQueueTime.collect());
    builder.addSnapshot(appendDiskTime.collect());
    builder.addSnapshot(syncLatency.collect());
    builder.addSnapshot(groupCommitSize.collect());
    builder.addSnapshot(rejections.collect());
    builder.addSnapshot(failures.collect());
  }

  private static Histogram createLatencyHistogram(String name, String help) {
    return Histogram.builder()
        .name(PREFIX + name)
        .help(help)
        .classicOnly()
        .classicUpperBounds(
            0.00025, 0.0005, 0.001, 0.002, 0.004, 0.0075, 0.015, 0.03, 0.06, 0.125, 0.25, 1, 5)
        .withoutExemplars()
        .build();
  }

  private static Counter createCounter(String name, String help, String label) {
    return Counter.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(label)
        .withoutExemplars()
        .build();
  }
}

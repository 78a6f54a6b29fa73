package io.puffinwal.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.puffinwal.server.replica.RepairStatus;
import io.puffinwal.storage.StoreStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestMetricsTest {
  private final RequestMetrics metrics = new RequestMetrics();

  @Test
  void observesEachJournalWriteOnce() {
    metrics.recordSyncs(new StoreStatistics(0, 0, 0, 0, 0, 1, 1_000_000_000, 0, 0, 0, false));
    metrics.recordSyncs(new StoreStatistics(0, 0, 0, 0, 0, 1, 1_000_000_000, 0, 0, 0, false));
    metrics.recordSyncs(new StoreStatistics(0, 0, 0, 0, 0, 3, 2_000_000_000, 0, 0, 0, false));

    SnapshotBuilder builder = new SnapshotBuilder();
    metrics.collectMetrics(builder);
    HistogramSnapshot histogram =
        (HistogramSnapshot)
            builder.getSnapshots().stream()
                .filter(
                    snapshot ->
                        snapshot.getMetadata().getName().equals("puffin_fsync_latency_seconds"))
                .findFirst()
                .orElseThrow();
    assertThat(histogram.getDataPoints().getFirst().getCount()).isEqualTo(3);
    assertThat(histogram.getDataPoints().getFirst().getSum()).isEqualTo(2);
  }

  @Test
  void estimatesMissingBytesFromAppendedAndRepairedRecords() {
    assertThat(
            metrics.estimateMissingBytes(
                new RepairStatus(1, 0, 0, 50, 0, 0, 0, 0, 0, List.of(), false)))
        .isZero();

    metrics.recordAppend(3, 100);

    assertThat(
            metrics.estimateMissingBytes(
                new RepairStatus(1, 0, 0, 50, 0, 0, 300, 1, 0, List.of(), false)))
        .isEqualTo(5000);
  }
}

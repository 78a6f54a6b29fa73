package io.puffinwal.bench.load.result;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.bench.load.workload.WorkloadFile;
import io.puffinwal.client.AppendLatencyBucket;
import io.puffinwal.client.AppendStage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IntervalSummaryTest {
  @TempDir Path directory;

  @Test
  void namesTheStageOfTheAppendsAtTheP99OfEachSecond() throws IOException {
    var run =
        new ResultLine.RunDescription(
            "test", "memory", 1, 0, 2, WorkloadFile.describeWorkload(new Workload()));
    try (var writer = new ResultWriter(directory, new ResultLine.Header(run, 0))) {
      MeasurementBuffer buffer = writer.createBuffer();
      buffer.addStageTimes(0, StageTimes.subtractSnapshots(createSnapshot(1000, 5), List.of()));
      buffer.addStageTimes(
          1_000_000_000,
          StageTimes.subtractSnapshots(createSnapshot(2000, 20), createSnapshot(1000, 5)));
      buffer.recordLatency(Latency.WINDOW_WAIT, 1_000_000_000, 1_100_000_000);
    }
    var results = new MergedResults();
    results.readNewLines(List.of(directory));

    List<IntervalSummary> seconds =
        SummaryCalculator.calculateSummary(results, List.of(), true).seconds();

    assertThat(seconds)
        .extracting(IntervalSummary::slowestStage)
        .containsExactly("network", "window+disk");
    assertThat(seconds.get(1).stagesMs()).containsEntry("disk", 30.0);
  }

  private static List<AppendLatencyBucket> createSnapshot(long fastCount, long slowCount) {
    return List.of(
        new AppendLatencyBucket(2_000, fastCount, Map.of(AppendStage.NETWORK, fastCount * 2_000)),
        new AppendLatencyBucket(32_000, slowCount, Map.of(AppendStage.DISK, slowCount * 30_000)));
  }
}

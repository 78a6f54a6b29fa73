package io.puffinwal.client.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendLatencyBucket;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppendTimingsTest {
  @Test
  void sumsTheStagesOfAllLoopsByTotalLatency() {
    List<AppendTimings> loops = List.of(new AppendTimings(), new AppendTimings());
    loops.forEach(
        loop -> loop.recordFrame(5, -100_000, 0, 200_000, 400, 500, 3_300_000, 3_900_000));
    loops.get(0).recordFrame(1, 0, 0, 0, 0, 0, 0, 4_001_000);
    loops.get(0).recordFrame(1, 0, 0, 0, 0, 0, 0, 60_000_000_000L);

    List<AppendLatencyBucket> buckets =
        AppendTimings.sumBuckets(loops).stream()
            .filter(bucket -> bucket.appendCount() > 0)
            .toList();

    assertThat(buckets)
        .extracting(AppendLatencyBucket::maxLatencyMicros)
        .containsExactly(4_000L, 8_000L, Long.MAX_VALUE);
    assertThat(buckets.get(0).appendCount()).isEqualTo(10);
    assertThat(buckets.get(0).totalMicrosByStage().values())
        .containsExactly(1_000L, 2_000L, 22_000L, 4_000L, 5_000L, 6_000L);
  }
}

package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.workload.Workload;
import io.puffinwal.bench.load.workload.Workload.SizeRange;
import java.util.random.RandomGenerator;

/** Draws the sizes of a workload's records. Thread-safe. */
final class RecordSizes {
  private final SizeRange[] ranges;
  private final WeightedSampler sampler;

  RecordSizes(Workload workload) {
    ranges = workload.recordSizes.toArray(SizeRange[]::new);
    sampler =
        new WeightedSampler(workload.recordSizes.stream().mapToDouble(SizeRange::weight).toArray());
  }

  int drawSize(RandomGenerator random) {
    SizeRange range = ranges[sampler.drawIndex(random)];
    return random.nextInt((int) range.min(), (int) range.max() + 1);
  }
}

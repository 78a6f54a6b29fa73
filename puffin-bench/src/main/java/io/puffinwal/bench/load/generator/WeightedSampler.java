package io.puffinwal.bench.load.generator;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws indexes in proportion to their weights in constant time (Vose's alias method). */
final class WeightedSampler {
  private final double[] thresholds;
  private final int[] aliases;

  WeightedSampler(double[] weights) {
    double scale = weights.length / Arrays.stream(weights).sum();
    thresholds = Arrays.stream(weights).map(weight -> weight * scale).toArray();
    aliases = new int[weights.length];
    var belowMean = new ArrayDeque<Integer>();
    var aboveMean = new ArrayDeque<Integer>();
    for (int index = 0; index < weights.length; index++) {
      aliases[index] = index;
      (thresholds[index] < 1 ? belowMean : aboveMean).push(index);
    }
    while (!belowMean.isEmpty() && !aboveMean.isEmpty()) {
      int small = belowMean.pop();
      int large = aboveMean.pop();
      aliases[small] = large;
      thresholds[large] -= 1 - thresholds[small];
      (thresholds[large] < 1 ? belowMean : aboveMean).push(large);
    }
  }

  int drawIndex(RandomGenerator random) {
    int index = random.nextInt(thresholds.length);
    return random.nextDouble() < thresholds[index] ? index : aliases[index];
  }
}

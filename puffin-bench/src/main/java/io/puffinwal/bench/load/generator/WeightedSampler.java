package io.puffinwal.bench.load.generator;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Draws indexes in proportion to their weights in constant time (Vose's alias method). Draws are
 * made in batches without branches, so that their cache misses overlap. Not thread-safe.
 */
final class WeightedSampler {
  private static final int BATCH_SIZE = 64;

  /** Per index: a 31-bit threshold below which it is kept, then the alias to use otherwise. */
  private final int[] table;

  private final RandomGenerator random;
  private final int[] batch = new int[BATCH_SIZE];
  private int remainingCount;

  WeightedSampler(double[] weights, RandomGenerator random) {
    this.random = random;
    double scale = weights.length / Arrays.stream(weights).sum();
    double[] masses = Arrays.stream(weights).map(weight -> weight * scale).toArray();
    table = new int[2 * weights.length];
    var belowMean = new ArrayDeque<Integer>();
    var aboveMean = new ArrayDeque<Integer>();
    for (int index = 0; index < weights.length; index++) {
      table[2 * index + 1] = index;
      (masses[index] < 1 ? belowMean : aboveMean).push(index);
    }
    while (!belowMean.isEmpty() && !aboveMean.isEmpty()) {
      int small = belowMean.pop();
      int large = aboveMean.pop();
      table[2 * small] = (int) (masses[small] * Integer.MAX_VALUE);
      table[2 * small + 1] = large;
      masses[large] -= 1 - masses[small];
      (masses[large] < 1 ? belowMean : aboveMean).push(large);
    }
  }

  int drawIndex() {
    if (remainingCount == 0) {
      fillBatch();
    }
    return batch[--remainingCount];
  }

  private void fillBatch() {
    for (; remainingCount < BATCH_SIZE; remainingCount++) {
      long bits = random.nextLong();
      int index = (int) ((bits >>> Integer.SIZE) * (table.length / 2) >>> Integer.SIZE);
      int keepMask = (((int) bits >>> 1) - table[2 * index]) >> (Integer.SIZE - 1);
      batch[remainingCount] = (index & keepMask) | (table[2 * index + 1] & ~keepMask);
    }
  }
}

package io.puffinwal.simulation.runtime;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A seeded generator with the distributions that the simulator uses. */
public final class RandomSource implements RandomGenerator {
  private final SplittableRandom generator;

  public RandomSource(long seed) {
    generator = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return generator.nextLong();
  }

  /** Returns an independent generator. */
  public RandomSource split() {
    return new RandomSource(nextLong());
  }

  public boolean drawChance(double probability) {
    return probability > 0 && nextDouble() < probability;
  }

  /** Returns a value in [min, max] whose logarithm is uniform; {@code min} must be positive. */
  public long drawLogUniform(long min, long max) {
    double ratio = (max + 1.0) / min;
    return Math.min(max, (long) (min * StrictMath.pow(ratio, nextDouble())));
  }

  /** Returns a log-uniform duration between the two bounds, in nanoseconds. */
  public long drawNanos(double minMillis, double maxMillis) {
    return drawLogUniform((long) (minMillis * 1e6), (long) (maxMillis * 1e6));
  }

  public <T> T pickElement(List<T> values) {
    return values.get(nextInt(values.size()));
  }

  public int pickInt(int... values) {
    return values[nextInt(values.length)];
  }

  /** Returns one of {@code values} with a probability proportional to its weight. */
  public <T> T pickWeighted(T[] values, int[] weights) {
    int totalWeight = 0;
    for (int weight : weights) {
      totalWeight += weight;
    }
    int index = 0;
    for (int draw = nextInt(totalWeight); draw >= weights[index]; index++) {
      draw -= weights[index];
    }
    return values[index];
  }
}

package io.puffinwal.bench.load.generator;

import io.puffinwal.bench.load.workload.Workload;
import java.util.Arrays;

/** Divides a workload's rate among its logs. */
final class LogRates {
  private LogRates() {}

  /**
   * Returns records per second by log index: a Zipf distribution whose head is capped at {@code
   * maxRatePerLog}, with the excess spread over the other active logs. Without bulk logs, the sum
   * is always the workload's rate; if the cap cannot hold, all active logs get equal rates.
   */
  static double[] calculateRates(Workload workload) {
    Workload.Popularity popularity = workload.popularity;
    int activeCount =
        (int)
            Math.max(
                1,
                Math.round(
                    (workload.logs - workload.bulk.logs) * (1 - popularity.dormantFraction)));
    double maxRate = Math.max(popularity.maxRatePerLog, (double) workload.rate / activeCount);
    double[] remainingWeights = new double[activeCount + 1];
    for (int index = activeCount - 1; index >= 0; index--) {
      remainingWeights[index] =
          remainingWeights[index + 1] + Math.pow(index + 1, -popularity.zipfExponent);
    }
    double[] rates = new double[workload.logs];
    double remainingRate = workload.rate;
    for (int index = 0; index < activeCount; index++) {
      double share = 1 - remainingWeights[index + 1] / remainingWeights[index];
      rates[index] = Math.min(maxRate, remainingRate * share);
      remainingRate -= rates[index];
    }
    Arrays.fill(
        rates,
        workload.logs - workload.bulk.logs,
        workload.logs,
        workload.bulk.rate / workload.bulk.logs);
    return rates;
  }
}

package io.puffinwal.bench.load.result;

import java.util.List;
import java.util.stream.IntStream;

/** The figures of one second of a run. Latencies are those of the records scheduled in it. */
public record SecondSummary(
    int second,
    long ackedCount,
    long failedCount,
    long violationCount,
    Percentiles unmoved,
    Percentiles moved,
    Percentiles delivery) {

  public static SecondSummary summarizeSecond(MergedResults results, int second) {
    Measurements measurements = results.sumSeconds(second, second + 1);
    return new SecondSummary(
        second,
        measurements.getCount(Counter.ACKED_RECORDS),
        measurements.getFailedCount(),
        measurements.getCount(Counter.VIOLATIONS),
        measurements.getPercentiles(Latency.UNMOVED_APPEND),
        measurements.getPercentiles(Latency.MOVED_APPEND),
        measurements.getPercentiles(Latency.DELIVERY));
  }

  /** Returns every second of the warm-up and of the measured interval. */
  public static List<SecondSummary> summarizeSeconds(MergedResults results) {
    ResultLine.RunDescription run = results.getRun();
    return IntStream.range(-run.warmUpSeconds(), run.measuredSeconds())
        .mapToObj(second -> summarizeSecond(results, second))
        .toList();
  }
}

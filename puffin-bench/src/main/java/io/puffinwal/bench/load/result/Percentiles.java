package io.puffinwal.bench.load.result;

import org.HdrHistogram.Histogram;

/** A latency distribution in milliseconds. Values may be infinite; all are 0 if the count is. */
public record Percentiles(double p50, double p99, double p999, double max, long count) {
  public static Percentiles fromHistogram(Histogram micros) {
    return new Percentiles(
        convertToMillis(micros.getValueAtPercentile(50)),
        convertToMillis(micros.getValueAtPercentile(99)),
        convertToMillis(micros.getValueAtPercentile(99.9)),
        convertToMillis(micros.getMaxValue()),
        micros.getTotalCount());
  }

  private static double convertToMillis(long micros) {
    return micros >= Measurements.INFINITE_MICROS ? Double.POSITIVE_INFINITY : micros / 1000.0;
  }
}

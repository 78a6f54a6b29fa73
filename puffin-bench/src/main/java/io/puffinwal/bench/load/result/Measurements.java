package io.puffinwal.bench.load.result;

import java.util.EnumMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The histograms, in microseconds, and counters of one interval. Not thread-safe. */
public final class Measurements {
  /** Stands for infinite latency in a histogram: about 12 days, above any allowed timeout. */
  public static final long INFINITE_MICROS = 1L << 40;

  /** Percentiles are rounded up by less than 1%. */
  static final int SIGNIFICANT_DIGITS = 2;

  private static final int COUNTER_COUNT = Counter.values().length;

  private final Map<Latency, Histogram> histograms = new EnumMap<>(Latency.class);
  private final long[] counts = new long[COUNTER_COUNT];
  private final StageTimes stageTimes = new StageTimes();

  StageTimes getStageTimes() {
    return stageTimes;
  }

  Latency selectMainLatency() {
    return getHistogram(Latency.UNMOVED_APPEND).getTotalCount() > 0
        ? Latency.UNMOVED_APPEND
        : Latency.MOVED_APPEND;
  }

  Map<Latency, Histogram> getHistograms() {
    return histograms;
  }

  Histogram getHistogram(Latency latency) {
    Histogram histogram = histograms.get(latency);
    if (histogram == null) {
      histogram = new Histogram(SIGNIFICANT_DIGITS);
      histograms.put(latency, histogram);
    }
    return histogram;
  }

  @SuppressWarnings("EnumOrdinal") // An EnumMap would box a Long per record.
  long getCount(Counter counter) {
    return counts[counter.ordinal()];
  }

  @SuppressWarnings("EnumOrdinal")
  void addCount(Counter counter, long amount) {
    counts[counter.ordinal()] += amount;
  }

  void addAll(Measurements other) {
    stageTimes.addRows(other.stageTimes.getRows());
    other.histograms.forEach((latency, histogram) -> getHistogram(latency).add(histogram));
    for (int index = 0; index < counts.length; index++) {
      counts[index] += other.counts[index];
    }
  }

  /** Returns the percentiles of the union of the given histograms. */
  Percentiles getPercentiles(Latency... latencies) {
    var union = new Histogram(SIGNIFICANT_DIGITS);
    for (Latency latency : latencies) {
      union.add(getHistogram(latency));
    }
    return Percentiles.fromHistogram(union);
  }

  Percentiles getAppendPercentiles() {
    return getPercentiles(Latency.UNMOVED_APPEND, Latency.MOVED_APPEND);
  }

  long getFailedCount() {
    return getCount(Counter.REFUSED_RECORDS)
        + getCount(Counter.SHED_RECORDS)
        + getCount(Counter.ERROR_RECORDS)
        + getCount(Counter.TIMED_OUT_RECORDS);
  }
}

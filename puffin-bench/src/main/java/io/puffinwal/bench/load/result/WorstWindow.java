package io.puffinwal.bench.load.result;

/** The highest percentiles of any 10 s window, and the start of the one with that p99. */
record WorstWindow(int startSecond, double p99, double p999) {
  private static final int WINDOW_SECONDS = 10;

  /** Slides a window by one second over the unmoved logs, or over all logs if every log moved. */
  static WorstWindow findWorstWindow(MergedResults results, int startSecond, int endSecond) {
    Latency latency = results.sumSeconds(startSecond, endSecond).selectMainLatency();
    int windowSeconds = Math.min(WINDOW_SECONDS, endSecond - startSecond);
    var worst = new WorstWindow(startSecond, 0, 0);
    for (int start = startSecond; start + windowSeconds <= endSecond; start++) {
      Percentiles window = results.sumSeconds(start, start + windowSeconds).getPercentiles(latency);
      worst =
          new WorstWindow(
              window.p99() > worst.p99() ? start : worst.startSecond(),
              Math.max(window.p99(), worst.p99()),
              Math.max(window.p999(), worst.p999()));
    }
    return worst;
  }
}

package io.puffinwal.bench.load.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The append latency of consecutive seconds, for unmoved logs or else for all, and its cause.
 *
 * @param endSecond exclusive
 * @param worstWindowP99Ms over windows of 10 s within the interval, or the whole of a shorter one
 * @param stagesMs where an append at the p99 spent its time; empty if the driver does not say
 * @param slowestStage the longest of them. A full window is an effect, so its cause follows it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record IntervalSummary(
    int startSecond,
    int endSecond,
    Percentiles latencyMs,
    double worstWindowP99Ms,
    Map<String, Double> stagesMs,
    @Nullable String slowestStage) {
  private static final String WINDOW_STAGE = "window";

  public static IntervalSummary summarizeInterval(
      MergedResults results, int startSecond, int endSecond) {
    Measurements measurements = results.sumSeconds(startSecond, endSecond);
    Map<String, Double> stages = new LinkedHashMap<>();
    measurements
        .getStageTimes()
        .computeMillisAtP99()
        .forEach((stage, millis) -> stages.put(stage.name().toLowerCase(Locale.ROOT), millis));
    String slowestStage = null;
    if (!stages.isEmpty()) {
      stages.put("generator", measurements.getPercentiles(Latency.GENERATOR_WAIT).p99());
      Percentiles handlerWait = measurements.getPercentiles(Latency.HANDLER_WAIT);
      if (handlerWait.count() > 0) {
        stages.put("handler_queue", handlerWait.p99());
      }
      var slowest = Collections.max(stages.entrySet(), Map.Entry.comparingByValue());
      double windowMillis = measurements.getPercentiles(Latency.WINDOW_WAIT).p99();
      slowestStage =
          (windowMillis > slowest.getValue() ? WINDOW_STAGE + "+" : "") + slowest.getKey();
      stages.put(WINDOW_STAGE, windowMillis);
    }
    return new IntervalSummary(
        startSecond,
        endSecond,
        measurements.getPercentiles(measurements.selectMainLatency()),
        WorstWindow.findWorstWindow(results, startSecond, endSecond).p99(),
        stages,
        slowestStage);
  }
}

package io.puffinwal.bench.load.result;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a {@link Summary} from merged result files. */
public final class SummaryCalculator {
  private static final int SLOWEST_SECOND_COUNT = 5;
  private static final int MAX_MESSAGE_COUNT = 10;

  private SummaryCalculator() {}

  public static Summary calculateSummary(MergedResults results) {
    return calculateSummary(results, List.of(), false);
  }

  /** Ignores the {@code phaseStartSeconds} outside the measured interval. */
  public static Summary calculateSummary(
      MergedResults results, List<Integer> phaseStartSeconds, boolean includesSeconds) {
    ResultLine.RunDescription run = results.getRun();
    int seconds = run.measuredSeconds();
    Measurements measured = results.sumSeconds(0, seconds);
    Measurements total = results.sumSeconds(Integer.MIN_VALUE, Integer.MAX_VALUE);
    // A takeover near the end of the run can be ordered or replayed after the last second.
    Measurements sinceStart = results.sumSeconds(0, Integer.MAX_VALUE);
    WorstWindow worst = WorstWindow.findWorstWindow(results, 0, seconds);
    List<IntervalSummary> allSeconds =
        summarizeIntervals(results, IntStream.range(0, seconds).boxed().toList());
    List<String> ownershipViolations = results.findOwnershipViolations();
    long ackedCount = measured.getCount(Counter.ACKED_RECORDS);
    double finalCheckSeconds = total.getPercentiles(Latency.FINAL_CHECK).max() / 1000;
    LongSummaryStatistics ackedPerSecond =
        IntStream.range(0, seconds)
            .mapToLong(
                second -> results.sumSeconds(second, second + 1).getCount(Counter.ACKED_RECORDS))
            .summaryStatistics();
    // Only all members together know every owner of a log.
    boolean hasWholeGroup =
        run.workload().path("group").path("enabled").asBoolean()
            && results.getFinishedProcessCount() == run.processCount();
    long unverifiedCount =
        hasWholeGroup
            ? run.workload().path("logs").asLong() - results.getServings().countVerifiedLogs()
            : total.getCount(Counter.UNVERIFIED_LOGS);
    return new Summary(
        ackedCount / seconds,
        roundValue(measured.getCount(Counter.ACKED_BYTES) / 1e6 / seconds),
        ackedPerSecond.getMin(),
        ackedPerSecond.getMax(),
        measured.getAppendPercentiles(),
        worst.p99(),
        worst.p999(),
        worst.startSecond(),
        total.getFailedCount(),
        total.getCount(Counter.VIOLATIONS) + ownershipViolations.size(),
        total.getCount(Counter.FENCED_RECORDS),
        total.getCount(Counter.OPERATION_FAILURES),
        unverifiedCount,
        seconds,
        run.warmUpSeconds(),
        omitIfEmpty(results.sumSeconds(Integer.MIN_VALUE, 0).getAppendPercentiles()),
        omitIfEmpty(measured.getPercentiles(Latency.UNMOVED_APPEND)),
        omitIfEmpty(measured.getPercentiles(Latency.MOVED_APPEND)),
        omitIfEmpty(measured.getPercentiles(Latency.BULK_APPEND)),
        omitIfEmpty(measured.getPercentiles(Latency.DELIVERY)),
        omitIfEmpty(sinceStart.getPercentiles(Latency.TAKEOVER)),
        omitIfEmpty(sinceStart.getPercentiles(Latency.TAKEOVER_FIRST_APPEND)),
        omitIfEmpty(sinceStart.getPercentiles(Latency.REPLAY)),
        findMassTakeovers(results),
        hasWholeGroup
            ? results.getServings().summarizeGroup(TimeUnit.SECONDS.toNanos(seconds))
            : null,
        summarizeIntervals(results, phaseStartSeconds),
        allSeconds.stream()
            .sorted(Comparator.comparingDouble(second -> -second.latencyMs().p99()))
            .limit(SLOWEST_SECOND_COUNT)
            .toList(),
        includesSeconds ? allSeconds : null,
        Fairness.calculateFairness(
            results.getLogCounts(), run.workload().path("closedLoop").asBoolean()),
        omitIfEmpty(measured.getPercentiles(Latency.SCHEDULER_DELAY)),
        divideCounts(measured.getCount(Counter.CLIENT_CPU_NANOS), ackedCount * 1000),
        divideCounts(measured.getCount(Counter.GENERATOR_CPU_NANOS), ackedCount * 1000),
        divideCounts(
            measured.getCount(Counter.CLIENT_CPU_NANOS)
                - measured.getCount(Counter.GENERATOR_CPU_NANOS)
                + estimateAppendCallCpuNanos(measured),
            ackedCount * 1000),
        measured.getCount(Counter.CLIENT_GC_MILLIS),
        divideCounts(measured.getCount(Counter.NODE_CPU_NANOS), ackedCount * 1000),
        divideCounts(
            measured.getCount(Counter.NODE_WRITTEN_BYTES), measured.getCount(Counter.ACKED_BYTES)),
        roundValue(total.getPercentiles(Latency.INITIAL_OPEN).max() / 1000),
        roundValue(finalCheckSeconds),
        finalCheckSeconds == 0
            ? 0
            : roundValue(total.getCount(Counter.CHECKED_BYTES) / 1e6 / finalCheckSeconds),
        listTotals(total),
        run.driver(),
        String.valueOf(results.getStartTime()),
        run.processCount(),
        run.processCount() - results.getFinishedProcessCount(),
        Stream.concat(streamViolations(results), ownershipViolations.stream())
            .limit(MAX_MESSAGE_COUNT)
            .toList(),
        describeFailures(results),
        run.workload());
  }

  /** Discounts the calls' elapsed time by the share in which the threads had no core. */
  private static long estimateAppendCallCpuNanos(Measurements measured) {
    double runningShare =
        (double) measured.getCount(Counter.GENERATOR_CPU_NANOS)
            / Math.max(1, measured.getCount(Counter.GENERATOR_BUSY_NANOS));
    return (long) (measured.getCount(Counter.APPEND_CALL_NANOS) * Math.min(1, runningShare));
  }

  private static List<IntervalSummary> summarizeIntervals(
      MergedResults results, List<Integer> startSeconds) {
    int endSecond = results.getRun().measuredSeconds();
    return Stream.concat(Stream.of(0, endSecond), startSeconds.stream())
        .filter(second -> second >= 0 && second <= endSecond)
        .distinct()
        .sorted()
        .gather(Gatherers.windowSliding(2))
        .map(
            bounds ->
                IntervalSummary.summarizeInterval(results, bounds.getFirst(), bounds.getLast()))
        .toList();
  }

  private static List<Summary.MassTakeover> findMassTakeovers(MergedResults results) {
    List<Summary.MassTakeover> takeovers = new ArrayList<>();
    for (int second = 0; second < results.getRun().measuredSeconds(); second++) {
      Measurements measurements = results.sumSeconds(second, second + 1);
      Percentiles writable = measurements.getPercentiles(Latency.MASS_TAKEOVER);
      if (writable.count() > 0) {
        takeovers.add(
            new Summary.MassTakeover(
                second, writable, measurements.getPercentiles(Latency.MASS_TAKEOVER_FIRST_APPEND)));
      }
    }
    return takeovers;
  }

  private static Map<String, Long> listTotals(Measurements total) {
    Map<String, Long> totals = new LinkedHashMap<>();
    for (Counter counter : Counter.values()) {
      totals.put(counter.name().toLowerCase(Locale.ROOT), total.getCount(counter));
    }
    return totals;
  }

  private static Stream<String> streamViolations(MergedResults results) {
    return results.getMessages().stream()
        .filter(ResultLine.Message::violation)
        .map(ResultLine.Message::text);
  }

  /** Returns the first description of each kind of failure, with the number of its descriptions. */
  private static List<String> describeFailures(MergedResults results) {
    Map<String, List<String>> textsByKind = new LinkedHashMap<>();
    for (ResultLine.Message message : results.getMessages()) {
      if (!message.violation()) {
        textsByKind
            .computeIfAbsent(Objects.requireNonNullElse(message.kind(), ""), _ -> new ArrayList<>())
            .add(message.text());
      }
    }
    return textsByKind.values().stream()
        .map(texts -> (texts.size() == 1 ? "" : texts.size() + " like: ") + texts.getFirst())
        .toList();
  }

  private static @Nullable Percentiles omitIfEmpty(Percentiles percentiles) {
    return percentiles.count() == 0 ? null : percentiles;
  }

  private static @Nullable Double divideCounts(long dividend, long divisor) {
    return dividend == 0 || divisor == 0 ? null : roundValue((double) dividend / divisor);
  }

  private static double roundValue(double value) {
    return Math.round(value * 100) / 100.0;
  }
}

package io.puffinwal.bench.load.result;

import io.puffinwal.bench.load.result.ResultLine.MemberLoss;
import io.puffinwal.bench.load.result.ResultLine.Serving;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Derives the pauses of a group's logs from the times of their successive owners. */
final class ServingTable {
  private final Map<Integer, NavigableMap<Long, Serving>> servingsByLog = new HashMap<>();
  private final List<MemberLoss> losses = new ArrayList<>();

  void addServing(Serving serving) {
    servingsByLog
        .computeIfAbsent(serving.logIndex(), _ -> new TreeMap<>())
        .put(serving.epoch(), serving);
  }

  void addLoss(MemberLoss loss) {
    losses.add(loss);
  }

  long countVerifiedLogs() {
    return servingsByLog.values().stream()
        .filter(servings -> servings.values().stream().anyMatch(Serving::isVerified))
        .count();
  }

  /** Counts the moves that have ended from second 0 until {@code endNanos}. */
  Summary.Group summarizeGroup(long endNanos) {
    Map<Long, Histogram> readyMicrosByLossNanos = new TreeMap<>();
    var pauseMicros = new Histogram(Measurements.SIGNIFICANT_DIGITS);
    for (NavigableMap<Long, Serving> servings : servingsByLog.values()) {
      for (Serving serving : servings.values()) {
        Map.Entry<Long, Serving> next = servings.higherEntry(serving.epoch());
        long nextStartNanos = next == null ? Long.MAX_VALUE : next.getValue().startNanos();
        MemberLoss loss = findLoss(serving);
        if (loss != null && loss.timeNanos() < nextStartNanos) {
          readyMicrosByLossNanos
              .computeIfAbsent(
                  loss.timeNanos(), _ -> new Histogram(Measurements.SIGNIFICANT_DIGITS))
              .recordValue(computeMicros(loss.timeNanos(), nextStartNanos));
        } else if (nextStartNanos >= 0 && nextStartNanos < endNanos) {
          pauseMicros.recordValue(computeMicros(serving.stopNanos(), nextStartNanos));
        }
      }
    }
    return new Summary.Group(
        readyMicrosByLossNanos.entrySet().stream()
            .map(
                entry ->
                    new Summary.Failover(
                        MeasurementBuffer.computeSecond(entry.getKey()),
                        Percentiles.fromHistogram(entry.getValue())))
            .toList(),
        Percentiles.fromHistogram(pauseMicros));
  }

  /** Returns the first failure of the process during {@code serving}. */
  private @Nullable MemberLoss findLoss(Serving serving) {
    return losses.stream()
        .filter(loss -> loss.processIndex() == serving.processIndex())
        .filter(loss -> serving.startNanos() <= loss.timeNanos())
        .filter(loss -> loss.timeNanos() <= serving.stopNanos())
        .findFirst()
        .orElse(null);
  }

  private static long computeMicros(long startNanos, long endNanos) {
    return endNanos == Long.MAX_VALUE
        ? Measurements.INFINITE_MICROS
        : (Math.max(startNanos, endNanos) - startNanos) / 1000;
  }
}

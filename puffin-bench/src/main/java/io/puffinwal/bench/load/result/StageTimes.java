package io.puffinwal.bench.load.result;

import io.puffinwal.client.AppendLatencyBucket;
import io.puffinwal.client.AppendStage;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The stage durations that clients measured in one interval, by append latency. Not thread-safe.
 */
public final class StageTimes {
  private static final List<AppendStage> STAGES = List.of(AppendStage.values());

  /** By bucket index. A row holds the append count, then each stage's total microseconds. */
  private final NavigableMap<Integer, long[]> rows = new TreeMap<>();

  /** Returns the appends between two snapshots of one client. {@code earlier} may be empty. */
  public static StageTimes subtractSnapshots(
      List<AppendLatencyBucket> later, List<AppendLatencyBucket> earlier) {
    var times = new StageTimes();
    times.addSnapshot(later, 1);
    times.addSnapshot(earlier, -1);
    times.rows.values().removeIf(row -> row[0] == 0);
    return times;
  }

  private void addSnapshot(List<AppendLatencyBucket> buckets, int sign) {
    for (int index = 0; index < buckets.size(); index++) {
      AppendLatencyBucket bucket = buckets.get(index);
      long[] row = getRow(index);
      row[0] += sign * bucket.appendCount();
      for (int column = 1; column < row.length; column++) {
        row[column] += sign * bucket.totalMicrosByStage().getOrDefault(STAGES.get(column - 1), 0L);
      }
    }
  }

  Map<Integer, long[]> getRows() {
    return rows;
  }

  void addRows(Map<Integer, long[]> otherRows) {
    otherRows.forEach(
        (index, otherRow) -> {
          long[] row = getRow(index);
          for (int column = 0; column < row.length; column++) {
            row[column] += otherRow[column];
          }
        });
  }

  /** Returns each stage's mean in the bucket that holds the p99, or nothing without appends. */
  Map<AppendStage, Double> computeMillisAtP99() {
    long slowerCount = rows.values().stream().mapToLong(row -> row[0]).sum() / 100;
    Map<AppendStage, Double> millis = new EnumMap<>(AppendStage.class);
    for (long[] row : rows.descendingMap().values()) {
      slowerCount -= row[0];
      if (slowerCount < 0) {
        for (int column = 1; column < row.length; column++) {
          millis.put(STAGES.get(column - 1), Math.round(row[column] / 10.0 / row[0]) / 100.0);
        }
        break;
      }
    }
    return millis;
  }

  private long[] getRow(int bucketIndex) {
    return rows.computeIfAbsent(bucketIndex, _ -> new long[1 + STAGES.size()]);
  }
}

package io.puffinwal.backup;

import io.puffinwal.backup.read.ShardReader;
import java.io.IOException;
import java.util.List;

/** The times, inclusive, that all shards of a timeline can restore. */
record TimeRange(long earliestMillis, long watermarkMillis) {
  static TimeRange readRange(List<ShardReader> shards) throws IOException {
    return ShardReader.queryAll(
            shards,
            view ->
                new TimeRange(view.getEarliestMillis(), view.getLastSummary().watermarkMillis()))
        .stream()
        .reduce(TimeRange::intersectRange)
        .orElseThrow();
  }

  boolean isEmpty() {
    return watermarkMillis == 0 || watermarkMillis < earliestMillis;
  }

  private TimeRange intersectRange(TimeRange other) {
    return new TimeRange(
        Math.max(earliestMillis, other.earliestMillis),
        Math.min(watermarkMillis, other.watermarkMillis));
  }
}

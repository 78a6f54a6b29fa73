package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.Event.SequenceFound;
import io.puffinwal.bench.history.Event.TimestampRead;
import io.puffinwal.bench.history.Event.TruncateIntent;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.Rule;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Compares the timestamps that all readers of one log have seen, and the results of searches. */
final class TimestampChecker {
  private TimestampChecker() {}

  static List<Violation> findViolations(List<HistoryEntry> entries) {
    List<Violation> violations = new ArrayList<>();
    NavigableMap<Long, Long> timestampBySequence = new TreeMap<>();
    Set<Long> possibleStarts = new HashSet<>();
    for (HistoryEntry entry : entries) {
      if (entry.event() instanceof TruncateIntent intent) {
        possibleStarts.add(intent.start());
      } else if (entry.event() instanceof TimestampRead read) {
        timestampBySequence.putIfAbsent(read.sequence(), read.timestampMillis());
      }
    }
    for (HistoryEntry entry : entries) {
      if (entry.event() instanceof TimestampRead read) {
        Map.Entry<Long, Long> earlier = timestampBySequence.lowerEntry(read.sequence());
        if (!Long.valueOf(read.timestampMillis())
            .equals(timestampBySequence.get(read.sequence()))) {
          violations.add(new Violation(Rule.TIMESTAMP, "The record has two timestamps", entry));
        } else if (earlier != null && earlier.getValue() > read.timestampMillis()) {
          violations.add(
              new Violation(Rule.TIMESTAMP, "The timestamp decreased after " + earlier, entry));
        }
      } else if (entry.event() instanceof SequenceFound found) {
        Map.Entry<Long, Long> skipped = timestampBySequence.lowerEntry(found.sequence());
        Map.Entry<Long, Long> included = timestampBySequence.ceilingEntry(found.sequence());
        if (skipped != null
            && skipped.getValue() >= found.timeMillis()
            && !possibleStarts.contains(found.sequence())) {
          violations.add(new Violation(Rule.TIMESTAMP, "The search skipped " + skipped, entry));
        } else if (included != null
            && included.getValue() < found.timeMillis()
            && included.getKey() < found.knownEnd()) {
          violations.add(
              new Violation(Rule.TIMESTAMP, "The search stopped before " + included, entry));
        }
      }
    }
    return violations;
  }
}

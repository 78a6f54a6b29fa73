package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.Event.Anomaly;
import io.puffinwal.bench.history.Event.ConsumerOpened;
import io.puffinwal.bench.history.HistoryEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Checks the merged history of all recorders of one run against every guarantee. */
public final class HistoryChecker {
  private static final int MAX_REPORTED_VIOLATIONS = 50;

  private HistoryChecker() {}

  /**
   * Checks {@code entries}, which may be in any order.
   *
   * @param clockError the greatest difference between two recorders' clocks. Entries of different
   *     recorders that are closer in time count as concurrent.
   */
  public static CheckReport checkHistory(List<HistoryEntry> entries, Duration clockError) {
    long clockErrorMicros = TimeUnit.MICROSECONDS.convert(clockError);
    List<Violation> violations = new ArrayList<>();
    Set<ConsumerOpened> consumers = new LinkedHashSet<>();
    Set<HistoryEntry> blockedDeletions = new HashSet<>();
    SortedMap<String, Long> counts = OutcomeCounts.countOutcomes(entries);
    for (HistoryEntry entry : entries) {
      if (entry.event() instanceof Anomaly anomaly) {
        violations.add(new Violation(anomaly.rule(), anomaly.description(), entry));
      } else if (entry.event() instanceof ConsumerOpened consumer) {
        consumers.add(consumer);
      }
    }
    for (List<HistoryEntry> logEntries :
        entries.stream()
            .filter(entry -> !entry.log().equals(HistoryEntry.NO_LOG))
            .collect(Collectors.groupingBy(HistoryEntry::log))
            .values()) {
      violations.addAll(SequenceChecker.findViolations(logEntries));
      violations.addAll(RealTimeChecker.findViolations(logEntries, clockErrorMicros));
      violations.addAll(FencingChecker.findViolations(logEntries, clockErrorMicros));
      violations.addAll(RetentionChecker.findViolations(logEntries, clockErrorMicros));
      violations.addAll(TimestampChecker.findViolations(logEntries));
      violations.addAll(BatchChecker.findViolations(logEntries));
      violations.addAll(FinalReadChecker.findViolations(logEntries));
      for (ConsumerOpened consumer : consumers) {
        if (logEntries.getFirst().log().startsWith(consumer.logPrefix())) {
          var checker = new ConsumerChecker(consumer.consumer(), logEntries, clockErrorMicros);
          violations.addAll(checker.findViolations());
          blockedDeletions.addAll(checker.findBlockedDeletions());
          counts.merge("consumer.readTruncated", checker.countTruncatedRecords(), Long::sum);
        }
      }
    }
    violations.addAll(
        IntervalChecker.findViolations(
            entries.stream().filter(entry -> !blockedDeletions.contains(entry)).toList(),
            clockErrorMicros));
    violations.sort(Comparator.comparingLong(violation -> violation.entry().computeEndMicros()));
    List<String> missingOutcomes = OutcomeCounts.findMissingOutcomes(counts);
    return new CheckReport(
        violations.isEmpty() && missingOutcomes.isEmpty(),
        violations.size(),
        violations.stream().limit(MAX_REPORTED_VIOLATIONS).toList(),
        missingOutcomes,
        counts,
        computeLongestCommitGapMs(entries));
  }

  private static long computeLongestCommitGapMs(List<HistoryEntry> entries) {
    long[] commitMicros =
        entries.stream()
            .filter(entry -> IntervalChecker.isAcknowledgement(entry.event()))
            .mapToLong(HistoryEntry::computeEndMicros)
            .sorted()
            .toArray();
    long longestGapMicros = 0;
    for (int index = 1; index < commitMicros.length; index++) {
      longestGapMicros = Math.max(longestGapMicros, commitMicros[index] - commitMicros[index - 1]);
    }
    return TimeUnit.MICROSECONDS.toMillis(longestGapMicros);
  }
}

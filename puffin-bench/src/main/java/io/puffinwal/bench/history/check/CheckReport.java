package io.puffinwal.bench.history.check;

import java.util.List;
import java.util.SortedMap;

/**
 * The result of checking a history.
 *
 * @param violations the earliest violations; {@code violationCount} counts them all
 * @param missingOutcomes outcomes that a meaningful run must have, and this one lacks
 * @param longestCommitGapMs the longest time between two acknowledgements, over all logs
 */
public record CheckReport(
    boolean passed,
    long violationCount,
    List<Violation> violations,
    List<String> missingOutcomes,
    SortedMap<String, Long> outcomeCounts,
    long longestCommitGapMs) {

  @Override
  public String toString() {
    var text = new StringBuilder();
    outcomeCounts.forEach((outcome, count) -> text.append("%,14d  %s%n".formatted(count, outcome)));
    text.append("%,14d  longestCommitGapMs%n".formatted(longestCommitGapMs));
    violations.forEach(violation -> text.append(violation).append('\n'));
    if (!missingOutcomes.isEmpty()) {
      text.append(
          "The history lacks the outcomes %s. Record for longer.%n".formatted(missingOutcomes));
    }
    return text.append(
            "%s: violationCount=%d".formatted(passed ? "PASSED" : "FAILED", violationCount))
        .toString();
  }
}

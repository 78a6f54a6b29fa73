package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.Event.Appended;
import io.puffinwal.bench.history.Event.ClusterStable;
import io.puffinwal.bench.history.Event.Failed;
import io.puffinwal.bench.history.Event.OpenIntent;
import io.puffinwal.bench.history.Event.Opened;
import io.puffinwal.bench.history.Event.Outcome;
import io.puffinwal.bench.history.Event.QuorumLost;
import io.puffinwal.bench.history.Event.Truncated;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the operations that ran entirely while the state of the cluster was known. */
final class IntervalChecker {
  /** The operations that complete even after an opener crashed. Tail queries and reads may not. */
  private static final Set<String> LIVE_OPERATIONS =
      Set.of("open", "append", "truncate", "delete", "tailing");

  private static final Set<String> TIMEOUT_TYPES =
      Set.of("UnavailableException", "TimeoutException");

  private IntervalChecker() {}

  static List<Violation> findViolations(List<HistoryEntry> entries, long clockErrorMicros) {
    List<HistoryEntry> intervals =
        entries.stream()
            .filter(e -> e.event() instanceof QuorumLost || e.event() instanceof ClusterStable)
            .toList();
    Map<String, Integer> unfinishedOpenCounts = new HashMap<>();
    for (HistoryEntry entry : entries) {
      if (entry.event() instanceof OpenIntent || entry.event() instanceof Opened) {
        unfinishedOpenCounts.merge(
            entry.log(), entry.event() instanceof Opened ? -1 : 1, Integer::sum);
      }
    }
    List<Violation> violations = new ArrayList<>();
    for (HistoryEntry interval : intervals) {
      for (HistoryEntry entry : entries) {
        if (entry.startMicros() <= interval.startMicros() + clockErrorMicros
            || entry.computeEndMicros() >= interval.computeEndMicros() - clockErrorMicros) {
          continue;
        }
        Event event = entry.event();
        if (interval.event() instanceof QuorumLost
            && (isAcknowledgement(event)
                || event instanceof Opened
                || event instanceof Truncated)) {
          violations.add(new Violation(Rule.P5, "Succeeded during " + interval, entry));
        } else if (interval.event() instanceof ClusterStable
            && isLivenessFailure(event, unfinishedOpenCounts.getOrDefault(entry.log(), 0))) {
          violations.add(new Violation(Rule.PROGRESS, "Timed out during " + interval, entry));
        }
      }
    }
    return violations;
  }

  static boolean isAcknowledgement(Event event) {
    return event instanceof Appended appended && appended.outcome() == Outcome.COMMITTED;
  }

  private static boolean isLivenessFailure(Event event, int unfinishedOpenCount) {
    return event instanceof Failed failed
        && (unfinishedOpenCount == 0 || LIVE_OPERATIONS.contains(failed.operation()))
        && TIMEOUT_TYPES.contains(failed.errorType());
  }
}

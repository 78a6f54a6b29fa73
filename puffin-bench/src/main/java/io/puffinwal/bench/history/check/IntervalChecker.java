package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.Event.Appended;
import io.puffinwal.bench.history.Event.ClusterStable;
import io.puffinwal.bench.history.Event.Failed;
import io.puffinwal.bench.history.Event.Opened;
import io.puffinwal.bench.history.Event.Outcome;
import io.puffinwal.bench.history.Event.QuorumLost;
import io.puffinwal.bench.history.Event.Truncated;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Checks the operations that ran entirely while the state of the cluster was known. */
final class IntervalChecker {
  private static final Set<String> TIMEOUT_TYPES =
      Set.of("UnavailableException", "TimeoutException");

  private IntervalChecker() {}

  static List<Violation> findViolations(List<HistoryEntry> entries, long clockErrorMicros) {
    List<HistoryEntry> intervals =
        entries.stream()
            .filter(e -> e.event() instanceof QuorumLost || e.event() instanceof ClusterStable)
            .toList();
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
        } else if (interval.event() instanceof ClusterStable && isTimeout(event)) {
          violations.add(new Violation(Rule.PROGRESS, "Timed out during " + interval, entry));
        }
      }
    }
    return violations;
  }

  static boolean isAcknowledgement(Event event) {
    return event instanceof Appended appended && appended.outcome() == Outcome.COMMITTED;
  }

  private static boolean isTimeout(Event event) {
    return event instanceof Failed failed && TIMEOUT_TYPES.contains(failed.errorType());
  }
}

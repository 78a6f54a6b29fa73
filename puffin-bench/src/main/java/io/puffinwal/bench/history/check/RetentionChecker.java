package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.Event.Opened;
import io.puffinwal.bench.history.Event.Unresolved;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;

/** Checks that the outcomes of one log expire only after the client's default retention. */
final class RetentionChecker {
  private static final long RETENTION_MICROS = TimeUnit.DAYS.toMicros(1);
  private static final int MAX_RETAINED_EPOCH_COUNT = 100_000;

  private RetentionChecker() {}

  static List<Violation> findViolations(List<HistoryEntry> entries, long clockErrorMicros) {
    List<HistoryEntry> opens =
        entries.stream().filter(entry -> entry.event() instanceof Opened).toList();
    List<Violation> violations = new ArrayList<>();
    for (HistoryEntry entry : entries) {
      if (entry.event() instanceof Unresolved unresolved && unresolved.expired()) {
        LongSummaryStatistics laterOpenMicros =
            opens.stream()
                .filter(open -> ((Opened) open.event()).epoch() > unresolved.epoch())
                .mapToLong(HistoryEntry::startMicros)
                .summaryStatistics();
        if (laterOpenMicros.getCount() <= MAX_RETAINED_EPOCH_COUNT
            && laterOpenMicros.getMin()
                > entry.computeEndMicros() + clockErrorMicros - RETENTION_MICROS) {
          violations.add(new Violation(Rule.P4, "The outcome expired within a day", entry));
        }
      }
    }
    return violations;
  }
}

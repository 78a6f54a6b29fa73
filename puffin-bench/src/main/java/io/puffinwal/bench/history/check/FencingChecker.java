package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.Event.Fenced;
import io.puffinwal.bench.history.Event.OpenIntent;
import io.puffinwal.bench.history.Event.Opened;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.Rule;
import java.util.Arrays;
import java.util.List;

/**
 * Checks that only an open fences a writer of one log. The opens that returned the writer's epoch
 * or a lower one cannot fence it, so at least one further open must have started.
 */
final class FencingChecker {
  private FencingChecker() {}

  static List<Violation> findViolations(List<HistoryEntry> entries, long clockErrorMicros) {
    long[] intentMicros =
        entries.stream()
            .filter(entry -> entry.event() instanceof OpenIntent)
            .mapToLong(HistoryEntry::startMicros)
            .sorted()
            .toArray();
    long[] openedEpochs =
        entries.stream()
            .filter(entry -> entry.event() instanceof Opened)
            .mapToLong(entry -> ((Opened) entry.event()).epoch())
            .sorted()
            .toArray();
    return entries.stream()
        .filter(
            entry -> {
              if (!(entry.event() instanceof Fenced(long epoch))) {
                return false;
              }
              int openCount = Math.abs(Arrays.binarySearch(openedEpochs, epoch) + 1);
              return openCount >= intentMicros.length
                  || intentMicros[openCount] > entry.computeEndMicros() + clockErrorMicros;
            })
        .map(entry -> new Violation(Rule.EPOCH, "Fenced although no other open had started", entry))
        .toList();
  }
}

package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.Event.Appended;
import io.puffinwal.bench.history.Event.FinalReadCompleted;
import io.puffinwal.bench.history.Event.Opened;
import io.puffinwal.bench.history.Event.ReadKind;
import io.puffinwal.bench.history.Event.RecordsRead;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.Rule;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Checks that one log was fenced after its last append, and that its records were all read. */
final class FinalReadChecker {
  private FinalReadChecker() {}

  static List<Violation> findViolations(List<HistoryEntry> entries) {
    long finalEpoch =
        selectEvents(entries, FinalReadCompleted.class)
            .mapToLong(FinalReadCompleted::epoch)
            .max()
            .orElse(-1);
    Optional<Opened> finalOpen =
        selectEvents(entries, Opened.class).filter(open -> open.epoch() == finalEpoch).findAny();
    if (finalOpen.isEmpty()
        || selectEvents(entries, Appended.class).anyMatch(append -> append.epoch() >= finalEpoch)) {
      String description = "No final read completed after the log's last writer";
      return List.of(new Violation(Rule.PROGRESS, description, entries.getLast()));
    }
    long nextSequence = finalOpen.get().start();
    for (RecordsRead read :
        selectEvents(entries, RecordsRead.class)
            .filter(read -> read.kind() == ReadKind.FINAL)
            .sorted(Comparator.comparingLong(RecordsRead::start))
            .toList()) {
      if (read.start() <= nextSequence) {
        nextSequence = Math.max(nextSequence, read.end());
      }
    }
    if (nextSequence < finalOpen.get().end()) {
      String description =
          "The final read lacks sequence=%d of %s".formatted(nextSequence, finalOpen.get());
      return List.of(new Violation(Rule.P1, description, entries.getLast()));
    }
    return List.of();
  }

  private static <T> Stream<T> selectEvents(List<HistoryEntry> entries, Class<T> type) {
    return entries.stream().map(HistoryEntry::event).filter(type::isInstance).map(type::cast);
  }
}

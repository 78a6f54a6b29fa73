package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.Event.BatchIntent;
import io.puffinwal.bench.history.Event.BatchRefused;
import io.puffinwal.bench.history.Event.Consumed;
import io.puffinwal.bench.history.Event.CursorQueried;
import io.puffinwal.bench.history.Event.Opened;
import io.puffinwal.bench.history.Event.RecordsRead;
import io.puffinwal.bench.history.Event.SequenceFound;
import io.puffinwal.bench.history.Event.TailQueried;
import io.puffinwal.bench.history.Event.Truncated;
import io.puffinwal.bench.history.Event.TruncationRefused;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Checks that no end, page, cursor or truncation point of one log is inside a batch. It takes the
 * batches from the writers' intents, not from what the records state, and uses no clock.
 */
final class BatchChecker {
  private final List<Violation> violations = new ArrayList<>();

  /** The batches whose first record the log has, or may still get in its last epoch. */
  private final NavigableMap<Long, BatchIntent> batchesByStart = new TreeMap<>();

  private BatchChecker(List<HistoryEntry> entries) {
    Map<BatchIntent, Integer> acceptedCounts = new HashMap<>();
    for (HistoryEntry entry : entries) {
      if (entry.event() instanceof BatchIntent batch) {
        acceptedCounts.merge(batch, 1, Integer::sum);
      } else if (entry.event() instanceof BatchRefused(long epoch, long start, long end)) {
        acceptedCounts.merge(new BatchIntent(epoch, start, end), -1, Integer::sum);
      }
    }
    var chain = new EpochChain(entries);
    acceptedCounts.forEach(
        (batch, count) -> {
          if (count > 0 && batch.start() < chain.getSettledEnd(batch.epoch())) {
            batchesByStart.put(batch.start(), batch);
          }
        });
  }

  static List<Violation> findViolations(List<HistoryEntry> entries) {
    var checker = new BatchChecker(entries);
    entries.forEach(checker::checkEntry);
    return checker.violations;
  }

  private void checkEntry(HistoryEntry entry) {
    switch (entry.event()) {
      case Opened opened -> checkBoundaries(entry, opened.start(), opened.end());
      case TailQueried tail -> checkBoundaries(entry, tail.start(), tail.end());
      case RecordsRead read -> checkBoundaries(entry, read.end());
      case Consumed read -> checkBoundaries(entry, read.start(), read.end());
      case CursorQueried cursor -> checkBoundaries(entry, cursor.sequence());
      case SequenceFound found -> checkBoundaries(entry, found.sequence());
      case Truncated truncated -> checkBoundaries(entry, truncated.start());
      case TruncationRefused refused -> {
        if (!isInsideBatch(refused.start())) {
          violations.add(
              new Violation(Rule.BATCH, "A truncation between batches was refused", entry));
        }
      }
      default -> {}
    }
  }

  private void checkBoundaries(HistoryEntry entry, long... sequences) {
    for (long sequence : sequences) {
      if (isInsideBatch(sequence)) {
        String description =
            "sequence=%d is inside %s"
                .formatted(sequence, batchesByStart.lowerEntry(sequence).getValue());
        violations.add(new Violation(Rule.BATCH, description, entry));
      }
    }
  }

  private boolean isInsideBatch(long sequence) {
    Map.Entry<Long, BatchIntent> batch = batchesByStart.lowerEntry(sequence);
    return batch != null && sequence < batch.getValue().end();
  }
}

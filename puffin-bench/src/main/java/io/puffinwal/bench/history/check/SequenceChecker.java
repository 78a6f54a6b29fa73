package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.Event.Appended;
import io.puffinwal.bench.history.Event.Consumed;
import io.puffinwal.bench.history.Event.Opened;
import io.puffinwal.bench.history.Event.RecordsRead;
import io.puffinwal.bench.history.Event.Resolved;
import io.puffinwal.bench.history.Event.Truncated;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.Rule;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Checks that every entry of one log agrees with its {@link EpochChain}. It uses no clock. */
final class SequenceChecker {
  /** The state of a log before its first open. */
  private static final Opened EMPTY_LOG = new Opened(-1, 0, 0);

  private final List<Violation> violations = new ArrayList<>();
  private final Set<Long> openedEpochs = new HashSet<>();
  private final EpochChain chain;

  private SequenceChecker(EpochChain chain) {
    this.chain = chain;
  }

  static List<Violation> findViolations(List<HistoryEntry> entries) {
    var checker = new SequenceChecker(new EpochChain(entries));
    entries.forEach(checker::checkEntry);
    return checker.violations;
  }

  private void checkEntry(HistoryEntry entry) {
    switch (entry.event()) {
      case Opened opened -> checkOpen(entry, opened);
      case Appended appended -> checkAppend(entry, appended);
      case Resolved resolved -> checkResolution(entry, resolved);
      case RecordsRead read -> checkRead(entry, read.epoch(), read.start(), read.end());
      case Consumed read -> checkRead(entry, read.epoch(), read.start(), read.end());
      case Truncated truncated -> checkTruncation(entry, truncated);
      default -> {}
    }
  }

  private void checkOpen(HistoryEntry entry, Opened opened) {
    if (!openedEpochs.add(opened.epoch())) {
      addViolation(Rule.EPOCH, entry, "Two opens returned the same epoch");
    }
    Opened predecessor = chain.findPredecessor(opened.epoch()).orElse(EMPTY_LOG);
    if (opened.end() < predecessor.end()) {
      addViolation(Rule.P4, entry, "The tail is below the tail settled by " + predecessor);
    }
    if (opened.end() > chain.getAppendLimit(predecessor)) {
      addViolation(Rule.P2, entry, "The tail includes records never sent after " + predecessor);
    }
    if (opened.start() > opened.end()) {
      addViolation(Rule.TRUNCATION, entry, "The truncation point is beyond the tail");
    }
    if (opened.start() < predecessor.start()) {
      addViolation(Rule.TRUNCATION, entry, "The truncation point decreased after " + predecessor);
    }
    if (opened.start() > chain.getTruncationLimit(predecessor)) {
      addViolation(
          Rule.TRUNCATION, entry, "The owner did not request this truncation: " + predecessor);
    }
  }

  private void checkAppend(HistoryEntry entry, Appended appended) {
    long settledEnd = chain.getSettledEnd(appended.epoch());
    switch (appended.outcome()) {
      case COMMITTED -> {
        if (appended.end() > settledEnd) {
          // Either recovery lost the record (P1) or a fenced writer committed it (P3).
          String description = "Acknowledged at or beyond settledEnd=" + settledEnd;
          addViolation(Rule.P1, entry, description);
          addViolation(Rule.P3, entry, description);
        }
      }
      case REJECTED -> checkAbsent(entry, appended.epoch(), appended.start());
      case UNKNOWN -> {}
    }
  }

  private void checkResolution(HistoryEntry entry, Resolved resolved) {
    // An epoch whose open is not in the history has no records.
    long firstSequence = chain.findOpen(resolved.epoch()).map(Opened::end).orElse(Long.MAX_VALUE);
    long settledEnd = chain.getSettledEnd(resolved.epoch());
    if (!resolved.committed()) {
      if (resolved.end() > firstSequence) {
        checkAbsent(entry, resolved.epoch(), Math.max(firstSequence, resolved.start()));
      }
    } else if (resolved.start() < firstSequence || resolved.end() > settledEnd) {
      addViolation(
          Rule.P4,
          entry,
          "Resolved as committed outside the epoch's range [%d, %d)"
              .formatted(firstSequence, settledEnd));
    }
  }

  private void checkAbsent(HistoryEntry entry, long epoch, long sequence) {
    chain
        .findSuccessor(epoch)
        .filter(successor -> sequence < successor.end())
        .ifPresent(
            successor ->
                addViolation(Rule.P4, entry, "Declared absent, but committed by " + successor));
  }

  private void checkRead(HistoryEntry entry, long epoch, long start, long end) {
    Optional<Opened> opened = chain.findOpen(epoch);
    if (opened.isEmpty()
        || start < opened.get().end()
        || end > chain.getAppendLimit(opened.get())) {
      addViolation(Rule.P2, entry, "Read records that no recorded writer sent");
    }
    long settledEnd = chain.getSettledEnd(epoch);
    if (end > settledEnd) {
      addViolation(Rule.P3, entry, "Read at or beyond settledEnd=" + settledEnd);
    }
  }

  private void checkTruncation(HistoryEntry entry, Truncated truncated) {
    chain
        .findSuccessor(truncated.epoch())
        .filter(successor -> successor.start() < truncated.start())
        .ifPresent(
            successor ->
                addViolation(Rule.TRUNCATION, entry, "Acknowledged, but undone by " + successor));
  }

  private void addViolation(Rule rule, HistoryEntry entry, String description) {
    violations.add(new Violation(rule, description, entry));
  }
}

package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.Event.AppendIntent;
import io.puffinwal.bench.history.Event.Appended;
import io.puffinwal.bench.history.Event.Consumed;
import io.puffinwal.bench.history.Event.NotFoundReported;
import io.puffinwal.bench.history.Event.Opened;
import io.puffinwal.bench.history.Event.Outcome;
import io.puffinwal.bench.history.Event.RangeEnded;
import io.puffinwal.bench.history.Event.RecordsRead;
import io.puffinwal.bench.history.Event.Resolved;
import io.puffinwal.bench.history.Event.TailQueried;
import io.puffinwal.bench.history.Event.TruncateIntent;
import io.puffinwal.bench.history.Event.Truncated;
import io.puffinwal.bench.history.Event.TruncationReported;
import io.puffinwal.bench.history.Event.Unresolved;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.Rule;
import java.util.ArrayList;
import java.util.List;

/** Checks that each operation on one log reflects the operations that ended before it started. */
final class RealTimeChecker {
  private final List<Violation> violations = new ArrayList<>();
  private final RunningMaximum openedEpoch;
  private final RunningMaximum committedEnd;
  private final RunningMaximum committedStart;
  private final RunningMaximum intendedEnd;
  private final RunningMaximum intendedStart;
  private final RunningMaximum deletingEpoch;

  private RealTimeChecker(List<HistoryEntry> entries, long clockErrorMicros) {
    openedEpoch = new RunningMaximum(entries, RealTimeChecker::getOpenedEpoch, clockErrorMicros);
    committedEnd = new RunningMaximum(entries, RealTimeChecker::getCommittedEnd, clockErrorMicros);
    committedStart =
        new RunningMaximum(entries, RealTimeChecker::getCommittedStart, clockErrorMicros);
    intendedEnd = new RunningMaximum(entries, RealTimeChecker::getIntendedEnd, clockErrorMicros);
    intendedStart =
        new RunningMaximum(entries, RealTimeChecker::getIntendedStart, clockErrorMicros);
    deletingEpoch =
        new RunningMaximum(entries, RealTimeChecker::getDeletingEpoch, clockErrorMicros);
  }

  static List<Violation> findViolations(List<HistoryEntry> entries, long clockErrorMicros) {
    var checker = new RealTimeChecker(entries, clockErrorMicros);
    entries.forEach(checker::checkEntry);
    return checker.violations;
  }

  private void checkEntry(HistoryEntry entry) {
    switch (entry.event()) {
      case Opened(long epoch, long start, long end) -> {
        checkAtLeast(Rule.EPOCH, entry, "epoch", epoch, openedEpoch.getValueBefore(entry));
        checkRetainedRange(entry, start, end);
      }
      case TailQueried(long start, long end) -> {
        checkRetainedRange(entry, start, end);
        checkRequested(Rule.P2, entry, "end", end, intendedEnd);
        checkRequested(Rule.TRUNCATION, entry, "start", start, intendedStart);
      }
      case RangeEnded(long requestedEnd, long end) -> {
        long expectedEnd = Math.min(requestedEnd, committedEnd.getValueBefore(entry));
        checkAtLeast(Rule.TAIL, entry, "end", end, expectedEnd);
      }
      case RecordsRead read ->
          checkAtLeast(
              Rule.TRUNCATION, entry, "start", read.start(), committedStart.getValueBefore(entry));
      case Unresolved(long epoch, _, boolean expired) -> {
        long laterEpoch = openedEpoch.getValueBefore(entry);
        if (!expired && laterEpoch > epoch) {
          String description = "The outcome is unknown after the open of epoch=" + laterEpoch;
          violations.add(new Violation(Rule.P4, description, entry));
        }
      }
      case TruncationReported(long sequence) ->
          checkRequested(Rule.TRUNCATION, entry, "start", sequence + 1, intendedStart);
      case NotFoundReported() -> {
        long epoch = openedEpoch.getValueBefore(entry);
        if (epoch > deletingEpoch.getPossibleValue(entry)) {
          String description = "No writer has deleted the log since its open at epoch=" + epoch;
          violations.add(new Violation(Rule.TRUNCATION, description, entry));
        }
      }
      default -> {}
    }
  }

  private void checkRetainedRange(HistoryEntry entry, long start, long end) {
    checkAtLeast(Rule.TAIL, entry, "end", end, committedEnd.getValueBefore(entry));
    checkAtLeast(Rule.TRUNCATION, entry, "start", start, committedStart.getValueBefore(entry));
  }

  private void checkAtLeast(Rule rule, HistoryEntry entry, String name, long value, long minimum) {
    if (value < minimum) {
      String description =
          "%s=%d is below %d, which was observed before the operation started"
              .formatted(name, value, minimum);
      violations.add(new Violation(rule, description, entry));
    }
  }

  private void checkRequested(
      Rule rule, HistoryEntry entry, String name, long value, RunningMaximum intents) {
    long maximum = intents.getPossibleValue(entry);
    if (value > maximum) {
      String description =
          "%s=%d exceeds %d, the most that any writer had requested"
              .formatted(name, value, maximum);
      violations.add(new Violation(rule, description, entry));
    }
  }

  private static long getOpenedEpoch(Event event) {
    return event instanceof Opened opened ? opened.epoch() : RunningMaximum.NO_VALUE;
  }

  private static long getCommittedEnd(Event event) {
    return switch (event) {
      case Opened opened -> opened.end();
      case Appended appended when appended.outcome() == Outcome.COMMITTED -> appended.end();
      case Resolved resolved when resolved.committed() -> resolved.end();
      case TailQueried tail -> tail.end();
      case RecordsRead read -> read.end();
      case Consumed consumed -> consumed.end();
      default -> RunningMaximum.NO_VALUE;
    };
  }

  private static long getCommittedStart(Event event) {
    return switch (event) {
      case Opened opened -> opened.start();
      case Truncated truncated -> truncated.start();
      case TailQueried tail -> tail.start();
      case TruncationReported(long sequence) -> sequence + 1;
      default -> RunningMaximum.NO_VALUE;
    };
  }

  private static long getDeletingEpoch(Event event) {
    return event instanceof TruncateIntent intent && intent.deletion()
        ? intent.epoch()
        : RunningMaximum.NO_VALUE;
  }

  private static long getIntendedEnd(Event event) {
    return event instanceof AppendIntent intent ? intent.end() : RunningMaximum.NO_VALUE;
  }

  private static long getIntendedStart(Event event) {
    return event instanceof TruncateIntent intent ? intent.start() : RunningMaximum.NO_VALUE;
  }
}

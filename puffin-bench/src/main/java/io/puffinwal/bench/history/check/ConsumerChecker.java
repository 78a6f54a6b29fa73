package io.puffinwal.bench.history.check;

import static io.puffinwal.bench.history.check.RunningMaximum.NO_VALUE;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.Event.Consumed;
import io.puffinwal.bench.history.Event.CursorCommitted;
import io.puffinwal.bench.history.Event.CursorIntent;
import io.puffinwal.bench.history.Event.CursorQueried;
import io.puffinwal.bench.history.Event.Failed;
import io.puffinwal.bench.history.Event.Opened;
import io.puffinwal.bench.history.Event.TruncateIntent;
import io.puffinwal.bench.history.Event.Truncated;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.Rule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * Checks one consumer in one log. The consumer was registered before the log's first append.
 * Consumers write no open intent, so {@link FencingChecker} reports a writer that one has fenced.
 */
final class ConsumerChecker {
  private final String consumer;
  private final List<HistoryEntry> entries;
  private final long clockErrorMicros;
  private final RunningMaximum intendedCursor;
  private final RunningMaximum committedCursor;

  ConsumerChecker(String consumer, List<HistoryEntry> logEntries, long clockErrorMicros) {
    this.consumer = consumer;
    this.clockErrorMicros = clockErrorMicros;
    entries = logEntries.stream().filter(entry -> isRelevant(entry.event())).toList();
    intendedCursor =
        createMaximum(event -> event instanceof CursorIntent intent ? intent.sequence() : NO_VALUE);
    committedCursor =
        createMaximum(
            event -> event instanceof CursorCommitted commit ? commit.sequence() : NO_VALUE);
  }

  List<Violation> findViolations() {
    List<Violation> violations = new ArrayList<>();
    for (HistoryEntry entry : entries) {
      Optional<String> problem =
          switch (entry.event()) {
            case Consumed range when range.start() < range.previousEnd() ->
                Optional.of("One instance received a record twice or out of order");
            case Consumed range
                when range.previousEnd() == 0 || range.start() > range.previousEnd() ->
                checkCursor(entry, range.start());
            case CursorQueried query -> checkCursor(entry, query.sequence());
            default -> Optional.empty();
          };
      problem.ifPresent(text -> violations.add(new Violation(Rule.CONSUMER, text, entry)));
    }
    findMissedRecord().ifPresent(violations::add);
    return violations;
  }

  /**
   * Returns the failed deletions that had to wait for this consumer for at least half of their
   * duration. They may time out in a healthy cluster.
   */
  List<HistoryEntry> findBlockedDeletions() {
    RunningMaximum deletionEnd =
        createMaximum(
            event ->
                event instanceof TruncateIntent intent && intent.deletion()
                    ? intent.start()
                    : NO_VALUE);
    return entries.stream()
        .filter(
            entry -> entry.event() instanceof Failed failed && failed.operation().equals("delete"))
        .filter(
            entry ->
                committedCursor.getValueAt(entry.startMicros() + entry.durationMicros() / 2)
                    < deletionEnd.getPossibleValue(entry))
        .toList();
  }

  /** Returns the number of records that were delivered after their truncation was acknowledged. */
  long countTruncatedRecords() {
    RunningMaximum truncationPoint =
        createMaximum(event -> event instanceof Truncated truncated ? truncated.start() : NO_VALUE);
    long recordCount = 0;
    for (HistoryEntry entry : entries) {
      if (entry.event() instanceof Consumed range) {
        long truncatedEnd = truncationPoint.getValueAt(entry.computeEndMicros());
        recordCount += Math.clamp(truncatedEnd, range.start(), range.end()) - range.start();
      }
    }
    return recordCount;
  }

  /** An instance starts at the cursor, and skips only records that another one has committed. */
  private Optional<String> checkCursor(HistoryEntry entry, long sequence) {
    long minimum = committedCursor.getValueBefore(entry);
    long maximum = intendedCursor.getPossibleValue(entry);
    if (sequence < minimum) {
      return Optional.of("sequence=%d is below acknowledgedCursor=%d".formatted(sequence, minimum));
    }
    return sequence > maximum
        ? Optional.of("sequence=%d exceeds requestedCursor=%d".formatted(sequence, maximum))
        : Optional.empty();
  }

  /** The delivered ranges must cover the log up to the end of its last open. Uses no clock. */
  private Optional<Violation> findMissedRecord() {
    long receivedEnd = computeContiguousEnd();
    String description =
        "A record was never delivered: consumer=%s sequence=%d".formatted(consumer, receivedEnd);
    return entries.stream()
        .filter(entry -> entry.event() instanceof Opened opened && opened.end() > receivedEnd)
        .findFirst()
        .map(entry -> new Violation(Rule.CONSUMER, description, entry));
  }

  private long computeContiguousEnd() {
    long end = 0;
    for (Consumed range :
        entries.stream()
            .map(HistoryEntry::event)
            .filter(Consumed.class::isInstance)
            .map(Consumed.class::cast)
            .sorted(Comparator.comparingLong(Consumed::start))
            .toList()) {
      if (range.start() <= end) {
        end = Math.max(end, range.end());
      }
    }
    return end;
  }

  private boolean isRelevant(Event event) {
    return switch (event) {
      case Consumed range -> range.consumer().equals(consumer);
      case CursorIntent intent -> intent.consumer().equals(consumer);
      case CursorCommitted commit -> commit.consumer().equals(consumer);
      case CursorQueried query -> query.consumer().equals(consumer);
      default -> true;
    };
  }

  private RunningMaximum createMaximum(ToLongFunction<Event> getValue) {
    return new RunningMaximum(entries, getValue, clockErrorMicros);
  }
}

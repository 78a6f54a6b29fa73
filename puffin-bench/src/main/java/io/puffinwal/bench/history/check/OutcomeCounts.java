package io.puffinwal.bench.history.check;

import io.puffinwal.bench.history.Event.Appended;
import io.puffinwal.bench.history.Event.BatchIntent;
import io.puffinwal.bench.history.Event.BatchRefused;
import io.puffinwal.bench.history.Event.CallbackThrew;
import io.puffinwal.bench.history.Event.Consumed;
import io.puffinwal.bench.history.Event.ConsumerOpened;
import io.puffinwal.bench.history.Event.CursorCommitted;
import io.puffinwal.bench.history.Event.CursorQueried;
import io.puffinwal.bench.history.Event.Failed;
import io.puffinwal.bench.history.Event.FaultInjected;
import io.puffinwal.bench.history.Event.Fenced;
import io.puffinwal.bench.history.Event.FinalReadCompleted;
import io.puffinwal.bench.history.Event.NotFoundReported;
import io.puffinwal.bench.history.Event.Opened;
import io.puffinwal.bench.history.Event.QuorumLost;
import io.puffinwal.bench.history.Event.RecordsRead;
import io.puffinwal.bench.history.Event.Resolved;
import io.puffinwal.bench.history.Event.SequenceFound;
import io.puffinwal.bench.history.Event.TailQueried;
import io.puffinwal.bench.history.Event.TimestampRead;
import io.puffinwal.bench.history.Event.Truncated;
import io.puffinwal.bench.history.Event.TruncationRefused;
import io.puffinwal.bench.history.Event.TruncationReported;
import io.puffinwal.bench.history.Event.Unresolved;
import io.puffinwal.bench.history.HistoryEntry;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Counts every outcome in a history, so that a run that exercised nothing cannot pass. */
final class OutcomeCounts {
  /** The outcomes without which some check has nothing to examine. */
  private static final List<String> REQUIRED_OUTCOMES =
      List.of(
          "append.committed",
          "delete",
          "open.takeover",
          "read.final",
          "read.range",
          "read.tailing",
          "resolve.absent",
          "resolve.committed",
          "tailQuery",
          "truncate");

  private static final List<String> REQUIRED_CONSUMER_OUTCOMES =
      List.of("consumer.commit", "consumer.query", "consumer.read");

  private final SortedMap<String, Long> counts = new TreeMap<>();

  private OutcomeCounts() {}

  /** Appends, reads and resolutions are counted in records, and the rest in operations. */
  static SortedMap<String, Long> countOutcomes(List<HistoryEntry> entries) {
    var outcomes = new OutcomeCounts();
    entries.forEach(outcomes::countEntry);
    return outcomes.counts;
  }

  static List<String> findMissingOutcomes(SortedMap<String, Long> counts) {
    return Stream.concat(
            REQUIRED_OUTCOMES.stream(),
            counts.containsKey("consumer.open")
                ? REQUIRED_CONSUMER_OUTCOMES.stream()
                : Stream.empty())
        .filter(outcome -> counts.getOrDefault(outcome, 0L) == 0)
        .toList();
  }

  private void countEntry(HistoryEntry entry) {
    switch (entry.event()) {
      case Opened opened -> addCount(opened.end() > 0 ? "open.takeover" : "open.empty", 1);
      case Appended appended ->
          addCount("append." + formatName(appended.outcome()), appended.end() - appended.start());
      case Resolved resolved ->
          addCount(
              resolved.committed() ? "resolve.committed" : "resolve.absent",
              resolved.end() - resolved.start());
      case RecordsRead read ->
          addCount("read." + formatName(read.kind()), read.end() - read.start());
      case Unresolved unresolved ->
          addCount(unresolved.expired() ? "resolve.expired" : "resolve.unknown", 1);
      case TimestampRead _ -> addCount("timestamp.read", 1);
      case SequenceFound _ -> addCount("timestamp.search", 1);
      case ConsumerOpened _ -> addCount("consumer.open", 1);
      case Consumed consumed -> addCount("consumer.read", consumed.end() - consumed.start());
      case CursorCommitted _ -> addCount("consumer.commit", 1);
      case CursorQueried _ -> addCount("consumer.query", 1);
      case BatchIntent _ -> addCount("batch.offered", 1);
      case BatchRefused _ -> addCount("batch.refused", 1);
      case TruncationRefused _ -> addCount("batch.truncationRefused", 1);
      case Fenced _ -> addCount("fenced", 1);
      case CallbackThrew _ -> addCount("callbackThrew", 1);
      case TailQueried _ -> addCount("tailQuery", 1);
      case Truncated truncated -> addCount(truncated.deletion() ? "delete" : "truncate", 1);
      case TruncationReported _ -> addCount("truncationReported", 1);
      case NotFoundReported _ -> addCount("notFoundReported", 1);
      case FinalReadCompleted _ -> addCount("finalReadCompleted", 1);
      case Failed failed -> addCount("failed." + failed.operation() + "." + failed.errorType(), 1);
      case FaultInjected _ -> addCount("fault", 1);
      case QuorumLost _ -> addCount("quorumLost", 1);
      default -> {}
    }
  }

  private void addCount(String outcome, long count) {
    counts.merge(outcome, count, Long::sum);
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}

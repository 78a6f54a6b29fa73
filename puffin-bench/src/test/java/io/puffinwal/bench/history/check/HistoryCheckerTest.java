package io.puffinwal.bench.history.check;

import static io.puffinwal.bench.history.Event.Outcome.COMMITTED;
import static io.puffinwal.bench.history.Event.Outcome.REJECTED;
import static io.puffinwal.bench.history.Event.Outcome.UNKNOWN;
import static io.puffinwal.bench.history.Event.ReadKind.FINAL;
import static io.puffinwal.bench.history.Event.ReadKind.RANGE;
import static io.puffinwal.bench.history.Event.ReadKind.TAILING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.Event.Anomaly;
import io.puffinwal.bench.history.Event.AppendIntent;
import io.puffinwal.bench.history.Event.Appended;
import io.puffinwal.bench.history.Event.ClusterStable;
import io.puffinwal.bench.history.Event.Failed;
import io.puffinwal.bench.history.Event.Fenced;
import io.puffinwal.bench.history.Event.FinalReadCompleted;
import io.puffinwal.bench.history.Event.NotFoundReported;
import io.puffinwal.bench.history.Event.OpenIntent;
import io.puffinwal.bench.history.Event.Opened;
import io.puffinwal.bench.history.Event.QuorumLost;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class HistoryCheckerTest {
  private static final Duration CLOCK_ERROR = Duration.ofMillis(2);
  private static final String WRITER = "writer";
  private static final String READER = "reader";

  /**
   * Epoch 1 owns [0, 12), of which [10, 12) is ambiguous. Epoch 3 owns [12, 20). Epoch 2 is a
   * failed open. A second log is deleted.
   */
  private final List<HistoryEntry> history =
      new ArrayList<>(
          List.of(
              createEntry(WRITER, 0, new Opened(1, 0, 0)),
              createEntry(WRITER, 10, new AppendIntent(1, 16)),
              createEntry(WRITER, 20, new Appended(1, 0, 10, COMMITTED)),
              createEntry(READER, 30, new TailQueried(0, 10)),
              createEntry(READER, 40, new RecordsRead(1, 0, 10, RANGE)),
              createEntry(READER, 40, new RangeEnded(100, 10)),
              createEntry(WRITER, 50, new Appended(1, 10, 14, UNKNOWN)),
              createEntry(WRITER, 50, new Appended(1, 14, 16, REJECTED)),
              createEntry(READER, 60, new Opened(3, 0, 12)),
              createEntry(WRITER, 70, new Resolved(1, 10, 12, true)),
              createEntry(WRITER, 70, new Resolved(1, 12, 14, false)),
              createEntry(WRITER, 70, new Resolved(3, 11, 12, false)),
              createEntry(WRITER, 70, new Resolved(2, 11, 12, false)),
              createEntry(READER, 80, new AppendIntent(3, 32)),
              createEntry(READER, 90, new Appended(3, 12, 20, COMMITTED)),
              createEntry(WRITER, 100, new RecordsRead(3, 12, 20, TAILING)),
              createEntry(READER, 110, new TruncateIntent(3, 5, false)),
              createEntry(READER, 120, new Truncated(3, 5, false)),
              createEntry(WRITER, 130, new TruncationReported(4)),
              createEntry(WRITER, 200, new Opened(4, 5, 20)),
              createEntry(WRITER, 210, new RecordsRead(1, 5, 12, FINAL)),
              createEntry(WRITER, 210, new RecordsRead(3, 12, 20, FINAL)),
              createEntry(WRITER, 220, new FinalReadCompleted(4)),
              new HistoryEntry(WRITER, "deleted", 0, 1, new Opened(1, 0, 0)),
              new HistoryEntry(WRITER, "deleted", 1, 0, new TruncateIntent(1, 0, true)),
              new HistoryEntry(WRITER, "deleted", 2, 1, new Truncated(1, 0, true)),
              new HistoryEntry(WRITER, "deleted", 3, 1, new NotFoundReported()),
              new HistoryEntry(WRITER, "deleted", 4, 1, new Opened(2, 0, 0)),
              new HistoryEntry(WRITER, "deleted", 6, 1, new FinalReadCompleted(2))));

  static Stream<Arguments> generateViolatingEvents() {
    return Stream.of(
        argumentSet("lost acknowledgement", Rule.P1, 25, new Appended(1, 10, 13, COMMITTED)),
        argumentSet("wrong bytes", Rule.P1, 40, new Anomaly(Rule.P1, "wrong bytes")),
        argumentSet("record of a failed open", Rule.P2, 65, new RecordsRead(2, 11, 12, RANGE)),
        argumentSet("overwritten record", Rule.P2, 100, new RecordsRead(3, 11, 12, RANGE)),
        argumentSet("record never sent", Rule.P2, 300, new RecordsRead(4, 20, 21, RANGE)),
        argumentSet("open beyond the sent records", Rule.P2, 300, new Opened(5, 5, 21)),
        argumentSet("tail beyond the sent records", Rule.P2, 55, new TailQueried(0, 17)),
        argumentSet("fenced writer commits", Rule.P3, 150, new Appended(1, 12, 13, COMMITTED)),
        argumentSet("uncommitted read", Rule.P3, 45, new RecordsRead(1, 12, 13, TAILING)),
        argumentSet("rejected append appears", Rule.P4, 50, new Appended(1, 11, 12, REJECTED)),
        argumentSet("committed becomes absent", Rule.P4, 300, new Resolved(1, 11, 12, false)),
        argumentSet("absent becomes committed", Rule.P4, 300, new Resolved(1, 12, 13, true)),
        argumentSet("committed in the wrong epoch", Rule.P4, 300, new Resolved(3, 11, 12, true)),
        argumentSet("settled tail decreases", Rule.P4, 200, new Opened(5, 5, 19)),
        argumentSet("duplicate epoch", Rule.EPOCH, 60, new Opened(3, 0, 12)),
        argumentSet("lower epoch opens later", Rule.EPOCH, 65, new Opened(2, 0, 12)),
        argumentSet("stale tail query", Rule.TAIL, 25, new TailQueried(0, 9)),
        argumentSet("tail below a resolved append", Rule.TAIL, 75, new TailQueried(0, 11)),
        argumentSet("tail query above a later open", Rule.TAIL, 55, new TailQueried(0, 13)),
        argumentSet("read ends early", Rule.TAIL, 95, new RangeEnded(15, 14)),
        argumentSet("start beyond the tail", Rule.TRUNCATION, 300, new Opened(5, 21, 20)),
        argumentSet("open undoes a truncation", Rule.TRUNCATION, 200, new Opened(5, 4, 20)),
        argumentSet("unrequested truncation", Rule.TRUNCATION, 300, new Opened(5, 6, 20)),
        argumentSet("fenced writer truncates", Rule.TRUNCATION, 70, new Truncated(1, 3, false)),
        argumentSet("stale truncation point", Rule.TRUNCATION, 125, new TailQueried(4, 20)),
        argumentSet("early truncation point", Rule.TRUNCATION, 100, new TailQueried(5, 20)),
        argumentSet("retained record missing", Rule.TRUNCATION, 140, new TruncationReported(5)),
        argumentSet("log vanishes", Rule.TRUNCATION, 140, new NotFoundReported()),
        argumentSet("failed open has records", Rule.P4, 70, new Resolved(2, 11, 12, true)),
        argumentSet("unknown after a takeover", Rule.P4, 70, new Unresolved(1, 13, false)),
        argumentSet("truncated record read", Rule.TRUNCATION, 125, new RecordsRead(1, 4, 6, RANGE)),
        argumentSet("late writer", Rule.PROGRESS, 300, new Appended(4, 20, 21, UNKNOWN)));
  }

  @Test
  void acceptsCorrectHistoryInAnyOrder() {
    Collections.reverse(history);

    CheckReport report = checkHistory();

    assertThat(report.passed()).as("%s", report).isTrue();
    assertThat(report.outcomeCounts())
        .containsEntry("append.committed", 18L)
        .containsEntry("append.unknown", 4L)
        .containsEntry("read.final", 15L);
    assertThat(report.longestCommitGapMs()).isEqualTo(70);
  }

  @ParameterizedTest
  @MethodSource("generateViolatingEvents")
  void detectsViolation(Rule expectedRule, long timeMs, Event event) {
    history.add(createEntry("third", timeMs, event));

    assertViolated(expectedRule);
  }

  @Test
  void appliesClockErrorOnlyBetweenRecorders() {
    history.add(createEntry("third", 22, new TailQueried(0, 9)));
    assertThat(checkHistory().passed()).isTrue();

    history.add(createEntry(WRITER, 22, new TailQueried(0, 9)));
    assertViolated(Rule.TAIL);
  }

  @Test
  void detectsAcknowledgementWithoutQuorum() {
    // An append that was sent before the outage may be acknowledged during it.
    history.add(new HistoryEntry("faults", HistoryEntry.NO_LOG, 90_500, 9_000, new QuorumLost()));
    assertThat(checkHistory().passed()).isTrue();

    history.add(new HistoryEntry("faults", HistoryEntry.NO_LOG, 85_000, 9_000, new QuorumLost()));
    assertViolated(Rule.P5);
  }

  @Test
  void detectsTimeoutWhileClusterIsStable() {
    history.add(
        new HistoryEntry("faults", HistoryEntry.NO_LOG, 85_000, 90_000, new ClusterStable()));
    history.add(createEntry(WRITER, 80, new Failed("open", "UnavailableException", "")));
    history.add(createEntry(WRITER, 100, new Failed("open", "FencedException", "")));
    assertThat(checkHistory().passed()).isTrue();

    history.add(createEntry(WRITER, 100, new Failed("open", "UnavailableException", "")));
    assertViolated(Rule.PROGRESS);
  }

  @ParameterizedTest
  @CsvSource({
    "open, UnavailableException",
    "append, TimeoutException",
    "truncate, UnavailableException",
    "delete, UnavailableException",
    "tailing, TimeoutException"
  })
  void detectsTimeoutOnlyIfStablePeriodContainsTheOperation(String operation, String errorType) {
    var failure = new Failed(operation, errorType, "");
    List.of(0, 55, 60, 200)
        .forEach(timeMs -> history.add(createEntry(WRITER, timeMs, new OpenIntent())));
    history.add(
        new HistoryEntry("faults", HistoryEntry.NO_LOG, 85_000, 90_000, new ClusterStable()));
    // CLOCK_ERROR narrows the period to the open interval (87_000, 173_000).
    history.add(new HistoryEntry(WRITER, "log", 87_000, 10_000, failure));
    history.add(new HistoryEntry(WRITER, "log", 163_000, 10_000, failure));
    assertThat(checkHistory().passed()).isTrue();

    history.add(new HistoryEntry(WRITER, "log", 87_001, 85_998, failure));
    assertViolated(Rule.PROGRESS);
  }

  @Test
  void detectsFencingWithoutAnotherOpen() {
    List.of(0, 60, 200)
        .forEach(timeMs -> history.add(createEntry(WRITER, timeMs, new OpenIntent())));
    history.add(createEntry(WRITER, 61, new Fenced(1)));
    assertThat(checkHistory().passed()).isTrue();

    history.add(createEntry(READER, 150, new Fenced(3)));
    assertViolated(Rule.EPOCH);
  }

  @Test
  void detectsReadTimeoutWhileClusterIsStableEvenAfterUnfinishedOpen() {
    List.of(0, 55, 60, 200)
        .forEach(timeMs -> history.add(createEntry(WRITER, timeMs, new OpenIntent())));
    history.add(
        new HistoryEntry("faults", HistoryEntry.NO_LOG, 85_000, 90_000, new ClusterStable()));
    history.add(createEntry(WRITER, 100, new Failed("read", "UnavailableException", "")));

    assertViolated(Rule.PROGRESS);
  }

  @Test
  void detectsTruncationWithoutQuorum() {
    history.add(new HistoryEntry("faults", HistoryEntry.NO_LOG, 115_000, 9_000, new QuorumLost()));

    assertViolated(Rule.P5);
  }

  @Test
  void detectsOutcomeThatExpiresWithinOneDay() {
    long dayMs = Duration.ofDays(1).toMillis();
    history.add(createEntry(WRITER, dayMs + 70, new Unresolved(1, 3, true)));
    assertThat(checkHistory().passed()).isTrue();

    history.add(createEntry(WRITER, dayMs + 50, new Unresolved(1, 3, true)));
    assertViolated(Rule.P4);
  }

  @ParameterizedTest
  @MethodSource("generateTimestampViolations")
  void detectsWrongTimestampOrSearchResult(Event event) {
    Stream.of(
            new Event.TimestampRead(2, 100),
            new Event.TimestampRead(6, 100),
            new Event.TimestampRead(12, 200),
            // Records 2 to 4 may be truncated, and 12 was appended after the second search.
            new Event.SequenceFound(100, 5, 12),
            new Event.SequenceFound(300, 12, 12))
        .forEach(valid -> history.add(createEntry(READER, 150, valid)));
    assertThat(checkHistory().passed()).isTrue();
    history.add(createEntry(READER, 160, event));
    assertViolated(Rule.TIMESTAMP);
  }

  static Stream<Event> generateTimestampViolations() {
    return Stream.of(
        new Event.TimestampRead(6, 101),
        new Event.TimestampRead(13, 199),
        new Event.SequenceFound(100, 7, 20),
        new Event.SequenceFound(201, 12, 20));
  }

  @ParameterizedTest
  @MethodSource("generateBatchViolations")
  void detectsSplitBatch(Event event) {
    Stream.of(
            new Event.BatchIntent(1, 1, 5),
            new Event.BatchIntent(1, 6, 10),
            new Event.TruncationRefused(3, 7),
            // The first was never accepted, and the second is absent.
            new Event.BatchIntent(1, 11, 13),
            new Event.BatchRefused(1, 11, 13),
            new Event.BatchIntent(1, 14, 16),
            new RecordsRead(3, 12, 15, RANGE))
        .forEach(valid -> history.add(createEntry(READER, 100, valid)));
    assertThat(checkHistory().passed()).isTrue();

    history.add(createEntry(READER, 100, event));

    assertViolated(Rule.BATCH);
  }

  static Stream<Event> generateBatchViolations() {
    return Stream.of(
        new Event.BatchIntent(1, 10, 14),
        new RecordsRead(1, 0, 9, RANGE),
        new TailQueried(0, 7),
        new Truncated(3, 2, false),
        new Event.TruncationRefused(3, 6),
        new Event.Consumed("feed", 0, 1, 2, 10),
        new Event.CursorQueried("feed", 8),
        new Event.SequenceFound(1, 8, 20));
  }

  @Test
  void detectsMissingFinalRead() {
    history.removeIf(entry -> entry.event().equals(new FinalReadCompleted(4)));

    assertViolated(Rule.PROGRESS);
  }

  @Test
  void detectsGapInFinalRead() {
    history.removeIf(entry -> entry.event().equals(new RecordsRead(1, 5, 12, FINAL)));

    assertViolated(Rule.P1);
  }

  @Test
  void failsHistoryThatLacksAnOutcome() {
    history.removeIf(entry -> entry.event() instanceof Resolved);

    CheckReport report = checkHistory();

    assertThat(report.passed()).isFalse();
    assertThat(report.violations()).isEmpty();
    assertThat(report.missingOutcomes()).containsExactly("resolve.absent", "resolve.committed");
  }

  @Test
  void failsEmptyHistory() {
    history.clear();

    assertThat(checkHistory().passed()).isFalse();
  }

  private void assertViolated(Rule expectedRule) {
    CheckReport report = checkHistory();
    assertThat(report.passed()).isFalse();
    assertThat(report.violations()).extracting(Violation::rule).contains(expectedRule);
  }

  private CheckReport checkHistory() {
    return HistoryChecker.checkHistory(history, CLOCK_ERROR);
  }

  private static HistoryEntry createEntry(String recorder, long startMs, Event event) {
    return new HistoryEntry(recorder, "log", startMs * 1000, 1000, event);
  }
}

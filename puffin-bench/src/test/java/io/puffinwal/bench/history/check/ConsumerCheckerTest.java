package io.puffinwal.bench.history.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import io.puffinwal.bench.history.Event;
import io.puffinwal.bench.history.Event.Consumed;
import io.puffinwal.bench.history.Event.ConsumerOpened;
import io.puffinwal.bench.history.Event.CursorCommitted;
import io.puffinwal.bench.history.Event.CursorIntent;
import io.puffinwal.bench.history.Event.CursorQueried;
import io.puffinwal.bench.history.HistoryEntry;
import io.puffinwal.bench.history.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ConsumerCheckerTest {
  private static final String CONSUMER = "warehouse";
  private static final String LOG = "ledger/0";
  private static final Consumed LAST_RANGE = new Consumed(CONSUMER, 0, 1, 6, 10);

  /**
   * The first instance commits 4, and crashes while it commits 6. The owner then truncates all ten
   * records, and the second instance resumes at 6.
   */
  private final List<HistoryEntry> history =
      new ArrayList<>(
          List.of(
              createClusterEntry(new ConsumerOpened(CONSUMER, "ledger/")),
              createEntry(0, new Event.OpenIntent()),
              createEntry(0, new Event.Opened(1, 0, 0)),
              createEntry(10, new Event.AppendIntent(1, 12)),
              createEntry(20, new Consumed(CONSUMER, 0, 1, 0, 4)),
              createEntry(30, new CursorIntent(CONSUMER, 4)),
              createEntry(40, new CursorCommitted(CONSUMER, 4)),
              new HistoryEntry("recorder", LOG, 20_000, 30_000, new Consumed(CONSUMER, 4, 1, 4, 8)),
              createEntry(60, new CursorIntent(CONSUMER, 6)),
              createEntry(70, new Event.TruncateIntent(1, 10, false)),
              createEntry(80, new Event.Truncated(1, 10, false)),
              createEntry(100, LAST_RANGE),
              createEntry(110, new CursorIntent(CONSUMER, 10)),
              createEntry(120, new CursorCommitted(CONSUMER, 10)),
              createEntry(200, new Event.OpenIntent()),
              createEntry(200, new Event.Opened(2, 10, 10)),
              createEntry(210, new Event.FinalReadCompleted(2))));

  static Stream<Arguments> generateViolatingEvents() {
    return Stream.of(
        argumentSet("resumes below the cursor", Rule.CONSUMER, new Consumed(CONSUMER, 0, 1, 3, 8)),
        argumentSet("resumes at sequence 0", Rule.CONSUMER, new Consumed(CONSUMER, 0, 1, 0, 8)),
        argumentSet("resumes above the cursor", Rule.CONSUMER, new Consumed(CONSUMER, 0, 1, 7, 8)),
        argumentSet("skips a record", Rule.CONSUMER, new Consumed(CONSUMER, 8, 1, 9, 10)),
        argumentSet("repeats a record", Rule.CONSUMER, new Consumed(CONSUMER, 8, 1, 7, 10)),
        argumentSet("query is too low", Rule.CONSUMER, new CursorQueried(CONSUMER, 3)),
        argumentSet("query is too high", Rule.CONSUMER, new CursorQueried(CONSUMER, 7)),
        argumentSet("record of another epoch", Rule.P2, new Consumed(CONSUMER, 8, 2, 8, 9)),
        argumentSet("uncommitted record", Rule.P3, new Consumed(CONSUMER, 8, 1, 8, 11)),
        argumentSet("writer is fenced", Rule.EPOCH, new Event.Fenced(1)));
  }

  @Test
  void acceptsEitherOutcomeOfUnacknowledgedCommit() {
    history.add(createEntry(90, new CursorQueried(CONSUMER, 4)));
    history.add(createEntry(90, new CursorQueried(CONSUMER, 6)));
    history.add(createEntry(65, new Consumed(CONSUMER, 0, 1, 4, 5)));
    history.add(createEntry(65, new Consumed(CONSUMER, 5, 1, 6, 7)));

    assertThat(checkHistory().violations()).isEmpty();
    assertThat(checkHistory().outcomeCounts())
        .containsEntry("consumer.read", 14L)
        .containsEntry("consumer.readTruncated", 4L);
  }

  @ParameterizedTest
  @MethodSource("generateViolatingEvents")
  void detectsViolation(Rule expectedRule, Event event) {
    history.add(createEntry(90, event));

    assertThat(checkHistory().violations()).extracting(Violation::rule).contains(expectedRule);
  }

  @Test
  void detectsUndeliveredRecords() {
    history.removeIf(entry -> entry.event().equals(LAST_RANGE));

    assertThat(checkHistory().violations())
        .singleElement()
        .asString()
        .contains("consumer=warehouse sequence=8");
  }

  @Test
  void checksEachConsumerOfTheLogSeparately() {
    history.add(createClusterEntry(new ConsumerOpened("unrelated", "orders/")));
    history.add(createClusterEntry(new ConsumerOpened("audit", "ledger/")));

    assertThat(checkHistory().violations())
        .singleElement()
        .asString()
        .contains("consumer=audit sequence=0");
  }

  @Test
  void allowsDeletionTimeoutOnlyWhileConsumerLags() {
    var timeout = new Event.Failed("delete", "UnavailableException", "");
    history.add(createClusterEntry(new Event.ClusterStable()));
    history.add(createEntry(85, new Event.TruncateIntent(1, 10, true)));
    history.add(createEntry(90, timeout));
    assertThat(checkHistory().violations()).isEmpty();

    history.add(createEntry(130, timeout));
    assertThat(checkHistory().violations())
        .extracting(Violation::rule)
        .containsExactly(Rule.PROGRESS);
  }

  @Test
  void requiresEveryConsumerOutcome() {
    assertThat(checkHistory().missingOutcomes())
        .contains("consumer.query")
        .doesNotContain("consumer.read");
  }

  private CheckReport checkHistory() {
    return HistoryChecker.checkHistory(history, Duration.ofMillis(2));
  }

  private static HistoryEntry createEntry(long startMs, Event event) {
    return new HistoryEntry("recorder", LOG, startMs * 1000, 1000, event);
  }

  private static HistoryEntry createClusterEntry(Event event) {
    return new HistoryEntry("recorder", HistoryEntry.NO_LOG, 0, 300_000, event);
  }
}

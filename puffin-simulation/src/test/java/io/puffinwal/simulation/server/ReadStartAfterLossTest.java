package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.LogReader;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RecordPosition;
import io.puffinwal.protocol.message.GetStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** R26: a read that starts after the statement must not continue a state with a lost record. */
class ReadStartAfterLossTest extends LossFixture {
  /** How a client learns that the log ends at sequence 2. */
  enum Source {
    PAGE,
    REPLAY,
    RANGE,
    WRITER
  }

  @ParameterizedTest
  @EnumSource
  void tailFromASequenceFailsUntilItsClientHasSeenTheReplacement(Source source) {
    String name = startLog();
    PuffinClient client = createClient();
    loseWrites(0, () -> appendLostRecord(client, name, source));
    appendReplacements(name);
    LogReader reader = client.openReader(name);

    RecordingSubscriber tail = subscribe(reader.tailRecords(2));

    assertThat(tail.payloads).isEmpty();
    assertThat(tail.end.exceptionNow()).hasMessageContaining("has lost");
    assertThat(subscribe(reader.tailRecords(2)).end).isCompletedExceptionally();
    assertThat(subscribe(reader.replayRecords(0, 2)).payloads).endsWith("replacement");
    assertThat(subscribe(reader.tailRecords(2)).payloads).containsExactly("next");
  }

  @Test
  void nextPageFailsAfterTheLossOfThePreviousOne() {
    String name = startLog();
    PuffinClient client = createClient();
    loseWrites(0, () -> appendLostRecord(client, name, Source.PAGE));
    appendReplacements(name);

    assertThatThrownBy(() -> waitForResult(client.openReader(name).readRecords(2, 3, 1)))
        .hasMessageContaining("has lost");
  }

  @Test
  void nextPageFailsAfterTheRangeOfAWriterWhoseSuccessorIsLost() {
    String name = startLog();
    PuffinClient client = createClient();
    loseTakeoverAndResumeWriter(name, () -> appendLostRecord(client, name, Source.PAGE));
    LogReader reader = client.openReader(name);

    assertThat(waitForResult(reader.getRange()).endSequenceExclusive()).isEqualTo(3);

    assertThatThrownBy(() -> waitForResult(reader.readRecords(2, 3, 1)))
        .hasMessageContaining("has lost");
    assertThat(readPosition(name, 0).historyNumber()).isZero();
    assertThat(readPosition(name, 1).historyNumber()).isEqualTo(cluster.getState().historyNumber());
  }

  @Test
  void replayOfTheWholeLogDeliversTheReplacement() {
    String name = startLog();
    PuffinClient client = createClient();
    loseWrites(0, () -> appendLostRecord(client, name, Source.PAGE));
    appendReplacements(name);

    assertThat(subscribe(client.openReader(name).replayRecords(0, Long.MAX_VALUE)).payloads)
        .containsExactly("record-0", "replacement", "next");
  }

  /** The replacement has the sequence and the epoch of the lost record. */
  @Test
  void anotherClientDistinguishesThePositionsOfALostRecordAndItsReplacement() {
    String name = startLog();
    List<RecordPosition> lostPositions = new ArrayList<>();
    loseWrites(0, () -> lostPositions.add(readPosition(name, openAndAppend(name, "lost"))));
    RecordPosition lost = lostPositions.getFirst();
    PuffinClient client = createClient();
    LogReader reader = client.openReader(name);
    assertThat(subscribe(reader.replayRecordsAfter(lost, Long.MAX_VALUE)).end.exceptionNow())
        .as("before the next open")
        .hasMessageContaining("has lost");
    appendReplacements(name);
    RecordPosition replacement = readPosition(name, 1);
    assertThat(replacement.epoch()).isEqualTo(lost.epoch());

    assertThat(subscribe(reader.tailRecordsAfter(lost)).end.exceptionNow())
        .hasMessageContaining("has lost");
    assertThat(subscribe(reader.tailRecordsAfter(replacement)).payloads).containsExactly("next");
    LogStandby standby = client.openStandbyAfter(name, lost, _ -> {});
    assertThatThrownBy(() -> waitForResult(standby.takeOverLog())).hasMessageContaining("has lost");
    LogWriter writer =
        waitForResult(client.openStandbyAfter(name, replacement, _ -> {}).takeOverLog());
    assertThat(writer.containsPosition(lost)).isFalse();
    assertThat(writer.containsPosition(replacement)).isTrue();
  }

  /** Another process has read the lost record, and the tail gets no view before the next open. */
  @Test
  void tailThatStartsDuringTheOutageFailsAtTheBoundary() {
    String name = startLog();
    var isDropping = new AtomicBoolean(true);
    PuffinClient client =
        createInterceptedClient(
            request -> isDropping.get() && request instanceof GetStatus ? null : request);
    List<RecordingSubscriber> tails = new ArrayList<>();
    loseWrites(
        0,
        () ->
            tails.add(
                subscribe(client.openReader(name).tailRecords(openAndAppend(name, "lost") + 1))));
    appendReplacements(name);

    isDropping.set(false);

    assertThatThrownBy(() -> waitForResult(tails.getFirst().end))
        .hasMessageContaining("may have lost");
  }

  @Test
  void tailFromBeyondTheEndFailsAtTheFirstOpenAfterTheStatement() {
    String name = startLog();
    loseWrites(0, () -> openAndAppend(name, "lost"));
    RecordingSubscriber tail = startTail(name, 2);

    appendReplacements(name);

    assertThat(tail.end.exceptionNow()).hasMessageContaining("may have lost");
  }

  @Test
  void readsFromEarlierAndLaterSequencesSucceedAfterATrueStatement() {
    String name = startLog();
    PuffinClient client = createClient();
    appendLostRecord(client, name, Source.PAGE);
    RecordPosition position = readPosition(name, 1);
    killNodes(List.of("a0", "b0"));
    startNodes(List.of("a0"));
    declareGone("b0", "a0");
    openAndAppend(name, "second");
    openAndAppend(name, "third");
    LogReader reader = client.openReader(name);

    assertThat(cluster.getState().historyNumber()).isPositive();
    assertThat(subscribe(reader.tailRecords(3)).payloads).containsExactly("third");
    assertThat(subscribe(reader.tailRecords(2)).payloads).containsExactly("second", "third");
    assertThat(subscribe(reader.tailRecordsAfter(position)).payloads)
        .containsExactly("second", "third");
  }

  @Test
  void idleClientReadsFromALaterSequenceAfterATrueStatement() {
    String name = startLog();
    LogReader reader = createClient().openReader(name);
    waitForResult(reader.getRange());
    killNodes(List.of("a0", "b0"));
    startNodes(List.of("a0"));
    declareGone("b0", "a0");
    openAndAppend(name, "second");
    openAndAppend(name, "third");

    assertThat(subscribe(reader.tailRecords(2)).payloads).containsExactly("third");
  }

  private String startLog() {
    startCluster(1, 1);
    String name = findLog(0);
    openConsumer(name).close();
    return name;
  }

  private void appendLostRecord(PuffinClient client, String name, Source source) {
    LogWriter writer =
        waitForResult((source == Source.WRITER ? client : createClient()).openWriter(name));
    waitForResult(writer.appendRecord("lost".getBytes(UTF_8)));
    writer.close();
    LogReader reader = client.openReader(name);
    switch (source) {
      case PAGE -> waitForResult(reader.readRecords(1, 2, 1));
      case REPLAY -> subscribe(reader.replayRecords(0, 2));
      case RANGE -> waitForResult(reader.getRange());
      case WRITER -> {}
    }
  }

  private void appendReplacements(String name) {
    assertThat(openAndAppend(name, "replacement")).isEqualTo(1);
    openAndAppend(name, "next");
    cluster.runFor(SETTLING_DURATION);
  }

  private RecordPosition readPosition(String name, long sequence) {
    List<LogRecord> page =
        runClient(client -> client.openReader(name).readRecords(sequence, sequence + 1, 1));
    return RecordPosition.ofPage(page);
  }

  private RecordingSubscriber subscribe(Flow.Publisher<List<LogRecord>> records) {
    var subscriber = new RecordingSubscriber();
    records.subscribe(subscriber);
    cluster.runFor(SETTLING_DURATION);
    return subscriber;
  }
}

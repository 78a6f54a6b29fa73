package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.ConsumerExpiredException;
import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.SlotProgress;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.workload.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** A change or a progress event passes only records that a confirmed registration may skip. */
@Tag("slow")
class ConsumerSkipScenarioTest extends DirectClientScenario {
  private static final int REPETITION_COUNT = 3;
  private static final int LOG_COUNT = 20;

  @RepeatedTest(REPETITION_COUNT)
  void creationStatesTheFirstStoredSequence() {
    startCluster(1);
    PuffinClient client = connectClient();
    LogWriter writer = appendToLogs(client, 1, 1).getFirst();
    waitForResult(writer.appendRecord(new byte[1]));
    waitForResult(writer.truncateLog(1));
    runMillis(5000);

    List<ConsumerEvent> events = pollUntilPage(openAllSlots(client));

    assertThat(listChanges(events))
        .extracting(LogChange::kind, LogChange::truncationPoint, LogChange::nextSequence)
        .containsExactly(tuple(LogChange.Kind.CREATED, 1L, 1L));
  }

  @RepeatedTest(REPETITION_COUNT)
  void truncationPrecedesAPageWhoseEarlierRecordsWereReleasedAfterTheCreation() {
    startCluster(1);
    PuffinClient client = connectClient();
    LogWriter writer = appendToLogs(client, 1, 1).getFirst();
    waitForResult(writer.appendRecord(new byte[1]));
    waitForResult(client.openConsumer("other", "other/")).close();
    SimulatedClient reader = startClient();
    Runnable allowRecords = dropMessages(matchReceiver(reader).and(matchType(MessageType.RECORDS)));
    HeldMessages releaseLimits = holdMessages(matchType(MessageType.RELEASE_LIMITS));
    waitForResult(writer.truncateLog(1));
    waitUntil(() -> releaseLimits.getCount() > 0);

    EventConsumer consumer = openAllSlots(connectClient(reader.getProcess()));
    runMillis(200);
    releaseLimits.release();
    runMillis(5000);
    allowRecords.run();

    assertThat(listChanges(pollUntilPage(consumer)))
        .extracting(LogChange::kind, LogChange::truncationPoint, LogChange::nextSequence)
        .containsExactly(
            tuple(LogChange.Kind.CREATED, 0L, 0L), tuple(LogChange.Kind.TRUNCATED, 1L, 1L));
  }

  @RepeatedTest(REPETITION_COUNT)
  void expiredInstanceFailsBeforeItPassesUndeliveredRecords() {
    startCluster(createLargeSettings(1).withPartitionCount(8));
    cluster.setRetentionLimits(new RetentionLimits(Map.of(), 0.0001));
    PuffinClient client = connectClient();

    checkRemovedConsumer(
        client,
        () -> {
          waitForResult(appendToLogs(client, 1, 100_000).getFirst().truncateLog(1));
          runMillis(5000);
        },
        ConsumerExpiredException.class);
  }

  @RepeatedTest(REPETITION_COUNT)
  void droppedInstanceFailsBeforeItPassesUndeliveredRecords() {
    startCluster(createSettings(1).withPartitionCount(8));
    PuffinClient client = connectClient();

    checkRemovedConsumer(
        client, () -> waitForResult(client.dropConsumer("feed")), ConsumerNotFoundException.class);
  }

  /** The instance learns of its removal late, because the responses to its checks are lost. */
  private void checkRemovedConsumer(
      PuffinClient client, Runnable removeConsumer, Class<?> expectedFailure) {
    SimulatedClient reader = startClient();
    EventConsumer consumer = openAllSlots(connectClient(reader.getProcess()));
    runMillis(2000);
    reader.getProcess().pause();
    Runnable allowChanges =
        dropMessages(matchReceiver(reader).and(matchType(MessageType.CHANGED_LOGS)));
    Runnable allowChecks = dropMessages(matchSender(reader).and(matchCursorRequests()));
    removeConsumer.run();
    List<LogWriter> writers = appendToLogs(client, LOG_COUNT, 1);
    long appendMillis = scheduler.getWallClockNanos() / 1_000_000;
    writers.forEach(writer -> waitForResult(writer.deleteLog()));
    runMillis(2000);
    reader.getProcess().resume();
    runMillis(3000);
    allowChanges.run();
    network.resetConnections(connection -> connection.getProcess() == reader.getProcess());
    runMillis(3000);

    List<ConsumerEvent> events = waitForResult(consumer.pollEvents(Duration.ZERO));
    allowChecks.run();
    runMillis(10_000);
    CompletableFuture<?> lastPoll = consumer.pollEvents(Duration.ZERO);
    waitUntil(lastPoll::isDone);

    assertThat(listChanges(events)).noneMatch(change -> change.kind() == LogChange.Kind.DELETED);
    assertThat(events)
        .noneMatch(event -> event instanceof SlotProgress mark && mark.timeMillis() > appendMillis);
    assertThat(lastPoll.exceptionNow()).isInstanceOf(expectedFailure);
  }

  private EventConsumer openAllSlots(PuffinClient client) {
    ConsumerOptions options = ConsumerOptions.DEFAULT.withLogChanges(Duration.ofMillis(500));
    EventConsumer consumer = waitForResult(client.openEventConsumer("feed", "ledger/", options));
    IntStream.range(0, EventConsumer.SLOT_COUNT).forEach(slot -> consumer.assignSlot(slot, 1));
    return consumer;
  }

  /** Returns the events before the first page. */
  private List<ConsumerEvent> pollUntilPage(EventConsumer consumer) {
    long deadlineNanos = scheduler.getNowNanos() + TIMEOUT.toNanos();
    List<ConsumerEvent> events = new ArrayList<>();
    while (events.stream().noneMatch(LogPage.class::isInstance)) {
      assertThat(scheduler.getNowNanos()).isLessThan(deadlineNanos);
      events.addAll(waitForResult(consumer.pollEvents(Duration.ofSeconds(1))));
    }
    return events.stream().takeWhile(event -> !(event instanceof LogPage)).toList();
  }

  private static List<LogChange> listChanges(List<ConsumerEvent> events) {
    return events.stream().filter(LogChange.class::isInstance).map(LogChange.class::cast).toList();
  }
}

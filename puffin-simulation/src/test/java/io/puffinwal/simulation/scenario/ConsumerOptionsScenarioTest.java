package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.ConsumerEvent;
import io.puffinwal.client.ConsumerExpiredException;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.EventConsumer;
import io.puffinwal.client.LogChange;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.RequestRefusedException;
import io.puffinwal.client.SlotProgress;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.server.usage.RetentionLimits;
import io.puffinwal.simulation.workload.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** The changes, the progress and the flags that {@link ConsumerOptions} select. */
@Tag("slow")
class ConsumerOptionsScenarioTest extends DirectClientScenario {
  private static final int REPETITION_COUNT = 2;
  private static final String LOG_NAME = "ledger/0";
  private static final ConsumerOptions CHANGES =
      ConsumerOptions.DEFAULT.withLogChanges(Duration.ofMillis(500));
  private static final ConsumerOptions PERIODIC = CHANGES.withPeriodicDelivery();

  @RepeatedTest(REPETITION_COUNT)
  void changesArriveInOrderWithTheRecords() {
    startCluster(createSettings(1).withPartitionCount(6));
    EventConsumer consumer = openAllSlots(connectClient(), "ledger/", CHANGES);
    PuffinClient client = connectClient();

    LogWriter first = appendToLogs(client, 1, 1).getFirst();
    waitForResult(first.truncateLog(1));
    assertThat(pollUntilNow(consumer))
        .containsExactly("CREATED epoch=1 [0,0)", "records [0,1)", "TRUNCATED epoch=1 [1,1)");

    LogWriter second = waitForResult(client.openWriter(LOG_NAME, 7));
    assertThat(pollUntilNow(consumer)).containsExactly("OPENED epoch=7 [1,1)");

    waitForResult(second.appendRecord(new byte[1]));
    CompletableFuture<Void> deletion = second.deleteLog();
    List<String> events = new ArrayList<>(pollUntilNow(consumer));
    waitForResult(deletion);
    events.addAll(pollUntilNow(consumer));
    assertThat(events.stream().distinct())
        .containsExactly("records [1,2)", "DELETED epoch=7 [2,2)");
  }

  @RepeatedTest(REPETITION_COUNT)
  void laterInstanceReportsDeletionsThatItHasNotSeen() {
    startCluster(1);
    PuffinClient client = connectClient();
    EventConsumer consumer = openAllSlots(client, "ledger/", CHANGES);
    LogWriter writer = appendToLogs(client, 1, 1).getFirst();
    pollUntilNow(consumer);
    consumer.close();
    waitForResult(writer.deleteLog());

    consumer = openAllSlots(client, "ledger/", CHANGES);
    assertThat(pollUntilNow(consumer).stream().distinct()).containsExactly("DELETED epoch=1 [1,1)");
    consumer.close();
    appendToLogs(client, 1, 1);

    consumer = openAllSlots(client, "ledger/", CHANGES);
    assertThat(pollUntilNow(consumer))
        .containsExactly("DELETED epoch=1 [1,1)", "CREATED epoch=2 [1,1)", "records [1,2)");
    consumer.close();
    assertThat(pollUntilNow(openAllSlots(client, "ledger/", CHANGES)))
        .containsExactly("CREATED epoch=2 [1,2)");
  }

  @RepeatedTest(REPETITION_COUNT)
  void pausedInstanceReportsADeletionBeforeTheRecordsOfTheNextLog() {
    startCluster(1);
    SimulatedClient reader = startClient();
    EventConsumer consumer = openAllSlots(connectClient(reader.getProcess()), "ledger/", CHANGES);
    PuffinClient client = connectClient();
    LogWriter writer = appendToLogs(client, 1, 1).getFirst();
    pollUntilNow(consumer);
    runMillis(1500);

    Runnable deliverPushes =
        dropMessages(matchReceiver(reader).and(matchType(MessageType.RECORDS)));
    reader.getProcess().pause();
    waitForResult(writer.deleteLog());
    appendToLogs(client, 1, 1);
    deliverPushes.run();
    network.resetConnections(connection -> connection.getProcess() == reader.getProcess());
    reader.getProcess().resume();

    assertThat(pollUntilNow(consumer))
        .containsExactly("DELETED epoch=1 [1,1)", "CREATED epoch=2 [1,1)", "records [1,2)");
  }

  @RepeatedTest(REPETITION_COUNT)
  void progressWaitsForALogThatNoWatchHasReported() {
    startCluster(1);
    EventConsumer consumer = openAllSlots(connectClient(), "ledger/", CHANGES);
    pollUntilNow(consumer);
    dropMessages(matchType(MessageType.CHANGED_LOGS));

    appendToLogs(connectClient(), 1, 1);

    assertThat(pollUntilNow(consumer)).containsExactly("CREATED epoch=1 [0,0)", "records [0,1)");
  }

  @RepeatedTest(REPETITION_COUNT)
  void progressWaitsForARecordThatNoNodeHasPushed() {
    startCluster(1);
    SimulatedClient reader = startClient();
    EventConsumer consumer = openAllSlots(connectClient(reader.getProcess()), "ledger/", CHANGES);
    LogWriter writer = appendToLogs(connectClient(), 1, 1).getFirst();
    pollUntilNow(consumer);
    HeldMessages pushes = holdMessages(matchReceiver(reader).and(matchType(MessageType.RECORDS)));

    waitForResult(writer.appendRecord(new byte[1]));
    long appendMillis = getTrueTimeMillis();
    runMillis(5000);

    assertThat(waitForResult(consumer.pollEvents(Duration.ZERO)))
        .filteredOn(event -> event.getSlot() == EventConsumer.computeSlot(LOG_NAME))
        .allMatch(
            event ->
                event instanceof SlotProgress progress && progress.timeMillis() <= appendMillis);
    pushes.release();
    assertThat(pollUntilNow(consumer)).containsExactly("records [1,2)");
  }

  @RepeatedTest(REPETITION_COUNT)
  void idleLogsNeedNoQueriesOfTheirOwn() {
    startCluster(1);
    SimulatedClient reader = startClient();
    appendToLogs(connectClient(), 20, 1);
    EventConsumer consumer = openAllSlots(connectClient(reader.getProcess()), "ledger/", CHANGES);
    pollUntilNow(consumer);
    HeldMessages queries =
        recordMessages(matchSender(reader).and(matchType(MessageType.GET_STATUS)));

    assertThat(pollUntilNow(consumer)).isEmpty();

    assertThat(queries.getCount()).isZero();
  }

  @RepeatedTest(REPETITION_COUNT)
  void listingsAreSpreadOverTheInterval() {
    int partitionCount = 64;
    startCluster(createSettings(1).withPartitionCount(partitionCount));
    SimulatedClient reader = startClient();
    ConsumerOptions options = ConsumerOptions.DEFAULT.withLogChanges(Duration.ofSeconds(1));
    EventConsumer consumer = openAllSlots(connectClient(reader.getProcess()), "ledger/", options);
    pollUntilNow(consumer);
    runMillis(2000);
    HeldMessages listings =
        recordMessages(matchSender(reader).and(matchType(MessageType.LIST_METADATA_LOGS)));

    long listingsPerInterval = 3L * partitionCount;
    for (int step = 0; step < 40; step++) {
      long previousCount = listings.getCount();
      runMillis(100);
      assertThat(listings.getCount() - previousCount).isLessThanOrEqualTo(listingsPerInterval / 4);
    }

    assertThat((long) listings.getCount()).isCloseTo(4 * listingsPerInterval, withinPercentage(10));
  }

  @RepeatedTest(REPETITION_COUNT)
  void periodicDeliveryReadsABusyLogInFewPages() {
    startCluster(1);
    SimulatedClient reader = startClient();
    LogWriter writer = appendToLogs(connectClient(), 1, 1).getFirst();
    EventConsumer consumer = openAllSlots(connectClient(reader.getProcess()), "ledger/", PERIODIC);
    pollUntilNow(consumer);
    HeldMessages responses =
        recordMessages(matchReceiver(reader).and(matchType(MessageType.RECORDS)));

    int recordCount = 500;
    for (int count = 0; count < recordCount; count++) {
      var _ = writer.appendRecord(new byte[1]);
      runMillis(10);
    }
    waitForResult(writer.waitForCommit());

    assertThat(pollUntilNow(consumer).getLast()).endsWith("," + (recordCount + 1) + ")");
    assertThat(responses.getCount()).isLessThan(recordCount / 15);
  }

  @RepeatedTest(REPETITION_COUNT)
  void periodicDeliveryContinuesWhileTheProgressIsBlocked() {
    startCluster(1);
    LogWriter writer = appendToLogs(connectClient(), 1, 1).getFirst();
    EventConsumer consumer = openAllSlots(connectClient(), "ledger/", PERIODIC);
    pollUntilNow(consumer);
    waitForResult(writer.appendRecord(new byte[1]));
    pollUntilNow(consumer);

    dropMessages(matchType(MessageType.LIST_SEGMENT_STATES));
    waitForResult(writer.appendRecord(new byte[1]));
    runMillis(5000);

    assertThat(pollRecords(consumer)).extracting(LogRecord::sequence).containsExactly(2L);
  }

  @RepeatedTest(REPETITION_COUNT)
  void periodicDeliveryReadsNoUncommittedRecordOfAClosedSegment() {
    startCluster(1);
    SimulatedClient reader = startClient();
    SimulatedClient firstOwner = startClient();
    LogWriter writer = appendToLogs(connectClient(firstOwner.getProcess()), 1, 1).getFirst();
    EventConsumer consumer = openAllSlots(connectClient(reader.getProcess()), "ledger/", PERIODIC);
    pollUntilNow(consumer);
    waitForResult(writer.appendRecord(new byte[1]));
    pollUntilNow(consumer);

    // Only the reader's zone stores the last record, and the stream misses the takeover.
    int readerZone = reader.getProcess().getHost().zoneIndex();
    dropMessages(matchSender(firstOwner).and(matchReceiverZones(readerZone).negate()));
    var _ = writer.appendRecord(new byte[] {1});
    runMillis(20);
    firstOwner.getProcess().pause();
    HeldMessages pushes =
        holdMessages(
            matchReceiver(reader)
                .and(
                    delivery ->
                        delivery.message() instanceof Records push
                            && push.records().getSizeBytes()
                                > 2 * RecordBatch.RECORD_HEADER_BYTES));
    SimulatedClient secondOwner = startClient();
    disconnect(secondOwner, readerZone);
    LogWriter successor =
        waitForResult(connectClient(secondOwner.getProcess()).openWriter(LOG_NAME));
    assertThat(waitForResult(successor.appendRecord(new byte[] {2}))).isEqualTo(2);
    runMillis(2000);
    pushes.release();
    runMillis(2000);

    assertThat(pollRecords(consumer))
        .extracting(LogRecord::payload)
        .containsExactly(new byte[] {2});
  }

  @RepeatedTest(REPETITION_COUNT)
  void emptyPrefixNeitherReadsNorHoldsInternalLogsUntilAnOpenAsksForThem() {
    startCluster(1);
    PuffinClient client = connectClient();
    EventConsumer consumer = openAllSlots(client, "", CHANGES);
    List<LogWriter> writers = new ArrayList<>();
    for (String name : List.of("_groups/a", "_groups/b", "_snapshots/a", "_other")) {
      writers.add(waitForResult(client.openWriter(name)));
      waitForResult(writers.getLast().appendRecord(new byte[1]));
    }
    waitForResult(writers.getFirst().deleteLog());

    assertThat(pollUntilNow(consumer)).containsExactly("CREATED epoch=1 [0,0)", "records [0,1)");
    assertThat(listCursorLogs(client, "feed")).containsExactly("_other");
    waitForResult(client.openConsumer("snapshots", "_snapshots/")).close();
    assertThat(listCursorLogs(client, "snapshots")).containsExactly("_snapshots/a");

    consumer.close();
    openAllSlots(client, "", CHANGES.withInternalLogs()).close();
    assertThat(pollUntilNow(openAllSlots(client, "", CHANGES)))
        .filteredOn("records [0,1)"::equals)
        .hasSize(2);
    assertThat(listCursorLogs(client, "feed"))
        .containsExactly("_groups/b", "_other", "_snapshots/a");
  }

  @RepeatedTest(REPETITION_COUNT)
  void capExpiresOnlyTheConsumerWithoutAnExemption() {
    startCluster(createLargeSettings(1));
    cluster.setRetentionLimits(new RetentionLimits(Map.of(), 0.0001));
    PuffinClient client = connectClient();
    openAllSlots(client, "ledger/", CHANGES.withCapExemption()).close();
    waitForResult(client.openConsumer("other", "ledger/")).close();

    waitForResult(appendToLogs(client, 1, 100_000).getFirst().truncateLog(1));
    runMillis(5000);

    assertThatThrownBy(() -> waitForResult(client.openConsumer("other", "ledger/")))
        .hasCauseInstanceOf(ConsumerExpiredException.class);
    assertThat(pollUntilNow(openAllSlots(client, "ledger/", CHANGES))).contains("records [0,1)");
  }

  @RepeatedTest(REPETITION_COUNT)
  void onlyTheOpenThatSetsTheExemptionNeedsTheRightAdmin() {
    startCluster(1);
    PuffinClient client = connectClient();
    ConsumerOptions options = ConsumerOptions.DEFAULT.withCapExemption();
    rights = (right, _) -> right != MessageType.Right.ADMIN;
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> openAllSlots(client, "ledger/", options))
          .hasCauseInstanceOf(RequestRefusedException.class)
          .hasMessageContaining("lacks the right ADMIN");
      openFeed(client).close();
    }

    rights = (_, _) -> true;
    openAllSlots(client, "ledger/", options).close();
    rights = (right, _) -> right != MessageType.Right.ADMIN;

    assertThat(openAllSlots(client, "ledger/", options).getInfo().name()).isEqualTo("feed");
  }

  @RepeatedTest(REPETITION_COUNT)
  void optionsNeedFeatureLevel6() {
    startCluster(1);
    cluster.changeState(state -> state.withFeatureLevel(Release.MIN_FEATURE_LEVEL));
    runMillis(2000);
    PuffinClient client = connectClient();

    assertThatThrownBy(() -> openAllSlots(client, "ledger/", CHANGES))
        .hasCauseInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("feature level 6");
    assertThat(waitForResult(client.listConsumers())).isEmpty();
  }

  private List<String> listCursorLogs(PuffinClient client, String consumerName) {
    return waitForResult(client.listConsumerCursors(consumerName)).stream()
        .map(ConsumerCursor::logName)
        .toList();
  }

  private EventConsumer openAllSlots(PuffinClient client, String prefix, ConsumerOptions options) {
    EventConsumer consumer = waitForResult(client.openEventConsumer("feed", prefix, options));
    IntStream.range(0, EventConsumer.SLOT_COUNT).forEach(slot -> consumer.assignSlot(slot, 1));
    return consumer;
  }

  private List<LogRecord> pollRecords(EventConsumer consumer) {
    return waitForResult(consumer.pollEvents(Duration.ZERO)).stream()
        .flatMap(event -> event instanceof LogPage page ? page.records().stream() : Stream.empty())
        .toList();
  }

  /** Polls and commits until the progress of all slots has passed the time of this call. */
  private List<String> pollUntilNow(EventConsumer consumer) {
    long startMillis = getTrueTimeMillis();
    Set<Integer> currentSlots = new HashSet<>();
    List<String> descriptions = new ArrayList<>();
    while (currentSlots.size() < EventConsumer.SLOT_COUNT) {
      assertThat(getTrueTimeMillis() - startMillis).isLessThan(TIMEOUT.toMillis());
      List<ConsumerEvent> events = waitForResult(consumer.pollEvents(Duration.ofSeconds(1)));
      waitForResult(consumer.commitEvents(events));
      for (ConsumerEvent event : events) {
        if (event instanceof SlotProgress progress && progress.timeMillis() > startMillis) {
          currentSlots.add(progress.slot());
        } else if (event instanceof LogPage page) {
          descriptions.add(
              "records [%d,%d)"
                  .formatted(page.records().getFirst().sequence(), page.getEndSequence()));
        } else if (event instanceof LogChange change) {
          descriptions.add(
              "%s epoch=%d [%d,%d)"
                  .formatted(
                      change.kind(),
                      change.epoch(),
                      change.truncationPoint(),
                      change.nextSequence()));
        }
      }
    }
    return descriptions;
  }

  private long getTrueTimeMillis() {
    return scheduler.getWallClockNanos() / 1_000_000;
  }
}

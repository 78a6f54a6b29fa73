package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.ConsumerCursor;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.Cursors;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.LogPosition;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.ChangeNode;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.ResetConsumers;
import io.puffinwal.protocol.metadatalog.EpochHistory;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R22 and R26: the segments, readers and writers of logs after an operator has given up a disk. */
class GivenUpDiskTest extends LossFixture {
  private static final QuorumLogId UNLISTED_ID = new QuorumLogId(LogName.of("log-0"), 0, 1, 7);
  private static final Duration COLLECTION_DURATION = Duration.ofSeconds(30);

  private long lostEpoch;

  @Test
  void keepsAnUnlistedSegmentUntilTheKeptCopyIsRemoved() {
    startCluster(1, 1);
    cluster.getNode("b0").setReportsKeptCopies(true);
    killNodes(List.of("a0", "b0"));
    startNodes(List.of("a0"));
    declareGone("b0", "a0");
    storeSegment(List.of("a0"), UNLISTED_ID, List.of("acknowledged"));
    cluster.restartNode("a0");

    cluster.runFor(COLLECTION_DURATION);
    assertThat(readPayloads("a0", UNLISTED_ID, 0)).containsExactly("acknowledged");

    startNodes(List.of("b0"));
    cluster.runFor(COLLECTION_DURATION);
    assertThat(cluster.getNode("b0").listKeptCopies()).hasSize(1);
    assertThat(readPayloads("a0", UNLISTED_ID, 0)).containsExactly("acknowledged");

    cluster.getNode("b0").setReportsKeptCopies(false);
    cluster.runFor(COLLECTION_DURATION);
    assertThat(nodeIds).allMatch(nodeId -> readPayloads(nodeId, UNLISTED_ID, 0).isEmpty());
  }

  /** A stale voter can restore the state of a deleted segment whose records no node stores. */
  @Test
  void removesGivenUpNodeAlthoughAnOrphanLacksRecords() {
    String nodeId = drainGivenUpNode(UNLISTED_ID);

    assertThat(requestRemoval(nodeId)).isInstanceOf(ClusterStateResponse.class);
    cluster.waitUntil(() -> getMissingRecordCount() == 0, TIMEOUT);
  }

  @Test
  void refusesRemovalWhileASegmentThatMayBeListedLacksRecords() {
    String nodeId = drainGivenUpNode(new QuorumLogId(UNLISTED_ID.name(), 0, 1000, 0));

    assertThat(requestRemoval(nodeId)).asString().contains("may hold records");
  }

  @Test
  void consumerReceivesTheRecordThatReplacesALostOne() {
    loseDeliveredRecord(/* isCommitted= */ true);
    String name = findLog(0);
    assertThat(appendInPartition(0, name, "replacement")).isEqualTo(1);

    assertThat(listPayloads(pollPages(openConsumer(name)))).containsExactly("replacement");
  }

  @Test
  void runningConsumerFailsInsteadOfSkippingTheReplacement() {
    LogConsumer consumer = loseDeliveredRecord(/* isCommitted= */ false);
    String name = findLog(0);
    assertThat(appendInPartition(0, name, "replacement")).isEqualTo(1);
    assertThat(appendInPartition(0, name, "next")).isEqualTo(2);

    assertThatThrownBy(() -> pollPages(consumer)).hasMessageContaining("lost a delivered record");
    assertThat(listPayloads(pollPages(openConsumer(name)))).endsWith("replacement", "next");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void runningConsumerFailsAtTheOpenAfterARepeatedEpoch(int lostOpenCount) {
    LogConsumer consumer = repeatLostEpochs(lostOpenCount);

    openAndAppend(findLog(0), "next");

    assertThatThrownBy(() -> pollPages(consumer)).hasMessageContaining("lost a delivered record");
  }

  @Test
  void runningConsumerFailsInARepeatedEpoch() {
    LogConsumer consumer = repeatLostEpochs(1);

    assertThatThrownBy(() -> pollPages(consumer)).hasMessageContaining("lost a delivered record");
  }

  /** The next epoch is below that of the delivered record. */
  @Test
  void runningConsumerFailsInAnEarlierEpoch() {
    LogConsumer consumer = loseEpochs(2);

    assertThat(openAndAppend(findLog(0), "replacement")).isEqualTo(1);
    assertThatThrownBy(() -> pollPages(consumer)).hasMessageContaining("lost a delivered record");
  }

  @Test
  void runningConsumerContinuesAfterALostOpenWithoutRecords() {
    startCluster(1, 1);
    String name = findLog(0);
    LogConsumer consumer = openConsumer(name);
    loseWrites(
        0,
        () -> {
          runClient(client -> client.openWriter(name));
          assertThat(listPayloads(pollPages(consumer))).isEqualTo(expectedRecords);
        });

    assertThat(openAndAppend(name, "next")).isEqualTo(1);

    assertThat(listPayloads(pollPages(consumer))).containsExactly("next");
  }

  @Test
  void runningConsumerContinuesAfterATrueStatement() {
    startCluster(1, 1);
    String name = findLog(0);
    LogConsumer consumer = openConsumer(name);
    assertThat(listPayloads(pollPages(consumer))).isEqualTo(expectedRecords);
    killNodes(List.of("a0", "b0"));
    startNodes(List.of("a0"));

    declareGone("b0", "a0");

    assertThat(openAndAppend(name, "next")).isEqualTo(1);
    assertThat(listPayloads(pollPages(consumer))).containsExactly("next");
  }

  /** A cursor that was stored below feature level 7 may have no epoch. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void commitAfterTheNextOpenSkipsNoReplacement(boolean hasEpoch, boolean opensAgain) {
    loseDeliveredRecord(/* isCommitted= */ false).close();
    String name = findLog(0);
    assertThat(appendInPartition(0, name, "replacement")).isEqualTo(1);
    if (opensAgain) {
      openAndAppend(name, "next");
    }

    storeCursor(name, 2, hasEpoch ? lostEpoch : 0, IntStream.range(0, 3));

    assertThat(listPayloads(pollPages(openConsumer(name)))).startsWith("replacement");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cursorOfAVoterThatMissedTheNextOpenSkipsNoReplacement(boolean hasEpoch) {
    loseDeliveredRecord(/* isCommitted= */ false).close();
    String name = findLog(0);
    String nodeId = getVoterId(0);
    storeCursor(name, 2, hasEpoch ? lostEpoch : 0, IntStream.of(0));
    cluster.killNode(nodeId);
    assertThat(appendInPartition(0, name, "replacement")).isEqualTo(1);

    startNodes(List.of(nodeId));

    assertThat(listPayloads(pollPages(openConsumer(name)))).containsExactly("replacement");
  }

  @Test
  void commitInARepeatedEpochSkipsNoReplacement() {
    repeatLostEpochs(1).close();
    String name = findLog(0);
    long epoch = runClient(client -> client.openReader(name).getRange()).epoch();

    storeCursor(name, 2, epoch, IntStream.range(0, 2));

    assertThat(listPayloads(pollPages(openConsumer(name)))).endsWith("replacement");
  }

  /** If the cursor released the truncated records, later opens would forget their epochs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cursorInAnArchivedEpochSkipsNoReplacement(boolean isTruncated) {
    String name = storeLostCursorAtArchiveEnd(isTruncated);

    assertThat(pollPages(openConsumer(name)).getFirst().records().getFirst().sequence())
        .isEqualTo(1);
  }

  @Test
  void commitOfAReplacementSupersedesAGreaterLostCursor() {
    loseDeliveredRecords(5, /* isCommitted= */ true, this::createClient).close();
    String name = findLog(0);
    appendInPartition(0, name, "replacement");
    LogConsumer consumer = openConsumer(name);

    waitForResult(consumer.commitPages(pollPages(consumer)));

    openAndAppend(name, "next");
    assertThat(listPayloads(pollPages(openConsumer(name)))).containsExactly("next");
  }

  @Test
  void lostPageOfAnEarlierInstanceCommitsNoReplacement() {
    startCluster(1, 1);
    String name = findLog(0);
    LogConsumer earlier = openConsumer(name);
    List<LogPage> lostPages = new ArrayList<>();
    loseWrites(
        0,
        () -> {
          openAndAppend(name, "lost");
          lostPages.addAll(pollPages(earlier));
        });
    openAndAppend(name, "replacement");

    waitForResult(openConsumer(name).commitPages(lostPages));

    assertThat(listPayloads(pollPages(openConsumer(name)))).endsWith("replacement");
  }

  @Test
  void instanceThatHasDeliveredNoLostRecordReceivesTheReplacement() {
    loseDeliveredRecord(/* isCommitted= */ true).close();
    String name = findLog(0);
    LogConsumer consumer = openConsumer(name);
    assertThat(pollPages(consumer)).isEmpty();

    appendInPartition(0, name, "replacement");

    assertThat(listPayloads(pollPages(consumer))).containsExactly("replacement");
  }

  @Test
  void lostCursorReleasesNoReplacement() {
    loseDeliveredRecord(/* isCommitted= */ true).close();
    String name = findLog(0);
    LogWriter writer = waitForResult(createClient().openWriter(name));
    waitForResult(writer.appendRecord("replacement".getBytes(UTF_8)));

    waitForResult(writer.truncateLog(2));
    cluster.runFor(COLLECTION_DURATION);

    assertThat(waitForResult(createClient().listLogCursors(name)))
        .map(ConsumerCursor::sequence)
        .containsExactly(1L);
    assertThatThrownBy(() -> waitForResult(writer.deleteLog())).hasMessageContaining("warehouse");
    assertThat(listPayloads(pollPages(openConsumer(name)))).containsExactly("replacement");
  }

  /** The log's end after the loss is not below the cursor, so only the epoch reveals the loss. */
  @Test
  void consumerReceivesAnUncommittedRecordThatALostOpenHadDiscarded() {
    startCluster(1, 1);
    String name = findLog(0);
    SimulatedProcess process = cluster.createProcess("writer");
    LogWriter writer = waitForResult(createClient(process, 64).openWriter(name));
    waitForResult(writer.appendRecord("committed".getBytes(UTF_8)));
    LogConsumer consumer = openConsumer(name);
    loseWrites(
        0,
        () -> {
          String holderId = getVoterId(1);
          cluster.cutLinks((from, to) -> from.equals("writer") && !to.equals(holderId));
          var _ = writer.appendRecord("uncommitted".getBytes(UTF_8));
          cluster.runFor(Duration.ofMillis(20));
          process.pause();
        },
        () -> {
          assertThat(openAndAppend(name, "lost")).isEqualTo(2);
          assertThat(listPayloads(pollPages(consumer))).endsWith("lost");
        });
    consumer.close();
    // The lost open and this one have the same epoch.
    assertThat(openAndAppend(name, "next")).isEqualTo(3);

    storeCursor(name, 3, writer.getEpoch() + 1, IntStream.range(0, 2));

    assertThat(listPayloads(pollPages(openConsumer(name)))).endsWith("uncommitted", "next");
  }

  @ParameterizedTest
  @ValueSource(ints = {Release.MIN_FEATURE_LEVEL, Release.RELEASE_040_FEATURE_LEVEL})
  void earlierFeatureLevelStoresOnlyTheFormatsOfItsRelease(int featureLevel) {
    startCluster(1, 1);
    cluster.changeState(state -> state.withFeatureLevel(featureLevel));
    killNodes(List.of("a0", "b0"));
    startNodes(List.of("a0"));
    declareGone("b0", "a0");
    String name = findLog(0);
    LogConsumer consumer = openConsumer(name);

    waitForResult(consumer.commitPages(pollPages(consumer)));

    assertThat(cluster.getState().historyNumber()).isZero();
    long id = cluster.getState().consumers().listByName("warehouse").getFirst().getId();
    assertThat(readMetadataLog(name).cursors())
        .isEqualTo(Cursors.ofTagged(id, new LogPosition(0, 1, 1)));
  }

  /** Returns the log's name. An instance loads the archive of the cursor's next record. */
  private String storeLostCursorAtArchiveEnd(boolean isTruncated) {
    int lostRecordCount = 60;
    loseDeliveredRecords(
            lostRecordCount, /* isCommitted= */ false, this::createShortRetentionClient)
        .close();
    String name = findLog(0);
    PuffinClient client = createShortRetentionClient();
    writeEpochs(client, name, lostRecordCount);
    var archive = readHistory(name).archives().getFirst();
    if (archive.endSequence() > lostRecordCount) {
      throw new IllegalStateException("Archive ends after the lost records: archive=" + archive);
    }
    storeCursor(name, archive.endSequence(), lostEpoch, IntStream.range(0, 3));
    if (isTruncated) {
      waitForResult(waitForResult(client.openWriter(name)).truncateLog(archive.endSequence()));
      cluster.runFor(COLLECTION_DURATION);
      writeEpochs(client, name, 300);
    }
    return name;
  }

  /** With 2 lost opens, the next epoch is below that of the delivered record. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void tailFailsAfterALostEpoch(int lostOpenCount) {
    startCluster(1, 1);
    String name = findLog(0);
    RecordingSubscriber tail = startTail(name, 0);
    loseEpochs(lostOpenCount, openConsumer(name));

    assertThat(openAndAppend(name, "replacement")).isEqualTo(1);
    cluster.runFor(COLLECTION_DURATION);

    assertThat(tail.payloads).containsExactly("record-0", "lost");
    assertThat(tail.end).isCompletedExceptionally();
    assertThat(tail.end.exceptionNow()).hasMessageContaining("lost a delivered record");
  }

  /** Below feature level 7, an epoch is granted twice under one history number. */
  @Test
  void tailAndConsumerFailIfAnotherOpenerHasTheirEpochAndHistoryNumber() {
    startCluster(1, 1);
    cluster.changeState(state -> state.withFeatureLevel(Release.RELEASE_040_FEATURE_LEVEL));
    String name = findLog(0);
    RecordingSubscriber tail = startTail(name, 0);
    LogConsumer consumer = loseEpochs(1, openConsumer(name));

    assertThat(openAndAppend(name, "replacement")).isEqualTo(1);
    cluster.runFor(COLLECTION_DURATION);

    assertThat(tail.payloads).containsExactly("record-0", "lost");
    assertThat(tail.end.exceptionNow()).hasMessageContaining("lost a delivered record");
    assertThatThrownBy(() -> pollPages(consumer)).hasMessageContaining("lost a delivered record");
  }

  @Test
  void runningConsumerFailsIfTheCreationOfItsLogIsLost() {
    startCluster(1, 1);
    LogConsumer consumer = openConsumer("new-");
    loseWrites(
        0,
        () -> {
          openAndAppend("new-log", "lost");
          assertThat(listPayloads(pollPages(consumer))).containsExactly("lost");
        });

    assertThat(openAndAppend("new-log", "replacement")).isZero();

    assertThatThrownBy(() -> pollPages(consumer)).hasMessageContaining("lost a delivered record");
    assertThat(listPayloads(pollPages(openConsumer("new-")))).containsExactly("replacement");
  }

  @Test
  void standbyFailsAfterALostEpoch() {
    startCluster(1, 1);
    String name = findLog(0);
    LogStandby standby = createClient().openStandby(name, 0, _ -> {});
    loseEpochs(1, openConsumer(name));
    assertThat(standby.getNextSequence()).isEqualTo(2);

    assertThat(openAndAppend(name, "replacement")).isEqualTo(1);

    assertThatThrownBy(() -> waitForResult(standby.takeOverLog()))
        .hasMessageContaining("lost a delivered record");
  }

  @Test
  void standbyFailsIfItsOpenPrecedesItsNewQuery() {
    startCluster(1, 1);
    String name = findLog(0);
    var isDropping = new AtomicBoolean();
    PuffinClient client =
        createInterceptedClient(
            request -> isDropping.get() && request instanceof GetStatus ? null : request);
    List<String> payloads = new ArrayList<>();
    LogStandby standby =
        client.openStandby(
            name, 0, page -> page.forEach(item -> payloads.add(new String(item.payload(), UTF_8))));
    LogConsumer consumer = openConsumer(name);
    loseWrites(
        0,
        () -> {
          openAndAppend(name, "lost");
          pollPages(consumer);
          cluster.waitUntil(() -> standby.getNextSequence() == 2, TIMEOUT);
          isDropping.set(true);
        });
    openAndAppend(name, "replacement");

    CompletableFuture<LogWriter> takeover = standby.takeOverLog();
    cluster.runFor(Duration.ofSeconds(1));
    isDropping.set(false);

    assertThatThrownBy(() -> waitForResult(takeover), "takeover with payloads=%s", payloads)
        .hasMessageContaining("lost a delivered record");
  }

  @Test
  void tailContinuesAfterALostOpenWithoutRecords() {
    startCluster(1, 1);
    String name = findLog(0);
    RecordingSubscriber tail = startTail(name, 0);
    openConsumer(name);
    loseWrites(
        0,
        () -> {
          runClient(client -> client.openWriter(name));
          cluster.runFor(SETTLING_DURATION);
        });

    assertThat(openAndAppend(name, "next")).isEqualTo(1);
    cluster.runFor(COLLECTION_DURATION);

    assertThat(tail.payloads).containsExactly("record-0", "next");
    assertThat(tail.end).isNotDone();
  }

  @Test
  void tailContinuesAfterATrueStatement() {
    startCluster(1, 1);
    String name = findLog(0);
    RecordingSubscriber tail = startTail(name, 0);
    killNodes(List.of("a0", "b0"));
    startNodes(List.of("a0"));

    declareGone("b0", "a0");

    assertThat(openAndAppend(name, "next")).isEqualTo(1);
    cluster.runFor(COLLECTION_DURATION);
    assertThat(tail.payloads).containsExactly("record-0", "next");
    assertThat(tail.end).isNotDone();
  }

  @Test
  void wrongEpochInACommittedPageStopsNoInstance() {
    startCluster(1, 1);
    String name = findLog(0);
    LogConsumer consumer = openConsumer(name);
    openAndAppend(name, "second");
    assertThat(listPayloads(pollPages(consumer))).hasSize(2);

    for (long sequence = 0; sequence < 2; sequence++) {
      var page = new LogPage(name, List.of(new LogRecord(sequence, 99, new byte[0])));
      waitForResult(consumer.commitPages(List.of(page)));

      assertThat(listPayloads(pollPages(openConsumer(name)))).hasSize(sequence == 0 ? 1 : 0);
    }
  }

  @Test
  void trueStatementKeepsTheCursors() {
    startCluster(1, 1);
    String name = findLog(0);
    LogConsumer consumer = openConsumer(name);
    waitForResult(consumer.commitPages(pollPages(consumer)));
    consumer.close();
    killNodes(List.of("a0", "b0"));
    startNodes(List.of("a0"));

    declareGone("b0", "a0");

    assertThat(openAndAppend(name, "next")).isEqualTo(1);
    assertThat(listPayloads(pollPages(openConsumer(name)))).containsExactly("next");
  }

  /** The cursor exceeds the end that the writer's open settled, but not the log's end. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void falseClaimOfALostRecordResetsNoConsumer(boolean opensAgain) {
    startCluster(1, 2);
    String name = findLog(0);
    LogWriter writer = openInPartition(createClient(), 1, name);
    LogConsumer consumer = openConsumer(name);
    waitForResult(writer.appendRecord("committed".getBytes(UTF_8)));
    waitForResult(consumer.commitPages(pollPages(consumer)));
    if (opensAgain) {
      writer = openInPartition(createClient(), 1, name);
    }
    ConsumerRegistry expectedRegistry = cluster.getState().consumers();
    var request =
        new ResetConsumers(
            cluster.getState().getMetadataLogId(LogName.of(name)),
            expectedRegistry.listByName("warehouse").getFirst().ids());

    for (String nodeId : nodeIds) {
      RawClient faultyWriter = new RawClient(cluster.getNode(nodeId), "writer");
      faultyWriter.sendRequest(2, request);
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(cluster.getState().consumers()).isEqualTo(expectedRegistry);
      assertThat(faultyWriter.getLastResponse())
          .isInstanceOfSatisfying(
              Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(Failure.Code.UNAVAILABLE));
    }

    waitForResult(writer.appendRecord("next".getBytes(UTF_8)));
    assertThat(listPayloads(pollPages(consumer))).containsExactly("next");
  }

  /** Returns a stopped former member of a partition that lacks record 0 of {@code segmentId}. */
  private String drainGivenUpNode(QuorumLogId segmentId) {
    startCluster(1, 2);
    String nodeId = getVoterId(1);
    killNodes(List.of(nodeId));
    cluster.changeState(
        state -> {
          NodeInfo node = state.getNode(nodeId);
          return state.withNode(node.raiseMinDiskIncarnation(node.incarnation() + 1));
        });
    drainNodes(List.of(nodeId));
    Position commit = new Position(segmentId.epoch(), 1);
    RecordBatch lastRecord = RecordBatch.create(segmentId, 1, List.of(new byte[16]));
    new RawClient(cluster.getNode(getVoterId(0)), "writer")
        .sendRequest(
            2, new Append(segmentId, segmentId.epoch(), commit, Long.MAX_VALUE, lastRecord));
    cluster.runFor(COLLECTION_DURATION);
    assertThat(cluster.getState().getMembership(0).formerNodeIds()).contains(nodeId);
    assertThat(getMissingRecordCount()).isEqualTo(1);
    return nodeId;
  }

  private long getMissingRecordCount() {
    return cluster.getNode(getVoterId(0)).getGauges().repair().missingRecordCount();
  }

  private Message requestRemoval(String nodeId) {
    RawClient operator = new RawClient(cluster.getNode("a0"), "operator");
    operator.sendRequest(2, new ChangeNode(ChangeNode.Operation.REMOVE, nodeId, "", ""));
    cluster.runFor(SETTLING_DURATION);
    return operator.getLastResponse();
  }

  /**
   * Returns an instance whose last record is lost together with {@code openCount} entries. As many
   * later writers have used the same epochs.
   */
  private LogConsumer repeatLostEpochs(int openCount) {
    LogConsumer consumer = loseEpochs(openCount);
    for (int index = 0; index < openCount; index++) {
      assertThat(openAndAppend(findLog(0), "replacement")).isEqualTo(1 + index);
    }
    return consumer;
  }

  /** Returns an instance whose last record is lost together with {@code openCount} entries. */
  private LogConsumer loseEpochs(int openCount) {
    startCluster(1, 1);
    return loseEpochs(openCount, openConsumer(findLog(0)));
  }

  private LogConsumer loseEpochs(int openCount, LogConsumer consumer) {
    String name = findLog(0);
    loseWrites(
        0,
        () -> {
          for (int index = 1; index < openCount; index++) {
            runClient(client -> client.openWriter(name));
          }
          assertThat(openAndAppend(name, "lost")).isEqualTo(1);
          assertThat(listPayloads(pollPages(consumer))).endsWith("lost");
        });
    return consumer;
  }

  private PuffinClient createShortRetentionClient() {
    SimulatedProcess process = cluster.createProcess("operator");
    return PuffinClient.createBuilder(String.join(",", cluster.listEndpoints()))
        .setMaxEntryItemCount(8)
        .setOutcomeRetention(Duration.ofSeconds(1))
        .build(process, cluster.createNetwork(process));
  }

  private void writeEpochs(PuffinClient client, String name, int epochCount) {
    for (int count = 0; count < epochCount; count++) {
      LogWriter writer = waitForResult(client.openWriter(name));
      waitForResult(writer.appendRecord("replacement".getBytes(UTF_8)));
    }
  }

  private EpochHistory readHistory(String name) {
    return MetadataEntryCodec.decode(readMetadataLog(name).copyEntryPayload()).history();
  }

  private ReplicaState readMetadataLog(String name) {
    cluster.runFor(SETTLING_DURATION);
    QuorumLogId id = cluster.getState().getMetadataLogId(LogName.of(name));
    return cluster.getNode(getVoterId(0)).getStore().listLogs().stream()
        .filter(log -> log.getId().equals(id))
        .map(log -> log.getState())
        .findFirst()
        .orElseThrow();
  }

  /** Returns an instance that has received the record at sequence 1, which is lost. */
  private LogConsumer loseDeliveredRecord(boolean isCommitted) {
    return loseDeliveredRecords(1, isCommitted, this::createClient);
  }

  private LogConsumer loseDeliveredRecords(
      int recordCount, boolean isCommitted, Supplier<PuffinClient> clientFactory) {
    startCluster(1, 2);
    String name = findLog(0);
    LogWriter writer = openInPartition(clientFactory.get(), 1, name);
    lostEpoch = writer.getEpoch();
    LogConsumer consumer = openConsumer(name);
    loseWrites(
        1,
        () -> {
          IntStream.range(0, recordCount)
              .mapToObj(_ -> writer.appendRecord("lost".getBytes(UTF_8)))
              .toList()
              .forEach(this::waitForResult);
          List<LogPage> pages = pollPages(consumer);
          if (isCommitted) {
            waitForResult(consumer.commitPages(pages));
          }
        });
    return consumer;
  }
}

package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.ConsumerInfo;
import io.puffinwal.client.ConsumerOptions;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogDescription;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogRecord;
import io.puffinwal.client.LogStandby;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.GetStatus;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Subscribe;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R26: readers and deletions after a loss, in combination with other operations. */
class ReadersAfterLossTest extends LossFixture {
  /** The application has read the lost record by a replay, and follows the log from its end. */
  @Test
  void tailFailsAfterTheLossOfTheRecordBeforeItsStart() {
    startCluster(1, 1);
    String name = findLog(0);
    openConsumer(name).close();
    List<RecordingSubscriber> tails = new ArrayList<>();
    loseWrites(0, () -> tails.add(startTail(name, openAndAppend(name, "lost") + 1)));

    assertThat(openAndAppend(name, "replacement")).isEqualTo(1);
    openAndAppend(name, "next");
    cluster.runFor(SETTLING_DURATION);

    assertThat(tails.getFirst().payloads).isEmpty();
    assertThat(tails.getFirst().end.exceptionNow()).hasMessageContaining("has lost");
  }

  @Test
  void standbyFailsAfterTheLossOfTheRecordBeforeItsStart() {
    assertStandbyAtTheEndFails(/* isQueryDelayed= */ false);
  }

  @Test
  void standbyWithADelayedQueryFailsAfterTheLossOfTheRecordBeforeItsStart() {
    assertStandbyAtTheEndFails(/* isQueryDelayed= */ true);
  }

  private void assertStandbyAtTheEndFails(boolean isQueryDelayed) {
    startCluster(1, 1);
    String name = findLog(0);
    openConsumer(name).close();
    var isDropping = new AtomicBoolean();
    PuffinClient client = createClientWithoutQueries(isDropping);
    List<LogStandby> standbys = new ArrayList<>();
    loseWrites(
        0,
        () -> {
          standbys.add(client.openStandby(name, openAndAppend(name, "lost") + 1, _ -> {}));
          cluster.runFor(SETTLING_DURATION);
          isDropping.set(isQueryDelayed);
        });
    assertThat(openAndAppend(name, "replacement")).isEqualTo(1);

    assertTakeoverFails(standbys.getFirst(), isDropping);
  }

  @Test
  void truncationInsideABatchIsRefusedAfterTheLossOfTheEntryThatAnnouncedIt() {
    startCluster(1, 2);
    String name = findLog(0);
    openConsumer(name).close();
    PuffinClient client = createClient();
    LogWriter writer = openInPartition(client, 1, name);
    loseWrites(
        0,
        () -> {
          waitForResult(writer.appendBatch(List.of(new byte[1], new byte[1])));
          client.close();
        });

    LogWriter successor = waitForResult(createClient().openWriter(name));

    assertThatThrownBy(() -> waitForResult(successor.truncateLog(2)))
        .hasMessageContaining("inside a batch");
  }

  /** Both histories grant epoch 2. */
  @Test
  void standbyFailsIfAnotherOpenerHasItsEpoch() {
    startCluster(1, 1);
    String name = findLog(0);
    var isDropping = new AtomicBoolean();
    LogStandby standby = createClientWithoutQueries(isDropping).openStandby(name, 0, _ -> {});
    createFork(
        () -> {
          openAndAppend(name, "first-history");
          cluster.waitUntil(() -> standby.getNextSequence() == 2, TIMEOUT);
          isDropping.set(true);
        },
        () -> openAndAppend(name, "second-history"));
    rebuildMetadata(false);
    cluster.runFor(SETTLING_DURATION);
    startNodes(nodeIds);
    resolveConflicts(List.of("a0", "b0"));

    assertTakeoverFails(standby, isDropping);
  }

  /** The open completes before the loss, and the replay's query after it. */
  @Test
  void takeoverFailsIfTheLogLosesRecordsBelowItsSettledEnd() {
    startCluster(1, 1);
    String name = findLog(0);
    openConsumer(name).close();
    var isDropping = new AtomicBoolean(true);
    PuffinClient client =
        createInterceptedClient(
            builder -> builder.setOperationTimeout(TIMEOUT),
            request -> isDropping.get() && isQuery(request) ? null : request);
    LogStandby standby = client.openStandby(name, 0, _ -> {});
    List<CompletableFuture<LogWriter>> takeovers = new ArrayList<>();
    loseWrites(
        0,
        () -> {
          openAndAppend(name, "lost");
          takeovers.add(standby.takeOverLog());
          cluster.runFor(Duration.ofSeconds(1));
        });

    isDropping.set(false);

    assertThatThrownBy(() -> waitForResult(takeovers.getFirst()))
        .hasMessageContainingAll("has lost", "settledEndSequence=2", "endSequence=1");
  }

  @Test
  void replayOfAWriterFailsIfTheLogHasLostRecordsBelowItsSettledEnd() {
    startCluster(1, 1);
    String name = findLog(0);
    openConsumer(name).close();
    List<LogWriter> writers = new ArrayList<>();
    loseWrites(
        0,
        () -> {
          openAndAppend(name, "lost");
          writers.add(waitForResult(createClient().openWriter(name)));
        });
    var subscriber = new RecordingSubscriber();

    writers.getFirst().replayRecords(0).subscribe(subscriber);

    assertThatThrownBy(() -> waitForResult(subscriber.end))
        .hasMessageContainingAll("has lost", "settledEndSequence=2", "endSequence=1");
  }

  @Test
  void runningConsumerFailsIfItsLogIsDeletedAfterTheLoss() {
    startCluster(1, 1);
    String name = findLog(0);
    SimulatedProcess process = cluster.createProcess("consumer");
    LogConsumer consumer = waitForResult(createClient(process, 64).openConsumer("warehouse", name));
    waitForResult(consumer.commitPages(pollPages(consumer)));
    loseWrites(
        0,
        () -> {
          openAndAppend(name, "lost");
          assertThat(listPayloads(pollPages(consumer))).containsExactly("lost");
          process.pause();
        });
    waitForResult(waitForResult(createClient().openWriter(name)).deleteLog());

    process.resume();

    assertThatThrownBy(() -> pollPages(consumer)).hasMessageContaining("lost a delivered record");
  }

  /** The commit of the lost record arrives after the statement. */
  @Test
  void deletionSucceedsOnceTheConsumerHasCommittedAllSurvivingRecords() {
    startCluster(1, 1);
    String name = findLog(0);
    commitAllPages(name);
    loseWrites(0, () -> openAndAppend(name, "lost"));
    storeCursor(name, 2, /* epoch= */ 2, IntStream.range(0, 2));
    LogWriter writer = waitForResult(createClient().openWriter(name));
    commitAllPages(name);

    waitForResult(writer.deleteLog());
  }

  /** The consumer holds the truncated record, so only an operator may skip it. */
  @Test
  void consumerAndHealthNameTheSkipCommandAtARecordThatNoNodeStores() {
    String name = loseRecordOfClosedSegment();
    waitForResult(waitForResult(createClient().openWriter(name)).truncateLog(2));

    LogConsumer consumer = openConsumer(name);
    cluster.runFor(TIMEOUT);

    assertThatThrownBy(() -> pollPages(consumer))
        .hasMessageContainingAll("sequence=1", "puffin consumer skip warehouse " + name);
    assertThat(cluster.machines.getOperator().findHealthProblem()).contains("puffin consumer skip");
  }

  @Test
  void consumerContinuesAfterTheCommitOfARecordThatNoNodeStores() {
    String name = loseRecordOfClosedSegment();
    var page = new LogPage(name, List.of(new LogRecord(1, 0, new byte[0])));

    waitForResult(openConsumer(name).commitPages(List.of(page)));

    assertThat(listPayloads(pollPages(openConsumer(name)))).containsExactly("second");
  }

  /** The steps of {@code consumer skip}, after the owner has truncated the lost record. */
  @Test
  void descriptionShowsTheLossAndAnInstanceWithoutSlotsCommitsPastIt() {
    String name = loseRecordOfClosedSegment();
    PuffinClient client = createClient();
    waitForResult(waitForResult(client.openWriter(name)).truncateLog(2));
    cluster.runFor(SETTLING_DURATION);

    assertThat(waitForResult(client.describeLog(name)).segments())
        .filteredOn(segment -> segment.partition() == 1 && segment.endSequenceExclusive() == 2)
        .singleElement()
        .satisfies(
            segment ->
                assertThat(segment.replicas())
                    .allMatch(replica -> replica.status() == LogDescription.ReplicaStatus.VOTER)
                    .allMatch(replica -> replica.missingRecordCount() > 0 || replica.end() < 2));
    ConsumerInfo info = waitForResult(client.listConsumers()).getFirst();
    var page = new LogPage(name, List.of(new LogRecord(1, 0, new byte[0])));
    waitForResult(
        waitForResult(
                client.openEventConsumer(info.name(), info.logPrefix(), ConsumerOptions.DEFAULT))
            .commitEvents(List.of(page)));

    assertThat(listPayloads(pollPages(openConsumer(name)))).containsExactly("second");
  }

  @Test
  void consumerOutlastsTimeoutsOfArchiveReads() {
    String name = createLogWithTruncatedArchives();
    var isDropping = new AtomicBoolean(true);
    LogConsumer consumer =
        waitForResult(
            createInterceptedClient(
                    request -> isDropping.get() && isArchiveRead(request) ? null : request)
                .openConsumer("warehouse", name));
    cluster.runFor(TIMEOUT);

    isDropping.set(false);

    assertThat(listPayloads(pollPages(consumer))).startsWith("record-0");
  }

  private String createLogWithTruncatedArchives() {
    startCluster(1, 1);
    String name = findLog(0);
    openConsumer(name).close();
    cluster.changeState(ClusterState::startHistory);
    PuffinClient client =
        createInterceptedClient(builder -> builder.setMaxEntryItemCount(8), request -> request);
    for (int count = 0; count < 30; count++) {
      waitForResult(waitForResult(client.openWriter(name)).appendRecord(new byte[1]));
    }
    waitForResult(waitForResult(client.openWriter(name)).truncateLog(31));
    return name;
  }

  @Test
  void consumerAndTruncatedTailFailAtAnArchiveThatNoNodeStores() {
    String name = createLogWithTruncatedArchives();
    PuffinClient reader =
        createInterceptedClient(
            request -> isArchiveRead(request) ? redirectToAbsentArchive((Read) request) : request);
    var tail = new RecordingSubscriber();

    reader.openReader(name).tailRecords(0).subscribe(tail);
    LogConsumer consumer = waitForResult(reader.openConsumer("warehouse", name));
    cluster.runFor(TIMEOUT);

    assertThat(tail.end.exceptionNow()).isInstanceOf(TruncatedException.class);
    assertThatThrownBy(() -> pollPages(consumer)).hasMessageContaining("has lost an archive");
  }

  private static Read redirectToAbsentArchive(Read read) {
    QuorumLogId id = read.id();
    return new Read(
        new QuorumLogId(id.name(), id.partition(), id.epoch() + 1000, id.ordinal()),
        read.startIndexInclusive(),
        read.endIndexExclusive(),
        read.maxBytes());
  }

  private static boolean isArchiveRead(Message request) {
    return request instanceof Read read && read.id().isArchive();
  }

  /** Returns a log whose entry in partition 0 lists record 1, which partition 1 has lost. */
  private String loseRecordOfClosedSegment() {
    startCluster(1, 2);
    String name = findLog(0);
    LogWriter writer = openInPartition(createClient(), 1, name);
    commitAllPages(name);
    loseWrites(
        1,
        () -> {
          waitForResult(writer.appendRecord("lost".getBytes(UTF_8)));
          appendInPartition(0, name, "second");
        });
    return name;
  }

  /** The lost owner has deleted the segment that the surviving entry lists as open. */
  @Test
  void logOpensOnceTheTombstoneOfALostOwnerHasExpired() {
    startCluster(1, 2);
    String name = findLog(0);
    openConsumer("other-").close();
    openInPartition(createClient(), 1, name);
    loseWrites(
        0,
        () -> {
          openAndAppend(name, "lost");
          cluster.runFor(SETTLING_DURATION);
        });
    assertThatThrownBy(() -> openAndAppend(name, "early"))
        .hasCauseInstanceOf(FencedException.class);

    cluster.runFor(TIMEOUT);

    assertThat(openAndAppend(name, "replacement")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      ints = {
        Release.MIN_FEATURE_LEVEL,
        Release.RELEASE_040_FEATURE_LEVEL,
        Release.RELEASE_041_FEATURE_LEVEL
      })
  void consumerSkipsNoReplacementAfterAStatementAtLevel5(int laterFeatureLevel) {
    String name = loseCommittedRecordAtLevel5();
    cluster.changeState(state -> state.withFeatureLevel(laterFeatureLevel));

    appendInPartition(0, name, "replacement");

    assertThat(listPayloads(pollPages(openConsumer(name)))).contains("replacement");
  }

  /** Returns a log whose consumer has committed record 1, which partition 1 has lost. */
  private String loseCommittedRecordAtLevel5() {
    startCluster(1, 2);
    cluster.changeState(state -> state.withFeatureLevel(Release.MIN_FEATURE_LEVEL));
    String name = findLog(0);
    LogWriter writer = openInPartition(createClient(), 1, name);
    commitAllPages(name);
    loseWrites(
        1,
        () -> {
          waitForResult(writer.appendRecord("lost".getBytes(UTF_8)));
          commitAllPages(name);
        });
    return name;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void consumerSkipsNoReplacementAfterAnUnnoticedRollback(int openCount) {
    startCluster(1, 2);
    String name = findLog(0);
    List<String> holderIds =
        cluster.getState().getMembership(1).members().stream().map(Member::nodeId).toList();
    LogWriter writer = openInPartition(createClient(), 1, name);
    commitAllPages(name);
    cluster.runFor(SETTLING_DURATION);
    Runnable endOutage = cluster.metadata.addOutage(_ -> true);
    var snapshots = createSnapshots(holderIds);
    waitForResult(writer.appendRecord("lost".getBytes(UTF_8)));
    commitAllPages(name);
    writer.close();
    killNodes(holderIds);
    snapshots.forEach(MemoryDisk::restoreSnapshot);
    endOutage.run();
    startNodes(holderIds);
    cluster.waitUntilReady();

    for (int index = 0; index < openCount; index++) {
      assertThat(openAndAppend(name, "replacement-" + index)).isEqualTo(1 + index);
    }

    assertThat(listPayloads(pollPages(openConsumer(name)))).contains("replacement-0");
  }

  @Test
  void pageWithAnUnknownHistoryNumberBlocksNoLaterCommit() {
    startCluster(1, 1);
    String name = findLog(0);
    LogConsumer consumer = openConsumer(name);
    var page = new LogPage(name, List.of(new LogRecord(0, 1, new byte[0], 0, 0, 1, 1000)));
    waitForResult(consumer.commitPages(List.of(page)));
    openAndAppend(name, "second");

    commitAllPages(name);

    assertThat(listPayloads(pollPages(openConsumer(name)))).isEmpty();
  }

  @Test
  void consumerReceivesTheReplacementOfARecordWhoseTaggedCommitArrivesLate() {
    startCluster(1, 1);
    cluster.changeState(state -> state.withFeatureLevel(Release.RELEASE_040_FEATURE_LEVEL));
    String name = findLog(0);
    openConsumer(name).close();
    loseWrites(0, () -> openAndAppend(name, "lost"));
    runClient(client -> client.openWriter(name));
    assertThat(openAndAppend(name, "replacement")).isEqualTo(1);

    storeCursor(name, 2, /* epoch= */ 2, IntStream.range(0, 2));

    assertThat(listPayloads(pollPages(openConsumer(name)))).endsWith("replacement");
  }

  private void commitAllPages(String name) {
    LogConsumer consumer = openConsumer(name);
    waitForResult(consumer.commitPages(pollPages(consumer)));
    consumer.close();
  }

  private PuffinClient createClientWithoutQueries(AtomicBoolean isDropping) {
    return createInterceptedClient(
        request -> isDropping.get() && isQuery(request) ? null : request);
  }

  private static boolean isQuery(Message request) {
    return request instanceof GetStatus || request instanceof Subscribe;
  }

  /** The open completes while {@code isDropping} still delays the tail's queries. */
  private void assertTakeoverFails(LogStandby standby, AtomicBoolean isDropping) {
    CompletableFuture<LogWriter> takeover = standby.takeOverLog();
    cluster.runFor(Duration.ofSeconds(1));
    isDropping.set(false);

    assertThatThrownBy(() -> waitForResult(takeover)).hasMessageContaining("has lost");
  }
}

package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.ConsumerNotFoundException;
import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.ConsumerRegistry;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R22: the records and cursors of two histories, after an operator has accepted their fork. */
@Tag("slow")
class AcceptedForkTest extends RebuildFixture {
  /** A segment id of release 0.2.0, which two histories both assign. */
  private static final QuorumLogId AMBIGUOUS_ID = new QuorumLogId(LogName.of("old"), 0, 1, 0);

  /** The entry and the cursor of the first history survive, but its segment does not. */
  @Test
  void consumerReceivesRecordsBelowTheCursorOfALostHistory() {
    startCluster(1, 1);
    String name = findLog(0);
    createFork(
        () -> {
          appendInPartition(1, name, "first-history");
          LogConsumer consumer = openConsumer(name);
          waitForResult(consumer.commitPages(pollPages(consumer)));
          consumer.close();
          cluster.runFor(SETTLING_DURATION);
          killNodes(List.of("a0", "b0"));
          cluster.changeState(
              state ->
                  state.withPartitions(
                      List.of(state.getMembership(0), state.getMembership(1).markLost(2))));
          cluster.runFor(SETTLING_DURATION);
        },
        () -> {});
    acceptFork();
    cluster.waitUntilReady();

    assertThat(appendInPartition(0, name, "after-fork")).isEqualTo(1);

    assertThat(listPayloads(pollPages(openConsumer(name)))).contains("after-fork");
  }

  /**
   * All disks are rolled back, and the second history assigns the member ids of the first again.
   * One disk of partition 0 returns with the first history's cursor, which is below the log's end.
   */
  @Test
  void consumerSkipsNoRecordWhenMemberIdsHideRivalJoins() {
    startCluster(1, 2);
    String name = findLog(0);
    List<String> metadataNodeIds = listNodeIds(0);
    LogWriter writer = openInPartition(createClient(), 1, name);
    commitAllRecords(name);
    cluster.runFor(SETTLING_DURATION);
    var backup = cluster.metadata.copyValues();
    var snapshotsByDisk = new LinkedHashMap<MemoryDisk, MemoryDisk.Snapshot>();
    for (String nodeId : nodeIds) {
      MemoryDisk disk = cluster.getNode(nodeId).getDisk();
      snapshotsByDisk.put(disk, disk.createSnapshot());
    }
    restartNodes(List.of(metadataNodeIds.getFirst()));
    waitForResult(writer.appendRecord("first-history".getBytes(UTF_8)));
    // A commit by another instance has no epoch tag, as below feature level 5.
    List<LogPage> pages = pollPages(openConsumer(name));
    waitForResult(openConsumer(name).commitPages(pages));
    cluster.runFor(SETTLING_DURATION);
    killNodes(nodeIds);
    MemoryDisk cursorDisk = cluster.getNode(metadataNodeIds.getLast()).getDisk();
    MemoryDisk.Snapshot firstHistorySnapshot = cursorDisk.createSnapshot();
    snapshotsByDisk.forEach(MemoryDisk::restoreSnapshot);
    cluster.machines.replaceMetadata(backup);
    startNodes(nodeIds);
    assertThat(appendInPartition(1, name, "second-history-1")).isEqualTo(1);
    appendInPartition(1, name, "second-history-2");
    killNodes(nodeIds);
    cursorDisk.restoreSnapshot(firstHistorySnapshot);
    cluster.machines.replaceMetadata(Map.of());
    startNodes(nodeIds);

    acceptFork();

    cluster.waitUntilReady();
    assertThat(listPayloads(pollPages(openConsumer(name))))
        .endsWith("second-history-1", "second-history-2");
  }

  @Test
  void forkWithJoinsInOnePartitionResetsTheCursors() {
    startCluster(1, 1);
    commitAllRecords(findLog(0));
    createFork(() -> {}, () -> {});

    acceptFork();

    assertThat(listPayloads(pollPages(openConsumer(findLog(0))))).containsExactly("record-0");
  }

  /** Only crashes and a restore of ZooKeeper occur, which the fault model tolerates. */
  @Test
  @ExpectedToFail(
      value = "Every accepted fork resets the cursors, even if it loses no record",
      withExceptions = AssertionError.class)
  void forkWithJoinsInSeparatePartitionsKeepsTheCursors() {
    startCluster(1, 2);
    commitAllRecords(findLog(0));
    joinInSeparatePartitions(this::restartNodes);

    acceptFork();

    assertAllRecordsSurvive();
    assertThat(listPayloads(pollPages(openConsumer(findLog(0))))).containsExactly("record-1");
  }

  /** One disk is rolled back too, which the fault model also tolerates. */
  @Test
  @ExpectedToFail(
      value = "Every accepted fork resets the cursors, and no state proves this one lossless",
      withExceptions = AssertionError.class)
  void forkWhoseJoinIsLeftOnOneDiskKeepsTheCursors() {
    startCluster(1, 2);
    commitAllRecords(findLog(0));
    joinInSeparatePartitions(
        firstIds -> {
          MemoryDisk disk = cluster.getNode(firstIds.getFirst()).getDisk();
          MemoryDisk.Snapshot snapshot = disk.createSnapshot();
          killNodes(List.of(firstIds.getLast()));
          cluster.runFor(SETTLING_DURATION);
          restartNodes(List.of(firstIds.getFirst()));
          killNodes(firstIds);
          disk.restoreSnapshot(snapshot);
        });

    acceptFork();

    assertAllRecordsSurvive();
    assertThat(listPayloads(pollPages(openConsumer(findLog(0))))).containsExactly("record-1");
  }

  /**
   * The registry is marked as unmigrated after the rebuild, as if neither history had copied it.
   * The consumer commits after the rebuild, so that only the migration can reset its cursor.
   */
  @Test
  @ExpectedToFail(
      value = "The migration resets the cursors after any accepted fork",
      withExceptions = AssertionError.class)
  void forkBeforeTheConsumerMigrationKeepsTheCursors() {
    startCluster(1, 2);
    joinInSeparatePartitions(this::restartNodes);
    acceptFork();
    commitAllRecords(findLog(0));

    cluster.changeState(
        state ->
            state.withConsumers(
                new ConsumerRegistry(state.consumers().registrations(), List.of(), false)));
    cluster.waitUntil(() -> cluster.getState().consumers().isMigrated(), TIMEOUT);

    assertAllRecordsSurvive();
    assertThat(listPayloads(pollPages(openConsumer(findLog(0))))).containsExactly("record-1");
  }

  private void commitAllRecords(String name) {
    LogConsumer consumer = openConsumer(name);
    waitForResult(consumer.commitPages(pollPages(consumer)));
    consumer.close();
  }

  /** The nodes of partition 0 join in one history, and those of partition 1 in another. */
  private void joinInSeparatePartitions(Consumer<List<String>> runFirstHistory) {
    List<String> firstIds = listNodeIds(0);
    List<String> secondIds = listNodeIds(1);
    killNodes(secondIds);
    var backup = cluster.metadata.copyValues();
    runFirstHistory.accept(firstIds);
    killNodes(firstIds);
    cluster.machines.replaceMetadata(backup);
    startNodes(secondIds);
    startNodes(nodeIds);
    startNodes(nodeIds);
  }

  private void restartNodes(List<String> restartedIds) {
    killNodes(restartedIds);
    startNodes(restartedIds);
  }

  private List<String> listNodeIds(int partition) {
    return cluster.getState().getMembership(partition).commitSet().listNodeIds();
  }

  @Test
  void resolvedConflictStopsARunningConsumer() {
    commitInTwoHistories(() -> {});
    acceptFork();
    resolveConflicts();
    LogConsumer consumer = openConsumer(LOG_NAMES.getFirst());
    waitForResult(consumer.commitPages(pollPages(consumer)));
    cluster.changeState(
        state ->
            state.withPartitions(
                state.partitions().stream().map(Membership::markConflict).toList()));

    resolveConflicts();

    assertThatThrownBy(() -> pollPages(consumer))
        .hasCauseInstanceOf(ConsumerNotFoundException.class);
    assertThat(listPayloads(pollPages(openConsumer(LOG_NAMES.getFirst()))))
        .isEqualTo(expectedRecords);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void takeoversWithoutRecordsDoNotHideAConflict(int segmentPartition) {
    startCluster(1, 1);
    String name = findLog(0);
    // Otherwise the histories close the first segment in different epochs, which is a conflict.
    runClient(client -> client.openWriter(name));
    createFork(
        () -> {
          // Without a0, each open needs a marker (R9), so its deletions precede its entry.
          killNodes(List.of("a0"));
          PuffinClient client = createClient();
          for (int count = 0; count < 10 || listsEarlyEmptySegment(name); count++) {
            assertThat(count).isLessThan(200);
            waitForResult(client.openWriter(name));
            cluster.runFor(Duration.ofMillis(300));
          }
        },
        () -> appendInPartition(segmentPartition, name, "second-history"));

    acceptFork();

    assertThat(cluster.getState().getMembership(0).hasConflict()).isTrue();
    assertThat(cluster.getState().getMembership(1).hasConflict()).isFalse();
    resolveConflicts();
    var records = runClient(client -> client.openReader(name).readRecords(1, 2, 1 << 10));
    assertThat(records)
        .extracting(record -> new String(record.payload(), UTF_8))
        .containsExactly("second-history");
  }

  /** The first history has archived every epoch of the second. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void archivesDoNotHideAConflict(int secondEpochCount) {
    startCluster(1, 1);
    String name = findLog(0);
    createFork(
        () -> writeEpochs(name, 60, "first-history"),
        () -> writeEpochs(name, secondEpochCount, "second-history"));

    acceptFork();

    assertThat(cluster.getState().getMembership(0).hasConflict()).isTrue();
    resolveConflicts();
    var records = runClient(client -> client.openReader(name).readRecords(1, 2, 1 << 10));
    assertThat(records)
        .extracting(record -> new String(record.payload(), UTF_8))
        .containsExactly("second-history");
  }

  @Test
  void archivesDoNotHideTheRecordsOfAnOpenSegment() {
    createForkInArchivedEmptyEpoch();

    acceptFork();

    assertThat(cluster.getState().getMembership(0).hasConflict()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Only the join compares an open segment, and it does not wait for an archive",
      withExceptions = AssertionError.class)
  void unavailableArchiveDoesNotHideTheRecordsOfAnOpenSegment() {
    createForkInArchivedEmptyEpoch();
    Runnable allowReads =
        cluster
            .machines
            .getNetwork()
            .addDropFilter(
                delivery -> delivery.message() instanceof Read read && read.id().isArchive());

    acceptFork();
    cluster.runFor(TIMEOUT);
    allowReads.run();
    cluster.runFor(TIMEOUT);

    assertThat(cluster.getState().getMembership(0).hasConflict()).isTrue();
  }

  /** Epoch 2 has a record only in the second history, and the first has archived that epoch. */
  private void createForkInArchivedEmptyEpoch() {
    startCluster(1, 1);
    String name = findLog(0);
    createFork(
        () -> {
          runClient(client -> client.openWriter(name));
          writeEpochs(name, 60, "first-history");
        },
        () -> writeEpochs(name, 1, "second-history"));
  }

  private void writeEpochs(String name, int epochCount, String payload) {
    PuffinClient client = createClient(cluster.createProcess("operator"), 8);
    for (int count = 0; count < epochCount; count++) {
      waitForResult(waitForResult(client.openWriter(name)).appendRecord(payload.getBytes(UTF_8)));
    }
    client.close();
  }

  @Test
  void takeoversWithoutRecordsAreNoConflict() {
    startCluster(1, 1);
    Runnable openLogs = () -> LOG_NAMES.forEach(name -> runClient(each -> each.openWriter(name)));
    createFork(
        () -> {
          for (int count = 0; count < 10; count++) {
            openLogs.run();
          }
          storeSegment(List.of("c0"), AMBIGUOUS_ID, List.of("equal"));
        },
        () -> storeSegment(List.of("a0", "b0"), AMBIGUOUS_ID, List.of("equal", "later")));

    acceptFork();

    assertAllRecordsSurvive();
  }

  @Test
  void replacesTheLosingRecordsOfAnAmbiguousSegment() {
    startCluster(1, 1);
    String padding = "x".repeat(100 << 10);
    createFork(
        () -> storeSegment(List.of("c0"), AMBIGUOUS_ID, List.of(padding, padding, "first-history")),
        () ->
            storeSegment(
                List.of("a0", "b0"), AMBIGUOUS_ID, List.of(padding, padding, "second-history")));

    acceptFork();

    assertThat(cluster.getState().getMembership(0).hasConflict()).isTrue();
    resolveConflicts();
    for (String nodeId : nodeIds) {
      assertThat(readPayloads(nodeId, AMBIGUOUS_ID, 2)).containsExactly("second-history");
    }
  }

  /** The second history ends in epoch 4 at the latest. */
  private boolean listsEarlyEmptySegment(String name) {
    QuorumLogId id = cluster.getState().getMetadataLogId(LogName.of(name));
    return cluster.getNode("c0").getStore().listLogs().stream()
        .filter(log -> log.getId().equals(id))
        .flatMap(
            log -> MetadataEntryCodec.decode(log.getState().copyEntryPayload()).segments().stream())
        .anyMatch(segment -> segment.epoch() > 1 && segment.epoch() <= 4);
  }

  private void acceptFork() {
    acceptsFork = true;
    assertThat(rebuildMetadata(false).nodeIdsByRivalHistory()).hasSize(2);
    cluster.runFor(SETTLING_DURATION);
    startNodes(nodeIds);
  }

  private void resolveConflicts() {
    cluster.runFor(SETTLING_DURATION);
    trustDisks(new TrustDisks(List.of("a0", "b0"), List.of(), List.of(), false));
    startNodes(nodeIds);
    cluster.waitUntilReady();
    cluster.runFor(SETTLING_DURATION);
  }
}

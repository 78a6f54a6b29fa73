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
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.protocol.metadatalog.MetadataEntryCodec;
import io.puffinwal.server.lifecycle.RebuildPlan;
import io.puffinwal.server.metadata.MetadataStore.VersionedValue;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R22, R23: the records and cursors of two histories that each have joins of their own. */
@Tag("slow")
class RivalForkTest extends RebuildFixture {
  private static final List<String> SECOND_HISTORY_IDS = List.of("a0", "b0");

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
    rebuildRivalFork();
    resolveConflicts(SECOND_HISTORY_IDS);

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
    var snapshotsByDisk = createSnapshots(nodeIds);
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

    assertThat(rebuildRivalFork().rivalPartitions()).containsExactly(0);
    assertThat(cluster.getState().partitions())
        .map(Membership::hasConflict)
        .containsExactly(true, false);

    resolveConflicts(nodeIds.stream().filter(id -> !id.equals(metadataNodeIds.getLast())).toList());
    assertThat(listPayloads(pollPages(openConsumer(name))))
        .endsWith("second-history-1", "second-history-2");
  }

  /**
   * The first history commits in partition 1 without a join, and all disks of that partition are
   * rolled back. The states equal those of a lossless fork, and the log grows past the cursor
   * again.
   */
  @Test
  void consumerSkipsNoRecordWhenAForkLooksLossless() {
    startCluster(1, 2);
    String name = findLog(0);
    List<String> metadataNodeIds = listNodeIds(0);
    List<String> segmentNodeIds = listNodeIds(1);
    LogWriter writer = openInPartition(createClient(), 1, name);
    commitAllRecords(name);
    cluster.runFor(SETTLING_DURATION);
    var backup = cluster.metadata.copyValues();
    var snapshotsByDisk = createSnapshots(segmentNodeIds);
    restartNodes(List.of(metadataNodeIds.getFirst()));
    waitForResult(writer.appendRecord("first-history".getBytes(UTF_8)));
    List<LogPage> pages = pollPages(openConsumer(name));
    waitForResult(openConsumer(name).commitPages(pages));
    writer.close();
    cluster.runFor(SETTLING_DURATION);
    killNodes(nodeIds);
    snapshotsByDisk.forEach(MemoryDisk::restoreSnapshot);
    cluster.machines.replaceMetadata(backup);
    startNodes(segmentNodeIds);
    startNodes(nodeIds);
    startNodes(nodeIds);

    assertThat(rebuildMetadata(false).rivalPartitions()).isEmpty();

    cluster.runFor(SETTLING_DURATION);
    startNodes(nodeIds);
    assertThat(appendInPartition(1, name, "second-history-1")).isEqualTo(1);
    appendInPartition(1, name, "second-history-2");
    assertThat(listPayloads(pollPages(openConsumer(name))))
        .endsWith("second-history-1", "second-history-2");
  }

  @Test
  void forkWithJoinsInOnePartitionResetsTheCursors() {
    startCluster(1, 1);
    commitAllRecords(findLog(0));
    createFork(() -> {}, () -> {});

    rebuildRivalFork();
    resolveConflicts(nodeIds);

    assertThat(listPayloads(pollPages(openConsumer(findLog(0))))).containsExactly("record-0");
  }

  /** Only crashes and a restore of ZooKeeper occur, which the fault model tolerates. */
  @Test
  void forkWithJoinsInSeparatePartitionsKeepsTheCursors() {
    startCluster(1, 2);
    commitAllRecords(findLog(0));
    joinInSeparatePartitions(this::restartWithoutZoneWitnesses);

    assertRebuildKeepsRecordsAndCursors();
  }

  /** One disk is rolled back too, which the fault model also tolerates. */
  @Test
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

    assertRebuildKeepsRecordsAndCursors();
  }

  /**
   * Only the restored store holds the first history's join, whose generation both histories have.
   */
  @Test
  void forkWhoseJoinWasUndoneKeepsTheCursors() {
    startCluster(1, 1);
    commitAllRecords(findLog(0));
    List<Map<String, VersionedValue>> backups = new ArrayList<>();
    cluster.metadata.addWriteObserver(
        (key, _) -> {
          if (key.equals(StoredClusterState.KEY)) {
            backups.add(cluster.metadata.copyValues());
          }
        });
    long memberId = StoredClusterState.getLatestMemberId(cluster.getState().getMembership(0));
    cluster.startNode("c0");
    cluster
        .machines
        .getScheduler()
        .runUntil(
            () ->
                StoredClusterState.getLatestMemberId(cluster.getState().getMembership(0))
                    > memberId,
            TIMEOUT);
    killNodes(nodeIds);
    var joinedValues = backups.getLast();
    cluster.machines.replaceMetadata(backups.get(backups.size() - 2));
    startNodes(nodeIds);
    appendToAllLogs();
    killNodes(nodeIds);
    cluster.machines.replaceMetadata(joinedValues);
    startNodes(nodeIds);

    assertRebuildKeepsRecordsAndCursors();
  }

  /** Level 5 records only the last join of the whole cluster. */
  @Test
  void losslessForkAtLevel5WaitsForTheOperatorAndLosesNoRecord() {
    startCluster(1, 2);
    cluster.changeState(state -> state.withFeatureLevel(Release.MIN_FEATURE_LEVEL));
    cluster.runFor(SETTLING_DURATION);
    commitAllRecords(findLog(0));
    joinInSeparatePartitions(this::restartWithoutZoneWitnesses);

    assertThat(rebuildRivalFork().rivalPartitions()).containsExactly(0, 1);

    resolveConflicts(nodeIds);
    assertAllRecordsSurvive();
    assertThat(listPayloads(pollPages(openConsumer(findLog(0))))).isEqualTo(expectedRecords);
  }

  /** The first history has the greater member ids, but its members' disks are rolled back. */
  @Test
  void resolvedConflictContinuesOnTheMembersOfTheNamedHistory() {
    startCluster(1, 2);
    drainNodes(List.of("a1", "b1", "c1"));
    List<String> rolledBackIds = List.of("a0", "a1", "b0", "b1");
    killNodes(nodeIds);
    var backup = cluster.metadata.copyValues();
    var snapshotsByDisk = createSnapshots(rolledBackIds);
    startNodes(nodeIds);
    setMode(List.of("a1", "b1"), NodeInfo.Mode.ACTIVE);
    drainNodes(List.of("a0", "b0"));
    restartNodes(nodeIds);
    appendToAllLogs("first-history");
    expectedRecords.removeLast();
    killNodes(nodeIds);
    snapshotsByDisk.forEach(MemoryDisk::restoreSnapshot);
    cluster.machines.replaceMetadata(backup);
    startNodes(rolledBackIds);
    trustDisks(new TrustDisks(List.of("a0", "b0"), List.of("c0", "c1"), List.of(), false));
    appendToAllLogs();
    startNodes(nodeIds);
    startNodes(nodeIds);

    rebuildRivalFork();
    resolveConflicts(rolledBackIds);

    assertAllRecordsSurvive();
  }

  private void assertRebuildKeepsRecordsAndCursors() {
    RebuildPlan plan = rebuildMetadata(false);
    cluster.runFor(SETTLING_DURATION);
    startNodes(nodeIds);

    assertThat(plan.heads())
        .hasSize(2)
        .noneMatch(
            head ->
                plan.heads().stream()
                    .allMatch(other -> head.lineage().includesJoins(other.lineage())));
    assertAllRecordsSurvive();
    assertThat(listPayloads(pollPages(openConsumer(findLog(0)))))
        .isEqualTo(expectedRecords.subList(1, expectedRecords.size()));
    assertThat(cluster.listNodes()).allMatch(node -> node.listKeptCopies().isEmpty());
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
    restartWithoutZoneWitnesses(secondIds);
    startNodes(nodeIds);
    startNodes(nodeIds);
  }

  /**
   * Joins like release 0.4.0, because the other nodes are given up until the joins are complete.
   */
  private void restartWithoutZoneWitnesses(List<String> restartedIds) {
    List<String> otherIds = nodeIds.stream().filter(id -> !restartedIds.contains(id)).toList();
    setMinDiskIncarnation(otherIds, Integer.MAX_VALUE);
    restartNodes(restartedIds);
    setMinDiskIncarnation(otherIds, 0);
    cluster.runFor(SETTLING_DURATION);
  }

  /** Unlike {@code changeState}, this also changes a restored state. */
  private void setMinDiskIncarnation(List<String> changedIds, long minimum) {
    var stored = StoredClusterState.decode(cluster.metadata.getValue(StoredClusterState.KEY));
    ClusterState state = stored.state();
    for (String nodeId : changedIds) {
      state = state.withNode(state.getNode(nodeId).withMinDiskIncarnation(minimum));
    }
    cluster.metadata.putState(stored.createSuccessor(state));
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
    rebuildRivalFork();
    resolveConflicts(SECOND_HISTORY_IDS);
    LogConsumer consumer = openConsumer(LOG_NAMES.getFirst());
    waitForResult(consumer.commitPages(pollPages(consumer)));
    cluster.changeState(
        state ->
            state.withPartitions(
                state.partitions().stream().map(Membership::markConflict).toList()));

    resolveConflicts(SECOND_HISTORY_IDS);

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

    rebuildRivalFork();

    assertThat(cluster.getState().getMembership(0).hasConflict()).isTrue();
    resolveConflicts(SECOND_HISTORY_IDS);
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

    rebuildRivalFork();

    assertThat(cluster.getState().getMembership(0).hasConflict()).isTrue();
    resolveConflicts(SECOND_HISTORY_IDS);
    var records = runClient(client -> client.openReader(name).readRecords(1, 2, 1 << 10));
    assertThat(records)
        .extracting(record -> new String(record.payload(), UTF_8))
        .containsExactly("second-history");
  }

  @Test
  void archivesDoNotHideTheRecordsOfAnOpenSegment() {
    createForkInArchivedEmptyEpoch();

    rebuildRivalFork();

    assertThat(cluster.getState().getMembership(0).hasConflict()).isTrue();
  }

  @Test
  void unavailableArchiveDoesNotHideTheRecordsOfAnOpenSegment() {
    createForkInArchivedEmptyEpoch();
    Runnable allowReads =
        cluster
            .machines
            .getNetwork()
            .addDropFilter(
                delivery -> delivery.message() instanceof Read read && read.id().isArchive());

    rebuildRivalFork();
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

  /** The logs of both histories agree, so the operator may name all nodes. */
  @Test
  void takeoversWithoutRecordsLoseNoRecordIfAllNodesAreNamed() {
    startCluster(1, 1);
    createFork(
        () -> {
          for (int count = 0; count < 10; count++) {
            LOG_NAMES.forEach(name -> runClient(client -> client.openWriter(name)));
          }
        },
        () -> {});

    rebuildRivalFork();
    resolveConflicts(nodeIds);

    assertAllRecordsSurvive();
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

  private RebuildPlan rebuildRivalFork() {
    RebuildPlan plan = rebuildMetadata(false);
    assertThat(plan.nodeIdsByRivalHistory()).hasSize(2);
    cluster.runFor(SETTLING_DURATION);
    startNodes(nodeIds);
    return plan;
  }
}

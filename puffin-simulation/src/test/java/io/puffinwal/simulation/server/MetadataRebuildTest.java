package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.lifecycle.MetadataRebuild;
import io.puffinwal.server.lifecycle.RebuildPlan;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.metadata.NodeRestartException;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.storage.journal.NodeMetadataFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Complete nodes and clients on a metadata store that is lost or restored (R23). */
@Tag("slow")
class MetadataRebuildTest {
  private static final List<String> FIRST_NODES = List.of("a0", "b0", "c0");
  private static final List<String> LOG_NAMES = List.of("log-0", "log-1", "log-2", "log-3");
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(5);

  private final List<String> expectedRecords = new ArrayList<>();
  private final List<String> stoppedNodeIds = new ArrayList<>();
  private boolean acceptsFork;
  private ScriptedCluster cluster;
  private List<String> nodeIds;
  private List<String> operatorEndpoints;

  @Test
  void keepsMovedLogsWhenBackupIsRestored() {
    startCluster(1, 2);
    var backup = cluster.metadata.copyValues();
    drainNodes(FIRST_NODES);
    appendToAllLogs();
    killNodes(nodeIds);

    cluster.machines.replaceMetadata(backup);
    List<String> allButLastNode = nodeIds.subList(0, nodeIds.size() - 1);
    startNodes(allButLastNode);

    allButLastNode.forEach(this::assertWaitsForRebuild);
    startNodes(nodeIds);
    assertAllRecordsSurvive();
  }

  @Test
  void mergesForkOfNodesThatNeverSawTheLaterState() {
    startCluster(1, 2);
    drainNodes(List.of("a1", "b1", "c1"));
    setMode(List.of("a1", "b1", "c1"), NodeInfo.Mode.ACTIVE);
    killNodes(List.of("a0"));
    var backup = cluster.metadata.copyValues();
    drainNodes(FIRST_NODES);
    appendToAllLogs();
    killNodes(nodeIds);
    long latestVersion = cluster.getState().version();

    cluster.machines.replaceMetadata(backup);
    while (cluster.getState().version() <= latestVersion) {
      killNodes(List.of("a0"));
      startNodes(List.of("a0"));
    }
    startNodes(nodeIds);

    assertThat(stoppedNodeIds).containsExactly("a0");
    startNodes(nodeIds);
    nodeIds.forEach(this::assertWaitsForRebuild);
    assertThat(rebuildMetadata(false).isForked()).isTrue();
    assertAllRecordsSurvive();
    assertThat(cluster.getState().getNode("a0").mode()).isEqualTo(NodeInfo.Mode.DRAINING);
  }

  @Test
  void staleNodeRefusesBackupThatAnotherNodeHasFlagged() {
    startCluster(1, 1);
    killNodes(List.of("c0"));
    var backup = cluster.metadata.copyValues();
    cluster.runFor(SETTLING_DURATION);
    killNodes(nodeIds);

    cluster.machines.replaceMetadata(backup);
    startNodes(List.of("a0"));
    killNodes(List.of("a0"));
    startNodes(List.of("c0"));

    assertWaitsForRebuild("c0");
  }

  @Test
  void membersWithoutMetadataAccessLearnOfTheirReplacement() {
    startCluster(1, 2);
    drainNodes(List.of("a1", "b1", "c1"));
    FIRST_NODES.forEach(
        nodeId -> cluster.metadata.addOutage(cluster.getNode(nodeId).getHost()::equals));
    var backup = cluster.metadata.copyValues();
    setMode(List.of("a1", "b1", "c1"), NodeInfo.Mode.ACTIVE);
    drainNodes(FIRST_NODES);
    appendToAllLogs();
    killNodes(nodeIds);

    cluster.machines.replaceMetadata(backup);
    cluster.metadata.heal();
    startNodes(FIRST_NODES);

    FIRST_NODES.forEach(this::assertWaitsForRebuild);
    assertThatThrownBy(() -> rebuildMetadata(true)).hasMessageContaining("cannot prove");
    startNodes(nodeIds);
    rebuildMetadata(false);
    assertAllRecordsSurvive();
  }

  @Test
  void forkCannotJoinFromSourcesOfAnotherHistory() {
    startCluster(1, 1);
    killNodes(List.of("c0"));
    var backup = cluster.metadata.copyValues();
    cluster.runFor(SETTLING_DURATION);
    // The sources notice neither the restore nor that they are cut off.
    for (String nodeId : List.of("a0", "b0")) {
      cluster.metadata.dropRequests(cluster.getNode(nodeId).getProcess());
    }

    cluster.machines.replaceMetadata(backup);
    startNodes(List.of("c0"));

    assertThat(ScriptedCluster.streamMembers(cluster.getState()))
        .filteredOn(member -> member.nodeId().equals("c0"))
        .hasSize(ScriptedCluster.PARTITION_COUNT)
        .allMatch(member -> member.state() == Member.State.RESTARTED);
    assertThat(cluster.getNode("c0").isReady()).isFalse();
  }

  @Test
  void runningNodesServeThroughLossAndRebuild() {
    startCluster(1, 1);

    cluster.machines.replaceMetadata(Map.of());
    cluster.runFor(SETTLING_DURATION);
    appendToAllLogs();
    RebuildPlan plan = rebuildMetadata(false);

    assertThat(ScriptedCluster.streamMembers(plan.state())).allMatch(Member::isVoter);
    cluster.restartNode("a0");
    assertAllRecordsSurvive();
    assertThat(stoppedNodeIds).isEmpty();
    assertThat(rebuildMetadata(false).isNeeded()).isFalse();
  }

  @Test
  void rebuildsFromTwoRunningZones() {
    startCluster(1, 1);
    killNodes(List.of("c0"));
    cluster.machines.replaceMetadata(Map.of());

    assertThat(rebuildMetadata(false).failureByNodeId()).containsOnlyKeys("c0");

    appendToAllLogs();
    startNodes(nodeIds);
    assertAllRecordsSurvive();
  }

  @Test
  void refusesRebuildFromRolledBackZoneAndStaleZone() {
    startCluster(1, 1);
    killNodes(List.of("c0"));
    MemoryDisk.Snapshot diskSnapshot = cluster.getNode("a0").getDisk().createSnapshot();
    appendToAllLogs();
    killNodes(nodeIds);

    cluster.getNode("a0").getDisk().restoreSnapshot(diskSnapshot);
    cluster.machines.replaceMetadata(Map.of());
    startNodes(List.of("a0", "c0"));

    assertThatThrownBy(() -> rebuildMetadata(false))
        .hasMessageContainingAll("cannot prove", "b0", "--accept-unreachable");
    assertThat(cluster.metadata.copyValues()).doesNotContainKey(StoredClusterState.KEY);
    startNodes(nodeIds);
    rebuildMetadata(false);
    assertAllRecordsSurvive();
  }

  @Test
  void refusesRebuildFromEmptyZoneAndStaleZoneThatHadExcludedTheThird() {
    startCluster(1, 1);
    killNodes(List.of("a0"));
    cluster.runFor(SETTLING_DURATION);
    cluster.getNode("a0").start();
    cluster.waitUntil(
        () -> ScriptedCluster.streamMembers(cluster.getState()).allMatch(Member::isVoter), TIMEOUT);
    // c0 has witnessed the join of a0, but has not stored its completion.
    killNodes(List.of("c0"));
    appendToAllLogs();
    killNodes(nodeIds);
    cluster.getNode("b0").wipeDisk();
    cluster.machines.replaceMetadata(Map.of());
    startNodes(List.of("b0", "c0"));

    assertThatThrownBy(() -> rebuildMetadata(false)).hasMessageContainingAll("cannot prove", "a0");
    startNodes(nodeIds);
    rebuildMetadata(false);
    assertAllRecordsSurvive();
  }

  @Test
  void reportsRestoredStoreAsCurrentOnlyWithProof() {
    startCluster(1, 1);
    killNodes(List.of("c0"));
    MemoryDisk.Snapshot diskSnapshot = cluster.getNode("a0").getDisk().createSnapshot();
    var backup = cluster.metadata.copyValues();
    cluster.runFor(SETTLING_DURATION);
    appendToAllLogs();
    killNodes(nodeIds);

    cluster.getNode("a0").getDisk().restoreSnapshot(diskSnapshot);
    cluster.machines.replaceMetadata(backup);
    startNodes(List.of("a0", "c0"));

    assertThatThrownBy(() -> rebuildMetadata(false)).hasMessageContainingAll("cannot prove", "b0");
    startNodes(List.of("b0"));
    assertThat(stoppedNodeIds).containsExactlyInAnyOrder("a0", "c0");
    // Neither history has a join, so the nodes merge them without the command.
    startNodes(nodeIds);
    assertAllRecordsSurvive();
  }

  @Test
  void rebuildsStoreThatOnlyADiskIncarnationShowsAsRestored() {
    startCluster(1, 1);
    killNodes(nodeIds);
    var backup = cluster.metadata.copyValues();
    MemoryDisk disk = cluster.getNode("a0").getDisk();
    byte[] oldCopy = disk.getContent(NodeMetadataFiles.FILE_NAMES.getFirst()).clone();
    for (int startCount = 0; startCount < 2; startCount++) {
      startNodes(List.of("a0"));
      killNodes(List.of("a0"));
    }
    for (String fileName : NodeMetadataFiles.FILE_NAMES) {
      System.arraycopy(oldCopy, 0, disk.getContent(fileName), 0, oldCopy.length);
    }
    cluster.machines.replaceMetadata(backup);
    // The outage prevents a0 from flagging the store.
    cluster.metadata.addOutage(cluster.getNode("a0").getHost()::equals);
    startNodes(nodeIds);

    assertThat(rebuildMetadata(false).isNeeded()).isTrue();
    cluster.metadata.heal();
    assertAllRecordsSurvive();
  }

  @Test
  void nodesDoNotRebuildWhileOneOfThemAcceptsItsStore() {
    startCluster(1, 1);
    var backup = cluster.metadata.copyValues();
    cluster.restartNode("a0");
    cluster.runFor(SETTLING_DURATION);
    cluster.metadata.dropRequests(cluster.getNode("c0").getProcess());
    cluster.machines.replaceMetadata(backup);

    cluster.runFor(SETTLING_DURATION.multipliedBy(3));

    assertThat(rebuildMetadata(false).isNeeded()).isTrue();
  }

  @Test
  void nodesDoNotRebuildFromAnswersThatPrecedeTheLastRestore() {
    startCluster(1, 1);
    var backup = cluster.metadata.copyValues();
    cluster.restartNode("b0");
    cluster.runFor(SETTLING_DURATION);
    SimulatedProcess rebuilder = cluster.getNode("a0").getProcess();
    SimulatedProcess lastResponder = cluster.getNode("c0").getProcess();
    rebuilder.pause();
    cluster.machines.replaceMetadata(backup);
    cluster.runFor(SETTLING_DURATION);
    lastResponder.pause();
    cluster.metadata.addOutage(lastResponder.getHost()::equals);
    rebuilder.resume();
    cluster.runFor(Duration.ofSeconds(1));

    cluster.machines.replaceMetadata(backup);
    killNodes(List.of("b0"));
    cluster.runFor(Duration.ofSeconds(1));
    lastResponder.resume();
    cluster.runFor(SETTLING_DURATION);

    assertThat(rebuildMetadata(false).isNeeded()).isTrue();
  }

  @Test
  void refusesPreviewAfterStoreWasRebuiltAndErasedAgain() {
    MetadataRebuild preview = previewRebuildOfErasedStore();
    rebuildMetadata(false);
    drainNodes(FIRST_NODES);
    appendToAllLogs();
    cluster.machines.replaceMetadata(Map.of());

    assertThatThrownBy(() -> confirmPreview(preview)).hasMessageContaining("since the preview");

    assertThat(cluster.metadata.copyValues()).doesNotContainKey(StoredClusterState.KEY);
    assertThat(rebuildMetadata(false).isForked()).isFalse();
    assertAllRecordsSurvive();
    assertThat(stoppedNodeIds).isEmpty();
  }

  @Test
  void appliesOldPreviewOnlyWhileRebuildIsNeeded() {
    MetadataRebuild preview = previewRebuildOfErasedStore();
    cluster.runFor(SETTLING_DURATION);
    appendToAllLogs();

    assertThat(confirmPreview(preview).isNeeded()).isTrue();
    assertThat(confirmPreview(preview).isNeeded()).isFalse();
    assertAllRecordsSurvive();
  }

  @Test
  void rebuildExceedsEarlierRebuildAlthoughItsClockIsBehind() {
    startCluster(1, 1);
    cluster.machines.replaceMetadata(Map.of());
    long firstVersion = rebuildMetadata(false, Duration.ofDays(1)).state().version();
    assertAllRecordsSurvive();
    cluster.machines.replaceMetadata(Map.of());

    assertThat(rebuildMetadata(false).state().version()).isGreaterThan(firstVersion);
    assertAllRecordsSurvive();
  }

  @Test
  void keepsMovedLogsWhenNodeReturnsWithEarlierRebuildOfGreaterVersion() {
    startCluster(1, 2);
    List<String> secondNodes = List.of("a1", "b1", "c1");
    drainNodes(secondNodes);
    Host onlyHolder = cluster.getNode("c1").getHost();
    Runnable endOutage =
        cluster.metadata.addOutage(host -> !host.equals(onlyHolder) && host.isStorageNode());
    cluster.runFor(SETTLING_DURATION);
    List<String> otherNodes = nodeIds.stream().filter(nodeId -> !nodeId.equals("c1")).toList();
    cluster.machines.replaceMetadata(Map.of());
    long firstVersion = rebuildMetadata(false, Duration.ofDays(1)).state().version();
    killNodes(otherNodes);
    cluster.runFor(SETTLING_DURATION);
    killNodes(nodeIds);
    cluster.machines.replaceMetadata(Map.of());
    endOutage.run();
    startNodes(otherNodes);
    assertThat(rebuildMetadata(false).state().version()).isLessThan(firstVersion);
    cluster.runFor(SETTLING_DURATION);
    setMode(List.of("a1", "b1"), NodeInfo.Mode.ACTIVE);
    drainNodes(List.of("a0", "b0"));
    killNodes(List.of("c0"));
    appendToAllLogs();
    killNodes(nodeIds);

    startNodes(List.of("c1"));
    startNodes(nodeIds);
    // Each rebuild counts as a join of its history.
    acceptsFork = true;
    RebuildPlan plan = rebuildMetadata(false);

    assertThat(ScriptedCluster.streamMembers(plan.state()).map(Member::nodeId))
        .containsOnly("a1", "b1", "c0");
    assertAllRecordsSurvive();
  }

  @Test
  void refusesForkInWhichBothHistoriesCommittedAndKeepsEveryDisk() {
    commitInTwoHistories(() -> {});

    assertThatThrownBy(() -> rebuildMetadata(false))
        .hasMessageContainingAll("--accept-fork", "[a0, b0]", "[c0]");
    assertThat(cluster.listNodes()).allMatch(node -> node.listKeptCopies().isEmpty());

    acceptsFork = true;
    rebuildMetadata(false);
    cluster.runFor(SETTLING_DURATION);

    assertThat(cluster.listNodes()).allMatch(node -> node.listKeptCopies().size() == 1);
  }

  /** Both histories open each log at the same epoch, and checksums cannot tell them apart. */
  @Test
  void servesNoRecordOfTheLosingHistory() {
    commitInTwoHistories(
        () -> {
          killNodes(List.of("a0", "b0"));
          cluster.changeState(
              state ->
                  state.withPartitions(
                      state.partitions().stream().map(each -> each.markLost(2)).toList()));
          cluster.runFor(SETTLING_DURATION);
        });
    acceptsFork = true;

    rebuildMetadata(false);

    cluster.waitUntilReady();
    cluster.runFor(SETTLING_DURATION);
    for (String name : LOG_NAMES) {
      var segment = runClient(client -> client.describeLog(name)).segments().getLast();
      var id =
          new QuorumLogId(
              LogName.of(name), segment.partition(), segment.epoch(), segment.ordinal());
      assertThat(readPayloads("c0", id)).containsExactly(expectedRecords.getLast());
    }
    assertAllRecordsSurvive();
  }

  /** A name that is opened again makes the collector delete its earlier segments on any node. */
  @Test
  void everyNodeKeepsACopyWhenEmptyDisksAreTrusted() {
    startCluster(1, 2);
    List<String> wipedIds =
        cluster.getState().getMembership(0).members().stream().map(Member::nodeId).toList();
    killNodes(wipedIds);
    wipedIds.forEach(nodeId -> cluster.getNode(nodeId).wipeDisk());
    startNodes(wipedIds);

    trustDisks(new TrustDisks(wipedIds, List.of(), List.of(), true));

    assertThat(stoppedNodeIds).containsExactlyInAnyOrderElementsOf(nodeIds);
    startNodes(nodeIds);
    cluster.waitUntilReady();
    assertThat(cluster.listNodes()).allMatch(node -> node.listKeptCopies().size() == 1);
  }

  @Test
  void findsWaitingNodeThatNoOtherCopyNames() {
    rollBackAllButAddedNode();
    cluster.machines.replaceMetadata(Map.of());
    startNodes(nodeIds);

    assertThat(rebuildMetadata(false).reachedNodeIds()).contains("b1");
    assertAllRecordsSurvive();
  }

  @Test
  void automaticRebuildFindsNodeThatNoOtherCopyNames() {
    var backup = rollBackAllButAddedNode();
    cluster.machines.replaceMetadata(backup);
    startNodes(List.of("b1"));
    killNodes(List.of("b1"));
    startNodes(FIRST_NODES);
    FIRST_NODES.forEach(this::assertWaitsForRebuild);

    startNodes(nodeIds);

    assertAllRecordsSurvive();
  }

  @Test
  void refusesRebuildWhileEndpointThatNoCopyNamesIsDown() {
    rollBackAllButAddedNode();
    cluster.machines.replaceMetadata(Map.of());
    startNodes(FIRST_NODES);
    operatorEndpoints.add(cluster.getNode("b1").getAddress());

    assertThatThrownBy(() -> rebuildMetadata(false))
        .hasMessageContainingAll("did not answer", operatorEndpoints.getLast());
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void keepsRecordsThroughRandomRestores(long seed) {
    var random = new SplittableRandom(seed);
    startCluster(seed, 2);
    List<Map<String, MetadataStore.VersionedValue>> backups = new ArrayList<>(List.of(Map.of()));
    for (int round = 0; round < 3; round++) {
      killNodes(List.of(nodeIds.get(random.nextInt(nodeIds.size()))));
      for (int step = 0; step < 3; step++) {
        backups.add(cluster.metadata.copyValues());
        cluster.runFor(Duration.ofMillis(random.nextInt(1000)));
      }
      appendToAllLogs();

      killNodes(nodeIds.stream().filter(_ -> random.nextInt(4) > 0).toList());
      cluster.machines.replaceMetadata(backups.get(random.nextInt(backups.size())));
      startNodes(nodeIds.stream().filter(_ -> random.nextBoolean()).toList());
      // The second start is for the nodes that the first one has stopped.
      startNodes(nodeIds);
      startNodes(nodeIds);
      rebuildMetadata(false);
      cluster.runFor(SETTLING_DURATION);
      startNodes(nodeIds);

      assertAllRecordsSurvive();
    }
  }

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 10));
  }

  private void startCluster(long seed, int nodesPerZone) {
    cluster =
        ScriptedCluster.startWithoutOracle(
            seed, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE, nodesPerZone);
    cluster.setFatalErrorHandler(
        (nodeId, cause) -> {
          assertThat(cause).isInstanceOf(NodeRestartException.class);
          stoppedNodeIds.add(nodeId);
        });
    nodeIds = List.copyOf(cluster.getState().nodes().keySet());
    operatorEndpoints = new ArrayList<>(cluster.listEndpoints());
    appendToAllLogs();
    cluster.runFor(SETTLING_DURATION);
  }

  /**
   * Leaves b1 as the only holder of a record and of its own registration. Returns an earlier
   * backup.
   */
  private Map<String, MetadataStore.VersionedValue> rollBackAllButAddedNode() {
    startCluster(1, 1);
    killNodes(List.of("c0"));
    cluster.runFor(SETTLING_DURATION);
    killNodes(List.of("b0"));
    MemoryDisk.Snapshot diskSnapshot = cluster.getNode("a0").getDisk().createSnapshot();
    var backup = cluster.metadata.copyValues();
    var addedNode = cluster.machines.addNode(1);
    cluster.runFor(SETTLING_DURATION);
    for (int partition = 0; partition < ScriptedCluster.PARTITION_COUNT; partition++) {
      cluster.machines.moveVoter(partition, addedNode);
    }
    nodeIds = List.of("a0", "b0", "b1", "c0");
    declareGone("b0", "a0");
    cluster.waitUntil(
        () ->
            cluster.getState().partitions().stream()
                .map(membership -> membership.members().get(1))
                .allMatch(member -> member.nodeId().equals("b1")),
        TIMEOUT);
    appendToAllLogs();
    cluster.runFor(SETTLING_DURATION);
    killNodes(nodeIds);
    cluster.getNode("a0").getDisk().restoreSnapshot(diskSnapshot);
    return backup;
  }

  /** Leaves c0 in one history, and a0 and b0 in another, whose records are expected. */
  private void commitInTwoHistories(Runnable finishFirstHistory) {
    startCluster(1, 1);
    killNodes(List.of("c0"));
    cluster.runFor(SETTLING_DURATION);
    killNodes(nodeIds);
    var backup = cluster.metadata.copyValues();
    MemoryDisk.Snapshot snapshotOfA = cluster.getNode("a0").getDisk().createSnapshot();
    MemoryDisk.Snapshot snapshotOfB = cluster.getNode("b0").getDisk().createSnapshot();
    startNodes(nodeIds);
    appendToAllLogs("first-history");
    cluster.runFor(SETTLING_DURATION);
    finishFirstHistory.run();
    killNodes(nodeIds);
    cluster.getNode("a0").getDisk().restoreSnapshot(snapshotOfA);
    cluster.getNode("b0").getDisk().restoreSnapshot(snapshotOfB);
    cluster.machines.replaceMetadata(backup);
    startNodes(List.of("a0", "b0"));
    expectedRecords.removeLast();
    appendToAllLogs();
    startNodes(nodeIds);
    startNodes(nodeIds);
  }

  private List<String> readPayloads(String nodeId, QuorumLogId id) {
    SimulatedProcess process = cluster.createProcess("operator");
    var nodes =
        new NodePool(
            process, cluster.createNetwork(process), cluster.getState(), new ChannelListener() {});
    var payloads = new CompletableFuture<List<byte[]>>();
    nodes
        .getChannel(nodeId, TrafficClass.BULK)
        .request(
            new Read(id, 0, 1, 1 << 10),
            TIMEOUT,
            response -> payloads.complete(((Records) response).records().copyPayloads()));
    return waitForResult(payloads).stream()
        .map(payload -> new String(payload, 0, payload.length - id.getTimestampBytes(), UTF_8))
        .toList();
  }

  private MetadataRebuild previewRebuildOfErasedStore() {
    startCluster(1, 2);
    cluster.machines.replaceMetadata(Map.of());
    return prepareRebuild(false, Duration.ZERO);
  }

  /** R21: no node joins without the knowledge of a whole zone of the commit set, except so. */
  private void declareGone(String missingId, String trustedId) {
    trustDisks(new TrustDisks(List.of(trustedId), List.of(missingId), List.of(), false));
  }

  private void trustDisks(TrustDisks request) {
    cluster.machines.getOperator().createAdminClient().trustDisks(request, _ -> {}, _ -> {});
    cluster.runFor(SETTLING_DURATION);
  }

  private void killNodes(List<String> killedIds) {
    killedIds.forEach(cluster::killNode);
  }

  private void startNodes(List<String> startedIds) {
    for (String nodeId : startedIds) {
      if (!cluster.getNode(nodeId).isUp()) {
        cluster.startNode(nodeId);
      }
    }
    cluster.runFor(SETTLING_DURATION);
  }

  private void setMode(List<String> changedIds, NodeInfo.Mode mode) {
    for (String nodeId : changedIds) {
      cluster.changeState(state -> state.withNode(state.getNode(nodeId).withMode(mode)));
    }
  }

  private void drainNodes(List<String> drainedIds) {
    setMode(drainedIds, NodeInfo.Mode.DRAINING);
    cluster.waitUntil(
        () ->
            ScriptedCluster.streamMembers(cluster.getState())
                .allMatch(member -> member.isVoter() && !drainedIds.contains(member.nodeId())),
        TIMEOUT);
    cluster.runFor(SETTLING_DURATION);
  }

  /** Throws {@link CompletionException} if the rebuild is refused. */
  private RebuildPlan rebuildMetadata(boolean acceptsUnreachable) {
    return rebuildMetadata(acceptsUnreachable, Duration.ZERO);
  }

  private RebuildPlan rebuildMetadata(boolean acceptsUnreachable, Duration clockOffset) {
    return applyRebuild(prepareRebuild(acceptsUnreachable, clockOffset));
  }

  private MetadataRebuild prepareRebuild(boolean acceptsUnreachable, Duration clockOffset) {
    SimulatedProcess loop = cluster.createProcess("operator");
    loop.stepClock(clockOffset.toNanos());
    return waitForResult(
        MetadataRebuild.prepare(
            loop,
            cluster.createNetwork(loop),
            cluster.metadata.createClient(loop),
            operatorEndpoints,
            acceptsUnreachable));
  }

  private RebuildPlan confirmPreview(MetadataRebuild preview) {
    return applyRebuild(waitForResult(preview.refreshPlan()));
  }

  private RebuildPlan applyRebuild(MetadataRebuild rebuild) {
    waitForResult(rebuild.apply(acceptsFork));
    return rebuild.getPlan();
  }

  private void assertWaitsForRebuild(String nodeId) {
    assertThat(new RawClient(cluster.getNode(nodeId), "client").getLastResponse())
        .asString()
        .contains("metadata store is older", "puffin cluster rebuild-metadata");
  }

  private void appendToAllLogs() {
    appendToAllLogs("record-" + expectedRecords.size());
  }

  private void appendToAllLogs(String payload) {
    for (String name : LOG_NAMES) {
      Function<LogWriter, CompletableFuture<Long>> append =
          writer -> writer.appendRecord(payload.getBytes(UTF_8));
      long sequence = runClient(client -> client.openWriter(name).thenCompose(append));
      assertThat(sequence).as(name).isEqualTo(expectedRecords.size());
    }
    expectedRecords.add(payload);
  }

  private void assertAllRecordsSurvive() {
    cluster.waitUntilReady();
    appendToAllLogs();
    for (String name : LOG_NAMES) {
      List<String> payloads = new ArrayList<>();
      while (payloads.size() < expectedRecords.size()) {
        var records =
            runClient(
                client ->
                    client
                        .openReader(name)
                        .readRecords(payloads.size(), expectedRecords.size(), 1 << 20));
        assertThat(records).as(name).isNotEmpty();
        records.forEach(record -> payloads.add(new String(record.payload(), UTF_8)));
      }
      assertThat(payloads).as(name).isEqualTo(expectedRecords);
    }
  }

  private <T> T runClient(Function<PuffinClient, CompletableFuture<T>> operation) {
    SimulatedProcess loop = cluster.createProcess("operator");
    T result =
        waitForResult(
            operation.apply(
                PuffinClient.createBuilder(String.join(",", cluster.listEndpoints()))
                    .build(loop, cluster.createNetwork(loop))));
    loop.pause();
    return result;
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    cluster.waitUntil(future::isDone, TIMEOUT);
    return future.join();
  }
}

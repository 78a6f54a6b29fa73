package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.puffinwal.migration.ReleaseMigration;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.Wire;
import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.Failure;
import io.puffinwal.protocol.message.Message;
import io.puffinwal.protocol.message.NodeMetadata;
import io.puffinwal.protocol.message.PrepareRebuild;
import io.puffinwal.runtime.Connection;
import io.puffinwal.runtime.ConnectionListener;
import io.puffinwal.server.lifecycle.KeptCopies;
import io.puffinwal.server.lifecycle.NodeRegistration;
import io.puffinwal.server.lifecycle.NodeStartup;
import io.puffinwal.server.lifecycle.RecordedMark;
import io.puffinwal.server.lifecycle.StartHistory;
import io.puffinwal.server.metadata.ClusterStateStore;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.metadata.NodeRestartException;
import io.puffinwal.server.metadata.NodeSupersededException;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.replica.DurabilityQueue;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.runtime.NetworkProfile;
import io.puffinwal.simulation.runtime.SimulatedNetwork;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.storage.DiskMark;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.StoreSettings;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.MemoryDisk;
import io.puffinwal.storage.engine.JournalStore;
import io.puffinwal.storage.journal.NodeMetadataFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeStartupTest extends MetadataFixture {
  private static final StoreSettings STORE_SETTINGS = StoreSettings.createDefault(8 << 20);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final SimulatedNetwork network =
      new SimulatedNetwork(
          scheduler, new NetworkProfile(1_000_000, 900_000, 0, 0, 0, 0, 0, 0, 50_000_000));
  private final NodeProcess first = new NodeProcess(formatDisk(CLUSTER_ID, "a0"));

  /** One start of node a0. */
  private final class NodeProcess implements LogStore.Listener {
    final SimulatedProcess loop = createProcess();
    final MemoryDisk disk;
    final LogStore store;
    final DurabilityQueue durability;
    String zone = "a";
    StartHistory startHistory = new StartHistory();
    NodeStartup startup;
    ClusterStateStore stateStore;
    Throwable fatalError;

    NodeProcess(MemoryDisk disk) {
      this.disk = disk;
      store = assertDoesNotThrow(() -> JournalStore.open(disk.open(loop), loop, STORE_SETTINGS));
      store.setListener(this);
      durability = new DurabilityQueue(loop, store, NodeMetrics.NONE);
    }

    @Override
    public void handleDurable() {
      durability.handleDurable();
    }

    @Override
    public void handleDamagedRecords(StoredLog log) {}

    @Override
    public void handleFailure(Throwable cause) {
      throw new AssertionError(cause);
    }

    void start() {
      startup =
          new NodeStartup(
              loop,
              network.createEndpoint(loop),
              store,
              loop::execute,
              metadata.createClient(loop),
              KeptCopies.NONE,
              startHistory,
              new ReleaseMigration(),
              "a0:2",
              zone,
              error -> fatalError = error,
              started -> stateStore = started);
      startup.start();
    }
  }

  @BeforeEach
  void runFirstIncarnation() {
    first.start();
    runUntilIdle();
    changeState(
        state ->
            state.withPartitions(
                state.partitions().stream()
                    .map(vacant -> vacant.completeJoin(0).completeJoin(1).completeJoin(2))
                    .toList()));
    advanceFirstDisk();
    runUntilIdle();
  }

  @Test
  void keepsIntactDiskAsJoinSource() {
    NodeProcess second = startProcess(cloneFirstDisk());
    assertThat(getMemberStates()).containsOnly(Member.State.RESTARTED);
    assertThat(second.stateStore.getState().getNode("a0").address()).isEqualTo("a0:2");
    assertThat(getRecordedMark())
        .isEqualTo(second.store.getDurableMark())
        .isGreaterThan(first.store.getDurableMark());
    assertThat(first.fatalError).isInstanceOf(NodeSupersededException.class);
  }

  @Test
  void marksEmptyDiskLost() {
    startProcess(formatDisk(CLUSTER_ID, "a0"));
    assertThat(getMemberStates()).containsOnly(Member.State.LOST_AND_RESTARTED);
  }

  @Test
  void marksRolledBackDiskLostAfterItsVotersWereRemoved() {
    MemoryDisk oldDisk = cloneFirstDisk();
    advanceFirstDisk();
    runUntilIdle();
    changeState(
        state ->
            state.withPartitions(
                state.partitions().stream()
                    .map(membership -> membership.removeVoter(0, "a0"))
                    .toList()));
    startProcess(oldDisk);
    assertThat(getMemberStates()).containsOnly(Member.State.LOST_AND_RESTARTED);
  }

  @Test
  void marksEmptyDiskLostWithoutRecordedMark() {
    first.loop.pause();
    metadata.restoreValues(
        Map.of(StoredClusterState.KEY, metadata.getValue(StoredClusterState.KEY)));

    startProcess(formatDisk(CLUSTER_ID, "a0"));

    assertThat(getMemberStates()).containsOnly(Member.State.LOST_AND_RESTARTED);
  }

  @Test
  void stopsIfRunningDiskFallsBehindItsMark() {
    long incarnation = first.store.getDurableMark().incarnation();
    metadata.putValue(
        RecordedMark.getKey("a0"),
        new RecordedMark(incarnation, new DiskMark(incarnation, 1 << 30)).encode());
    advanceFirstDisk();
    runUntilIdle();

    assertThat(first.fatalError).hasMessageContaining("behind its recorded mark");
  }

  @Test
  void recordsMarkAgainAfterMetadataLoss() {
    metadata.restoreValues(Map.of());
    advanceFirstDisk();
    runUntilIdle();

    assertThat(first.fatalError).isNull();
    assertThat(getRecordedMark()).isEqualTo(first.store.getDurableMark());
  }

  @Test
  void writesNothingToStoreOfAnotherCluster() {
    var foreignState = StoredClusterState.createFirst(getState().withClusterId(new UUID(9, 9)));
    var foreignValues =
        Map.of(
            StoredClusterState.KEY,
            new MetadataStore.VersionedValue(foreignState.encodeValue(), 0),
            RecordedMark.getKey("a0"),
            new MetadataStore.VersionedValue(new RecordedMark(0, new DiskMark(0, 1)).encode(), 0));
    metadata.restoreValues(foreignValues);

    advanceFirstDisk();
    runUntilIdle();

    assertThat(metadata.copyValues()).isEqualTo(foreignValues);
  }

  @Test
  void replacesMarkWhoseOwnerHasNotStartedInThisCluster() {
    metadata.putValue(
        RecordedMark.getKey("a0"), new RecordedMark(99, new DiskMark(99, 1)).encode());

    advanceFirstDisk();
    runUntilIdle();

    assertThat(first.fatalError).isNull();
    assertThat(getRecordedMark()).isEqualTo(first.store.getDurableMark());
  }

  @Test
  void startsAsLostBelowMarkOfAnotherCluster() {
    first.loop.kill();
    metadata.putValue(
        RecordedMark.getKey("a0"), new RecordedMark(99, new DiskMark(99, 1)).encode());

    NodeProcess second = startProcess(cloneFirstDisk());

    assertThat(second.fatalError).isNull();
    assertThat(getMemberStates()).containsOnly(Member.State.LOST_AND_RESTARTED);
    assertThat(getRecordedMark()).isEqualTo(second.store.getDurableMark());
  }

  @Test
  void restartOfFailedProcessDoesNotSupersedeItsReplacement() {
    first.loop.kill();
    NodeProcess replacement = startProcess(cloneFirstDisk());

    NodeProcess restarted = restartInProcess(first);

    assertThat(restarted.fatalError).isInstanceOf(NodeSupersededException.class);
    assertThat(replacement.fatalError).isNull();
  }

  @Test
  void restartAcceptsItsOwnUnacknowledgedStartAndRebuiltIncarnation() {
    first.loop.kill();
    NodeProcess interrupted = new NodeProcess(cloneFirstDisk());
    interrupted.startHistory = first.startHistory;
    long version = getState().version();
    interrupted.start();
    while (getState().version() == version) {
      scheduler.runFor(Duration.ofNanos(50_000));
    }
    NodeProcess restarted = restartInProcess(interrupted);
    assertThat(restarted.stateStore).isNotNull();

    restarted.loop.kill();
    ClusterState ended = getState().withNode(getState().getNode("a0").withIncarnation(999));
    metadata.putState(
        StoredClusterState.createRebuilt(
            ended.withVersion(1000), List.of(getStoredState()), 1, getStoredState().keyVersion()));

    assertThat(restartInProcess(restarted).stateStore).isNotNull();
  }

  private NodeProcess restartInProcess(NodeProcess failed) {
    failed.loop.kill();
    failed.disk.killProcess();
    NodeProcess restarted = new NodeProcess(failed.disk);
    restarted.startHistory = failed.startHistory;
    restarted.start();
    runUntilIdle();
    return restarted;
  }

  @Test
  void reportsDiskThatLostItsClusterStateAsEmpty() {
    metadata.restoreValues(Map.of());

    assertThat(startProcess(createDamagedClone()).startup.createNodeMetadata().status())
        .isEqualTo(NodeMetadata.Status.EMPTY);
  }

  @Test
  void refusesMachineOfAnotherZoneWithoutWriting() {
    ClusterState expectedState = getState();
    NodeProcess second = new NodeProcess(cloneFirstDisk());
    second.zone = "b";

    second.start();
    runUntilIdle();

    assertThat(second.fatalError).hasMessageContaining("registered in zone a");
    assertThat(second.store.getDurableMark()).isEqualTo(first.store.getDurableMark());
    assertThat(getState()).isEqualTo(expectedState);
  }

  @Test
  void marksDamagedDiskLost() {
    startProcess(createDamagedClone());
    assertThat(getMemberStates()).containsOnly(Member.State.LOST_AND_RESTARTED);
  }

  @Test
  void marksDiskLostIfOldProcessRecordsLaterMarkDuringStartup() {
    NodeProcess second = new NodeProcess(cloneFirstDisk());
    List<Runnable> delayedWrites = new ArrayList<>();
    metadata.interceptNextWrite(first.loop, delayedWrites::add);
    advanceFirstDisk();
    assertThat(scheduler.runUntil(() -> !delayedWrites.isEmpty(), TIMEOUT)).isTrue();
    long version = getState().version();
    first.loop.pause();

    second.start();
    assertThat(scheduler.runUntil(() -> getState().version() > version, TIMEOUT)).isTrue();
    assertThat(getMemberStates()).containsOnly(Member.State.RESTARTED);
    delayedWrites.getFirst().run();
    runUntilIdle();
    assertThat(getMemberStates()).containsOnly(Member.State.LOST_AND_RESTARTED);
  }

  @Test
  void keepsMarkOfNewProcessWhileOldProcessRuns() {
    metadata.dropNotifications(first.loop);
    NodeProcess second = startProcess(cloneFirstDisk());
    advanceFirstDisk();
    runUntilIdle();
    assertThat(getRecordedMark()).isEqualTo(second.store.getDurableMark());
    assertThat(first.fatalError).isInstanceOf(NodeSupersededException.class);
  }

  @Test
  void leavesOneOfTwoRacingProcessesWhoseResponsesAreLost() {
    List<NodeProcess> processes =
        List.of(new NodeProcess(cloneFirstDisk()), new NodeProcess(cloneFirstDisk()));
    for (NodeProcess process : processes) {
      metadata.interceptNextWrite(process.loop, Runnable::run);
      process.start();
    }
    runUntilIdle();
    assertThat(processes)
        .filteredOn(process -> process.stateStore != null && process.fatalError == null)
        .hasSize(1);
  }

  @Test
  void writesNothingToDiskDuringMetadataOutage() {
    NodeProcess second = new NodeProcess(cloneFirstDisk());
    metadata.addOutage(second.loop.getHost()::equals);
    second.start();
    runUntilIdle();
    assertThat(second.stateStore).isNull();
    assertThat(second.store.getDurableMark()).isEqualTo(first.store.getDurableMark());

    metadata.heal();
    runUntilIdle();
    assertThat(second.stateStore).isNotNull();
  }

  @Test
  void recordsMarkAndVacatesVotersAtShutdown() {
    advanceFirstDisk();
    assertThat(getRecordedMark()).isLessThan(first.store.getDurableMark());
    first.startup.stop(first.loop::pause);
    runUntilIdle();
    assertThat(getRecordedMark()).isEqualTo(first.store.getDurableMark());
    assertThat(getMemberStates()).containsOnly(Member.State.RESTARTED);
  }

  @Test
  void refusesForeignUnregisteredOrNewerDisk() {
    ClusterState expectedState = getState();
    assertThat(startProcess(formatDisk(new UUID(2, 2), "a0")).fatalError)
        .hasMessageContaining("belongs to cluster");
    assertThat(startProcess(formatDisk(CLUSTER_ID, "a8")).fatalError)
        .hasMessageContaining("not registered");
    NodeProcess newerDisk = new NodeProcess(createUsedDisk(1000));
    DiskMark expectedMark = newerDisk.store.getDurableMark();
    newerDisk.start();
    runUntilIdle();
    assertThat(newerDisk.stateStore).isNull();
    assertThat(newerDisk.store.getDurableMark()).isEqualTo(expectedMark);
    assertThat(newerDisk.startup.describeWait()).contains("metadata store is older");
    assertThat(getState()).isEqualTo(expectedState);
  }

  @Test
  void keepsRebuiltStateWhoseKeyVersionEqualsThatOfDelayedStart() {
    first.loop.kill();
    NodeProcess second = new NodeProcess(cloneFirstDisk());
    List<Runnable> delayedWrites = new ArrayList<>();
    metadata.interceptNextWrite(second.loop, delayedWrites::add);
    second.start();
    assertThat(scheduler.runUntil(() -> !delayedWrites.isEmpty(), TIMEOUT)).isTrue();
    int keyVersion = getStoredState().keyVersion();
    var rebuilt =
        StoredClusterState.createRebuilt(
            getState().withVersion(1000), List.of(getStoredState()), 1, keyVersion - 1);
    metadata.restoreValues(
        Map.of(
            StoredClusterState.KEY,
            new MetadataStore.VersionedValue(rebuilt.encodeValue(), keyVersion)));

    delayedWrites.getFirst().run();

    assertThat(getState()).isEqualTo(rebuilt.state());
  }

  @Test
  void refusesStateBelowDiskIncarnationAlthoughItIncludesTheDiskCopy() {
    NodeProcess previous = new NodeProcess(cloneFirstDisk());
    previous.store.beginIncarnation(1000);
    runUntilIdle();
    previous.loop.kill();
    previous.disk.killProcess();

    NodeProcess process = startProcess(previous.disk);

    assertThat(process.stateStore).isNull();
    assertThat(process.startup.describeWait())
        .contains("metadata store is older", "nodeVersion=1000");
  }

  @Test
  void forksHistoryWhenSecondStartRepeatsTheIncarnationOfALostOne() {
    first.loop.kill();
    var backup = metadata.copyValues();
    startProcess(cloneFirstDisk()).loop.kill();
    StoredClusterState lostState = getStoredState();
    metadata.restoreValues(backup);

    startProcess(cloneFirstDisk());

    assertThat(getState()).isEqualTo(lostState.state());
    assertThat(lostState.includesState(getStoredState())).isFalse();
  }

  @Test
  void restartsWhenALaterOwnerOfItsMarkBelongsToAnotherHistory() {
    first.loop.kill();
    var backup = metadata.copyValues();
    startProcess(cloneFirstDisk()).loop.kill();
    startProcess(cloneFirstDisk()).loop.kill();
    var otherHistory = metadata.copyValues();
    metadata.restoreValues(backup);
    NodeProcess process = startProcess(cloneFirstDisk());
    metadata.dropNotifications(process.loop);

    metadata.restoreValues(otherHistory);
    process.store.probeDisk();
    runUntilIdle();

    assertThat(process.fatalError).isInstanceOf(NodeRestartException.class);
  }

  @Test
  void refusesToStartBelowTheFeatureLevel() {
    first.loop.kill();
    int laterLevel = Release.CURRENT.maxFeatureLevel() + 1;
    var value = metadata.getValue(StoredClusterState.KEY);
    byte[] raisedValue =
        StoredClusterState.decode(value)
            .createSuccessor(getState().withFeatureLevel(laterLevel))
            .encodeValue();
    metadata.restoreValues(
        Map.of(StoredClusterState.KEY, new MetadataStore.VersionedValue(raisedValue, 0)));

    NodeProcess refused = startProcess(cloneFirstDisk());

    assertThat(refused.fatalError).hasMessageContaining("the cluster is at level " + laterLevel);
    assertThat(metadata.getValue(StoredClusterState.KEY).value()).isEqualTo(raisedValue);
  }

  @Test
  void migratesClusterStateOnlyAfterOlderNodesHaveStopped() {
    first.loop.kill();
    byte[] format1Value = encodeInFormat1(getState());
    metadata.restoreValues(
        Map.of(StoredClusterState.KEY, new MetadataStore.VersionedValue(format1Value, 0)));
    network.listen(
        "b0:1",
        createProcess(),
        connection ->
            createSession(
                connection, new Failure(Failure.Code.INVALID_REQUEST, "Unknown message type")));

    NodeProcess refused = startProcess(createUsedDisk(1));

    assertThat(refused.fatalError).hasMessageContaining("nodeIds=[b0]");
    assertThat(refused.store.getNodeMetadata()).isEmpty();
    assertThat(metadata.getValue(StoredClusterState.KEY).value()).isEqualTo(format1Value);

    network.stopListening("b0:1");

    assertThat(startProcess(createUsedDisk(1)).stateStore).isNotNull();
    assertThat(getState().featureLevel()).isEqualTo(Release.MIN_FEATURE_LEVEL);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void raisesTheLevelOnlyAfterNodesAtALowerLevelHaveStopped(int featureLevel) {
    first.loop.kill();
    changeState(state -> state.withFeatureLevel(featureLevel));
    byte[] oldValue = metadata.getValue(StoredClusterState.KEY).value();
    listenAsNode("b0", CLUSTER_ID, NodeMetadata.Status.SERVING, oldValue);
    listenAsNode("c0", CLUSTER_ID, NodeMetadata.Status.STARTING, oldValue);

    assertThat(startProcess(cloneFirstDisk()).fatalError)
        .hasMessageContaining("featureLevel=%d nodeIds=[b0]", featureLevel)
        .hasMessageContaining("raise-level");
    assertThat(metadata.getValue(StoredClusterState.KEY).value()).isEqualTo(oldValue);

    network.stopListening("b0:1");
    listenAsNode("b0", new UUID(7, 7), NodeMetadata.Status.SERVING, oldValue);

    assertThat(startProcess(cloneFirstDisk()).stateStore.getState().featureLevel())
        .isEqualTo(Release.MIN_FEATURE_LEVEL);
  }

  private void listenAsNode(
      String nodeId, UUID clusterId, NodeMetadata.Status status, byte[] stateValue) {
    var response = new NodeMetadata(clusterId, nodeId, status, false, 1, stateValue, 0, false);
    network.listen(
        nodeId + ":1", createProcess(), connection -> createSession(connection, response));
  }

  @Test
  void refusesMigrationIfConsumersDoNotFit() {
    var end = new Position(1, 1);
    for (int index = 0; index < 4000; index++) {
      String name =
          "|r|%0125d|%0125d".formatted(index, index).replace('|', LogName.REGISTER_SEPARATOR);
      QuorumLogId id = getState().getMetadataLogId(LogName.ofLogOrRegister(name));
      first.store.write(
          first.store.createLog(id),
          new ReplicaState(1, ReplicaState.NO_OWNER, end, end, 0, false, new byte[16]),
          RecordBatch.create(id, 0, List.of()));
    }
    runUntilIdle();
    byte[] format1Value = restoreInFormat1(getState());

    NodeProcess refused = restartInProcess(first);

    assertThat(refused.fatalError).hasMessageContaining("consumerCount=4000");
    assertThat(metadata.getValue(StoredClusterState.KEY).value()).isEqualTo(format1Value);
  }

  @Test
  void leavesMigrationToNodesThatStoreTheConsumers() {
    ClusterState state = new NodeRegistration("a1", "a", "a1:1").addTo(getState());
    byte[] format1Value = restoreInFormat1(state);

    assertThat(startProcess(formatDisk(CLUSTER_ID, "a1")).fatalError).isNull();

    assertThat(metadata.getValue(StoredClusterState.KEY).value()).isEqualTo(format1Value);
  }

  /** Stops the first process, whose disk then holds the returned value, as the store does. */
  private byte[] restoreInFormat1(ClusterState state) {
    byte[] value = encodeInFormat1(state);
    metadata.addOutage(first.loop.getHost()::equals);
    first.store.writeNodeMetadata(value, () -> {});
    runUntilIdle();
    first.loop.kill();
    metadata.restoreValues(
        Map.of(StoredClusterState.KEY, new MetadataStore.VersionedValue(value, 0)));
    return value;
  }

  @Test
  void repeatsStartAfterRebuildPromise() {
    NodeProcess process = new NodeProcess(cloneFirstDisk());
    long reportedVersion = getState().version();
    process.start();
    assertThat(scheduler.runUntil(() -> getState().version() > reportedVersion, TIMEOUT)).isTrue();

    process.startup.promiseRebuild(new PrepareRebuild(0), _ -> {});
    runUntilIdle();

    assertThat(process.store.getDurableMark().incarnation()).isEqualTo(reportedVersion + 2);
  }

  @Test
  void reportsStartedStateBeforeItIsDurable() {
    NodeProcess process = startUntilStateWriteIsPending();

    List<NodeMetadata> responses = new ArrayList<>();
    process.startup.promiseRebuild(new PrepareRebuild(0), responses::add);
    var reported = StoredClusterState.decodeCopy(responses.getFirst().storedState());

    assertThat(reported.state()).isEqualTo(getState());
  }

  @Test
  void keepsRebuildPromiseAfterStart() {
    NodeProcess process = startUntilStateWriteIsPending();
    long startedVersion = getState().version();
    process.startup.promiseRebuild(new PrepareRebuild(0), _ -> {});
    changeState(state -> state.withController("b0"));
    assertThat(scheduler.runUntil(() -> process.stateStore != null, TIMEOUT)).isTrue();

    metadata.restoreValues(Map.of());
    runUntilIdle();

    assertThat(process.stateStore.getState().version()).isEqualTo(startedVersion);
  }

  /** Returns a process that has claimed its mark, and is writing the state to its disk. */
  private NodeProcess startUntilStateWriteIsPending() {
    NodeProcess process = new NodeProcess(cloneFirstDisk());
    process.disk.setLatency(Duration.ofMillis(200), Duration.ofMillis(200));
    process.start();
    scheduler.runFor(Duration.ofMillis(100));
    return process;
  }

  /** Keeps only the first partition. */
  private static byte[] encodeInFormat1(ClusterState state) {
    List<String> nodeIds = List.copyOf(state.nodes().keySet());
    Membership membership = state.getMembership(0);
    return Wire.encode(
        out -> {
          Wire.writeUuid(out.writeByte(1), state.clusterId());
          Wire.writeVarLong(out, state.version());
          Wire.writeVarLong(out, state.tombstoneGeneration());
          Wire.writeString(out, state.controllerNodeId());
          Wire.writeList(out, state.zones(), (zone, buffer) -> Wire.writeString(buffer, zone));
          Wire.writeList(
              out,
              state.nodes().values(),
              (node, buffer) -> {
                List.of(node.id(), node.zone(), node.address())
                    .forEach(text -> Wire.writeString(buffer, text));
                Wire.writeVarLong(buffer, node.incarnation());
                Wire.writeEnum(buffer, node.mode());
                Wire.writeEnum(buffer, node.condition());
              });
          Wire.writeVarLong(out, 1);
          Wire.writeVarLong(out, membership.generation());
          for (Member member : membership.members()) {
            Wire.writeVarLong(out, nodeIds.indexOf(member.nodeId()));
            Wire.writeVarLong(out, member.memberId());
            Wire.writeEnum(out, member.state());
            Wire.writeVarLong(out, nodeIds.indexOf(member.targetNodeId()));
          }
          Wire.writeVarLong(out, 0);
        });
  }

  private static ConnectionListener createSession(Connection connection, Message response) {
    return new ConnectionListener() {
      @Override
      public void handleMessage(long requestId, Message message) {
        connection.send(0, response);
      }

      @Override
      public void handleClose(String cause) {}
    };
  }

  private NodeProcess startProcess(MemoryDisk disk) {
    NodeProcess process = new NodeProcess(disk);
    process.start();
    runUntilIdle();
    return process;
  }

  private void advanceFirstDisk() {
    long offset = first.store.getDurableOffset();
    List<StoredLog> logs = first.store.listLogs();
    ScriptedCluster.writeRecord(
        first.store,
        logs.isEmpty() ? ScriptedCluster.createPrivateLog(first.store) : logs.getFirst(),
        100,
        0);
    assertThat(scheduler.runUntil(() -> first.store.getDurableOffset() > offset, TIMEOUT)).isTrue();
  }

  private DiskMark getRecordedMark() {
    return RecordedMark.decode(metadata.getValue(RecordedMark.getKey("a0"))).mark();
  }

  private List<Member.State> getMemberStates() {
    return getState().partitions().stream()
        .map(membership -> membership.members().getFirst().state())
        .toList();
  }

  private MemoryDisk formatDisk(UUID clusterId, String nodeId) {
    MemoryDisk disk = new MemoryDisk(scheduler.getRandom().split(), 512);
    assertDoesNotThrow(
        () ->
            JournalStore.format(
                disk.open(createProcess()),
                clusterId,
                nodeId,
                STORE_SETTINGS,
                scheduler.getRandom()));
    return disk;
  }

  private MemoryDisk cloneFirstDisk() {
    MemoryDisk disk = new MemoryDisk(scheduler.getRandom().split(), 512);
    disk.restoreSnapshot(first.disk.createSnapshot());
    return disk;
  }

  /** Returns a clone whose mark is current, but whose copies of the cluster state are damaged. */
  private MemoryDisk createDamagedClone() {
    MemoryDisk disk = cloneFirstDisk();
    NodeMetadataFiles.FILE_NAMES.forEach(name -> Arrays.fill(disk.getContent(name), (byte) 1));
    return disk;
  }

  /** Returns a disk that has run as {@code incarnation}, without a copy of the cluster state. */
  private MemoryDisk createUsedDisk(long incarnation) {
    NodeProcess process = new NodeProcess(formatDisk(CLUSTER_ID, "a0"));
    process.store.beginIncarnation(incarnation);
    runUntilIdle();
    process.loop.kill();
    process.disk.killProcess();
    return process.disk;
  }
}

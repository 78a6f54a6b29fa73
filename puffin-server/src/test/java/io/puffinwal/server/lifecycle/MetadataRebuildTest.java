package io.puffinwal.server.lifecycle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.fixture.ClusterStates;
import io.puffinwal.server.fixture.RawClient;
import io.puffinwal.server.fixture.StorageCluster;
import io.puffinwal.server.fixture.VirtualTime;
import io.puffinwal.server.metadata.ClusterOperationException;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.storage.disk.MemoryDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Complete nodes and clients on a metadata store that is lost or restored (R23). */
class MetadataRebuildTest {
  private static final List<String> FIRST_NODES = List.of("a1", "b1", "c1");
  private static final List<String> LOG_NAMES = List.of("log-0", "log-1", "log-2", "log-3");
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(5);

  private final List<String> expectedRecords = new ArrayList<>();
  private final List<String> stoppedNodeIds = new ArrayList<>();
  private StorageCluster cluster;
  private List<String> nodeIds;

  @Test
  void keepsMovedLogsWhenBackupIsRestored() throws IOException {
    startCluster(1, 2);
    var backup = cluster.metadata.createBackup();
    drainNodes(FIRST_NODES);
    appendToAllLogs();
    killNodes(nodeIds);

    cluster.metadata.restoreBackup(backup);
    startNodes(nodeIds);

    nodeIds.forEach(this::assertWaitsForRebuild);
    assertThat(rebuildMetadata(false).isForked()).isFalse();
    assertAllRecordsSurvive();
  }

  @Test
  void mergesForkOfNodesThatNeverSawTheLaterState() throws IOException {
    startCluster(1, 2);
    drainNodes(List.of("a2", "b2", "c2"));
    setMode(List.of("a2", "b2", "c2"), NodeInfo.Mode.ACTIVE);
    killNodes(List.of("a1"));
    var backup = cluster.metadata.createBackup();
    drainNodes(FIRST_NODES);
    appendToAllLogs();
    killNodes(nodeIds);
    long latestVersion = cluster.metadata.getState().version();

    cluster.metadata.restoreBackup(backup);
    while (cluster.metadata.getState().version() <= latestVersion) {
      killNodes(List.of("a1"));
      startNodes(List.of("a1"));
    }
    startNodes(nodeIds);

    assertThat(stoppedNodeIds).containsExactly("a1");
    startNodes(nodeIds);
    nodeIds.forEach(this::assertWaitsForRebuild);
    assertThat(rebuildMetadata(false).isForked()).isTrue();
    assertAllRecordsSurvive();
    assertThat(cluster.metadata.getState().getNode("a1").mode()).isEqualTo(NodeInfo.Mode.DRAINING);
  }

  @Test
  void staleNodeRefusesBackupThatAnotherNodeHasFlagged() throws IOException {
    startCluster(1, 1);
    killNodes(List.of("c1"));
    var backup = cluster.metadata.createBackup();
    cluster.time.runFor(SETTLING_DURATION);
    killNodes(nodeIds);

    cluster.metadata.restoreBackup(backup);
    startNodes(List.of("a1"));
    killNodes(List.of("a1"));
    startNodes(List.of("c1"));

    assertWaitsForRebuild("c1");
  }

  @Test
  void membersWithoutMetadataAccessLearnOfTheirReplacement() throws IOException {
    startCluster(1, 2);
    drainNodes(List.of("a2", "b2", "c2"));
    FIRST_NODES.forEach(nodeId -> cluster.getMetadataClient(nodeId).setReachable(false));
    var backup = cluster.metadata.createBackup();
    setMode(List.of("a2", "b2", "c2"), NodeInfo.Mode.ACTIVE);
    drainNodes(FIRST_NODES);
    appendToAllLogs();
    killNodes(nodeIds);

    cluster.metadata.restoreBackup(backup);
    startNodes(FIRST_NODES);

    FIRST_NODES.forEach(this::assertWaitsForRebuild);
    assertThatThrownBy(() -> rebuildMetadata(true)).hasMessageContaining("cannot prove");
    startNodes(nodeIds);
    rebuildMetadata(false);
    assertAllRecordsSurvive();
  }

  @Test
  void forkCannotJoinFromSourcesOfAnotherHistory() throws IOException {
    startCluster(1, 1);
    killNodes(List.of("c1"));
    var backup = cluster.metadata.createBackup();
    cluster.time.runFor(SETTLING_DURATION);
    // The sources notice neither the restore nor that they are cut off.
    for (String nodeId : List.of("a1", "b1")) {
      cluster.getMetadataClient(nodeId).dropResponses();
    }

    cluster.metadata.restoreBackup(backup);
    startNodes(List.of("c1"));

    assertThat(ClusterStates.streamMembers(cluster.metadata.getState()))
        .filteredOn(member -> member.nodeId().equals("c1"))
        .hasSize(StorageCluster.PARTITION_COUNT)
        .allMatch(member -> member.state() == Member.State.RESTARTED);
    assertThat(cluster.getNode("c1").isReady()).isFalse();
  }

  @Test
  void runningNodesServeThroughLossAndRebuild() throws IOException {
    startCluster(1, 1);

    cluster.metadata.restoreBackup(Map.of());
    cluster.time.runFor(SETTLING_DURATION);
    appendToAllLogs();
    RebuildPlan plan = rebuildMetadata(false);

    assertThat(ClusterStates.streamMembers(plan.state())).allMatch(Member::isVoter);
    cluster.restartNode("a1");
    assertAllRecordsSurvive();
    assertThat(stoppedNodeIds).isEmpty();
    assertThat(rebuildMetadata(false).isNeeded()).isFalse();
  }

  @Test
  void rebuildsFromTwoRunningZones() throws IOException {
    startCluster(1, 1);
    killNodes(List.of("c1"));
    cluster.metadata.restoreBackup(Map.of());

    assertThat(rebuildMetadata(false).failureByNodeId()).containsOnlyKeys("c1");

    appendToAllLogs();
    startNodes(nodeIds);
    assertAllRecordsSurvive();
  }

  @Test
  void refusesRebuildFromRolledBackZoneAndStaleZone() throws IOException {
    startCluster(1, 1);
    killNodes(List.of("c1"));
    MemoryDisk.Snapshot diskSnapshot = cluster.getDisk("a1").createSnapshot();
    appendToAllLogs();
    killNodes(nodeIds);

    cluster.getDisk("a1").restoreSnapshot(diskSnapshot);
    cluster.metadata.restoreBackup(Map.of());
    startNodes(List.of("a1", "c1"));

    assertThatThrownBy(() -> rebuildMetadata(false))
        .hasMessageContainingAll("cannot prove", "b1", "--accept-unreachable");
    assertThat(cluster.metadata.createBackup()).isEmpty();
    startNodes(nodeIds);
    rebuildMetadata(false);
    assertAllRecordsSurvive();
  }

  @Test
  void reportsRestoredStoreAsCurrentOnlyWithProof() throws IOException {
    startCluster(1, 1);
    killNodes(List.of("c1"));
    MemoryDisk.Snapshot diskSnapshot = cluster.getDisk("a1").createSnapshot();
    var backup = cluster.metadata.createBackup();
    cluster.time.runFor(SETTLING_DURATION);
    appendToAllLogs();
    killNodes(nodeIds);

    cluster.getDisk("a1").restoreSnapshot(diskSnapshot);
    cluster.metadata.restoreBackup(backup);
    startNodes(List.of("a1", "c1"));

    assertThatThrownBy(() -> rebuildMetadata(false)).hasMessageContainingAll("cannot prove", "b1");
    startNodes(List.of("b1"));
    assertThat(stoppedNodeIds).containsExactlyInAnyOrder("a1", "c1");
    startNodes(nodeIds);
    assertThat(rebuildMetadata(false).isForked()).isTrue();
    assertAllRecordsSurvive();
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void keepsRecordsThroughRandomRestores(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    startCluster(seed, 2);
    List<Map<String, MetadataStore.VersionedValue>> backups = new ArrayList<>(List.of(Map.of()));
    for (int round = 0; round < 3; round++) {
      killNodes(List.of(nodeIds.get(random.nextInt(nodeIds.size()))));
      for (int step = 0; step < 3; step++) {
        backups.add(cluster.metadata.createBackup());
        cluster.time.runFor(Duration.ofMillis(random.nextInt(1000)));
      }
      appendToAllLogs();

      killNodes(nodeIds.stream().filter(_ -> random.nextInt(4) > 0).toList());
      cluster.metadata.restoreBackup(backups.get(random.nextInt(backups.size())));
      startNodes(nodeIds.stream().filter(_ -> random.nextBoolean()).toList());
      // The second start is for the nodes that the first one has stopped.
      startNodes(nodeIds);
      startNodes(nodeIds);
      rebuildMetadata(false);
      cluster.time.runFor(SETTLING_DURATION);
      startNodes(nodeIds);

      assertAllRecordsSurvive();
    }
  }

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 10));
  }

  private void startCluster(long seed, int nodesPerZone) throws IOException {
    cluster = new StorageCluster(seed, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE, nodesPerZone);
    cluster.setFatalErrorHandler(
        (nodeId, cause) -> {
          assertThat(cause).isInstanceOf(ClusterOperationException.class);
          stoppedNodeIds.add(nodeId);
        });
    nodeIds = List.copyOf(cluster.metadata.getState().nodes().keySet());
    appendToAllLogs();
    cluster.time.runFor(SETTLING_DURATION);
  }

  private void killNodes(List<String> killedIds) {
    killedIds.forEach(cluster::killNode);
  }

  private void startNodes(List<String> startedIds) throws IOException {
    for (String nodeId : startedIds) {
      if (!cluster.isRunning(nodeId)) {
        cluster.startNode(nodeId);
      }
    }
    cluster.time.runFor(SETTLING_DURATION);
  }

  private void setMode(List<String> changedIds, NodeInfo.Mode mode) {
    for (String nodeId : changedIds) {
      cluster.changeState(state -> state.withNode(state.getNode(nodeId).withMode(mode)));
    }
  }

  private void drainNodes(List<String> drainedIds) {
    setMode(drainedIds, NodeInfo.Mode.DRAINING);
    cluster.time.runUntil(
        () ->
            ClusterStates.streamMembers(cluster.metadata.getState())
                .allMatch(member -> member.isVoter() && !drainedIds.contains(member.nodeId())),
        TIMEOUT);
    cluster.time.runFor(SETTLING_DURATION);
  }

  private List<String> listEndpoints() {
    return nodeIds.stream().map(nodeId -> nodeId + ":1").toList();
  }

  /** Throws {@link CompletionException} if the rebuild is refused. */
  private RebuildPlan rebuildMetadata(boolean acceptsUnreachable) {
    VirtualTime.Loop loop = cluster.time.createLoop();
    MetadataRebuild rebuild =
        waitForResult(
            MetadataRebuild.prepare(
                loop,
                cluster.createNetwork("operator", loop),
                cluster.metadata.createClient(loop),
                listEndpoints(),
                acceptsUnreachable));
    waitForResult(rebuild.apply());
    return rebuild.getPlan();
  }

  private void assertWaitsForRebuild(String nodeId) {
    assertThat(new RawClient(cluster.getNode(nodeId), "client").getLastResponse())
        .asString()
        .contains("metadata store is older", "puffin cluster rebuild-metadata");
  }

  private void appendToAllLogs() {
    String payload = "record-" + expectedRecords.size();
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
    VirtualTime.Loop loop = cluster.time.createLoop();
    T result =
        waitForResult(
            operation.apply(
                PuffinClient.createBuilder(String.join(",", listEndpoints()))
                    .build(loop, cluster.createNetwork("client", loop))));
    loop.pause();
    return result;
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    cluster.time.runUntil(future::isDone, TIMEOUT);
    return future.join();
  }
}

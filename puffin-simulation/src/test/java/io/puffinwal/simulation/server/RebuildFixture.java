package io.puffinwal.simulation.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogConsumer;
import io.puffinwal.client.LogPage;
import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.Read;
import io.puffinwal.protocol.message.Records;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.lifecycle.MetadataRebuild;
import io.puffinwal.server.lifecycle.RebuildPlan;
import io.puffinwal.server.metadata.MetadataStore;
import io.puffinwal.server.metadata.NodeRestartException;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.cluster.NodeOverrides;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import io.puffinwal.storage.LogStore;
import io.puffinwal.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.LongStream;

/** A scripted cluster with a few logs, and an operator who rebuilds its metadata. */
abstract class RebuildFixture {
  static final List<String> FIRST_NODES = List.of("a0", "b0", "c0");
  static final List<String> LOG_NAMES = List.of("log-0", "log-1", "log-2", "log-3");
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  static final Duration SETTLING_DURATION = Duration.ofSeconds(5);

  final List<String> expectedRecords = new ArrayList<>();
  final List<String> stoppedNodeIds = new ArrayList<>();
  ScriptedCluster cluster;
  List<String> nodeIds;
  List<String> operatorEndpoints;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 10));
  }

  void startCluster(long seed, int nodesPerZone) {
    cluster =
        ScriptedCluster.startWithoutOracle(
            seed, NodeOverrides.DEFAULT_ACCESS_POLICY, NodeMetrics.NONE, nodesPerZone);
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
  Map<String, MetadataStore.VersionedValue> rollBackAllButAddedNode() {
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
  void commitInTwoHistories(Runnable finishFirstHistory) {
    startCluster(1, 1);
    createFork(
        () -> {
          appendToAllLogs("first-history");
          cluster.runFor(SETTLING_DURATION);
          finishFirstHistory.run();
        },
        () -> {
          expectedRecords.removeLast();
          appendToAllLogs();
        });
  }

  /** Leaves c0 in the first history, and a0 and b0 in the second. */
  void createFork(Runnable runFirstHistory, Runnable runSecondHistory) {
    killNodes(List.of("c0"));
    cluster.runFor(SETTLING_DURATION);
    killNodes(nodeIds);
    var backup = cluster.metadata.copyValues();
    MemoryDisk.Snapshot snapshotOfA = cluster.getNode("a0").getDisk().createSnapshot();
    MemoryDisk.Snapshot snapshotOfB = cluster.getNode("b0").getDisk().createSnapshot();
    startNodes(nodeIds);
    runFirstHistory.run();
    killNodes(nodeIds);
    cluster.getNode("a0").getDisk().restoreSnapshot(snapshotOfA);
    cluster.getNode("b0").getDisk().restoreSnapshot(snapshotOfB);
    cluster.machines.replaceMetadata(backup);
    startNodes(List.of("a0", "b0"));
    runSecondHistory.run();
    startNodes(nodeIds);
    startNodes(nodeIds);
  }

  /**
   * Writes a committed segment to the stores of running nodes, which load it at their next start.
   */
  void storeSegment(List<String> holderIds, QuorumLogId id, List<String> payloads) {
    Position end = new Position(id.epoch(), payloads.size());
    for (String nodeId : holderIds) {
      LogStore store = cluster.getNode(nodeId).getStore();
      store.write(
          store.createLog(id),
          new ReplicaState(id.epoch(), ReplicaState.NO_OWNER, end, end, 0, false, new byte[0]),
          RecordBatch.create(id, 0, payloads.stream().map(each -> each.getBytes(UTF_8)).toList()));
    }
    cluster.runFor(SETTLING_DURATION);
  }

  List<String> readPayloads(String nodeId, QuorumLogId id) {
    return readPayloads(nodeId, id, 0);
  }

  /** Returns the node's record at {@code index}, or an empty list. */
  List<String> readPayloads(String nodeId, QuorumLogId id, long index) {
    SimulatedProcess process = cluster.createProcess("operator");
    var nodes =
        new NodePool(
            process, cluster.createNetwork(process), cluster.getState(), new ChannelListener() {});
    var payloads = new CompletableFuture<List<byte[]>>();
    nodes
        .getChannel(nodeId, TrafficClass.BULK)
        .request(
            new Read(id, index, index + 1, 1 << 10),
            TIMEOUT,
            response -> payloads.complete(((Records) response).records().copyPayloads()));
    return waitForResult(payloads).stream()
        .map(payload -> new String(payload, 0, payload.length - id.getTimestampBytes(), UTF_8))
        .toList();
  }

  MetadataRebuild previewRebuildOfErasedStore() {
    startCluster(1, 2);
    cluster.machines.replaceMetadata(Map.of());
    return prepareRebuild(false, Duration.ZERO);
  }

  /** R21: no node joins without the knowledge of a whole zone of the commit set, except so. */
  void declareGone(String missingId, String trustedId) {
    trustDisks(new TrustDisks(List.of(trustedId), List.of(missingId), List.of(), false));
  }

  void trustDisks(TrustDisks request) {
    cluster.machines.getOperator().createAdminClient().trustDisks(request, _ -> {}, _ -> {});
    cluster.runFor(SETTLING_DURATION);
  }

  /** Names the history to keep, and waits until all nodes have restarted and joined. */
  void resolveConflicts(List<String> trustedIds) {
    cluster.runFor(SETTLING_DURATION);
    trustDisks(new TrustDisks(trustedIds, List.of(), List.of(), false));
    startNodes(nodeIds);
    cluster.waitUntilReady();
    cluster.runFor(SETTLING_DURATION);
  }

  Map<MemoryDisk, MemoryDisk.Snapshot> createSnapshots(List<String> ownerIds) {
    Map<MemoryDisk, MemoryDisk.Snapshot> snapshotByDisk = new LinkedHashMap<>();
    for (String nodeId : ownerIds) {
      MemoryDisk disk = cluster.getNode(nodeId).getDisk();
      snapshotByDisk.put(disk, disk.createSnapshot());
    }
    return snapshotByDisk;
  }

  void killNodes(List<String> killedIds) {
    killedIds.forEach(cluster::killNode);
  }

  void startNodes(List<String> startedIds) {
    for (String nodeId : startedIds) {
      if (!cluster.getNode(nodeId).isUp()) {
        cluster.startNode(nodeId);
      }
    }
    cluster.runFor(SETTLING_DURATION);
  }

  void setMode(List<String> changedIds, NodeInfo.Mode mode) {
    for (String nodeId : changedIds) {
      cluster.changeState(state -> state.withNode(state.getNode(nodeId).withMode(mode)));
    }
  }

  void drainNodes(List<String> drainedIds) {
    setMode(drainedIds, NodeInfo.Mode.DRAINING);
    cluster.waitUntil(
        () ->
            ScriptedCluster.streamMembers(cluster.getState())
                .allMatch(member -> member.isVoter() && !drainedIds.contains(member.nodeId())),
        TIMEOUT);
    cluster.runFor(SETTLING_DURATION);
  }

  /** Throws {@link CompletionException} if the rebuild is refused. */
  RebuildPlan rebuildMetadata(boolean acceptsUnreachable) {
    return rebuildMetadata(acceptsUnreachable, Duration.ZERO);
  }

  RebuildPlan rebuildMetadata(boolean acceptsUnreachable, Duration clockOffset) {
    return applyRebuild(prepareRebuild(acceptsUnreachable, clockOffset));
  }

  MetadataRebuild prepareRebuild(boolean acceptsUnreachable, Duration clockOffset) {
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

  RebuildPlan confirmPreview(MetadataRebuild preview) {
    return applyRebuild(waitForResult(preview.refreshPlan()));
  }

  RebuildPlan applyRebuild(MetadataRebuild rebuild) {
    waitForResult(rebuild.apply());
    return rebuild.getPlan();
  }

  void assertWaitsForRebuild(String nodeId) {
    assertThat(new RawClient(cluster.getNode(nodeId), "client").getLastResponse())
        .asString()
        .contains("metadata store is older", "puffin cluster rebuild-metadata");
  }

  void appendToAllLogs() {
    appendToAllLogs("record-" + expectedRecords.size());
  }

  void appendToAllLogs(String payload) {
    for (String name : LOG_NAMES) {
      Function<LogWriter, CompletableFuture<Long>> append =
          writer -> writer.appendRecord(payload.getBytes(UTF_8));
      long sequence = runClient(client -> client.openWriter(name).thenCompose(append));
      assertThat(sequence).as(name).isEqualTo(expectedRecords.size());
    }
    expectedRecords.add(payload);
  }

  void assertAllRecordsSurvive() {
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

  /** Returns a log whose metadata log is in {@code partition}. */
  String findLog(int partition) {
    return LOG_NAMES.stream()
        .filter(
            name -> cluster.getState().getMetadataLogId(LogName.of(name)).partition() == partition)
        .findFirst()
        .orElseThrow();
  }

  /** A new client places its segments in the partition of the first log that it opens. */
  LogWriter openInPartition(PuffinClient client, int partition, String name) {
    waitForResult(client.openWriter(findLog(partition)));
    LogWriter writer = waitForResult(client.openWriter(name));
    assertThat(waitForResult(client.describeLog(name)).segments().getLast().partition())
        .isEqualTo(partition);
    return writer;
  }

  long appendInPartition(int partition, String name, String payload) {
    PuffinClient client = createClient();
    LogWriter writer = openInPartition(client, partition, name);
    long sequence = waitForResult(writer.appendRecord(payload.getBytes(UTF_8)));
    client.close();
    return sequence;
  }

  LogConsumer openConsumer(String logPrefix) {
    return waitForResult(createClient().openConsumer("warehouse", logPrefix));
  }

  /** Polls until no page arrives. */
  List<LogPage> pollPages(LogConsumer consumer) {
    List<LogPage> pages = new ArrayList<>();
    boolean hasPages = true;
    while (hasPages) {
      hasPages = pages.addAll(waitForResult(consumer.pollPages(SETTLING_DURATION)));
    }
    return pages;
  }

  static List<String> listPayloads(List<LogPage> pages) {
    return pages.stream()
        .flatMap(page -> page.records().stream())
        .map(record -> new String(record.payload(), UTF_8))
        .toList();
  }

  PuffinClient createClient() {
    return createClient(cluster.createProcess("operator"));
  }

  PuffinClient createClient(SimulatedProcess process, int maxEntryItemCount) {
    return PuffinClient.createBuilder(String.join(",", cluster.listEndpoints()))
        .setMaxEntryItemCount(maxEntryItemCount)
        .build(process, cluster.createNetwork(process));
  }

  private PuffinClient createClient(SimulatedProcess loop) {
    return PuffinClient.createBuilder(String.join(",", cluster.listEndpoints()))
        .build(loop, cluster.createNetwork(loop));
  }

  <T> T runClient(Function<PuffinClient, CompletableFuture<T>> operation) {
    SimulatedProcess loop = cluster.createProcess("operator");
    T result = waitForResult(operation.apply(createClient(loop)));
    loop.pause();
    return result;
  }

  <T> T waitForResult(CompletableFuture<T> future) {
    cluster.waitUntil(future::isDone, TIMEOUT);
    return future.join();
  }
}

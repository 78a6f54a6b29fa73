package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.ClusterStateResponse;
import io.puffinwal.protocol.message.GetClusterDelta;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.runtime.rpc.ChannelListener;
import io.puffinwal.runtime.rpc.NodePool;
import io.puffinwal.server.access.AccessPolicy;
import io.puffinwal.server.lifecycle.MetadataRebuild;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.runtime.SimulatedMetadataService.Faults;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The mode DRAINING of c0 identifies a state that the metadata store loses. */
class RebuildRaceTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final List<String> stoppedNodeIds = new ArrayList<>();
  private ScriptedCluster cluster;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void keepsConfirmedStateFromUnreachableNode(long seed) {
    startCluster(seed);
    Runnable endOutage = cluster.metadata.addOutage(host -> !host.name().equals("b0"));
    Runnable endPartition = cluster.cutLinks((from, to) -> from.equals("b0") || to.equals("b0"));
    cluster.cutLinks((from, to) -> from.equals("operator") && to.equals("b0"));
    drainNode();
    cluster.runFor(Duration.ofMillis(50));
    cluster.machines.replaceMetadata(Map.of());
    endOutage.run();

    var rebuild = prepareRebuild();
    cluster.runFor(Duration.ofMillis(200));
    endPartition.run();
    cluster.runFor(Duration.ofSeconds(1));

    assertRebuildKeepsConfirmedState(rebuild);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void keepsConfirmedStateFromStartingNode(long seed) {
    startCluster(seed);
    cluster.killNode("b0");
    cluster.runFor(Duration.ofSeconds(5));
    var backup = cluster.metadata.copyValues();
    cluster.changeState(state -> state.withTombstoneGeneration(state.tombstoneGeneration() + 1));
    cluster.runFor(Duration.ofSeconds(1));
    Runnable endOutage =
        cluster.metadata.addOutage(host -> List.of("a0", "c0").contains(host.name()));
    drainNode();
    long baseVersion = cluster.getState().version();
    cluster.metadata.setFaults(new Faults(0, 1, 500_000_000));
    cluster.startNode("b0");
    while (cluster.getState().version() == baseVersion) {
      cluster.runFor(Duration.ofNanos(50_000));
    }
    cluster.machines.replaceMetadata(backup);

    var rebuild = prepareRebuild();
    cluster.runFor(Duration.ofMillis(800));

    assertRebuildKeepsConfirmedState(rebuild, endOutage);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void keepsConfirmedStateFromLateReadOfRefusingNode(long seed) {
    startCluster(seed);
    cluster.listNodes().forEach(node -> cluster.metadata.dropNotifications(node.getProcess()));
    drainNode();
    var latestValues = cluster.metadata.copyValues();
    cluster.machines.replaceMetadata(Map.of());
    cluster.runFor(Duration.ofSeconds(3));
    cluster.machines.replaceMetadata(latestValues);
    cluster.metadata.setFaults(new Faults(0, 1, 1_000_000_000));
    int stateBytes = latestValues.get("cluster").value().length;
    long sentBytes;
    do {
      sentBytes = cluster.metadata.getSentBytes();
      cluster.runFor(Duration.ofNanos(50_000));
    } while (cluster.metadata.getSentBytes() - sentBytes < stateBytes);
    cluster.metadata.setFaults(Faults.NONE);
    cluster.machines.replaceMetadata(Map.of());

    var rebuild = prepareRebuild();
    cluster.runFor(Duration.ofSeconds(2));

    assertRebuildKeepsConfirmedState(rebuild);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void appliesRebuildWhileNodeStarts(long seed) {
    startCluster(seed);
    cluster.killNode("b0");
    cluster.machines.replaceMetadata(Map.of());
    cluster.runFor(Duration.ofSeconds(3));
    var rebuild = waitForResult(prepareRebuild());
    cluster.startNode("b0");
    cluster.runFor(Duration.ofMillis(500));

    waitForResult(rebuild.apply());
  }

  private void assertRebuildKeepsConfirmedState(
      CompletableFuture<MetadataRebuild> pending, Runnable... afterApply) {
    ClusterState confirmed = getConfirmedState();
    MetadataRebuild rebuild = waitForResult(pending);
    boolean isApplied = waitForResult(rebuild.apply().handle((_, error) -> error == null));
    List.of(afterApply).forEach(Runnable::run);
    cluster.runFor(Duration.ofSeconds(5));
    ClusterState rebuilt = getConfirmedState();

    assertThat(rebuilt.getNode("c0").mode())
        .as(
            "planVersion=%d confirmedVersion=%d isApplied=%s unreachable=%s stopped=%s",
            rebuild.getPlan().latestVersion(),
            confirmed.version(),
            isApplied,
            rebuild.getPlan().failureByNodeId().keySet(),
            stoppedNodeIds)
        .isIn(NodeInfo.Mode.DRAINING, confirmed.getNode("c0").mode());
  }

  private void startCluster(long seed) {
    cluster = ScriptedCluster.startWithoutOracle(seed, AccessPolicy.ALLOW_ALL, NodeMetrics.NONE);
    cluster.setFatalErrorHandler((nodeId, _) -> stoppedNodeIds.add(nodeId));
    cluster.runFor(Duration.ofSeconds(5));
  }

  private void drainNode() {
    cluster.changeState(
        state -> state.withNode(state.getNode("c0").withMode(NodeInfo.Mode.DRAINING)));
  }

  private CompletableFuture<MetadataRebuild> prepareRebuild() {
    SimulatedProcess loop = cluster.createProcess("operator");
    return MetadataRebuild.prepare(
        loop,
        cluster.createNetwork(loop),
        cluster.metadata.createClient(loop),
        cluster.listEndpoints(),
        /* acceptsUnreachable= */ false);
  }

  private ClusterState getConfirmedState() {
    SimulatedProcess loop = cluster.createProcess("client");
    var state = new CompletableFuture<ClusterState>();
    new NodePool(loop, cluster.createNetwork(loop), cluster.getState(), new ChannelListener() {})
        .getChannel("a0", TrafficClass.CONTROL)
        .request(
            GetClusterDelta.WHOLE_STATE,
            TIMEOUT,
            response -> state.complete(((ClusterStateResponse) response).state()));
    return waitForResult(state);
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    cluster.waitUntil(future::isDone, TIMEOUT);
    return future.join();
  }
}

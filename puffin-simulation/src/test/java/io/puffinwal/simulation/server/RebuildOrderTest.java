package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.server.lifecycle.MetadataRebuild;
import io.puffinwal.server.metadata.MetadataStore.VersionedValue;
import io.puffinwal.server.metadata.StoredClusterState;
import io.puffinwal.server.replica.NodeMetrics;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R23: the descent and order of rebuilt states that few nodes or none have read. */
@Tag("slow")
class RebuildOrderTest extends RebuildFixture {
  private static final List<String> SECOND_NODES = List.of("a1", "b1", "c1");

  @Test
  void keepsMovedLogsWhenUnreadRebuildIsRestored() {
    startClusterOnFirstNodes();
    var latestValues = cluster.metadata.copyValues();
    Runnable endOutage = cluster.metadata.addOutage(Host::isStorageNode);
    cluster.machines.replaceMetadata(Map.of());
    rebuildMetadata(false);
    var rebuiltValues = cluster.metadata.copyValues();
    restoreValues(latestValues);
    endOutage.run();
    cluster.runFor(SETTLING_DURATION);
    cluster.machines.getOracle().acceptStoredState();
    setMode(SECOND_NODES, NodeInfo.Mode.ACTIVE);
    drainNodes(FIRST_NODES);
    appendToAllLogs();

    restoreValues(rebuiltValues);
    startNodes(nodeIds);

    assertAllRecordsSurvive();
    assertThat(ScriptedCluster.streamMembers(cluster.getState()))
        .allMatch(member -> SECOND_NODES.contains(member.nodeId()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exceedsChainOfRebuildsThatOnlyStoppedNodesHold(boolean restartsNodes) {
    startClusterOnFirstNodes();
    ClusterState hidden = rebuildOnSecondNodesOnly(2);
    cluster.machines.replaceMetadata(Map.of());
    if (restartsNodes) {
      FIRST_NODES.forEach(nodeId -> cluster.getNode(nodeId).losePower());
      startNodes(FIRST_NODES);
    }

    ClusterState rebuilt = rebuildMetadata(false).state();

    assertThat(rebuilt.version()).isGreaterThan(hidden.version());
    assertThat(rebuilt.tombstoneGeneration()).isGreaterThan(hidden.tombstoneGeneration());
    assertThat(rebuilt.getMembership(0).generation())
        .isGreaterThan(hidden.getMembership(0).generation());
    if (restartsNodes) {
      // R21: the stopped nodes are the zone witnesses of this restart.
      cluster.runFor(SETTLING_DURATION);
      trustDisks(new TrustDisks(FIRST_NODES, SECOND_NODES, List.of(), false));
    }
    assertAllRecordsSurvive();
  }

  /** A client that holds the hidden state would count the votes of any lower generation. */
  @Test
  void completesNoJoinBelowRebuildThatOnlyStoppedNodesHold() {
    startClusterOnFirstNodes();
    var latestValues = cluster.metadata.copyValues();
    ClusterState hidden = rebuildOnSecondNodesOnly(1);

    restoreValues(latestValues);
    killNodes(List.of("c0"));
    startNodes(List.of("c0"));

    assertWaitsForRebuild("c0");
    startNodes(nodeIds);
    assertAllRecordsSurvive();
    assertThat(cluster.getState().version()).isGreaterThan(hidden.version());
  }

  /** The store returns to the value that the delayed write expects, so the write succeeds. */
  @Test
  void refusesDelayedWriteOfEarlierRebuild() {
    startCluster(1, 1);
    Runnable endOutage = cluster.metadata.addOutage(Host::isStorageNode);
    cluster.machines.replaceMetadata(Map.of());
    SimulatedProcess process = cluster.createProcess("operator");
    List<Runnable> delayedWrites = new ArrayList<>();
    cluster.metadata.interceptNextWrite(process, delayedWrites::add);
    MetadataRebuild earlier =
        waitForResult(
            MetadataRebuild.prepare(
                process,
                cluster.createNetwork(process),
                cluster.metadata.createClient(process),
                operatorEndpoints,
                false));
    assertThatThrownBy(() -> applyRebuild(earlier)).hasMessageContaining("did not acknowledge");
    long laterVersion = rebuildMetadata(false).state().version();
    cluster.machines.replaceMetadata(Map.of());

    delayedWrites.getFirst().run();
    assertThat(cluster.getState().version()).isLessThan(laterVersion);
    endOutage.run();
    cluster.runFor(SETTLING_DURATION);

    assertThat(cluster.getState().version()).isGreaterThan(laterVersion);
    assertAllRecordsSurvive();
  }

  @Test
  void mergesLaterStateOfNodeThatWasUnreachable() {
    startClusterOnFirstNodes();
    Runnable endOutage =
        cluster.metadata.addOutage(host -> host.isStorageNode() && !host.name().equals("c1"));
    Runnable endPartition = cluster.cutLinks((from, to) -> from.equals("c1") || to.equals("c1"));
    cluster.changeState(state -> state.withTombstoneGeneration(state.tombstoneGeneration() + 1));
    cluster.runFor(Duration.ofMillis(100));
    killNodes(List.of("c1"));
    cluster.machines.replaceMetadata(Map.of());
    endOutage.run();
    endPartition.run();
    rebuildMetadata(false);
    cluster.runFor(SETTLING_DURATION);
    cluster.restartNode("a0");
    appendToAllLogs();

    startNodes(nodeIds);
    startNodes(nodeIds);

    assertAllRecordsSurvive();
  }

  @Test
  void nodeWithoutMetadataAccessAcceptsRebuiltStateFromPeers() {
    startCluster(1, 1);
    cluster.metadata.addOutage(cluster.getNode("c0").getHost()::equals);
    cluster.machines.replaceMetadata(Map.of());
    rebuildMetadata(false);
    cluster.runFor(SETTLING_DURATION);

    cluster.restartNode("a0");

    assertAllRecordsSurvive();
  }

  /** Two rebuilds that wait between their promises can take them from each other forever. */
  @Test
  void collectsPromisesWithoutWaitingForSilentAddress() {
    startCluster(1, 1);
    cluster.getNode("c0").losePower();
    cluster.machines.replaceMetadata(Map.of());

    var completion = prepareRebuild(false, Duration.ZERO).apply();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(completion).isCompleted();
  }

  @Test
  void refusesRebuildWithoutAdminRight() {
    cluster =
        ScriptedCluster.startWithoutOracle(
            1, _ -> (right, _) -> right != MessageType.Right.ADMIN, NodeMetrics.NONE);
    operatorEndpoints = cluster.listEndpoints();
    cluster.machines.replaceMetadata(Map.of());
    cluster.runFor(SETTLING_DURATION);

    assertThatThrownBy(() -> rebuildMetadata(false)).hasMessageContaining("admin right");
    assertThat(cluster.metadata.copyValues()).doesNotContainKey(StoredClusterState.KEY);
  }

  @Test
  void rebuildsAutomaticallyAfterAddressesHaveChanged() {
    startCluster(1, 1);
    var backup = cluster.metadata.copyValues();
    cluster.restartNode("b0");
    cluster.runFor(SETTLING_DURATION);
    killNodes(nodeIds);
    cluster.machines.replaceMetadata(backup);
    for (SimulatedNode node : cluster.listNodes()) {
      node.swapAddress(cluster.machines.createNode(0));
    }

    startNodes(nodeIds);

    assertAllRecordsSurvive();
  }

  private void startClusterOnFirstNodes() {
    startCluster(1, 2);
    drainNodes(SECOND_NODES);
  }

  /** Returns the last rebuilt state. Only the second nodes hold it, and they are stopped. */
  private ClusterState rebuildOnSecondNodesOnly(int rebuildCount) {
    Runnable endOutage = cluster.metadata.addOutage(host -> FIRST_NODES.contains(host.name()));
    Runnable endPartition =
        cluster.cutLinks((from, to) -> FIRST_NODES.contains(from) && SECOND_NODES.contains(to));
    for (int index = 0; index < rebuildCount; index++) {
      cluster.machines.replaceMetadata(Map.of());
      rebuildMetadata(false, Duration.ofDays(1));
      cluster.runFor(SETTLING_DURATION);
    }
    killNodes(SECOND_NODES);
    ClusterState hidden = cluster.getState();
    cluster.machines.replaceMetadata(Map.of());
    endOutage.run();
    endPartition.run();
    return hidden;
  }

  private void restoreValues(Map<String, VersionedValue> values) {
    cluster.machines.replaceMetadata(values);
    cluster.runFor(SETTLING_DURATION);
  }
}

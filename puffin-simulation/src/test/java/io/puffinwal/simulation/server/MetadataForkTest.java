package io.puffinwal.simulation.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.server.lifecycle.RebuildPlan;
import io.puffinwal.simulation.runtime.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** R23: rebuilds of a cluster state that has several histories. */
@Tag("slow")
class MetadataForkTest extends RebuildFixture {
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
  void keepsMovedLogsWhenNodeReturnsWithEarlierRebuild() {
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
    assertThat(rebuildMetadata(false).state().version()).isGreaterThan(firstVersion);
    cluster.runFor(SETTLING_DURATION);
    setMode(List.of("a1", "b1"), NodeInfo.Mode.ACTIVE);
    drainNodes(List.of("a0", "b0"));
    killNodes(List.of("c0"));
    appendToAllLogs();
    killNodes(nodeIds);

    startNodes(List.of("c1"));
    startNodes(nodeIds);

    RebuildPlan plan = rebuildMetadata(false);

    assertThat(ScriptedCluster.streamMembers(plan.state()).map(Member::nodeId))
        .containsOnly("a1", "b1", "c0");
    assertAllRecordsSurvive();
  }

  @Test
  void stopsForkInWhichBothHistoriesCommittedAndKeepsEveryDisk() {
    commitInTwoHistories(() -> {});
    assertThat(cluster.listNodes()).allMatch(node -> node.listKeptCopies().isEmpty());

    RebuildPlan plan = rebuildMetadata(false);
    cluster.runFor(SETTLING_DURATION);

    assertThat(plan.nodeIdsByRivalHistory())
        .containsExactlyInAnyOrder(List.of("a0", "b0"), List.of("c0"));
    assertThat(cluster.getState().partitions())
        .allMatch(membership -> membership.hasConflict() && membership.countVoters() == 0);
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

    rebuildMetadata(false);
    resolveConflicts(List.of("a0", "b0"));

    for (String name : LOG_NAMES) {
      var segment = runClient(client -> client.describeLog(name)).segments().getLast();
      var id =
          new QuorumLogId(
              LogName.of(name), segment.partition(), segment.epoch(), segment.ordinal());
      assertThat(readPayloads("c0", id)).containsExactly(expectedRecords.getLast());
    }
    assertAllRecordsSurvive();
  }
}

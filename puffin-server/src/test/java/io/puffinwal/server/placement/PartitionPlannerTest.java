package io.puffinwal.server.placement;

import static io.puffinwal.server.fixture.ClusterStates.completeJoins;
import static io.puffinwal.server.fixture.ClusterStates.listPartitions;
import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.ClusterState;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.cluster.NodeInfo.Condition;
import io.puffinwal.protocol.message.NodeReport;
import io.puffinwal.server.fixture.ClusterStates;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionPlannerTest {
  private final Map<String, NodeAssessment> assessments = new TreeMap<>();
  private ClusterState state;

  @Test
  void spreadsPartitionsOfDownNodeOverItsZone() {
    createCluster(3, 4, 120);
    setEvictable("a1", Condition.DOWN);
    replaceNodes();
    assertThat(List.of("a2", "a3", "a4")).allMatch(nodeId -> countPartitions(nodeId) == 40);
  }

  @Test
  void prefersSubstituteWithLowerWriteRate() {
    createCluster(3, 3, 300);
    setWriteRate("a2", 200);
    setWriteRate("a3", 50);
    setEvictable("a1", Condition.SLOW);
    replaceNodes();
    assertThat(countPartitions("a3")).isGreaterThan(180);

    state = completeJoins(state, nodeId -> true);
    assertThat(PartitionPlanner.balancePartitions(state, assessments)).isSameAs(state);
  }

  @Test
  void movesNothingWithoutSpareNode() {
    createCluster(3, 1, 16);
    setEvictable("a1", Condition.DOWN);
    assertThat(PartitionPlanner.replaceUnhealthyNodes(state, assessments)).isSameAs(state);
  }

  @ParameterizedTest
  @CsvSource({"HEALTHY,false,2", "SLOW,false,3", "FULL,false,3", "SLOW,true,2", "FULL,true,2"})
  void keepsSilentVoterBesideSlowOrFullVoterUntilRestartTimeout(
      Condition condition, boolean isTimeoutExpired, int expectedVoterCount) {
    createCluster(3, 1, 16);
    setEvictable("a1", Condition.DOWN);
    assessments.computeIfPresent(
        "a1", (_, assessment) -> assessment.withIsRestartTimeoutExpired(isTimeoutExpired));
    assessments.computeIfPresent("c1", (_, assessment) -> assessment.withCondition(condition));

    assertThat(PartitionPlanner.removeSilentVoters(state, assessments).partitions())
        .allMatch(membership -> membership.countVoters() == expectedVoterCount);
  }

  @Test
  void returnsVacanciesOfFullSubstitutesToLastVotersIfNoQuorumRemains() {
    createCluster(3, 2, 16);
    state =
        state.withPartitions(
            state.partitions().stream()
                .map(membership -> membership.removeVoter(1, "b2").removeVoter(2, "c2"))
                .toList());
    List.of("b1", "b2", "c1", "c2").forEach(this::setFull);

    replaceNodes();

    assertThat(ClusterStates.streamMembers(state))
        .allMatch(member -> member.targetNodeId().equals(member.nodeId()));
  }

  @Test
  void replacesDownVoterBeforeSlowVoterOfSamePartition() {
    createCluster(3, 3, 90);
    setEvictable("a1", Condition.SLOW);
    setEvictable("b1", Condition.DOWN);
    List<Integer> sharedPartitions = new ArrayList<>(listPartitions(state, "a1"));
    sharedPartitions.retainAll(listPartitions(state, "b1"));

    replaceNodes();
    assertThat(listPartitions(state, "a1")).isNotEmpty().isEqualTo(sharedPartitions);
    assertThat(state.partitions()).allMatch(membership -> membership.countVoters() >= 2);

    state = completeJoins(state, nodeId -> true);
    replaceNodes();
    assertThat(countPartitions("a1")).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "true,true,HEALTHY,true",
    "false,true,HEALTHY,false",
    "true,false,HEALTHY,false",
    "true,true,FULL,false"
  })
  void replacesOnlyPersistentlySlowDiskDuringZoneOutage(
      boolean isDiskPersistentlySlow,
      boolean isOutageLong,
      Condition otherVoterCondition,
      boolean expectsReplacement) {
    createCluster(3, 2, 16);
    for (String nodeId : List.of("c1", "c2")) {
      setEvictable(nodeId, Condition.DOWN);
      assessments.computeIfPresent(
          nodeId, (_, assessment) -> assessment.withIsRestartTimeoutExpired(isOutageLong));
    }
    for (String nodeId : List.of("b1", "b2")) {
      assessments.computeIfPresent(
          nodeId, (_, assessment) -> assessment.withCondition(otherVoterCondition));
    }
    setEvictable("a1", Condition.SLOW);
    assessments.computeIfPresent(
        "a1", (_, assessment) -> assessment.withIsDiskPersistentlySlow(isDiskPersistentlySlow));

    replaceNodes();

    assertThat(countPartitions("a1")).isEqualTo(expectsReplacement ? 0 : 8);
  }

  @Test
  void replacesTwoDownVotersOfFiveOneAtATime() {
    createCluster(5, 2, 64);
    setEvictable("a1", Condition.DOWN);
    setEvictable("b1", Condition.DOWN);
    replaceNodes();
    assertThat(state.partitions()).allMatch(membership -> membership.countVoters() >= 4);

    state = completeJoins(state, nodeId -> true);
    replaceNodes();
    assertThat(countPartitions("a1") + countPartitions("b1")).isZero();
  }

  @Test
  void retargetsVacancyWhoseTargetIsDownToLastVoter() {
    createCluster(3, 3, 90);
    setEvictable("a1", Condition.SLOW);
    replaceNodes();
    List<Integer> vacancies =
        listPartitions(state, "a2").stream()
            .filter(partition -> state.getMembership(partition).countVoters() == 2)
            .toList();
    setWriteRate("a1", 0);
    setEvictable("a2", Condition.DOWN);
    replaceNodes();
    assertThat(listPartitions(state, "a1")).containsAll(vacancies);
    assertThat(vacancies).isNotEmpty();
  }

  @Test
  void limitsSubstituteToTwiceEvenShare() {
    createCluster(3, 6, 120);
    List.of("a1", "a2", "a3", "a4", "a5").forEach(nodeId -> setEvictable(nodeId, Condition.DOWN));
    replaceNodes();
    assertThat(countPartitions("a6")).isEqualTo(40);
  }

  @Test
  void keepsPartitionsOfFullNodeIfSubstitutesAreNearlyFull() {
    createCluster(3, 2, 16);
    assessments.put(
        "a2",
        new NodeAssessment(
            Condition.HEALTHY,
            false,
            false,
            false,
            false,
            false,
            false,
            false,
            0,
            0,
            80,
            100,
            0,
            List.of(),
            false));
    setEvictable("a1", Condition.FULL);
    assertThat(PartitionPlanner.replaceUnhealthyNodes(state, assessments)).isSameAs(state);
  }

  @ParameterizedTest
  @CsvSource({"1,1,16", "3,1,1024", "3,4,1024", "12,3,1024", "99,1,4096", "4,3,5"})
  void balancesOntoNewNodesWithFewestMoves(int nodesPerZone, int addedCount, int partitionCount) {
    createCluster(3, nodesPerZone, partitionCount);
    for (int index = 1; index <= addedCount; index++) {
      startNode("a" + (nodesPerZone + index));
    }
    int expectedMoveCount = PartitionPlanner.countPendingMoves(state, _ -> true);

    assertThat(balanceUntilStable()).isEqualTo(expectedMoveCount);
    assertThat(PartitionPlanner.countPendingMoves(state, _ -> true)).isZero();
    IntSummaryStatistics counts =
        state.nodes().keySet().stream()
            .filter(nodeId -> nodeId.startsWith("a"))
            .mapToInt(this::countPartitions)
            .summaryStatistics();
    assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
  }

  @Test
  void countsOnlyMovesToNodesWithFreeSpace() {
    createCluster(3, 1, 90);
    List.of("a2", "a3").forEach(this::startNode);
    assessments.computeIfPresent("a2", (_, assessment) -> assessment.withHasFreeSpace(false));

    assertThat(PartitionPlanner.countPendingMoves(state, nodeId -> !nodeId.equals("a2")))
        .isEqualTo(30);
    assertThat(balanceUntilStable()).isEqualTo(30);
    assertThat(PartitionPlanner.countPendingMoves(state, nodeId -> !nodeId.equals("a2"))).isZero();
    assertThat(PartitionPlanner.listNodesBelowEvenShare(state)).containsExactly("a2");
  }

  /** Each partition has 10% of the capacity of a1 and a3. */
  @ParameterizedTest
  @CsvSource({"10,0", "20,1"})
  void balancesOntoNextReceiverIfNoPartitionFitsOnFirst(
      long smallCapacityBytes, int expectedSmallNodePartitionCount) {
    createCluster(3, 1, 6);
    List.of("a2", "a3").forEach(this::startNode);
    setLivePercent("a1", 60);
    var sizes =
        listPartitions(state, "a1").stream()
            .map(partition -> new NodeReport.PartitionSize(partition, 10))
            .toList();
    assessments.computeIfPresent("a1", (_, assessment) -> assessment.withPartitionSizes(sizes));
    assessments.computeIfPresent(
        "a2", (_, assessment) -> assessment.withCapacityBytes(smallCapacityBytes));

    balanceUntilStable();

    assertThat(countPartitions("a2")).isEqualTo(expectedSmallNodePartitionCount);
    assertThat(countPartitions("a3")).isEqualTo(2);
    List<String> nodeIdsWithoutSpace = PartitionPlanner.listNodesWithoutSpace(state, assessments);
    assertThat(nodeIdsWithoutSpace).containsExactly("a2");
    assertThat(
            PartitionPlanner.countPendingMoves(
                state, nodeId -> !nodeIdsWithoutSpace.contains(nodeId)))
        .isZero();
  }

  @Test
  void replacesOneOfTwoFullVotersOfPartition() {
    createCluster(3, 2, 16);
    setEvictable("a1", Condition.FULL);
    setEvictable("b1", Condition.FULL);
    List<Integer> sharedPartitions = new ArrayList<>(listPartitions(state, "a1"));
    sharedPartitions.retainAll(listPartitions(state, "b1"));

    replaceNodes();

    assertThat(sharedPartitions).isNotEmpty();
    assertThat(listPartitions(state, "a2")).containsAll(sharedPartitions);
    assertThat(state.partitions()).allMatch(membership -> membership.countVoters() >= 2);
  }

  @Test
  void movesNothingInClusterThatFillsEvenly() {
    createCluster(3, 2, 32);
    List.of("a1", "b1", "c1").forEach(this::setFull);
    List.of("a2", "b2", "c2").forEach(nodeId -> setLivePercent(nodeId, 84));

    assertThat(PartitionPlanner.replaceUnhealthyNodes(state, assessments)).isSameAs(state);
  }

  /** Each of a1's 16 partitions has 5.5% of a node's capacity. */
  @ParameterizedTest
  @CsvSource({"HEALTHY,4", "FULL,6"})
  void movesOnlyPartitionsOfFullNodeThatFitOnSubstitute(
      Condition otherZoneCondition, int expectedMoveCount) {
    createCluster(3, 2, 32);
    if (otherZoneCondition == Condition.FULL) {
      List.of("b1", "b2").forEach(this::setFull);
    }
    setFull("a1");
    setLivePercent("a2", 50);

    for (int round = 0; round < 3; round++) {
      replaceNodes();
      assertThat(countPartitions("a2")).isEqualTo(16 + expectedMoveCount);
      state = completeJoins(state, nodeId -> true);
    }
  }

  /** One partition has all records of a1, and fits on no other node. */
  @ParameterizedTest
  @CsvSource({"40, 1", "65, 16"})
  void fullNodeKeepsEmptyPartitionsOnlyIfItsZoneIsNearlyFull(
      int substitutePercent, int expectedPartitionCount) {
    createCluster(3, 2, 32);
    setFull("a1");
    setStoredPartitions("a1", List.of(listPartitions(state, "a1").getFirst()), 88);
    setLivePercent("a2", substitutePercent);

    replaceNodes();

    assertThat(countPartitions("a1")).isEqualTo(expectedPartitionCount);
  }

  @Test
  void keepsPartitionThatWouldFillEmptySubstitute() {
    createCluster(3, 2, 32);
    int partition = listPartitions(state, "a1").getFirst();
    setFull("a1");
    setPartitionPercent("a1", partition, 88);

    replaceNodes();

    assertThat(listPartitions(state, "a1")).containsExactly(partition);
  }

  /** Both large partitions exceed the receiver's limit of 75%. */
  @ParameterizedTest
  @CsvSource({"36,1", "42,2"})
  void movesOneLargePartitionOfFullNodeIfBothNodesCanExchange(
      int receiverPercent, int expectedRemainingCount) {
    createCluster(3, 2, 4);
    setFull("a1");
    setStoredPartitions("a1", listPartitions(state, "a1"), 44);
    setLivePercent("a2", receiverPercent);

    replaceNodes();
    state = completeJoins(state, nodeId -> true);
    replaceNodes();

    assertThat(countPartitions("a1")).isEqualTo(expectedRemainingCount);
  }

  @Test
  void slowNodeKeepsPartitionThatWouldFillItsSubstitute() {
    createCluster(3, 2, 32);
    int partition = listPartitions(state, "a1").getFirst();
    setEvictable("a1", Condition.SLOW);
    setLivePercent("a1", 25);
    setPartitionPercent("a1", partition, 25);
    setLivePercent("a2", 74);

    replaceNodes();

    assertThat(listPartitions(state, "a1")).containsExactly(partition);
  }

  @Test
  void countsRecordsThatFullNodeLacks() {
    createCluster(3, 2, 32);
    int partition = listPartitions(state, "a1").getFirst();
    String otherVoterId = state.getMembership(partition).members().get(1).nodeId();
    setFull("a1");
    setPartitionPercent("a1", partition, 10);
    setLivePercent(otherVoterId, 80);
    setPartitionPercent(otherVoterId, partition, 80);

    replaceNodes();

    assertThat(listPartitions(state, "a1")).containsExactly(partition);
  }

  /** Node a1 needs three times an even share, and two full nodes exceed the eviction limit. */
  @Test
  void returnsPartitionsFromFullSubstitutesToRestartedNode() {
    fillSubstitutesOfRestartedNode(/* storedPercent= */ 10);

    replaceNodes();

    assertThat(countPartitions("a1")).isEqualTo(3);
  }

  @Test
  void keepsPartitionsOnFullSubstitutesThatHaveCopiedThem() {
    fillSubstitutesOfRestartedNode(/* storedPercent= */ 5);

    assertThat(PartitionPlanner.replaceUnhealthyNodes(state, assessments)).isSameAs(state);
  }

  @Test
  void keepsFullVotersWhileVoterOfAnotherZoneIsSuspect() {
    fillSubstitutesOfRestartedNode(/* storedPercent= */ 10);
    assessments.computeIfPresent("b1", (_, assessment) -> assessment.withIsSuspect(true));

    assertThat(PartitionPlanner.replaceUnhealthyNodes(state, assessments)).isSameAs(state);
  }

  @Test
  void restoresQuorumsOfFullSubstitutesDespiteBackoff() {
    fillSubstitutesOfRestartedNode(/* storedPercent= */ 10);
    assessments.computeIfPresent(
        "b1", (_, assessment) -> assessment.withCondition(Condition.DOWN).withIsSilent(true));
    assessments.computeIfPresent("a1", (_, assessment) -> assessment.withIsInBackoff(true));

    replaceNodes();

    // These moves restore a quorum, so the backoff of a1 does not delay them.
    assertThat(countPartitions("a1")).isEqualTo(3);
  }

  /**
   * Moves the three partitions of a1 to a2 and a3, which become full with 5 bytes of each. Node a1
   * restarts with {@code storedPercent} of its capacity in each partition.
   */
  private void fillSubstitutesOfRestartedNode(long storedPercent) {
    createCluster(3, 1, 3);
    List.of("a2", "a3").forEach(this::startNode);
    setEvictable("a1", Condition.DOWN);
    replaceNodes();
    state = completeJoins(state, nodeId -> true);
    assertThat(countPartitions("a1")).isZero();
    setWriteRate("a1", 0);
    setStoredPartitions("a1", List.of(0, 1, 2), storedPercent);
    for (String nodeId : List.of("a2", "a3")) {
      setStoredPartitions(nodeId, listPartitions(state, nodeId), 5);
      assessments.computeIfPresent(
          nodeId,
          (_, assessment) ->
              assessment
                  .withCondition(Condition.FULL)
                  .withHasFreeSpace(false)
                  .withCapacityBytes(assessment.liveBytes()));
    }
  }

  private void setStoredPartitions(String nodeId, List<Integer> partitions, long sizeBytes) {
    var sizes =
        partitions.stream()
            .map(partition -> new NodeReport.PartitionSize(partition, sizeBytes))
            .toList();
    assessments.computeIfPresent(
        nodeId,
        (_, assessment) ->
            assessment.withPartitionSizes(sizes).withLiveBytes(sizeBytes * sizes.size()));
  }

  /** Each of a1's 16 partitions has 3% of a node's capacity. */
  @Test
  void drainsOnlyPartitionsThatFitOnReceiver() {
    createCluster(3, 2, 32);
    setLivePercent("a1", 48);
    setLivePercent("a2", 50);
    state = state.withNode(state.getNode("a1").withMode(NodeInfo.Mode.DRAINING));

    assertThat(balanceUntilStable()).isEqualTo(11);
  }

  /** Node a2 needs three times an even share, because no partition fits on a3 or a4. */
  @Test
  void drainsOntoOnlyNodeWithSpace() {
    createCluster(3, 1, 6);
    List.of("a2", "a3", "a4").forEach(this::startNode);
    setLivePercent("a1", 60);
    for (String nodeId : List.of("a3", "a4")) {
      assessments.computeIfPresent(nodeId, (_, assessment) -> assessment.withCapacityBytes(8));
    }
    state = state.withNode(state.getNode("a1").withMode(NodeInfo.Mode.DRAINING));

    balanceUntilStable();

    assertThat(countPartitions("a2")).isEqualTo(6);
  }

  /** The capacity of a node that has not reported to this controller is 0. */
  @ParameterizedTest
  @CsvSource({"100", "0"})
  void limitsDrainToTwiceEvenShareWhileNodesAreDown(long capacityBytes) {
    createCluster(3, 1, 6);
    List.of("a2", "a3", "a4").forEach(this::startNode);
    setLivePercent("a1", 60);
    for (String nodeId : List.of("a3", "a4")) {
      setEvictable(nodeId, Condition.DOWN);
      assessments.computeIfPresent(
          nodeId, (_, assessment) -> assessment.withCapacityBytes(capacityBytes));
    }
    state = state.withNode(state.getNode("a1").withMode(NodeInfo.Mode.DRAINING));

    balanceUntilStable();

    assertThat(countPartitions("a2")).isEqualTo(4);
  }

  @Test
  void drainsNodesOfTwoZonesWithoutVacatingBoth() {
    createCluster(3, 3, 300);
    for (String nodeId : List.of("a1", "b1")) {
      state = state.withNode(state.getNode(nodeId).withMode(NodeInfo.Mode.DRAINING));
    }
    assertThat(balanceUntilStable()).isEqualTo(200);
    assertThat(List.of("a2", "a3", "b2", "b3")).allMatch(nodeId -> countPartitions(nodeId) == 150);
  }

  /** Returns the number of moves. */
  private int balanceUntilStable() {
    int moveCount = 0;
    while (true) {
      state = PartitionPlanner.balancePartitions(state, assessments);
      int vacancyCount =
          (int) ClusterStates.streamMembers(state).filter(member -> !member.isVoter()).count();
      if (vacancyCount == 0) {
        return moveCount;
      }
      assertThat(vacancyCount)
          .isLessThanOrEqualTo(PartitionPlanner.MAX_PACED_MOVES * state.zones().size());
      assertThat(state.partitions()).allMatch(membership -> membership.countVoters() >= 2);
      moveCount += vacancyCount;
      state = completeJoins(state, nodeId -> true);
    }
  }

  private void createCluster(int zoneCount, int nodesPerZone, int partitionCount) {
    state =
        completeJoins(
            ClusterStates.createInitial(zoneCount, nodesPerZone, partitionCount), nodeId -> true);
    state.nodes().keySet().forEach(this::startNode);
  }

  private void startNode(String nodeId) {
    NodeInfo node = ClusterStates.createRegistration(nodeId).toNodeInfo();
    state =
        state.withNode(
            new NodeInfo(nodeId, node.zone(), node.address(), 1, node.mode(), node.condition()));
    setWriteRate(nodeId, 0);
  }

  private void setWriteRate(String nodeId, long bytesPerSecond) {
    assessments.put(
        nodeId,
        new NodeAssessment(
            Condition.HEALTHY,
            false,
            false,
            false,
            false,
            false,
            true,
            false,
            0,
            bytesPerSecond,
            0,
            100,
            0,
            List.of(),
            false));
  }

  private void setEvictable(String nodeId, Condition condition) {
    assessments.put(
        nodeId,
        new NodeAssessment(
            condition, false, false, true, false, false, true, false, 0, 0, 0, 100, 0, List.of(),
            false));
  }

  private void setFull(String nodeId) {
    setEvictable(nodeId, Condition.FULL);
    setLivePercent(nodeId, 88);
  }

  private void setLivePercent(String nodeId, long percent) {
    assessments.computeIfPresent(
        nodeId,
        (_, assessment) -> assessment.withLiveBytes(percent).withHasFreeSpace(percent < 75));
  }

  private void setPartitionPercent(String nodeId, int partition, long percent) {
    var sizes = List.of(new NodeReport.PartitionSize(partition, percent));
    assessments.computeIfPresent(nodeId, (_, assessment) -> assessment.withPartitionSizes(sizes));
  }

  private void replaceNodes() {
    state = PartitionPlanner.replaceUnhealthyNodes(state, assessments);
  }

  private int countPartitions(String nodeId) {
    return listPartitions(state, nodeId).size();
  }
}

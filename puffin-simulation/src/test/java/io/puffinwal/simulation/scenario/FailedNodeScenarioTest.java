package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.SimulatedCluster;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Nodes that answer but cannot work, or are not replaced at once, and then one further fault. */
@Tag("slow")
class FailedNodeScenarioTest extends Scenario {
  private static final int RECORD_COUNT = 3;

  private SimulatedWriter writer;

  @RepeatedTest(SEED_COUNT)
  void restartDoesNotWaitForStalledDisk() {
    startWriter(1);
    SimulatedNode stalled = getVoter(ZONE_C);
    stalled.getDisk().stallOperations();
    commitRecords(writer, RECORD_COUNT);
    runMillis(5000);

    getVoter(ZONE_A).crash();
    getVoter(ZONE_A).start();

    commitRecords(writer, RECORD_COUNT);
    assertThat(getCondition(stalled)).isEqualTo(NodeInfo.Condition.DOWN);
    stalled.getDisk().resumeOperations();
    waitUntil(cluster::hasAllVoters);
  }

  @RepeatedTest(SEED_COUNT)
  void restartDoesNotWaitForDiskThatStalledWhileIdle() {
    startCluster(createSettings(1).withTombstoneGenerationInterval(Duration.ofSeconds(20)));
    writer = openWriter();
    runMillis(1000);
    getVoter(ZONE_C).getDisk().stallOperations();
    runMillis(5000);

    getVoter(ZONE_A).crash();
    getVoter(ZONE_A).start();

    commitRecords(writer, RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void stalledDiskIsReplacedWhileZoneIsDown() {
    startWriter(2);
    stopZone(ZONE_C);
    waitForCommitSet(ZONE_A, ZONE_B);

    getVoter(ZONE_A).getDisk().stallOperations();

    commitRecords(writer, RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void slowDiskWithoutSubstituteKeepsVoting() {
    startWriter(1);
    getVoter(ZONE_C).setDiskLatency(Duration.ofSeconds(1));
    long memberId = getMember(ZONE_C).memberId();

    for (int second = 0; second < 30; second++) {
      commitRecords(writer, RECORD_COUNT);
      runMillis(1000);
    }

    assertThat(getMember(ZONE_C).isVoter()).isTrue();
    assertThat(getMember(ZONE_C).memberId()).isEqualTo(memberId);
  }

  @RepeatedTest(SEED_COUNT)
  void controllerWithStalledIdleDiskLosesItsRole() {
    startWriter(2);
    SimulatedNode controller = cluster.getNode(cluster.getState().controllerNodeId());
    controller.getDisk().stallOperations();

    cluster.changeState(state -> state.withTombstoneGeneration(state.tombstoneGeneration() + 1));
    runMillis(4000);

    assertThat(cluster.getState().controllerNodeId()).isNotEqualTo(controller.getId());
    assertThat(getCondition(controller)).isEqualTo(NodeInfo.Condition.DOWN);
  }

  @RepeatedTest(SEED_COUNT)
  void drainMovesNothingToStalledSpare() {
    startWriter(2);
    SimulatedNode voter = getVoter(ZONE_A);
    getSpare(ZONE_A).getDisk().stallOperations();

    drainNode(voter);

    assertThat(scheduler.runUntil(() -> !cluster.hasAllVoters(), Duration.ofSeconds(20))).isFalse();
    assertThat(getVoter(ZONE_A)).isSameAs(voter);
  }

  @RepeatedTest(SEED_COUNT)
  void fullNodeIsReplacedWhileZoneIsDown() {
    startWriter(2);
    stopZone(ZONE_C);
    waitForCommitSet(ZONE_A, ZONE_B);
    SimulatedNode full = getVoter(ZONE_A);

    full.getDisk().setVolumeBytes(0);
    while (!full.getStore().isFull()) {
      writer.appendRecord(10_000);
      runMillis(100);
    }

    waitUntil(() -> getVoter(ZONE_A) != full);
    commitRecords(writer, RECORD_COUNT);
    full.getDisk().setVolumeBytes(1L << 40);
  }

  /** Until the substitute has joined, a restart in another zone waits for the silent voter. */
  @RepeatedTest(SEED_COUNT)
  void joinDoesNotWaitForSilentVoterAfterItsTailIsDeleted() {
    startWriter(2);
    SimulatedNode substitute = getSpare(ZONE_A);
    Runnable resumeRepair = suspendRepair();
    Runnable resumeAppends = disconnect(writer.getClient(), ZONE_A, ZONE_C);
    sendRecords(writer, RECORD_COUNT);
    HeldMessages tailReads =
        holdMessages(
            matchType(MessageType.READ)
                .and(delivery -> delivery.sender() == substitute.getProcess()));
    getVoter(ZONE_A).getProcess().pause();
    waitUntil(() -> tailReads.getCount() > 0);
    resumeRepair.run();
    resumeAppends.run();
    waitForValue(openWriter().deleteLog());
    runMillis(100);

    tailReads.release();
    runMillis(500);

    assertThat(getVoter(ZONE_A)).isSameAs(substitute);
  }

  @RepeatedTest(SEED_COUNT)
  void zoneLossAfterCleanStopDoesNotStopCommits() {
    startWriter(2);
    getVoter(ZONE_A).shutDown(() -> {});
    runMillis(2000);

    stopZone(ZONE_C);

    commitRecords(writer, RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void zoneLossBesideZoneWithDelayedSubstitutionDoesNotStopCommits() {
    startWriter(3);
    List.of(getVoter(ZONE_A), getSpare(ZONE_A)).forEach(SimulatedNode::losePower);
    runMillis(2000);

    stopZone(ZONE_C);

    commitRecords(writer, RECORD_COUNT);
  }

  /** The substitute's commits are on zones A and B, so zone C must not join from zone A alone. */
  @RepeatedTest(SEED_COUNT)
  void rollbackOfStandbyInVacantZoneLosesNoRecord() {
    startWriter(2);
    SimulatedNode standby = getSpare(ZONE_A);
    List<SimulatedNode> zoneC = cluster.listZoneNodes(getVoter(ZONE_C));
    getVoter(ZONE_A).shutDown(() -> {});
    runMillis(2000);
    var backup = cluster.getMetadata().copyValues();
    var snapshot = standby.getDisk().createSnapshot();
    zoneC.forEach(node -> node.getProcess().pause());
    commitRecords(writer, RECORD_COUNT);
    killClient(writer.getClient());

    stopZone(ZONE_B);
    standby.rollBackDisk(snapshot);
    cluster.restoreMetadata(backup);
    standby.start();
    zoneC.forEach(node -> node.getProcess().resume());
    var open = startClient().openWriter(log, 0);
    runMillis(5000);
    assertThat(open.isDone() && open.getFailure() == null).isFalse();

    cluster.listNodes().forEach(SimulatedNode::start);
    runMillis(30_000);
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(2 * RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void zoneLossDuringWarmUpOfReturnedZoneDoesNotStopCommits() {
    startWriter(1);
    getVoter(ZONE_A).crash();
    waitForCommitSet(ZONE_B, ZONE_C);
    getVoter(ZONE_A).startWithWarmUp(Duration.ofSeconds(2));
    runMillis(1000);

    stopZone(ZONE_C);

    commitRecords(writer, RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void crashLoopWithLongGapsEndsInSubstitution() {
    assertCrashLoopEndsInSubstitution(1500);
  }

  @RepeatedTest(SEED_COUNT)
  void crashLoopingControllerLosesItsRole() {
    startWriter(2);
    SimulatedNode controller = cluster.getNode(cluster.getState().controllerNodeId());

    for (int restartCount = 0; restartCount < 5; restartCount++) {
      controller.crash();
      controller.start();
      runMillis(300);
    }

    assertThat(cluster.getState().controllerNodeId()).isNotEqualTo(controller.getId());
  }

  @RepeatedTest(SEED_COUNT)
  void crashLoopWithShortGapsEndsInSubstitution() {
    assertCrashLoopEndsInSubstitution(200);
  }

  @RepeatedTest(SEED_COUNT)
  void flappingNodeDoesNotPostponeSubstitutionOfStoppedNeighbor() {
    startWriter(3);
    SimulatedNode stopped = getVoter(ZONE_A);
    SimulatedNode flapping = getSpare(ZONE_A);
    stopped.shutDown(() -> {});

    for (int count = 0; count < 5; count++) {
      flapping.getProcess().pause();
      runMillis(1500);
      flapping.getProcess().resume();
      runMillis(1500);
    }

    assertThat(getVoter(ZONE_A)).isNotSameAs(stopped);
  }

  @RepeatedTest(SEED_COUNT)
  void substituteWithoutMetadataStoreJoins() {
    startWriter(2);
    SimulatedNode spare = getSpare(ZONE_A);
    cluster.getMetadata().addOutage(spare.getHost()::equals);
    runMillis(5000);

    getVoter(ZONE_A).losePower();

    waitUntil(() -> getVoter(ZONE_A) == spare);
  }

  @RepeatedTest(SEED_COUNT)
  void substituteThatCannotReachItsSourcesIsReplaced() {
    startWriter(3);
    SimulatedNode spare = getSpare(ZONE_A);
    Set<MessageType> requestTypes =
        Set.of(MessageType.CONFIRM_STATE, MessageType.JOIN_READ, MessageType.PROBE_NODE);
    dropMessages(
        delivery ->
            delivery.sender().getHost().equals(spare.getHost())
                && requestTypes.contains(delivery.getProtocolType()));

    cluster.moveVoter(0, spare);

    waitUntil(() -> !cluster.hasAllVoters());
    waitUntil(cluster::hasAllVoters);
    assertThat(getVoter(ZONE_A)).isNotSameAs(spare);
  }

  @RepeatedTest(SEED_COUNT)
  void voterWithoutMetadataStorePassesBarrier() {
    startWriter(1);
    cluster.getMetadata().addOutage(getVoter(ZONE_A).getHost()::equals);
    runMillis(5000);

    stopZone(ZONE_C);

    waitForCommitSet(ZONE_A, ZONE_B);
  }

  @RepeatedTest(SEED_COUNT)
  void drainedNodeRestoresQuorum() {
    startWriter(2);
    SimulatedNode drained = getVoter(ZONE_A);
    drainNode(drained);
    waitUntil(() -> getVoter(ZONE_A) != drained);
    stopZone(ZONE_C);
    waitForCommitSet(ZONE_A, ZONE_B);

    getVoter(ZONE_A).losePower();

    commitRecords(writer, RECORD_COUNT);
    assertThat(getVoter(ZONE_A)).isSameAs(drained);
  }

  /** Its outdated tombstone generation would expire the lease of every client that counts it. */
  @RepeatedTest(SEED_COUNT)
  void voterThatCannotFetchClusterStateIsRemoved() {
    startWriter(1);
    Host host = getVoter(ZONE_C).getHost();
    cluster.getMetadata().addOutage(host::equals);
    dropMessages(
        delivery ->
            delivery.sender().getHost().equals(host)
                && delivery.getProtocolType() == MessageType.GET_NODE_METADATA);

    waitForCommitSet(ZONE_A, ZONE_B);

    commitRecords(openWriter(), RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void restartedNodeJoinsAcrossFailedLinkAndCopiesItsSourcesTail() {
    startWriter(1);
    suspendRepair();
    disconnect(writer.getClient(), ZONE_A, ZONE_C);
    AppendHistory uncommitted = sendRecords(writer, 1).getFirst();
    runMillis(20);
    killClient(writer.getClient());
    Set<Host> ends = Set.of(getVoter(ZONE_A).getHost(), getVoter(ZONE_B).getHost());
    network.addPartition(
        (source, destination) -> ends.contains(source) && ends.contains(destination));
    runMillis(2000);

    getVoter(ZONE_A).crash();
    getVoter(ZONE_A).start();

    waitUntil(getVoter(ZONE_A)::isReady);
    assertThat(storesRecord(getVoter(ZONE_A), uncommitted)).isTrue();
  }

  /** R21: a returning zone needs a witness in every zone that excluded it. */
  @RepeatedTest(2)
  void waitsIfAZoneReturnsWhileAnotherIsDown() {
    startWriter(1);
    getVoter(ZONE_B).getProcess().pause();
    runMillis(3000);

    getVoter(ZONE_C).getProcess().pause();
    getVoter(ZONE_B).getProcess().resume();

    assertAppendsWaitForNode(getVoter(ZONE_C));
  }

  /** R21: a restarted node needs every node that may hold the only other copy of a commit. */
  @RepeatedTest(2)
  void waitsIfANodeRestartsAsAnotherZoneFails() {
    startWriter(1);

    stopZone(ZONE_C);
    restartVoters(ZONE_A);

    assertAppendsWaitForNode(getVoter(ZONE_C));
  }

  /** R21: a node that was excluded for a stalled disk needs a witness in both other zones. */
  @RepeatedTest(2)
  void waitsIfAStalledDiskRecoversAsAnotherZoneFails() {
    startWriter(1);
    SimulatedNode stalled = getVoter(ZONE_C);
    stalled.getDisk().stallOperations();
    commitRecords(writer, RECORD_COUNT);
    runMillis(5000);

    stopZone(ZONE_B);
    stalled.getDisk().resumeOperations();

    assertAppendsWaitForNode(getVoter(ZONE_B));
  }

  /** R21: the first start installs all members of a partition, so it needs every one. */
  @RepeatedTest(2)
  void firstStartWaitsForEveryNode() {
    cluster = new SimulatedCluster(scheduler, createSettings(1));
    network = cluster.getNetwork();
    log = cluster.getOracle().getLog("ledger");

    cluster.getNode("c0").crash();

    assertThat(scheduler.runUntil(cluster.getNode("a0")::isReady, TIMEOUT)).isFalse();
    assertThat(cluster.getOperator().findHealthProblem()).contains("SOURCE_MISSING", "c0");
    cluster.getNode("c0").start();
    commitRecords(openWriter(), RECORD_COUNT);
  }

  @RepeatedTest(2)
  void waitsIfTheClusterRestartsWithoutOneNode() {
    startWriter(1);
    cluster.listNodes().forEach(SimulatedNode::losePower);

    getVoter(ZONE_A).start();
    getVoter(ZONE_B).start();

    assertAppendsWaitForNode(getVoter(ZONE_C));
  }

  /** R21: two continuous sources of four installed zones cannot rule out clones. */
  @RepeatedTest(2)
  void waitsIfANodeRestartsAsTheSecondOfFiveZonesFails() {
    startWriter(createSettings(1).withZoneCount(5));
    stopZone(4);
    waitForCommitSet(0, 1, 2, 3);

    stopZone(3);
    restartVoters(ZONE_A);

    assertAppendsWaitForNode(getVoter(3));
  }

  /** R21: two continuous sources of five installed zones cannot rule out clones. */
  @RepeatedTest(2)
  void waitsIfTwoNodesRestartAsTheThirdOfSevenZonesFails() {
    startWriter(createSettings(1).withZoneCount(7));
    stopZone(6);
    stopZone(5);
    waitForCommitSet(0, 1, 2, 3, 4);

    stopZone(4);
    restartVoters(ZONE_A, ZONE_B);

    assertAppendsWaitForNode(getVoter(4));
  }

  /** Appends stay pending, health names {@code missingNode}, and its return commits them. */
  private void assertAppendsWaitForNode(SimulatedNode missingNode) {
    List<AppendHistory> appends = sendRecords(writer, RECORD_COUNT);
    scheduler.runFor(TIMEOUT);

    assertThat(writer.getPendingCount()).isEqualTo(RECORD_COUNT);
    assertThat(cluster.getOperator().findHealthProblem())
        .contains("SOURCE_MISSING", missingNode.getId());

    missingNode.start();
    missingNode.getProcess().resume();
    waitUntil(() -> appends.stream().allMatch(AppendHistory::isAcknowledged));
  }

  private void restartVoters(int... zoneIndexes) {
    for (int zoneIndex : zoneIndexes) {
      getVoter(zoneIndex).crash();
      getVoter(zoneIndex).start();
    }
  }

  private void assertCrashLoopEndsInSubstitution(long gapMillis) {
    startWriter(2);
    SimulatedNode looping = getVoter(ZONE_A);
    looping.shutDown(() -> {});
    waitUntil(() -> !looping.isUp());

    for (long elapsedMillis = 0; elapsedMillis < 12_000; elapsedMillis += gapMillis + 300) {
      looping.startWithWarmUp(Duration.ofSeconds(2));
      runMillis(300);
      looping.crash();
      runMillis(gapMillis);
    }

    assertThat(getMember(ZONE_A).isVoter()).isTrue();
    assertThat(getVoter(ZONE_A)).isNotSameAs(looping);
  }

  private void startWriter(int nodesPerZone) {
    startWriter(createSettings(nodesPerZone));
  }

  /** Returns once the controller no longer takes a silent node for a starting one. */
  private void startWriter(ClusterSettings settings) {
    startCluster(settings);
    runMillis(11_000);
    writer = openWriter();
    commitRecords(writer, RECORD_COUNT);
  }

  /** The simulated operator would remove a drained node. */
  private void drainNode(SimulatedNode node) {
    dropMessages(matchType(MessageType.CHANGE_NODE));
    cluster.changeState(
        state -> state.withNode(state.getNode(node.getId()).withMode(NodeInfo.Mode.DRAINING)));
  }

  private void stopZone(int zoneIndex) {
    cluster.listZoneNodes(getVoter(zoneIndex)).forEach(SimulatedNode::losePower);
  }

  private NodeInfo.Condition getCondition(SimulatedNode node) {
    return cluster.getState().getNode(node.getId()).condition();
  }
}

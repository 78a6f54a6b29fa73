package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.CommitSet;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.Release;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R20: the joins after {@code trust-disks} has marked the missing voter of zone A as lost. */
@Tag("slow")
class LostMemberScenarioTest extends Scenario {
  private static final int RECORD_COUNT = 3;

  private SimulatedWriter writer;

  @RepeatedTest(SEED_COUNT)
  void partitionResumesAlthoughTheSubstituteCouldJoinFirst() {
    SimulatedNode missing = restartClusterWithoutVoterOfZoneA();
    Runnable resumeJoins = suspendJoins(ZONE_B, ZONE_C);

    trustRunningNodes(missing);
    runMillis(15_000);
    resumeJoins.run();

    waitUntil(() -> cluster.getState().getMembership(0).countVoters() == 3);
    waitUntil(() -> !cluster.getState().getMembership(0).commitSet().containsNode(missing.getId()));
    commitRecords(writer, RECORD_COUNT);
    assertThat(replayLog()).isEqualTo(2 * RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void substituteCompletesAQuorumWhileZoneCCannotJoin() {
    SimulatedNode missing = restartClusterWithoutVoterOfZoneA();
    suspendJoins(ZONE_C);

    trustRunningNodes(missing);

    commitRecords(writer, RECORD_COUNT);
    assertThat(getMember(ZONE_C).isVoter()).isFalse();
  }

  @RepeatedTest(SEED_COUNT)
  void zoneCCompletesAQuorumWhileTheSubstituteCannotJoin() {
    SimulatedNode missing = restartClusterWithoutVoterOfZoneA();
    suspendJoins(ZONE_A);
    Runnable resumeJoins = suspendJoins(ZONE_C);
    trustRunningNodes(missing);
    waitUntil(() -> getMember(ZONE_B).isVoter());
    runMillis(1000);

    resumeJoins.run();

    commitRecords(writer, RECORD_COUNT);
    assertThat(getMember(ZONE_A).isVoter()).isFalse();
  }

  @RepeatedTest(SEED_COUNT)
  void partitionResumesAfterARestartBetweenTheSecondAndThirdJoin() {
    SimulatedNode missing = restartClusterWithoutVoterOfZoneA();
    Runnable resumeJoins = suspendJoins(ZONE_C);
    trustRunningNodes(missing);
    runMillis(15_000);

    cluster.listNodes().stream().filter(SimulatedNode::isUp).forEach(SimulatedNode::losePower);
    resumeJoins.run();
    cluster.listNodes().stream().filter(node -> node != missing).forEach(SimulatedNode::start);
    runMillis(15_000);

    assertThat(String.valueOf(cluster.getOperator().findHealthProblem()))
        .doesNotContain("SOURCE_MISSING");
    commitRecords(writer, RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void partitionResumesAfterARestartBetweenTheLastJoinAndTheBarrier() {
    assertRestartBeforeTheBarrierResumes(Release.RELEASE_040_FEATURE_LEVEL);
    commitRecords(writer, RECORD_COUNT);
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "R21: at feature level 5, a substitute's join erases the loss of its predecessor",
      withExceptions = AssertionError.class)
  void partitionResumesAfterARestartBetweenTheLastJoinAndTheBarrierAtLevel5() {
    assertRestartBeforeTheBarrierResumes(Release.MIN_FEATURE_LEVEL);
  }

  private void assertRestartBeforeTheBarrierResumes(int featureLevel) {
    SimulatedNode missing = restartClusterWithoutVoterOfZoneA();
    cluster.changeState(state -> state.withFeatureLevel(featureLevel));
    Runnable resumeBarriers = joinAllZonesWithoutABarrier(missing);

    cluster.listNodes().stream().filter(SimulatedNode::isUp).forEach(SimulatedNode::losePower);
    resumeBarriers.run();
    cluster.listNodes().stream().filter(node -> node != missing).forEach(SimulatedNode::start);
    runMillis(15_000);

    assertThat(String.valueOf(cluster.getOperator().findHealthProblem()))
        .doesNotContain("SOURCE_MISSING");
  }

  /** Health has succeeded since the loss in zone A, so a rollback in zone B is tolerated. */
  @RepeatedTest(SEED_COUNT)
  void joinWaitsForAReplacedLostMemberThatHasRejoinedInALostHistory() {
    SimulatedNode replaced = restartClusterWithoutVoterOfZoneA();
    Runnable resumeBarriers = joinAllZonesWithoutABarrier(replaced);
    replaced.wipeDisk();
    replaced.start();
    runMillis(3000);
    assertThat(cluster.getOperator().findHealthProblem()).isNull();

    cluster.moveVoter(0, replaced);
    var backup = cluster.getMetadata().copyValues();
    var snapshot = getVoter(ZONE_B).getDisk().createSnapshot();
    waitUntil(() -> getVoter(ZONE_A) == replaced && getMember(ZONE_A).isVoter());
    cluster.listNodes().stream()
        .filter(node -> node != replaced && node != getVoter(ZONE_B))
        .forEach(SimulatedNode::losePower);
    commitRecords(writer, RECORD_COUNT);
    killClient(writer.getClient());
    replaced.losePower();
    getVoter(ZONE_B).rollBackDisk(snapshot);
    cluster.restoreMetadata(backup);
    resumeBarriers.run();
    cluster.listNodes().stream().filter(node -> node != replaced).forEach(SimulatedNode::start);
    runMillis(15_000);

    assertThat(cluster.getState().getMembership(0).countVoters()).isZero();
    replaced.start();
    waitUntil(cluster::hasAllVoters);
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(2 * RECORD_COUNT);
  }

  /** The metadata store and zone B return to a state whose lost entry a later start has cleared. */
  @RepeatedTest(SEED_COUNT)
  void restoredLostEntryLosesNoRecordOfTheRejoinedMember() {
    SimulatedNode replaced = restartClusterWithoutVoterOfZoneA();
    Runnable resumeBarriers = suspendBarriers();
    Runnable resumeJoins = joinZonesAAndB(replaced);
    assertThat(cluster.getState().getMembership(0).commitSet().entries())
        .anyMatch(CommitSet.Entry::isLost);
    var backup = cluster.getMetadata().copyValues();
    SimulatedNode rolledBack = getVoter(ZONE_B);
    var snapshot = rolledBack.getDisk().createSnapshot();
    resumeJoins.run();
    replaced.wipeDisk();
    replaced.start();
    waitUntil(() -> cluster.getOperator().findHealthProblem() == null);

    cluster.moveVoter(0, replaced);
    waitUntil(() -> getVoter(ZONE_A) == replaced && getMember(ZONE_A).isVoter());
    cluster.listNodes().stream()
        .filter(node -> node != replaced && node != rolledBack)
        .forEach(SimulatedNode::losePower);
    commitRecords(writer, RECORD_COUNT);
    killClient(writer.getClient());
    replaced.losePower();
    rolledBack.rollBackDisk(snapshot);
    cluster.restoreMetadata(backup);
    resumeBarriers.run();
    cluster.listNodes().stream().filter(node -> node != replaced).forEach(SimulatedNode::start);
    runMillis(15_000);

    assertThat(cluster.getOperator().findHealthProblem()).contains("metadata store is older");
    replaced.start();
    waitUntil(cluster::hasAllVoters);
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(2 * RECORD_COUNT);
  }

  /**
   * Health has succeeded since the loss in zone A. The backup precedes that, and the replaced voter
   * of zone C has learned nothing since.
   */
  @RepeatedTest(SEED_COUNT)
  void joinWaitsForALostMemberThatHasRejoinedSinceTheBackup() {
    assertRestoreHidesNoRecord(Release.RELEASE_040_FEATURE_LEVEL);
  }

  @RepeatedTest(SEED_COUNT)
  void joinWaitsForALostMemberThatHasRejoinedSinceABackupOfLevel5() {
    assertRestoreHidesNoRecord(Release.MIN_FEATURE_LEVEL);
  }

  private void assertRestoreHidesNoRecord(int featureLevel) {
    startCluster(2);
    cluster.changeState(state -> state.withFeatureLevel(featureLevel));
    writer = openWriter();
    commitRecords(writer, RECORD_COUNT);
    SimulatedNode lost = getVoter(ZONE_A);
    SimulatedNode rolledBack = getVoter(ZONE_B);
    SimulatedNode replaced = getVoter(ZONE_C);
    List<SimulatedNode> spares =
        cluster.listNodes().stream()
            .filter(node -> !List.of(lost, rolledBack, replaced).contains(node))
            .toList();
    spares.forEach(SimulatedNode::losePower);
    runMillis(15_000);
    Runnable resumeJoins = suspendJoins(ZONE_A);
    lost.wipeDisk();
    lost.start();
    waitUntil(() -> getMember(ZONE_A).isLost());
    runMillis(3000);
    var backup = cluster.getMetadata().copyValues();
    var snapshot = rolledBack.getDisk().createSnapshot();
    resumeJoins.run();
    waitUntil(() -> getMember(ZONE_A).isVoter());
    replaced.losePower();
    spares.forEach(SimulatedNode::start);
    waitUntil(() -> cluster.getOperator().findHealthProblem() == null);
    commitRecords(writer, RECORD_COUNT);
    killClient(writer.getClient());

    cluster.listNodes().forEach(SimulatedNode::losePower);
    rolledBack.rollBackDisk(snapshot);
    cluster.restoreMetadata(backup);
    rolledBack.start();
    replaced.start();
    runMillis(15_000);

    Operation<SimulatedWriter> open = startClient().openWriter(log, 0);
    runMillis(5000);

    assertThat(open.isSuccessful()).isFalse();
    List<String> downIds =
        cluster.listNodes().stream()
            .filter(node -> !node.isUp())
            .map(SimulatedNode::getId)
            .sorted()
            .toList();
    assertThat(cluster.getOperator().findHealthProblem())
        .contains("SOURCE_MISSING", "Start or reconnect " + String.join(", ", downIds) + ".");
    cluster.listNodes().stream().filter(node -> !node.isUp()).forEach(SimulatedNode::start);
    waitUntil(() -> cluster.getOperator().findHealthProblem() == null);
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(2 * RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void trustDisksEndsTheWaitForALostMemberThatHasStarted() {
    SimulatedNode missing =
        restartClusterWithoutLostMemberOfZoneA(Release.RELEASE_040_FEATURE_LEVEL);
    assertThat(cluster.getOperator().findHealthProblem())
        .contains("SOURCE_MISSING", "Start or reconnect " + missing.getId(), "trust-disks");

    trustRunningNodes(missing);

    commitRecords(writer, RECORD_COUNT);
    assertThat(replayLog()).isEqualTo(2 * RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void trustDisksEndsTheWaitForAnIsolatedNodeThatStillRuns() {
    assertTrustDisksEndsTheWaitForAnIsolatedNode(_ -> true, /* isStoppedFirst= */ false);
  }

  @Test
  @ExtendWith(FirstSeedResolver.class)
  @ExpectedToFail(
      value = "R21: the given-up node reaches its peers and starts, so joins wait for it again",
      withExceptions = AssertionError.class)
  void trustDisksEndsTheWaitForANodeThatOnlyItsPeersCannotReach() {
    assertTrustDisksEndsTheWaitForAnIsolatedNode(
        matchReceiverZones(ZONE_A).and(matchType(MessageType.HELLO)), /* isStoppedFirst= */ false);
  }

  @RepeatedTest(SEED_COUNT)
  void trustDisksEndsTheWaitForAnIsolatedNodeThatIsStoppedFirst() {
    assertTrustDisksEndsTheWaitForAnIsolatedNode(_ -> true, /* isStoppedFirst= */ true);
  }

  /**
   * The node reaches the metadata store, but loses the messages that match {@code filter}. The
   * joins take longer than its restart.
   */
  private void assertTrustDisksEndsTheWaitForAnIsolatedNode(
      Predicate<Delivery> filter, boolean isStoppedFirst) {
    startCluster(1);
    commitRecords(openWriter(), RECORD_COUNT);
    SimulatedNode isolated = getVoter(ZONE_A);
    cluster.listNodes().forEach(SimulatedNode::losePower);
    Runnable reconnect =
        dropMessages(
            filter.and(
                delivery ->
                    delivery.sender().getHost().equals(isolated.getHost())
                        || delivery.receiver().getHost().equals(isolated.getHost())));
    cluster.listNodes().forEach(SimulatedNode::start);
    runMillis(15_000);
    if (isStoppedFirst) {
      isolated.crash();
    }
    Runnable resumeJoins = suspendJoins(ZONE_B, ZONE_C);

    trustRunningNodes(isolated);
    waitUntil(() -> getMember(ZONE_A).isGivenUp());
    runMillis(5000);
    resumeJoins.run();
    runMillis(20_000);

    int voterCount = cluster.getState().getMembership(0).countVoters();
    reconnect.run();
    assertThat(voterCount).isEqualTo(2);
  }

  @RepeatedTest(SEED_COUNT)
  void trustDisksEndsTheWaitForALostMemberThatHasStartedAtLevel5() {
    SimulatedNode missing = restartClusterWithoutLostMemberOfZoneA(Release.MIN_FEATURE_LEVEL);
    assertThat(getMember(ZONE_A).state()).isEqualTo(Member.State.LOST);
    assertThat(cluster.getOperator().findHealthProblem())
        .contains("SOURCE_MISSING", "Start or reconnect " + missing.getId(), "trust-disks");

    trustRunningNodes(missing);

    commitRecords(writer, RECORD_COUNT);
    assertThat(replayLog()).isEqualTo(2 * RECORD_COUNT);
  }

  /** Returns the only node of zone A, which has started on an empty disk and then stays down. */
  private SimulatedNode restartClusterWithoutLostMemberOfZoneA(int featureLevel) {
    startCluster(1);
    cluster.changeState(state -> state.withFeatureLevel(featureLevel));
    writer = openWriter();
    commitRecords(writer, RECORD_COUNT);
    SimulatedNode lost = getVoter(ZONE_A);
    Runnable resumeJoins = suspendJoins(ZONE_A);
    lost.wipeDisk();
    lost.start();
    waitUntil(() -> getMember(ZONE_A).isLost());
    cluster.listNodes().forEach(SimulatedNode::losePower);
    resumeJoins.run();
    cluster.listNodes().stream().filter(node -> node != lost).forEach(SimulatedNode::start);
    runMillis(15_000);
    return lost;
  }

  @RepeatedTest(1)
  void stateOfFeatureLevel5HasNoLostEntry() {
    SimulatedNode missing = restartClusterWithoutVoterOfZoneA();
    cluster.changeState(state -> state.withFeatureLevel(Release.MIN_FEATURE_LEVEL));
    suspendJoins(ZONE_C);

    trustRunningNodes(missing);
    waitUntil(() -> getMember(ZONE_A).isVoter());

    assertThat(cluster.getState().getMembership(0).commitSet().entries())
        .anyMatch(entry -> entry.nodeId().equals(missing.getId()))
        .noneMatch(CommitSet.Entry::isLost);
  }

  /** Returns the node that stays down. */
  private SimulatedNode restartClusterWithoutVoterOfZoneA() {
    startCluster(2);
    writer = openWriter();
    commitRecords(writer, RECORD_COUNT);
    SimulatedNode missing = getVoter(ZONE_A);
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().stream().filter(node -> node != missing).forEach(SimulatedNode::start);
    runMillis(15_000);
    assertThat(cluster.getOperator().findHealthProblem()).contains("SOURCE_MISSING");
    return missing;
  }

  /** Keeps {@code missing} in the commit set until the returned task runs. */
  private Runnable joinAllZonesWithoutABarrier(SimulatedNode missing) {
    Runnable resumeBarriers = suspendBarriers();
    joinZonesAAndB(missing).run();
    waitUntil(() -> getMember(ZONE_C).isVoter());
    return resumeBarriers;
  }

  /** Keeps zone C vacant until the returned task runs. */
  private Runnable joinZonesAAndB(SimulatedNode missing) {
    Runnable resumeJoins = suspendJoins(ZONE_C);
    trustRunningNodes(missing);
    waitUntil(() -> getMember(ZONE_A).isVoter() && getMember(ZONE_B).isVoter());
    return resumeJoins;
  }

  /** Drops the reads of voters until the returned task runs. */
  private Runnable suspendBarriers() {
    return dropMessages(
        matchType(MessageType.JOIN_READ)
            .and(delivery -> getMember(delivery.sender().getHost().zoneIndex()).isVoter()));
  }

  /** Drops the reads of the zones' joiners until the returned task runs. */
  private Runnable suspendJoins(int... zoneIndexes) {
    return dropMessages(
        matchType(MessageType.JOIN_READ)
            .and(
                delivery ->
                    IntStream.of(zoneIndexes)
                        .anyMatch(index -> index == delivery.sender().getHost().zoneIndex())));
  }

  private void trustRunningNodes(SimulatedNode missing) {
    List<String> trustedIds =
        cluster.listNodes().stream()
            .filter(node -> node.isUp() && node != missing)
            .map(SimulatedNode::getId)
            .toList();
    var request = new TrustDisks(trustedIds, List.of(missing.getId()), List.of(), false);
    cluster.getOperator().createAdminClient().trustDisks(request, _ -> {}, _ -> {});
  }
}

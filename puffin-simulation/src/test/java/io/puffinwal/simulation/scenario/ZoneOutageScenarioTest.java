package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.protocol.message.TrustDisks;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Further faults while zone C is down and has left the commit set (R21). */
@Tag("slow")
class ZoneOutageScenarioTest extends Scenario {
  private static final int ZONE_D = 3;
  private static final int ZONE_E = 4;
  private static final int RECORD_COUNT = 3;
  private static final Duration MAX_OUTAGE = Duration.ofSeconds(2);

  private SimulatedWriter writer;

  /** Zone A would be the only zone that knows of zone C's return, and it is the faulty one. */
  @RepeatedTest(SEED_COUNT)
  void readmissionUnknownToZoneBLosesNoRecord() {
    startOutage(1);
    Runnable rollBackZoneA = prepareRollback(getVoter(ZONE_A));
    getVoter(ZONE_B).losePower();
    getVoter(ZONE_C).start();
    long acknowledgedCount = RECORD_COUNT + tryAppends();

    getVoter(ZONE_C).losePower();
    rollBackZoneA.run();
    getVoter(ZONE_B).start();

    assertThat(openWriter().getSettledEndSequence()).isGreaterThanOrEqualTo(acknowledgedCount);
  }

  @RepeatedTest(SEED_COUNT)
  void substitutionUnknownToTheVoterLosesNoRecord() {
    startOutage(2);
    Runnable rollBackZoneA = prepareRollback(getVoter(ZONE_A), getSpare(ZONE_A));
    SimulatedNode replaced = getVoter(ZONE_B);
    SimulatedNode substitute = getSpare(ZONE_B);
    replaced.losePower();
    assertThat(tryAppends()).isEqualTo(RECORD_COUNT);

    substitute.losePower();
    rollBackZoneA.run();
    replaced.start();
    runMillis(30_000);
    // The simulated operator keeps trying a rebuild, which every last voter now answers.
    listNodes(ZONE_C).forEach(SimulatedNode::start);
    runMillis(30_000);
    assertThat(cluster.getOracle().listHeadStates().getFirst().getMembership(0).countVoters())
        .isZero();

    cluster.listNodes().forEach(SimulatedNode::start);
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(2 * RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void survivorsRestartOneByOneAndTogether() {
    startOutage(2);
    restartNodes(List.of(getVoter(ZONE_A)));
    commitRecords(writer, RECORD_COUNT);
    restartNodes(List.of(getVoter(ZONE_A), getVoter(ZONE_B)));
    commitRecords(writer, RECORD_COUNT);
    restartNodes(cluster.listNodes().stream().filter(SimulatedNode::isUp).toList());
    commitRecords(writer, RECORD_COUNT);

    assertThat(replayLog()).isEqualTo(4 * RECORD_COUNT);
  }

  /** The controller counts no silence while it is isolated, which is no answer from zone C. */
  @RepeatedTest(SEED_COUNT)
  void slowRestartOfTheControllersOnlyPeerDoesNotProposeTheDeadZone() {
    startOutage(1);
    SimulatedNode peer =
        getVoter(
            getVoter(ZONE_A).getId().equals(cluster.getState().controllerNodeId())
                ? ZONE_B
                : ZONE_A);
    // The present controller must have heard from zone C.
    getVoter(ZONE_C).start();
    waitUntil(cluster::hasAllVoters);
    runMillis(1000);
    stopZones(ZONE_C);
    waitForCommitSet(ZONE_A, ZONE_B);

    peer.losePower();
    runMillis(3000);
    peer.startWithWarmUp(Duration.ofSeconds(2));
    peer.setDiskLatency(Duration.ofMillis(100));

    commitRecords(writer, RECORD_COUNT);
    assertThat(cluster.getState().getMembership(0).isInCommitSet(ZONE_C)).isFalse();
  }

  @RepeatedTest(SEED_COUNT)
  void eachZoneLosesOneOfTwoNodes() {
    startOutage(2);

    assertCommitsResume(getVoter(ZONE_B)::losePower);
    assertCommitsResume(getVoter(ZONE_A)::losePower);

    assertThat(replayLog()).isEqualTo(3 * RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void zoneLosesTwoOfThreeNodes() {
    startOutage(3);

    assertCommitsResume(getVoter(ZONE_B)::losePower);
    assertCommitsResume(getVoter(ZONE_B)::losePower);

    assertThat(replayLog()).isEqualTo(3 * RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void stoppedVoterIsReplacedWithoutTheRestartTimeout() {
    startOutage(2);
    SimulatedNode voter = getVoter(ZONE_B);

    assertCommitsResume(
        () -> {
          voter.shutDown(() -> {});
          waitUntil(() -> !voter.isUp());
        });
  }

  @RepeatedTest(SEED_COUNT)
  void fiveZonesLoseTwoAndThenVotersOfTwoMore() {
    startCluster(createSettings(2).withZoneCount(5));
    writer = openWriter();
    stopZones(ZONE_D, ZONE_E);
    waitForCommitSet(ZONE_A, ZONE_B, ZONE_C);

    assertCommitsResume(
        () -> {
          getVoter(ZONE_B).losePower();
          getVoter(ZONE_C).losePower();
        });
  }

  @RepeatedTest(SEED_COUNT)
  void sevenZonesLoseThreeAndThenAVoter() {
    startCluster(createSettings(2).withZoneCount(7));
    writer = openWriter();
    stopZones(4, 5, 6);
    waitForCommitSet(ZONE_A, ZONE_B, ZONE_C, ZONE_D);

    assertCommitsResume(getVoter(ZONE_B)::losePower);
  }

  /** With fewer than 32 partitions, repair runs less often than in production. */
  @RepeatedTest(SEED_COUNT)
  void substituteCopiesHistoryWithoutTheGracePeriod() {
    AppendHistory append = startOutage(createSettings(2).withPartitionCount(32)).getFirst();
    int partition = append.getSegmentId().partition();
    Supplier<Member> member =
        () -> cluster.getState().getMembership(partition).members().get(ZONE_B);
    SimulatedNode voter = cluster.getNode(member.get().nodeId());
    voter.losePower();
    waitUntil(() -> !member.get().nodeId().equals(voter.getId()));
    SimulatedNode substitute = cluster.getNode(member.get().nodeId());

    assertThat(measureDuration(() -> waitUntil(() -> storesRecord(substitute, append))))
        .isLessThan(Duration.ofSeconds(1));
  }

  @RepeatedTest(SEED_COUNT)
  void zoneReturnsAsAVoterDies() {
    startOutage(2);
    getVoter(ZONE_B).losePower();
    listNodes(ZONE_C).forEach(SimulatedNode::start);

    waitUntil(
        () -> getVoter(ZONE_B).isUp() && cluster.getState().getMembership(0).countVoters() == 3);
    commitRecords(writer, RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void returningZoneWaitsUntilZoneBIsDeclaredGone() {
    AppendHistory append = startOutage(2).getFirst();
    stopZones(ZONE_B);
    listNodes(ZONE_C).forEach(SimulatedNode::start);

    runMillis(60_000);
    assertThat(getMember(ZONE_C).isVoter()).isFalse();
    assertThat(cluster.getOperator().findHealthProblem())
        .contains("SOURCE_MISSING", "on b0, b1,", "'puffin cluster trust-disks a0 a1'");

    trustDisks(List.of("a0", "a1"), List.of("b0", "b1"));
    commitRecords(writer, RECORD_COUNT);
    waitUntil(() -> storesRecord(getVoter(ZONE_C), append));
    assertThat(replayLog()).isEqualTo(2 * RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void restartAsAStandbyDiesWaitsAndTheCommandGivesUpOnlyTheStandby() {
    startOutage(2);
    SimulatedNode standby = getSpare(ZONE_B);
    SimulatedNode restarted = getVoter(ZONE_A);
    standby.losePower();
    restartNodes(List.of(restarted));

    runMillis(60_000);
    assertThat(getMember(ZONE_A).isVoter()).isFalse();
    assertThat(cluster.getOperator().findHealthProblem())
        .contains("SOURCE_MISSING", "on " + standby.getId() + ",", "trust-disks");

    trustDisks(List.of(restarted.getId()), List.of(standby.getId()));
    commitRecords(writer, RECORD_COUNT);
    assertThat(getMember(ZONE_B).isVoter()).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void deadStandbyIsExcludedBeforeTheNextFault() {
    startOutage(2);
    getSpare(ZONE_B).losePower();
    runMillis(MAX_OUTAGE.toMillis());

    assertCommitsResume(getVoter(ZONE_A)::losePower);
  }

  @RepeatedTest(SEED_COUNT)
  void drainedStandbyIsReplacedAndDecommissioned() {
    startOutage(3);
    String standbyId =
        listNodes(ZONE_B).stream()
            .filter(node -> node != getVoter(ZONE_B))
            .map(SimulatedNode::getId)
            .filter(cluster.getState().getMembership(0).commitSet()::containsNode)
            .findFirst()
            .orElseThrow();

    cluster.changeState(
        state -> state.withNode(state.getNode(standbyId).withMode(NodeInfo.Mode.DRAINING)));
    waitUntil(() -> !cluster.getState().nodes().containsKey(standbyId));

    assertCommitsResume(getVoter(ZONE_B)::losePower);
  }

  @RepeatedTest(SEED_COUNT)
  void emptyDisksOfAVoterAndItsStandbyRejoin() {
    startOutage(2);
    listNodes(ZONE_B).forEach(SimulatedNode::wipeDisk);
    listNodes(ZONE_B).forEach(SimulatedNode::start);

    commitRecords(writer, RECORD_COUNT);
    assertThat(replayLog()).isEqualTo(2 * RECORD_COUNT);
  }

  private List<AppendHistory> startOutage(int nodesPerZone) {
    return startOutage(createSettings(nodesPerZone));
  }

  /** Returns the appends that only zones A and B store. */
  private List<AppendHistory> startOutage(ClusterSettings settings) {
    startCluster(settings);
    writer = openWriter();
    stopZones(ZONE_C);
    waitForCommitSet(ZONE_A, ZONE_B);
    List<AppendHistory> appends = commitRecords(writer, RECORD_COUNT);
    runMillis(1000);
    return appends;
  }

  private void assertCommitsResume(Runnable fault) {
    fault.run();
    assertThat(measureDuration(() -> commitRecords(writer, RECORD_COUNT))).isLessThan(MAX_OUTAGE);
    runMillis(MAX_OUTAGE.toMillis());
  }

  /** Returns the number of records that were acknowledged before the writer was killed. */
  private long tryAppends() {
    List<AppendHistory> appends = sendRecords(writer, RECORD_COUNT);
    runMillis(10_000);
    killClient(writer.getClient());
    return appends.stream().filter(AppendHistory::isAcknowledged).count();
  }

  /** Returns a task that restarts {@code nodes} on their present disks and metadata. */
  private Runnable prepareRollback(SimulatedNode... nodes) {
    var backup = cluster.getMetadata().copyValues();
    var snapshots = Stream.of(nodes).map(node -> node.getDisk().createSnapshot()).toList();
    return () -> {
      for (int index = 0; index < nodes.length; index++) {
        nodes[index].rollBackDisk(snapshots.get(index));
      }
      cluster.restoreMetadata(backup);
      Stream.of(nodes).forEach(SimulatedNode::start);
    };
  }

  private void trustDisks(List<String> trustedIds, List<String> missingIds) {
    cluster
        .getOperator()
        .createAdminClient()
        .trustDisks(new TrustDisks(trustedIds, missingIds, List.of(), false), _ -> {}, _ -> {});
  }

  private static void restartNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::losePower);
    nodes.forEach(SimulatedNode::start);
  }

  private void stopZones(int... zoneIndexes) {
    IntStream.of(zoneIndexes).forEach(zone -> listNodes(zone).forEach(SimulatedNode::losePower));
  }

  private List<SimulatedNode> listNodes(int zoneIndex) {
    return cluster.listZoneNodes(getVoter(zoneIndex));
  }
}

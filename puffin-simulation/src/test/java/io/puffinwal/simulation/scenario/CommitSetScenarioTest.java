package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoredLog;
import io.puffinwal.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Which sources a join needs when restarted disks may be stale (R20, R21). */
@Tag("slow")
class CommitSetScenarioTest extends Scenario {
  private static final int ZONE_D = 3;
  private static final int ZONE_E = 4;
  private static final int RECORD_COUNT = 3;

  @RepeatedTest(SEED_COUNT)
  void undetectedRollbackWaitsForTheOnlyOtherCopy() {
    startCluster(1);
    Runnable healB = rollBackZoneAAndIsolateZoneB();

    runMillis(120_000);
    assertThat(getMember(ZONE_A).state()).isEqualTo(Member.State.RESTARTED);

    healB.run();
    assertThat(openWithoutZones(ZONE_B).getSettledEndSequence()).isEqualTo(RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void substituteOfARestartedMemberWaitsToo() {
    startCluster(2);
    Runnable healB = rollBackZoneAAndIsolateZoneB();
    cluster.moveVoter(0, getSpare(ZONE_A));

    runMillis(60_000);
    assertThat(getMember(ZONE_A).isVoter()).isFalse();

    healB.run();
    assertThat(openWithoutZones(ZONE_B).getSettledEndSequence()).isEqualTo(RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void barrierGivesEachSurvivorEveryCommit() {
    startCluster(1);
    commitWithoutZones(openWriter(), ZONE_B);
    isolateZone(ZONE_C);
    waitForCommitSet(ZONE_A, ZONE_B);

    getVoter(ZONE_A).wipeDisk();
    getVoter(ZONE_A).start();

    assertThat(openWriter().getSettledEndSequence()).isEqualTo(RECORD_COUNT);
    assertThat(replayLog()).isEqualTo(RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void barrierGivesEachSurvivorEveryPromise() {
    startCluster(1);
    SimulatedWriter staleWriter = openWriter();
    commitRecords(staleWriter, RECORD_COUNT);
    suspendRepair();
    Runnable reconnect = disconnect(staleWriter.getClient(), ZONE_A, ZONE_B, ZONE_C);
    killClient(openWithoutZones(ZONE_B).getClient());
    isolateZone(ZONE_C);
    waitForCommitSet(ZONE_A, ZONE_B);
    getVoter(ZONE_A).wipeDisk();
    getVoter(ZONE_A).start();
    waitUntil(getVoter(ZONE_A)::isReady);

    reconnect.run();
    List<AppendHistory> appends = sendRecords(staleWriter, 1);
    waitUntil(() -> staleWriter.getPendingCount() == 0);

    assertThat(appends).noneMatch(AppendHistory::isAcknowledged);
  }

  @RepeatedTest(SEED_COUNT)
  void bothSurvivorsRestartDuringAZoneOutage() {
    startCluster(2);
    commitWithoutZones(openWriter(), ZONE_B);
    isolateZone(ZONE_C);
    waitForCommitSet(ZONE_A, ZONE_B);

    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);

    assertThat(openWriter().getSettledEndSequence()).isEqualTo(RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void shutdownRightAfterAZoneLossWaitsForTheBarrier() {
    startCluster(1);
    commitWithoutZones(openWriter(), ZONE_B);
    getVoter(ZONE_C).crash();
    runMillis(20);

    SimulatedNode node = getVoter(ZONE_A);
    node.shutDown(() -> {});
    waitUntil(() -> !node.isUp());
    node.start();

    assertThat(openWriter().getSettledEndSequence()).isEqualTo(RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void fiveZonesShrinkToThreeAndSurviveTwoEmptyDisks() {
    startCluster(createSettings(1).withZoneCount(5));
    commitWithoutZones(openWriter(), ZONE_B, ZONE_C);
    isolateZone(ZONE_E);
    isolateZone(ZONE_D);
    waitForCommitSet(ZONE_A, ZONE_B, ZONE_C);

    getVoter(ZONE_A).wipeDisk();
    getVoter(ZONE_B).wipeDisk();
    cluster.listNodes().forEach(SimulatedNode::start);

    assertThat(openWriter().getSettledEndSequence()).isEqualTo(RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void appendsAndTakeoversContinueWhileABarrierIsStalled() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    HeldMessages pages = holdMessages(matchType(MessageType.REPLICA_PAGE));
    isolateZone(ZONE_C);
    waitUntil(() -> pages.getCount() == 2);

    assertThat(measureDuration(() -> commitRecords(writer, RECORD_COUNT)))
        .isLessThan(Duration.ofMillis(15));
    commitRecords(openWriter(), RECORD_COUNT);

    pages.release();
    waitForCommitSet(ZONE_A, ZONE_B);
    assertThat(replayLog()).isEqualTo(2 * RECORD_COUNT);
  }

  /** Neither the original nor zone B can learn of the clone, so they remain a quorum. */
  @RepeatedTest(SEED_COUNT)
  void cloneDoesNotVoteWhileItsOriginalCanStillCommit() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    SimulatedNode original = getVoter(ZONE_A);
    var oldHosts =
        List.of(
            original.getHost(),
            getVoter(ZONE_B).getHost(),
            writer.getClient().getProcess().getHost());
    Runnable endOutage = cluster.getMetadata().addOutage(oldHosts::contains);
    Runnable heal =
        network.addPartition(
            (source, destination) -> oldHosts.contains(source) != oldHosts.contains(destination));
    SimulatedNode clone = cluster.cloneMachine(original, original.getDisk().createSnapshot());
    clone.start();

    runMillis(10_000);
    commitRecords(writer, RECORD_COUNT);
    assertThat(getMember(ZONE_A).state()).isEqualTo(Member.State.RESTARTED);

    heal.run();
    endOutage.run();
    waitUntil(clone::isReady);
    assertThat(openWithoutZones(ZONE_B).getSettledEndSequence()).isEqualTo(RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void healthNamesTheMissingNodeAndTheOperatorEndsTheWait() {
    startCluster(2);
    commitWithoutZones(openWriter(), ZONE_C);
    SimulatedNode missing = getVoter(ZONE_B);
    SimulatedNode restarted = getVoter(ZONE_A);
    missing.losePower();
    restarted.losePower();
    restarted.start();

    runMillis(60_000);
    assertThat(cluster.getOperator().findHealthProblem())
        .contains(
            "SOURCE_MISSING",
            "waiting for the state on " + missing.getId(),
            "'puffin cluster trust-disks " + restarted.getId() + "'");

    // The simulated operator trusts the other disks once a node can never return.
    missing.retire();
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void lostDiskPassesOnNoFalseTruncation() {
    startCluster(1);
    AppendHistory append = commitRecords(openWriter(), RECORD_COUNT).getFirst();
    runMillis(3000);
    SimulatedNode node = getVoter(ZONE_A);
    Runnable resumeRepair = suspendRepair();
    StoredLog replica = findReplica(node, append);
    node.getStore()
        .write(replica, replica.getState().withTrimIndex(RECORD_COUNT), RecordBatch.createEmpty(0));
    runMillis(100);
    MemoryDisk.Snapshot corruptSnapshot = node.getDisk().createSnapshot();
    waitForValue(startClient().openWriter(cluster.getOracle().getLog("other"), 0));
    runMillis(1000);

    node.rollBackDisk(corruptSnapshot);
    node.start();
    resumeRepair.run();
    waitUntil(() -> getMember(ZONE_A).isLost());
    runMillis(10_000);

    assertThat(cluster.listNodes()).allMatch(each -> storesRecord(each, append));
  }

  /** The outage of the metadata store keeps the disk mark from revealing the rollback. */
  private Runnable rollBackZoneAAndIsolateZoneB() {
    SimulatedWriter writer = openWriter();
    runMillis(3000);
    Runnable endOutage = cluster.getMetadata().addOutage(host -> true);
    MemoryDisk.Snapshot snapshot = getVoter(ZONE_A).getDisk().createSnapshot();
    commitWithoutZones(writer, ZONE_C);
    getVoter(ZONE_A).rollBackDisk(snapshot);
    endOutage.run();
    getVoter(ZONE_A).start();
    return isolateZone(ZONE_B);
  }

  /** Commits records that the zones never hear of, and kills their writer. */
  private void commitWithoutZones(SimulatedWriter writer, int... zoneIndexes) {
    suspendRepair();
    // No node learns the commit, so the records remain a tail.
    dropMessages(
        matchSender(writer.getClient())
            .and(
                delivery ->
                    delivery.message() instanceof AppendFrame frame && frame.getEntryCount() == 0));
    disconnect(writer.getClient(), zoneIndexes);
    commitRecords(writer, RECORD_COUNT);
    killClient(writer.getClient());
  }

  private SimulatedWriter openWithoutZones(int... zoneIndexes) {
    SimulatedClient client = startClient();
    disconnect(client, zoneIndexes);
    return waitForValue(client.openWriter(log, 0));
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.ClusterSettings;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Disks that lose or damage data (R1, R20-R22). */
@Tag("slow")
class DiskScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void recoveryWaitsWhileOneCopyIsWipedAndTheOtherIsUnreachable() {
    startCluster(1);
    commitInZonesAAndB();
    getVoter(ZONE_A).wipeDisk();

    assertRecoveryWaitsForZoneB();
  }

  @RepeatedTest(SEED_COUNT)
  void recoveryWaitsWhileOneCopyIsRolledBackAndTheOtherIsUnreachable() {
    startCluster(1);
    MemoryDisk.Snapshot snapshot = getVoter(ZONE_A).getDisk().createSnapshot();
    commitInZonesAAndB();
    getVoter(ZONE_A).rollBackDisk(snapshot);

    assertRecoveryWaitsForZoneB();
    assertThat(countPath(RarePath.ROLLBACK_DETECTED)).isPositive();
  }

  @RepeatedTest(SEED_COUNT)
  void damagedTailRecordNeverCountsAsAbsent() {
    startCluster(1);
    AppendHistory append = commitInZonesAAndB();
    getVoter(ZONE_A).losePower();
    damageRecord(getVoter(ZONE_A), append);

    assertRecoveryWaitsForZoneB();
  }

  @RepeatedTest(SEED_COUNT)
  void damagedUncommittedTailDoesNotBlockAJoinThatNeedsItsNode() {
    SimulatedWriter writer = startWithoutCache(3);
    disconnect(writer.getClient(), ZONE_B, ZONE_C);
    AppendHistory append = sendRecords(writer, 1).getFirst();
    runMillis(20);
    killClient(writer.getClient());
    evictJournalBuffers();
    damageRecord(getVoter(ZONE_A), append);

    getVoter(ZONE_B).crash();
    getVoter(ZONE_B).start();

    waitUntil(getVoter(ZONE_B)::isReady);
    assertThat(storesRecord(getVoter(ZONE_B), append)).isFalse();
  }

  @RepeatedTest(SEED_COUNT)
  void joinWaitsForTheSlowSourceThatLetsItDropADamagedTail() {
    ClusterSettings settings = createSettings(2).withZoneCount(5);
    startCluster(settings.withStore(settings.store().withCacheBytes(0)));
    SimulatedWriter writer = openWriter();
    suspendRepair();
    disconnect(writer.getClient(), ZONE_C, 3, 4);
    AppendHistory append = sendRecords(writer, 1).getFirst();
    evictJournalBuffers();
    killClient(writer.getClient());
    damageRecord(getVoter(ZONE_A), append);
    damageRecord(getVoter(ZONE_B), append);
    SimulatedNode slowSource = getVoter(ZONE_C);
    SimulatedNode substitute = getSpare(ZONE_C);
    HeldMessages pages =
        holdMessages(
            matchType(MessageType.REPLICA_PAGE)
                .and(delivery -> delivery.sender().getHost().equals(slowSource.getHost())));

    slowSource.crash();
    slowSource.start();
    waitUntil(() -> !getMember(ZONE_C).isContinuous());
    cluster.moveVoter(0, substitute);
    waitUntil(() -> pages.getCount() > 0);
    runMillis(500);
    // A second attempt would succeed only because the source is no longer slow.
    Runnable allowJoinReads = dropMessages(matchType(MessageType.JOIN_READ));
    pages.release();

    waitUntil(() -> getMember(ZONE_C).isVoter());
    assertThat(storesRecord(substitute, append)).isFalse();
    allowJoinReads.run();
  }

  @RepeatedTest(SEED_COUNT)
  void joinReadsAnUnreadableTailRecordFromASourceWithAShorterTail() {
    SimulatedWriter writer = startWithoutCache(5);
    // A writer sends no further record while only a minority has acknowledged its oldest.
    dropMessages(matchType(MessageType.APPEND_RESPONSE).and(matchReceiver(writer.getClient())));
    disconnect(writer.getClient(), ZONE_B, 3, 4);
    AppendHistory shared = sendRecords(writer, 1).getFirst();
    evictJournalBuffers();
    disconnect(writer.getClient(), ZONE_C);
    AppendHistory last = sendRecords(writer, 1).getFirst();
    waitUntil(() -> storesRecord(getVoter(ZONE_A), last));
    assertThat(storesRecord(getVoter(ZONE_C), shared)).isTrue();
    assertThat(storesRecord(getVoter(ZONE_C), last)).isFalse();
    killClient(writer.getClient());
    addBadSector(getVoter(ZONE_A), shared);
    // Without zone 4, zone A is a required source.
    isolateZone(4);

    getVoter(ZONE_B).crash();
    getVoter(ZONE_B).start();

    waitUntil(getVoter(ZONE_B)::isReady);
    assertThat(List.of(shared, last)).allMatch(append -> storesRecord(getVoter(ZONE_B), append));
  }

  @RepeatedTest(SEED_COUNT)
  void healthNamesTheDiskWhoseUnreadableTailBlocksAJoinAndTheCommand() {
    SimulatedWriter writer = startWithoutCache(3);
    AppendHistory committed = commitRecords(writer, 1).getFirst();
    evictJournalBuffers();
    disconnect(writer.getClient(), ZONE_B, ZONE_C);
    AppendHistory append = sendRecords(writer, 1).getFirst();
    waitUntil(() -> storesRecord(getVoter(ZONE_A), append));
    killClient(writer.getClient());
    evictJournalBuffers();
    addBadSector(getVoter(ZONE_A), append);

    getVoter(ZONE_B).crash();
    getVoter(ZONE_B).start();

    runMillis(10_000);
    assertThat(cluster.getOperator().findHealthProblem())
        .contains(
            "SOURCE_MISSING",
            "read errors on the disk of " + getVoter(ZONE_A).getId(),
            "'puffin cluster trust-disks " + getVoter(ZONE_B).getId() + "'");
    // The simulated operator runs that command.
    waitUntil(() -> countPath(RarePath.DISKS_TRUSTED) > 0 && cluster.hasAllVoters());
    assertThat(getVoter(ZONE_A).listKeptCopies()).hasSize(1);
    assertThat(storesRecord(getVoter(ZONE_A), committed)).isTrue();
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(1);
  }

  /** R18: a join copies every tail of its partition, also an unreadable one. */
  @RepeatedTest(2)
  void joinBesideAnUnreadableUncommittedTailWaitsForTrustDisks() {
    SimulatedWriter writer = startWithoutCache(3);
    disconnect(writer.getClient(), ZONE_B, ZONE_C);
    AppendHistory append = sendRecords(writer, 1).getFirst();
    waitUntil(() -> storesRecord(getVoter(ZONE_A), append));
    killClient(writer.getClient());
    evictJournalBuffers();
    addBadSector(getVoter(ZONE_A), append);

    getVoter(ZONE_B).crash();
    getVoter(ZONE_B).start();

    waitUntil(() -> getVoter(ZONE_B).isReady() || countPath(RarePath.DISKS_TRUSTED) > 0);
    assertThat(getVoter(ZONE_B).isReady()).isFalse();
    waitUntil(getVoter(ZONE_B)::isReady);
  }

  @RepeatedTest(SEED_COUNT)
  void nodeRestartsWhileAnotherZoneIsDown() {
    startCluster(1);
    commitInZonesAAndB();
    isolateZone(ZONE_B);
    waitUntil(() -> !cluster.getState().getMembership(0).isInCommitSet(ZONE_B));
    getVoter(ZONE_A).losePower();
    getVoter(ZONE_A).start();

    assertThat(openWriter().getSettledEndSequence()).isEqualTo(3);
  }

  @RepeatedTest(SEED_COUNT)
  void goodCopiesAreNotTruncatedToMatchAnUndetectedRollback() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    runMillis(3000);
    MemoryDisk.Snapshot snapshot = getVoter(ZONE_A).getDisk().createSnapshot();
    Runnable endOutage = cluster.getMetadata().addOutage(host -> true);
    commitRecords(writer, 5);
    runMillis(10);
    killClient(writer.getClient());
    getVoter(ZONE_A).rollBackDisk(snapshot);
    endOutage.run();
    getVoter(ZONE_A).start();

    SimulatedClient successor = startClient();
    disconnect(successor, ZONE_B);

    assertThat(waitForValue(successor.openWriter(log, 0)).getSettledEndSequence()).isEqualTo(5);
    assertThat(countPath(RarePath.ROLLBACK_UNDETECTED)).isEqualTo(1);
  }

  @RepeatedTest(SEED_COUNT)
  void partitionStaysUnavailableAndSaysWhyWhenAMajorityIsWiped() {
    expectsProgress = false;
    startCluster(1);
    commitInZonesAAndB();
    getVoter(ZONE_A).wipeDisk();
    getVoter(ZONE_B).wipeDisk();
    cluster.listNodes().forEach(SimulatedNode::start);

    Operation<SimulatedWriter> open = startClient().openWriter(log, 0);
    waitUntil(open::isDone);

    assertThat(open.getFailure()).isInstanceOf(UnavailableException.class);
    assertThat(cluster.getOperator().findHealthProblem()).contains("STATE_LOST");
  }

  @RepeatedTest(SEED_COUNT)
  void replicaWhoseWriteFailsAcknowledgesNothingAndStops() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    runMillis(3000);
    isolateZone(ZONE_C);
    SimulatedNode node = getVoter(ZONE_A);
    node.failNextWrite();

    sendRecords(writer, 3);
    waitUntil(() -> !node.isUp());
    cluster.getMetadata().addOutage(host -> true);
    runMillis(5000);

    assertThat(writer.getPendingCount()).isEqualTo(3);
  }

  @RepeatedTest(SEED_COUNT)
  void tailRecoveredFromUnsyncedWritesSurvivesALaterPowerLoss() {
    startCluster(1);
    for (int round = 0; round < 8; round++) {
      SimulatedWriter writer = openWriter();
      cluster.listNodes().forEach(node -> node.setDiskLatency(Duration.ofMillis(100)));
      sendRecords(writer, 3);
      runMillis(10);
      killClient(writer.getClient());
      cluster.listNodes().forEach(SimulatedNode::restoreDiskLatency);
      restartAllNodes(SimulatedNode::crash);
      long settledEnd = openWriter().getSettledEndSequence();

      restartAllNodes(SimulatedNode::losePower);

      assertThat(replayLog()).isEqualTo(settledEnd);
    }
    assertThat(countPath(RarePath.UNSYNCED_WRITES_SURVIVED)).isPositive();
  }

  @RepeatedTest(SEED_COUNT)
  void simultaneousPowerLossKeepsEveryAcknowledgedRecord() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    sendRecords(writer, 200);
    waitUntil(() -> writer.getPendingCount() < 100);
    long acknowledgedEnd = writer.getCommittedEndSequence();
    killClient(writer.getClient());

    restartAllNodes(SimulatedNode::losePower);

    assertThat(openWriter().getSettledEndSequence()).isGreaterThanOrEqualTo(acknowledgedEnd);
    assertThat(replayLog()).isGreaterThanOrEqualTo(acknowledgedEnd);
  }

  @RepeatedTest(SEED_COUNT)
  void flippedBitsInOneZoneAreNeverServedAndAreRepaired() {
    ClusterSettings settings = createSettings(1);
    startCluster(settings.withStore(settings.store().withCacheBytes(0)));
    SimulatedWriter writer = openWriter();
    List<AppendHistory> appends = new ArrayList<>();
    while (appends.size() < 2000) {
      appends.addAll(commitRecords(writer, 20));
    }
    SimulatedNode node = getVoter(ZONE_A);
    List.of(10, 200, 201).forEach(index -> damageRecord(node, appends.get(index)));

    assertThat(replayLog()).isEqualTo(2000);
    waitUntil(() -> countPath(RarePath.DAMAGED_RECORD_FOUND) > 0);
    runMillis(5000);

    assertThat(findReplica(node, appends.getFirst()).findMissingIndex(0)).isEqualTo(2000);
  }

  /** Commits three records without zone C, kills their writer and returns the last record. */
  private AppendHistory commitInZonesAAndB() {
    SimulatedWriter writer = openWriter();
    suspendRepair();
    disconnect(writer.getClient(), ZONE_C);
    dropMessages(matchType(MessageType.COMMIT));
    AppendHistory last = commitRecords(writer, 3).getLast();
    killClient(writer.getClient());
    runMillis(600);
    return last;
  }

  private void assertRecoveryWaitsForZoneB() {
    Runnable healB = isolateZone(ZONE_B);
    getVoter(ZONE_A).start();
    Operation<SimulatedWriter> open = startClient().openWriter(log, 0);
    waitUntil(open::isDone);
    assertThat(open.getFailure()).isInstanceOf(UnavailableException.class);

    healB.run();
    assertThat(openWriter().getSettledEndSequence()).isEqualTo(3);
  }

  private void restartAllNodes(Consumer<SimulatedNode> stop) {
    cluster.listNodes().forEach(stop);
    cluster.listNodes().forEach(SimulatedNode::start);
    waitUntil(cluster::hasAllVoters);
  }

  private SimulatedWriter startWithoutCache(int zoneCount) {
    ClusterSettings settings = createSettings(1).withZoneCount(zoneCount);
    startCluster(settings.withStore(settings.store().withCacheBytes(0)));
    SimulatedWriter writer = openWriter();
    suspendRepair();
    return writer;
  }

  /** Writes to another log until earlier records can be read only from disk. */
  private void evictJournalBuffers() {
    SimulatedWriter other =
        waitForValue(startClient().openWriter(cluster.getOracle().getLog("other"), 0));
    for (int count = 0; count < 100; count++) {
      commitRecords(other, 20);
    }
  }

  private static void addBadSector(SimulatedNode node, AppendHistory append) {
    node.getDiskCondition().markBadSectors();
    visitCopies(
        node, append, (fileName, offset) -> node.getDisk().setUnreadable(fileName, offset, 1));
  }

  private static void damageRecord(SimulatedNode node, AppendHistory append) {
    visitCopies(node, append, (fileName, offset) -> node.flipBit(fileName, offset + 20, 3));
  }

  /** Passes the file name and offset of every copy of the record's payload on the node's disk. */
  private static void visitCopies(
      SimulatedNode node, AppendHistory append, ObjIntConsumer<String> visitor) {
    ByteBuf pattern = Unpooled.wrappedBuffer(append.getPayload());
    int copyCount = 0;
    for (String fileName : node.getDisk().listFiles()) {
      int offset =
          ByteBufUtil.indexOf(pattern, Unpooled.wrappedBuffer(node.getDisk().getContent(fileName)));
      if (offset >= 0) {
        visitor.accept(fileName, offset);
        copyCount++;
      }
    }
    assertThat(copyCount).isPositive();
  }
}

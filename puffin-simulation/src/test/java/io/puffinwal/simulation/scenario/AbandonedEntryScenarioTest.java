package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** R25: the nodes recover a metadata log whose last entry an unfinished open leaves unproven. */
class AbandonedEntryScenarioTest extends Scenario {
  private SimulatedWriter writer;
  private SimulatedClient opener;
  private List<AppendHistory> appends;
  private Runnable resumeRepair;

  @BeforeEach
  void createLog() {
    startCluster(1);
    writer = openWriter();
    appends = commitRecords(writer, 4);
    opener = cluster.startClient(ZONE_A, builder -> builder.setOperationTimeout(TIMEOUT));
    runMillis(200);
    resumeRepair = suspendRepair();
    dropMessages(matchSender(writer.getClient()).and(matchMetadataRequests(MessageType.COMMIT)));
    dropMessages(matchType(MessageType.TRIM).or(matchType(MessageType.DELETE)));
  }

  @RepeatedTest(SEED_COUNT)
  void everyQueryReflectsAnAcknowledgedTruncationWithoutAFurtherOpen() {
    waitForValue(writer.truncateLog(2));
    abandonOpen();
    SimulatedClient reader = startClient();

    Operation<?> read = reader.readRecords(log, 0, 4, 1000);
    waitUntil(read::isDone);

    assertThat(read.getFailure()).isInstanceOf(TruncatedException.class);
    assertThat(waitForValue(reader.getRange(log)).startSequenceInclusive()).isEqualTo(2);
    assertThat(waitForValue(reader.describeLog(log)).range().epoch()).isEqualTo(1);
    assertThat(waitForValue(reader.resolveAppend(appends.getFirst())))
        .isEqualTo(AppendOutcome.COMMITTED);
    // The recovery has consumed no epoch of the log.
    assertThat(waitForValue(reader.openWriter(log, 3)).getSettledEndSequence()).isEqualTo(4);
  }

  @RepeatedTest(SEED_COUNT)
  void queryReflectsAnAcknowledgedDeletionWithoutAFurtherOpen() {
    waitForValue(writer.deleteLog());
    abandonOpen();

    Operation<?> range = startClient().getRange(log);
    waitUntil(range::isDone);

    assertThat(range.getFailure()).isInstanceOf(LogNotFoundException.class);
  }

  @RepeatedTest(SEED_COUNT)
  void promiseOfAMinorityBlocksNoQueryWhileAnotherZoneIsDown() {
    disconnect(writer.getClient(), ZONE_C);
    waitForValue(writer.deleteLog());
    disconnect(opener, ZONE_A, ZONE_B);
    opener.openWriter(log, 2);
    waitUntil(() -> getMetadataLog(ZONE_C).promisedEpoch() == 2);
    killClient(opener);
    getVoter(ZONE_B).losePower();
    resumeRepair.run();

    Operation<?> range = startClient().getRange(log);
    waitUntil(range::isDone);

    assertThat(range.getFailure()).isInstanceOf(LogNotFoundException.class);
  }

  @RepeatedTest(SEED_COUNT)
  void openerWhoseEntryIsDelayedAdoptsARecoveredDeletionThatItHadNotSeen() {
    storeDeletionInZoneAOnly();
    disconnect(opener, ZONE_A);
    HeldMessages entries = holdEntries();
    Operation<SimulatedWriter> open = opener.openWriter(log, 0);
    waitUntil(() -> entries.getCount() >= 2);
    resumeRepair.run();
    Operation<?> range = startClient().getRange(log);
    waitUntil(() -> getMetadataLog(ZONE_B).commit().epoch() == 2 && range.isDone());

    entries.release();

    // An epoch has only one first entry.
    assertThat(waitForValue(open).getEpoch()).isEqualTo(3);
    assertThat(waitForValue(startClient().getRange(log)).startSequenceInclusive()).isEqualTo(4);
  }

  @RepeatedTest(SEED_COUNT)
  void openerWhoseEntryIsDelayedKeepsItsEpochIfTheRecoveryChoseItsDonor() {
    waitForValue(writer.deleteLog());
    HeldMessages entries = holdEntries();
    Operation<SimulatedWriter> open = opener.openWriter(log, 2);
    waitUntil(() -> entries.getCount() > 0);
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);
    resumeRepair.run();
    waitUntil(() -> getMetadataLog(ZONE_B).commit().epoch() == 2);

    entries.release();

    assertThat(waitForValue(open).getEpoch()).isEqualTo(2);
  }

  @RepeatedTest(SEED_COUNT)
  void ownerContinuesAfterARecoveryThatOverlappedItsOpen() {
    HeldMessages reservations =
        holdMessages(
            matchMetadataRequests(MessageType.SEAL)
                .and(delivery -> delivery.sender().getHost().isStorageNode()));
    storeDeletionInZoneAOnly();
    Runnable reconnectOpener = disconnect(opener, ZONE_A);
    HeldMessages entries = holdEntries();
    Operation<SimulatedWriter> open = opener.openWriter(log, 2);
    waitUntil(() -> entries.getCount() >= 2);
    resumeRepair.run();
    waitUntil(() -> reservations.getCount() >= 2);
    entries.release();
    SimulatedWriter owner = waitForValue(open);
    reservations.release();
    reconnectOpener.run();
    commitRecords(owner, 1);

    waitForValue(owner.deleteLog());

    assertThat(getMetadataLog(ZONE_B).position().end()).isGreaterThan(Integer.MAX_VALUE);
  }

  private void storeDeletionInZoneAOnly() {
    dropMessages(
        matchSender(writer.getClient())
            .and(matchType(MessageType.APPEND))
            .and(matchReceiverZones(ZONE_B, ZONE_C)));
    writer.deleteLog();
    waitUntil(() -> getMetadataLog(ZONE_A).position().end() == 2);
    killClient(writer.getClient());
  }

  /** A restart discards the acknowledgements, which would prove the last entry. */
  @RepeatedTest(SEED_COUNT)
  void voterWithAnEarlierEntryDoesNotRepeatARefusedRecovery() {
    killClient(writer.getClient());
    storeEntryInOneZone(2, ZONE_C, ZONE_A);
    storeEntryInOneZone(3, ZONE_A, ZONE_C);
    HeldMessages entries = holdEntries();
    opener.openWriter(log, 4);
    waitUntil(() -> entries.getCount() > 0 && getMetadataLog(ZONE_C).promisedEpoch() == 4);
    killClient(opener);
    // The join copies zone A's entry, which zone B then stores and does not acknowledge.
    SimulatedNode nodeB = getVoter(ZONE_B);
    nodeB.losePower();
    nodeB.wipeDisk();
    nodeB.start();
    waitUntil(() -> nodeB.isReady() && cluster.hasAllVoters());
    assertThat(getMetadataLog(ZONE_B).position().epoch()).isEqualTo(3);
    assertThat(getMetadataLog(ZONE_C).position().epoch()).isEqualTo(2);
    Predicate<Delivery> isFromZoneC =
        delivery -> delivery.sender() == getVoter(ZONE_C).getProcess();
    Runnable allowOtherRelays =
        dropMessages(matchType(MessageType.RELAY).and(isFromZoneC.negate()));
    HeldMessages reservations =
        recordMessages(
            matchMetadataRequests(MessageType.SEAL)
                .and(isFromZoneC)
                .and(matchReceiverZones(ZONE_A)));

    resumeRepair.run();
    runMillis(30_000);

    assertThat(reservations.getCount()).isBetween(1, 2);
    allowOtherRelays.run();
    assertThat(waitForValue(startClient().getRange(log)).endSequenceExclusive()).isEqualTo(4);
  }

  /** Abandons an open at {@code epoch} that does not reach {@code disconnectedZone}. */
  private void storeEntryInOneZone(long epoch, int zoneIndex, int disconnectedZone) {
    SimulatedClient client = startClient();
    disconnect(client, disconnectedZone);
    dropMessages(
        matchSender(client)
            .and(matchMetadataRequests(MessageType.APPEND))
            .and(matchReceiverZones(ZONE_B)));
    client.openWriter(log, epoch);
    waitUntil(() -> getMetadataLog(zoneIndex).position().epoch() == epoch);
    killClient(client);
  }

  private void abandonOpen() {
    HeldMessages entries = holdEntries();
    opener.openWriter(log, 2);
    waitUntil(() -> entries.getCount() > 0);
    killClient(opener);
    killClient(writer.getClient());
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);
    waitUntil(cluster::hasAllVoters);
    resumeRepair.run();
  }

  private HeldMessages holdEntries() {
    return holdMessages(matchSender(opener).and(matchMetadataRequests(MessageType.APPEND)));
  }

  private ReplicaState getMetadataLog(int zoneIndex) {
    return getVoter(zoneIndex).getStore().listLogs().stream()
        .filter(stored -> stored.getId().isMetadataLog())
        .findFirst()
        .orElseThrow()
        .getState();
  }

  private static Predicate<Delivery> matchMetadataRequests(MessageType type) {
    return matchType(type).and(delivery -> !delivery.isSegmentRequest());
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.FencedException;
import io.puffinwal.client.TruncatedException;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.RecoveryEpochs;
import io.puffinwal.protocol.message.AppendResponse;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Relay;
import io.puffinwal.protocol.message.Seal;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** R25: the nodes recover a segment that an opener has sealed and not finished. */
class AbandonedOpenScenarioTest extends Scenario {
  private SimulatedWriter writer;
  private SimulatedClient opener;
  private Runnable resumeRepair;

  @BeforeEach
  void createLog() {
    startCluster(1);
    writer = openWriter();
    commitRecords(writer, 2);
    opener = cluster.startClient(ZONE_A, builder -> builder.setOperationTimeout(TIMEOUT));
    runMillis(200);
    resumeRepair = suspendRepair();
  }

  @RepeatedTest(SEED_COUNT)
  void readersReceiveAnAcknowledgedRecordAfterItsWriterTheOpenerAndAZoneAreLost() {
    disconnect(writer.getClient(), ZONE_C);
    dropMessages(matchSender(writer.getClient()).and(matchType(MessageType.COMMIT)));
    commitRecords(writer, 1);
    killClient(writer.getClient());
    getVoter(ZONE_B).losePower();
    abandonOpen(0);

    RecordStream tail = startClient().tailRecords(log, 0);
    waitUntil(() -> tail.getNextSequence() == 3);

    assertThat(waitForValue(startClient().getRange(log)).endSequenceExclusive()).isEqualTo(3);
    // The recovery has consumed no epoch of the log.
    assertThat(waitForValue(startClient().openWriter(log, 3)).getSettledEndSequence()).isEqualTo(3);
  }

  @RepeatedTest(SEED_COUNT)
  void openerWithADelayedShorterMarkerAdoptsTheRecoveredTail() {
    AppendHistory append = storeRecordInZoneAOnly();
    disconnect(opener, ZONE_A);
    HeldMessages markers = holdMarkers();
    Operation<SimulatedWriter> open = opener.openWriter(log, 2);
    waitUntil(() -> markers.getCount() >= 2);
    resumeRepair.run();
    waitUntil(() -> findReplica(getVoter(ZONE_A), append).getState().commit().end() == 3);

    markers.release();

    assertThat(waitForValue(open).getSettledEndSequence()).isEqualTo(3);
  }

  @RepeatedTest(SEED_COUNT)
  void openerThatIsFetchingALongerTailAdoptsTheRecoveredTail() {
    disconnect(writer.getClient(), ZONE_C);
    dropMessages(matchReceiver(writer.getClient()));
    sendRecords(writer, 1);
    runMillis(10);
    AppendHistory discarded = storeRecordInZoneAOnly();
    dropMessages(
        matchReceiver(opener).and(delivery -> delivery.sender() == getVoter(ZONE_C).getProcess()));
    dropMessages(
        matchType(MessageType.SEAL)
            .and(delivery -> delivery.sender() == getVoter(ZONE_A).getProcess()));
    Runnable allowAcknowledgements =
        dropMessages(matchType(MessageType.RELAY).and(matchReceiverZones(ZONE_A, ZONE_B)));
    HeldMessages reads = holdMessages(matchReceiverZones(ZONE_A).and(matchType(MessageType.READ)));
    Operation<SimulatedWriter> open = opener.openWriter(log, 2);
    waitUntil(() -> reads.getCount() > 0);

    resumeRepair.run();
    waitUntil(() -> !storesRecord(getVoter(ZONE_A), discarded));
    allowAcknowledgements.run();

    reads.release();

    assertThat(waitForValue(open).getSettledEndSequence()).isEqualTo(3);
  }

  @RepeatedTest(SEED_COUNT)
  void openSucceedsAtAnEpochThatARecoveryHasUsedInTheSegment() {
    long abandonedEpoch = 1L << 62;
    AppendHistory append = storeRecordInZoneAOnly();
    abandonOpen(abandonedEpoch);
    waitUntil(() -> findReplica(getVoter(ZONE_A), append).getState().commit().end() == 3);

    SimulatedWriter successor = waitForValue(startClient().openWriter(log, 0));

    assertThat(successor.getEpoch()).isEqualTo(abandonedEpoch + 1);
    assertThat(successor.getSettledEndSequence()).isEqualTo(3);
  }

  @RepeatedTest(SEED_COUNT)
  void openerSendsNoMarkerAtAnEpochInWhichANodeHasWrittenOne() {
    long abandonedEpoch = 1L << 62;
    AppendHistory append = storeRecordInZoneAOnly();
    Runnable allowMarkers =
        dropMessages(
            delivery ->
                delivery.message() instanceof Relay relay
                    && relay.append().epoch() > abandonedEpoch);
    abandonOpen(abandonedEpoch);
    waitUntil(
        () -> findReplica(getVoter(ZONE_A), append).getState().position().epoch() > abandonedEpoch);
    runMillis(50);
    SimulatedClient successor = startClient();
    disconnect(successor, ZONE_A);

    assertThat(waitForValue(successor.openWriter(log, 0)).getSettledEndSequence()).isEqualTo(2);

    allowMarkers.run();
    waitUntil(() -> cluster.listNodes().stream().noneMatch(node -> storesRecord(node, append)));
  }

  @RepeatedTest(SEED_COUNT)
  void voterWithAShorterTailThanItsQuorumWritesNoMarker() {
    dropMessages(matchSender(writer.getClient()).and(matchType(MessageType.COMMIT)));
    HeldMessages acknowledgements =
        holdMessages(matchReceiver(writer.getClient()).and(matchType(MessageType.APPEND_RESPONSE)));
    sendRecords(writer, 1);
    runMillis(10);
    disconnect(writer.getClient(), ZONE_C);
    AppendHistory last = sendRecords(writer, 1).getFirst();
    runMillis(10);
    acknowledgements.release();
    waitUntil(last::isAcknowledged);
    killClient(writer.getClient());
    // Only zone C recovers, and only zone A answers it.
    Predicate<Delivery> isFromZoneC =
        delivery -> delivery.sender() == getVoter(ZONE_C).getProcess();
    dropMessages(
        matchType(MessageType.SEAL)
            .or(matchType(MessageType.RELAY))
            .and(matchSender(opener).or(isFromZoneC.and(matchReceiverZones(ZONE_A))).negate()));
    // As after a restart, zone A reports no acknowledgement, which would prove zone C's tail
    // committed.
    dropMessages(
        delivery -> {
          if (delivery.message() instanceof AppendResponse response
              && response.acknowledged().end() > 0) {
            delivery
                .receiver()
                .execute(
                    delivery.captureReplay(
                        new AppendResponse(
                            response.result(),
                            response.memberId(),
                            response.generation(),
                            response.promisedEpoch(),
                            Position.ZERO,
                            false)));
            return true;
          }
          return false;
        });
    abandonOpen(0);

    waitUntil(() -> countPath(RarePath.SEGMENT_SEALED_BY_NODE) >= 1);
    runMillis(TIMEOUT.toMillis());

    assertThat(findReplica(getVoter(ZONE_C), last).getState().position().epoch()).isEqualTo(1);
  }

  @RepeatedTest(SEED_COUNT)
  void openerThatRetriesAboveALaterOwnersMarkerSendsNoEntry() {
    storeRecordInZoneAOnly();
    HeldMessages slowSeals =
        holdMessages(
            matchSender(opener)
                .and(matchSegmentRequests(MessageType.SEAL))
                .and(matchReceiverZones(ZONE_C)));
    HeldMessages reads = holdMessages(matchType(MessageType.READ));
    Operation<SimulatedWriter> open = opener.openWriter(log, 2);
    waitUntil(() -> reads.getCount() > 0);
    HeldMessages retries =
        holdMessages(
            delivery ->
                delivery.message() instanceof Seal seal
                    && RecoveryEpochs.isRecoveryEpoch(seal.epoch()));
    slowSeals.release();
    waitUntil(() -> retries.getCount() >= 3);
    waitForValue(startClient().openWriter(log, 3));
    runMillis(20);
    HeldMessages appends = recordMessages(matchSender(opener).and(matchType(MessageType.APPEND)));

    retries.release();

    waitUntil(open::isDone);
    assertThat(open.getFailure()).isInstanceOf(FencedException.class);
    assertThat(appends.getCount()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void sealOfAMinorityStartsNoRecoveryWhileTheOtherVotersAnswer() {
    AppendHistory append = sealZoneCOnly();

    runMillis(30_000);

    assertThat(findReplica(getVoter(ZONE_A), append).getState().commit().end()).isEqualTo(3);
    assertThat(countPath(RarePath.SEGMENT_SEALED_BY_NODE)).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void sealOfAMinorityBlocksNoReaderWhileAnotherZoneIsDown() {
    sealZoneCOnly();
    getVoter(ZONE_B).losePower();

    assertThat(waitForValue(startClient().getRange(log)).endSequenceExclusive()).isEqualTo(3);
  }

  private AppendHistory sealZoneCOnly() {
    dropMessages(
        matchSegmentRequests(MessageType.SEAL)
            .and(matchSender(opener))
            .and(matchReceiverZones(ZONE_A, ZONE_B)));
    AppendHistory append = storeRecordInZoneAOnly();
    opener.openWriter(log, 0);
    waitUntil(() -> findReplica(getVoter(ZONE_C), append).getState().promisedEpoch() == 2);
    killClient(opener);
    resumeRepair.run();
    return append;
  }

  @RepeatedTest(SEED_COUNT)
  void tailRenewsItsTombstoneGenerationFromAnEntryThatIsNoLongerProvable() {
    tailAfterLossOfProof(successor -> successor);
  }

  @RepeatedTest(SEED_COUNT)
  void tailAdoptsALaterEntryThatProvesLessThanItsOwn() {
    tailAfterLossOfProof(_ -> openWriter());
  }

  /** The reader has proved an entry from acknowledgements, which a restart then discards. */
  private void tailAfterLossOfProof(UnaryOperator<SimulatedWriter> selectOwner) {
    dropMessages(matchType(MessageType.COMMIT).and(delivery -> !delivery.isSegmentRequest()));
    SimulatedWriter successor = openWriter();
    SimulatedClient reader = startClient();
    RecordStream tail = reader.tailRecords(log, 0);
    waitUntil(() -> tail.getNextSequence() == 2);
    Runnable reconnectReader = disconnect(reader, ZONE_A, ZONE_B, ZONE_C);
    SimulatedWriter owner = selectOwner.apply(successor);
    dropMessages(matchSender(opener).and(matchSegmentRequests(MessageType.SEAL)));
    opener.openWriter(log, owner.getEpoch() + 1);
    runMillis(200);
    killClient(opener);
    commitRecords(owner, 1);
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);
    long tombstoneGeneration = cluster.getState().tombstoneGeneration();
    waitUntil(() -> cluster.getState().tombstoneGeneration() >= tombstoneGeneration + 3);
    resumeRepair.run();

    reconnectReader.run();

    waitUntil(() -> tail.getNextSequence() == 3);
  }

  @RepeatedTest(SEED_COUNT)
  void tailLearnsAnUnprovableTruncationFromATrimmedSegment() {
    assertThat(tailAfterUnprovableTruncation(writer, 1).getStartSequence()).isEqualTo(1);
  }

  @RepeatedTest(SEED_COUNT)
  void tailLearnsAnUnprovableTruncationFromASegmentWhoseTombstoneHasExpired() {
    SimulatedWriter successor = openWriter();
    commitRecords(successor, 1);

    assertThat(tailAfterUnprovableTruncation(successor, 2).getStartSequence()).isEqualTo(2);
  }

  /** No voter learns the entry's commit, and a restart discards the acknowledgements. */
  private TruncatedException tailAfterUnprovableTruncation(SimulatedWriter owner, long sequence) {
    dropMessages(matchType(MessageType.COMMIT).and(delivery -> !delivery.isSegmentRequest()));
    waitForValue(owner.truncateLog(sequence));
    dropMessages(matchSender(opener).and(matchSegmentRequests(MessageType.SEAL)));
    opener.openWriter(log, 3);
    runMillis(200);
    killClient(opener);
    cluster.listNodes().forEach(SimulatedNode::losePower);
    cluster.listNodes().forEach(SimulatedNode::start);
    resumeRepair.run();
    long tombstoneGeneration = cluster.getState().tombstoneGeneration();
    waitUntil(() -> cluster.getState().tombstoneGeneration() >= tombstoneGeneration + 4);
    RecordStream tail = startClient().tailRecords(log, 0);
    waitUntil(tail::isDone);
    return (TruncatedException) tail.getFailure();
  }

  private AppendHistory storeRecordInZoneAOnly() {
    dropMessages(matchSender(writer.getClient()).and(matchReceiverZones(ZONE_B, ZONE_C)));
    AppendHistory append = sendRecords(writer, 1).getFirst();
    waitUntil(() -> append.getSegmentId() != null && storesRecord(getVoter(ZONE_A), append));
    killClient(writer.getClient());
    return append;
  }

  private HeldMessages holdMarkers() {
    return holdMessages(matchSender(opener).and(matchSegmentRequests(MessageType.APPEND)));
  }

  /** Kills the opener between its seal and its marker. */
  private void abandonOpen(long epoch) {
    HeldMessages markers = holdMarkers();
    opener.openWriter(log, epoch);
    waitUntil(() -> markers.getCount() > 0);
    killClient(opener);
    resumeRepair.run();
  }
}

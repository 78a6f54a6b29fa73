package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.message.AppendFrame;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** R14: a truncation whose writer never learns the outcome is settled like a record. */
class InterruptedTruncationScenarioTest extends Scenario {
  private SimulatedWriter writer;
  private AppendHistory lastAppend;
  private Runnable resumeRepair;

  @BeforeEach
  void createLog() {
    startCluster(2);
    writer = openWriter();
    lastAppend = commitRecords(writer, 6).getLast();
    runMillis(200);
    resumeRepair = suspendRepair();
  }

  @RepeatedTest(SEED_COUNT)
  void truncationThatAReaderHasObservedSurvivesAnOpenWithoutItsFirstHolder() {
    storeTruncation(4, ZONE_B, ZONE_C);
    resumeRepair.run();
    SimulatedClient reader = startClient();
    disconnect(reader, ZONE_C);
    assertThat(readStart(reader)).isEqualTo(4);

    isolateZone(ZONE_A);
    openWriter();

    assertThat(readStart(startClient())).isEqualTo(4);
  }

  @RepeatedTest(SEED_COUNT)
  void truncationThatTheOpenerHasMissedNeverTakesEffect() {
    storeTruncation(4, ZONE_B, ZONE_C);
    SimulatedClient opener = startClient();
    disconnect(opener, ZONE_A);
    waitForValue(opener.openWriter(log, 0));

    resumeRepair.run();
    cluster.moveVoter(0, getSpare(ZONE_B));
    runMillis(20_000);

    assertThat(readStart(startClient())).isZero();
    assertThat(replayLog()).isEqualTo(6);
  }

  @RepeatedTest(SEED_COUNT)
  void nodesSettleATruncationAfterAnAbandonedOpenAndARestart() {
    storeTruncation(4, ZONE_C);
    abandonOpen();
    cluster.listNodes().forEach(node -> node.losePower());
    cluster.listNodes().forEach(node -> node.start());
    waitUntil(cluster::hasAllVoters);

    resumeRepair.run();

    assertThat(readStart(startClient())).isEqualTo(4);
  }

  @RepeatedTest(SEED_COUNT)
  void recoveryCombinesOneVotersRecordWithAnotherVotersTruncation() {
    AppendHistory append = storeRecordInZoneBOnly();
    storeTruncation(4, ZONE_B);
    abandonOpen();
    // Only zone B recovers, and only zone A answers it, so no node can prove the truncation.
    SimulatedNode donor = getVoter(ZONE_B);
    Runnable allowAllZones =
        dropMessages(
            matchType(MessageType.SEAL)
                .or(matchType(MessageType.RELAY))
                .and(
                    matchReceiverZones(ZONE_A)
                        .and(delivery -> delivery.sender() == donor.getProcess())
                        .negate()));

    resumeRepair.run();
    waitUntil(() -> findReplica(donor, append).getState().commit().end() == 7);

    assertThat(findReplica(donor, append).getState().commit().truncationIndex()).isEqualTo(4);
    allowAllZones.run();

    assertThat(readStart(startClient())).isEqualTo(4);
    assertThat(replayLog()).isEqualTo(7);
  }

  @RepeatedTest(SEED_COUNT)
  void joinCombinesOneSourcesRecordWithAnotherSourcesTruncation() {
    AppendHistory append = storeRecordInZoneBOnly();
    storeTruncation(4, ZONE_B);
    SimulatedNode substitute = getSpare(ZONE_C);
    dropMessages(matchType(MessageType.JOIN_READ).and(matchReceiverZones(ZONE_C)));

    cluster.moveVoter(0, substitute);
    waitUntil(() -> getVoter(ZONE_C) == substitute && cluster.hasAllVoters());

    Position position = findReplica(substitute, append).getState().position();
    assertThat(position.end()).isEqualTo(7);
    assertThat(position.truncationIndex()).isEqualTo(4);
  }

  @RepeatedTest(SEED_COUNT)
  void truncationOfAnEarlierSegmentCommitsInAnEmptyOne() {
    writer = openWriter();
    storeTruncation(4, ZONE_C);
    resumeRepair.run();

    assertThat(readStart(startClient())).isEqualTo(4);
    assertThat(countPath(RarePath.LOG_TRUNCATED)).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void rollKeepsATruncationThatOnlyReadersKnowToBeCommitted() {
    dropMessages(matchReceiver(writer.getClient()).and(matchType(MessageType.APPEND_RESPONSE)));
    writer.truncateLog(4);
    runMillis(20);
    assertThat(readStart(startClient())).isEqualTo(4);

    writer.rollSegment(0);
    runMillis(20);
    killClient(writer.getClient());

    assertThat(readStart(startClient())).isEqualTo(4);
  }

  private AppendHistory storeRecordInZoneBOnly() {
    dropMessages(
        matchReceiverZones(ZONE_A, ZONE_C)
            .and(
                delivery ->
                    delivery.message() instanceof AppendFrame frame
                        && frame.countRecords(0, frame.getEntryCount()) > 0));
    AppendHistory append = sendRecords(writer, 1).getFirst();
    waitUntil(() -> append.getSegmentId() != null && storesRecord(getVoter(ZONE_B), append));
    return append;
  }

  /** Kills the writer after the other zones have stored its truncation. */
  private void storeTruncation(long sequence, int... missingZones) {
    dropMessages(matchSender(writer.getClient()).and(matchReceiverZones(missingZones)));
    dropMessages(matchReceiver(writer.getClient()));
    Operation<Long> truncation = writer.truncateLog(sequence);
    runMillis(80);
    assertThat(truncation.isDone()).isFalse();
    assertThat(storesRecord(getVoter(ZONE_A), lastAppend)).isTrue();
    killClient(writer.getClient());
  }

  /** Kills an opener between its seal and its marker. */
  private void abandonOpen() {
    SimulatedClient opener = startClient();
    HeldMessages markers =
        holdMessages(matchSender(opener).and(matchSegmentRequests(MessageType.APPEND)));
    opener.openWriter(log, 0);
    waitUntil(() -> markers.getCount() > 0);
    killClient(opener);
  }

  private long readStart(SimulatedClient reader) {
    return waitForValue(reader.getRange(log)).startSequenceInclusive();
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.LogRecord;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Replacement of voters, the metadata store and addresses (R17-R19). */
@Tag("slow")
class MembershipScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void takeoverCompletesOnAFreshVoterWhileAnotherWriteFails() {
    startCluster(2);
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 20);
    replaceVoter(ZONE_A);
    killClient(writer.getClient());
    getVoter(ZONE_B).failNextWrite();

    SimulatedWriter successor = openWriter();

    assertThat(successor.getSettledEndSequence()).isEqualTo(20);
    waitUntil(() -> countPath(RarePath.NODE_STOPPED_ON_DISK_ERROR) == 1);
    assertThat(replayLog()).isEqualTo(20);
  }

  @RepeatedTest(SEED_COUNT)
  void shortestReplicaWithTheHighestPromiseIsNotTheDonorOfAJoin() {
    startCluster(2);
    suspendRepair();
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 1);
    disconnect(writer.getClient(), ZONE_C);
    commitRecords(writer, 9);
    killClient(writer.getClient());
    SimulatedClient opener = startClient();
    dropMessages(
        matchSender(opener)
            .and(matchSegmentRequests(MessageType.SEAL))
            .and(matchReceiverZones(ZONE_A, ZONE_B)));
    opener.openWriter(log, 0);
    runMillis(50);
    killClient(opener);

    replaceVoter(ZONE_A);
    SimulatedClient successor = startClient();
    disconnect(successor, ZONE_B);

    assertThat(waitForValue(successor.openWriter(log, 0)).getSettledEndSequence()).isEqualTo(10);
  }

  @RepeatedTest(SEED_COUNT)
  void replacementsPartitionsAndPowerLossesKeepEveryAcknowledgement() {
    startCluster(2);
    SimulatedWriter writer = openWriter();
    for (int round = 0; round < 9; round++) {
      Runnable heal = isolateZone((round + 1) % 3);
      sendRecords(writer, 4);
      runMillis(round);
      cluster.moveVoter(0, getSpare(round % 3));
      runMillis(round);
      SimulatedNode failingNode = getVoter((round + round / 3) % 3);
      failingNode.losePower();
      sendRecords(writer, 4);
      runMillis(300);
      failingNode.start();
      heal.run();
      commitRecords(writer, 2);
    }

    assertThat(countPath(RarePath.VOTER_REPLACED)).isPositive();
    assertThat(replayLog()).isEqualTo(90);
  }

  @RepeatedTest(SEED_COUNT)
  void lostRepliesOfMetadataWritesDelayNeitherARestartNorAppends() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    cluster.getMetadata().dropWriteReplies(12);
    getVoter(ZONE_A).crash();
    getVoter(ZONE_A).start();
    runMillis(50);
    commitRecords(writer, 5);

    waitUntil(() -> cluster.getMetadata().getAmbiguousWriteCount() == 12 && cluster.hasAllVoters());
    assertThat(writer.isTerminated()).isFalse();
  }

  @RepeatedTest(SEED_COUNT)
  void lostReplyToAMetadataEntryDoesNotFailTheOperation() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 5);
    Runnable stopDropping = dropMessages(matchType(MessageType.APPEND_RESPONSE));
    Operation<Long> truncation = writer.truncateLog(3);
    runMillis(20);
    stopDropping.run();
    network.resetConnections(end -> end.getProcess() == writer.getClient().getProcess());

    assertThat(waitForValue(truncation)).isEqualTo(3);
  }

  @RepeatedTest(SEED_COUNT)
  void appendsReadsAndTakeoversContinueThroughAMetadataOutage() {
    startCluster(1);
    commitRecords(openWriter(), 5);
    cluster.getMetadata().addOutage(host -> true);
    runMillis(60_000);

    commitRecords(openWriter(), 5);

    assertThat(replayLog()).isEqualTo(10);
  }

  @RepeatedTest(SEED_COUNT)
  void sealedSegmentIsRepairedAndStaysSealed() {
    startCluster(1);
    SimulatedWriter oldWriter = openWriter();
    AppendHistory last = commitRecords(oldWriter, 10).getLast();
    oldWriter.getClient().getProcess().pause();
    openWriter();
    runMillis(1000);
    getVoter(ZONE_A).wipeDisk();
    getVoter(ZONE_A).start();
    waitUntil(() -> storesRecord(getVoter(ZONE_A), last));

    disconnect(oldWriter.getClient(), ZONE_B);
    oldWriter.getClient().getProcess().resume();
    AppendHistory late = sendRecords(oldWriter, 1).getFirst();
    waitUntil(oldWriter::isFenced);

    assertThat(late.getOutcome()).isEqualTo(AppendOutcome.ABSENT);
    assertThat(storesRecord(getVoter(ZONE_A), late)).isFalse();
  }

  @RepeatedTest(SEED_COUNT)
  void clientsFollowSwappedAddressesAndNeverCountTheWrongNode() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 2);
    Runnable resumeUpdates =
        dropMessages(
            matchType(MessageType.CLUSTER_STATE_RESPONSE).or(matchType(MessageType.CLUSTER_DELTA)));
    getVoter(ZONE_A).crash();
    getVoter(ZONE_B).crash();
    getVoter(ZONE_A).swapAddress(getVoter(ZONE_B));
    cluster.listNodes().forEach(SimulatedNode::start);
    sendRecords(writer, 2);
    runMillis(2000);
    assertThat(countPath(RarePath.WRONG_NODE_REACHED)).isPositive();
    assertThat(writer.getPendingCount()).isEqualTo(2);

    resumeUpdates.run();
    commitRecords(writer, 2);
  }

  @RepeatedTest(SEED_COUNT)
  void repeatedResponsesOfEarlierRequestsAndEpochsMatchNoLaterRequest() {
    startCluster(1);
    SimulatedClient client = startClient();
    HeldMessages responses =
        recordMessages(
            matchReceiver(client)
                .and(
                    matchType(MessageType.APPEND_RESPONSE)
                        .or(matchType(MessageType.STATUS_RESPONSE))
                        .or(matchType(MessageType.RECORDS))));
    commitRecords(waitForValue(client.openWriter(log, 0)), 10);
    waitForValue(client.readRecords(log, 0, 5, 1 << 20));
    SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
    Runnable stopDropping =
        dropMessages(
            matchSender(client).and(matchType(MessageType.APPEND).or(matchType(MessageType.READ))));
    sendRecords(writer, 5);
    Operation<List<LogRecord>> read = client.readRecords(log, 5, 10, 1 << 20);
    runMillis(20);

    responses.release();

    assertThat(writer.getPendingCount()).isEqualTo(5);
    assertThat(read.isDone()).isFalse();
    stopDropping.run();
    assertThat(waitForValue(read).getFirst().sequence()).isEqualTo(5);
  }

  private void replaceVoter(int zoneIndex) {
    SimulatedNode spare = getSpare(zoneIndex);
    cluster.moveVoter(0, spare);
    waitUntil(() -> getVoter(zoneIndex) == spare);
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.RecordStream;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** A reader in zone A tails one log, and that zone's node stops pushing. */
@Tag("slow")
class TailScenarioTest extends Scenario {
  private SimulatedWriter writer;
  private SimulatedClient reader;
  private RecordStream tail;

  @BeforeEach
  void startTail() {
    startCluster(1);
    writer = waitForValue(cluster.startClient(ZONE_B, builder -> {}).openWriter(log, 0));
    reader = startClient();
    tail = reader.tailRecords(log, 0);
    runMillis(200);
    measureDelivery();
    runMillis(100);
  }

  @RepeatedTest(SEED_COUNT)
  void subscribesInAnotherZoneWithoutAQueryWhenTheNodeIsSilent() {
    HeldMessages queries =
        recordMessages(matchSender(reader).and(matchType(MessageType.GET_STATUS)));
    getVoter(ZONE_A).getProcess().pause();

    assertThat(measureDelivery()).isLessThan(Duration.ofMillis(400));
    assertThat(queries.getCount()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void tailsThatKeepUpCauseNoReadWhileOthersLeave() {
    List<RecordStream> others = Stream.generate(() -> reader.tailRecords(log, 1)).limit(4).toList();
    runMillis(200);
    long readCount = getVoter(ZONE_A).getStoreReadCount();

    for (int index : new int[] {1, 3, 0, 2}) {
      commitRecords(writer, 3);
      runMillis(200);
      assertThat(others.get(index).getNextSequence())
          .isEqualTo(tail.getNextSequence())
          .isEqualTo(writer.getCommittedEndSequence());
      others.get(index).cancel();
    }

    assertThat(measureDelivery()).isLessThan(Duration.ofMillis(20));
    assertThat(getVoter(ZONE_A).getStoreReadCount()).isEqualTo(readCount);
  }

  @RepeatedTest(SEED_COUNT)
  void receivesARecordWhoseCommitArrivesWithARecordThatDoesNotCommit() {
    commitRecords(writer, 1);
    disconnect(writer.getClient(), ZONE_B, ZONE_C);
    sendRecords(writer, 1);

    runMillis(200);

    assertThat(tail.getNextSequence()).isEqualTo(2);
  }

  @RepeatedTest(SEED_COUNT)
  void followsATakeoverThatTheSilentNodeDoesNotAnnounce() {
    isolateZone(ZONE_A);
    writer = openWriter();

    assertThat(measureDelivery()).isLessThan(Duration.ofMillis(500));
  }

  @RepeatedTest(SEED_COUNT)
  void receivesRecordsThatTheWriterCannotSendToTheNode() {
    disconnect(writer.getClient(), ZONE_A);

    assertThat(measureDelivery()).isLessThan(Duration.ofMillis(1500));
  }

  @RepeatedTest(SEED_COUNT)
  void returnsToItsOwnZoneAfterTheNodeRecovers() {
    getVoter(ZONE_A).getProcess().pause();
    measureDelivery();
    getVoter(ZONE_A).getProcess().resume();
    long tombstoneGeneration = cluster.getState().tombstoneGeneration();
    waitUntil(() -> cluster.getState().tombstoneGeneration() >= tombstoneGeneration + 2);
    // The first record after the generation has expired is read, not pushed.
    measureDelivery();
    runMillis(200);

    HeldMessages pushes =
        recordMessages(
            matchReceiver(reader)
                .and(matchType(MessageType.RECORDS))
                .and(delivery -> delivery.sender() == getVoter(ZONE_A).getProcess()));
    measureDelivery();

    assertThat(pushes.getCount()).isOne();
  }

  @RepeatedTest(SEED_COUNT)
  void idleTailSendsNoRequestWithinATombstoneGeneration() {
    HeldMessages requests =
        recordMessages(matchSender(reader).and(matchType(MessageType.PING).negate()));
    freezeClusterState();

    runMillis(8000);

    assertThat(requests.getCount()).isZero();
  }

  @RepeatedTest(SEED_COUNT)
  void idleTailFollowsATakeoverThatItsNodeDidNotReceive() {
    freezeClusterState();
    runMillis(20_000);
    SimulatedClient successor = cluster.startClient(ZONE_B, builder -> {});
    waitForValue(successor.getRange(log));
    disconnect(successor, ZONE_A);
    writer = waitForValue(successor.openWriter(log, 0));

    assertThat(measureDelivery()).isLessThan(Duration.ofMillis(1500));
    runMillis(200);
    assertThat(measureDelivery()).isLessThan(Duration.ofMillis(200));
  }

  @RepeatedTest(SEED_COUNT)
  void leavesANodeThatOnlyTheReaderReaches() {
    freezeClusterState();
    Host node = getVoter(ZONE_A).getHost();
    Host readerHost = reader.getProcess().getHost();
    network.addPartition(
        (source, destination) ->
            (source.equals(node) && !destination.equals(readerHost))
                || (destination.equals(node) && !source.equals(readerHost)));

    assertThat(measureDelivery()).isLessThan(Duration.ofMillis(2500));
  }

  @RepeatedTest(SEED_COUNT)
  void receivesRecordsWhileNoNodeReachesAnother() {
    network.addPartition(
        (source, destination) -> source.isStorageNode() && destination.isStorageNode());
    runMillis(10_000);

    assertThat(measureDelivery()).isLessThan(Duration.ofMillis(1500));
  }

  @RepeatedTest(SEED_COUNT)
  void tailsThatStartDuringAnOutageWait() {
    Runnable reconnectReader = disconnect(reader, ZONE_A, ZONE_B);
    RecordStream tailWithoutQuorum = reader.tailRecords(log, 0);
    SimulatedClient newClient = startClient();
    Runnable reconnectNewClient = disconnect(newClient, ZONE_A, ZONE_B, ZONE_C);
    RecordStream tailWithoutState = newClient.tailRecords(log, 0);
    runMillis(35_000);
    assertThat(tailWithoutQuorum.getFailure()).isNull();
    assertThat(tailWithoutState.getFailure()).isNull();

    reconnectReader.run();
    reconnectNewClient.run();
    commitRecords(writer, 1);

    waitUntil(
        () -> tailWithoutQuorum.getNextSequence() == 2 && tailWithoutState.getNextSequence() == 2);
  }

  /** Each new tombstone generation would make the tail query its log. */
  private void freezeClusterState() {
    cluster.getMetadata().addOutage(host -> true);
  }

  private Duration measureDelivery() {
    long expectedSequence = tail.getNextSequence() + 1;
    commitRecords(writer, 1);
    return measureDuration(() -> waitUntil(() -> tail.getNextSequence() == expectedSequence));
  }

  /** The positions are (0,0), (1,6) and (2,0), and the quorum with the lowest ones needs zone B. */
  @RepeatedTest(SEED_COUNT)
  void recoveryPrefersAShorterMarkerToATailThatItCannotRead() {
    startCluster(1);
    suspendRepair();
    SimulatedWriter writer = openWriter();
    disconnect(writer.getClient(), ZONE_A, ZONE_C);
    sendRecords(writer, 6);
    runMillis(20);
    killClient(writer.getClient());
    SimulatedClient opener = startClient();
    disconnect(opener, ZONE_B);
    dropMessages(
        matchSender(opener)
            .and(matchSegmentRequests(MessageType.APPEND))
            .and(matchReceiverZones(ZONE_A)));
    opener.openWriter(log, 0);
    runMillis(50);
    killClient(opener);
    HeldMessages reads = holdMessages(matchType(MessageType.READ));
    HeldMessages seals =
        holdMessages(matchSegmentRequests(MessageType.SEAL).and(matchReceiverZones(ZONE_C)));

    Operation<SimulatedWriter> open = startClient().openWriter(log, 0);
    waitUntil(() -> reads.getCount() > 0);
    seals.release();

    assertThat(waitForValue(open).getSettledEndSequence()).isZero();
  }
}

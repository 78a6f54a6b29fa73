package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.FencedException;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** Many distant clients open one log of a healthy cluster. */
class RacingOpenScenarioTest extends Scenario {
  private static final int CLIENT_COUNT = 16;
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);

  private final List<SimulatedClient> clients = new ArrayList<>();
  private SimulatedWriter writer;
  private Runnable allowRepair;

  @BeforeEach
  void startClients() {
    startCluster(1);
    writer = openWriter();
    commitRecords(writer, 3);
    for (int index = 0; index < CLIENT_COUNT; index++) {
      SimulatedClient client =
          cluster.startClient(index % 3, builder -> builder.setOperationTimeout(OPERATION_TIMEOUT));
      network.setSendDelay(client.getProcess().getHost(), Duration.ofMillis(75 + 3L * index));
      clients.add(client);
    }
    runMillis(2000);
  }

  @RepeatedTest(SEED_COUNT)
  void noOpenTimesOutWhileOthersKeepWinning() {
    assertNoOpenTimesOut();
  }

  @RepeatedTest(SEED_COUNT)
  void noOpenTimesOutWithSlowRoundTrips() {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      network.setSendDelay(
          clients.get(index).getProcess().getHost(), Duration.ofMillis(600 + 3L * index));
    }

    assertNoOpenTimesOut();
  }

  /** Every open then needs a second seal and a marker (R25), and is preempted more easily. */
  @RepeatedTest(SEED_COUNT)
  void noOpenTimesOutAfterANodeHasSealedTheSegment() {
    Runnable resumeRepair = suspendRepair();
    dropMessages(matchSender(writer.getClient()).and(matchReceiverZones(ZONE_B, ZONE_C)));
    sendRecords(writer, 1);
    runMillis(10);
    killClient(writer.getClient());
    SimulatedClient opener = startClient();
    HeldMessages markers =
        holdMessages(matchSender(opener).and(matchSegmentRequests(MessageType.APPEND)));
    opener.openWriter(log, 0);
    waitUntil(() -> markers.getCount() > 0);
    killClient(opener);
    resumeRepair.run();
    waitUntil(() -> countPath(RarePath.SEGMENT_SEALED_BY_NODE) > 0);

    assertNoOpenTimesOut();
  }

  @RepeatedTest(SEED_COUNT)
  void simultaneousOpensLeaveAnOwner() {
    assertLogHasOwner(startOpens());
  }

  @RepeatedTest(SEED_COUNT)
  void promiseOfAMinorityFencesNoWriterThatTheOtherVotersAnswer() {
    SimulatedWriter owner = openBelowPromiseOfZoneC();
    SimulatedClient successor = owner.getClient();
    HeldMessages slowRequests =
        holdMessages(
            matchSender(successor)
                .and(matchReceiverZones(ZONE_B))
                .and(matchType(MessageType.APPEND).or(matchType(MessageType.SEAL))));

    owner.rollSegment(0);
    runMillis(100);
    slowRequests.release();
    commitRecords(owner, 3);
    // The recovery (R29) reserves an end.
    network.resetConnections(end -> end.getProcess() == successor.getProcess());
    commitRecords(owner, 3);
    runMillis(5000);

    assertThat(owner.isFenced()).isFalse();
  }

  @RepeatedTest(SEED_COUNT)
  void relayThatAMinorityRefusesFencesNoWriter() {
    SimulatedWriter owner = commitEntryWithoutNotifyingTheVoters();
    HeldMessages relays =
        holdMessages(matchType(MessageType.RELAY).and(matchReceiverZones(ZONE_A, ZONE_B)));
    waitUntil(() -> relays.getCount() > 0);
    runMillis(100);
    relays.release();
    runMillis(20_000);

    owner.rollSegment(0);
    runMillis(2000);
    assertThat(owner.isFenced()).isFalse();
    commitRecords(owner, 3);
  }

  @RepeatedTest(SEED_COUNT)
  void recoveryAtThePromiseOfAMinorityLosesNoRecordAndStallsNoLog() {
    SimulatedWriter owner = commitEntryWithoutNotifyingTheVoters();
    HeldMessages reservations =
        recordMessages(
            matchType(MessageType.SEAL)
                .and(delivery -> delivery.sender().getHost().isStorageNode()));
    Runnable allowRelays =
        dropMessages(matchType(MessageType.RELAY).and(matchReceiverZones(ZONE_A, ZONE_B)));
    waitUntil(() -> reservations.getCount() > 0);
    runMillis(100);
    allowRelays.run();
    long endSequence = commitRecords(owner, 3).getLast().getSequence() + 1;
    assertThat(replayLog()).isEqualTo(endSequence);

    owner.rollSegment(0);

    waitUntil(owner::isFenced);
    SimulatedWriter successor = openWriter();
    assertThat(successor.getSettledEndSequence()).isEqualTo(endSequence);
    commitRecords(successor, 3);
  }

  /** Zones A and B hold the owner's last entry as an uncommitted tail, which zone C refuses. */
  private SimulatedWriter commitEntryWithoutNotifyingTheVoters() {
    SimulatedWriter owner = openBelowPromiseOfZoneC();
    dropMessages(matchType(MessageType.SYNCHRONIZE));
    dropMessages(matchSender(owner.getClient()).and(matchType(MessageType.COMMIT)));
    owner.rollSegment(0);
    runMillis(100);
    commitRecords(owner, 1);
    allowRepair.run();
    return owner;
  }

  /** R12: while another zone is silent, one refusal cannot be told from a takeover. */
  @RepeatedTest(SEED_COUNT)
  void failedOpenAtAMinorityFencesALaterWriterWhileAZoneIsSilent() {
    SimulatedWriter owner = openBelowPromiseOfZoneC();
    long endSequence = commitRecords(owner, 1).getFirst().getSequence() + 1;

    dropMessages(matchSender(owner.getClient()).and(matchReceiverZones(ZONE_B)));
    owner.rollSegment(0);
    runMillis(2000);

    assertThat(owner.isFenced()).isTrue();
    SimulatedWriter successor = waitForValue(owner.getClient().openWriter(log, 0));
    assertThat(commitRecords(successor, 1).getFirst().getSequence()).isEqualTo(endSequence);
  }

  /** The owner receives the same responses as after an open at a minority, but can never commit. */
  @RepeatedTest(SEED_COUNT)
  void crashedOpenAtAMajorityFencesTheWriterWhileAZoneIsSilent() {
    SimulatedWriter owner = openBelowPromiseOfZoneC();
    dropMessages(matchSender(owner.getClient()).and(matchReceiverZones(ZONE_B)));
    SimulatedClient opener = startClient();
    runMillis(500);
    disconnect(opener, ZONE_A);
    HeldMessages segmentSeals =
        holdMessages(matchSender(opener).and(matchSegmentRequests(MessageType.SEAL)));
    opener.openWriter(log, 101);
    waitUntil(() -> segmentSeals.getCount() > 0);
    killClient(opener);

    owner.rollSegment(0);
    runMillis(2000);

    assertThat(owner.isFenced()).isTrue();
  }

  private SimulatedWriter openBelowPromiseOfZoneC() {
    SimulatedClient failedOpener = startClient();
    runMillis(500);
    disconnect(failedOpener, ZONE_A, ZONE_B);
    failedOpener.openWriter(log, 100);
    runMillis(100);
    killClient(failedOpener);
    allowRepair = suspendRepair();
    SimulatedClient successor = startClient();
    Runnable reconnect = disconnect(successor, ZONE_C);
    SimulatedWriter owner = waitForValue(successor.openWriter(log, 0));
    reconnect.run();
    runMillis(2000);
    return owner;
  }

  private void assertNoOpenTimesOut() {
    List<Operation<SimulatedWriter>> firstOpens = startOpens();
    List<Operation<SimulatedWriter>> latestOpens = new ArrayList<>(firstOpens);

    while (!firstOpens.stream().allMatch(Operation::isDone)) {
      runMillis(20);
      for (int index = 0; index < CLIENT_COUNT; index++) {
        if (latestOpens.get(index).isDone()) {
          latestOpens.set(index, clients.get(index).openWriter(log, 0));
        }
      }
    }

    assertThat(firstOpens)
        .extracting(Operation::getFailure)
        .allMatch(failure -> failure == null || failure instanceof FencedException);
    assertLogHasOwner(latestOpens);
  }

  private List<Operation<SimulatedWriter>> startOpens() {
    return clients.stream().map(client -> client.openWriter(log, 0)).toList();
  }

  private void assertLogHasOwner(List<Operation<SimulatedWriter>> opens) {
    waitUntil(() -> opens.stream().allMatch(Operation::isDone));
    SimulatedWriter owner =
        opens.stream()
            .filter(open -> open.getFailure() == null)
            .map(Operation::getValue)
            .max(Comparator.comparingLong(SimulatedWriter::getEpoch))
            .orElseThrow();
    commitRecords(owner, 3);
  }
}

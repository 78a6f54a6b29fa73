package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.TrafficClass;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.runtime.SimulatedConnection;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@Tag("slow")
class TombstoneExpiryScenarioTest extends Scenario {
  @Test
  @ExtendWith(FirstSeedResolver.class)
  void tombstoneExpiresWhileNodesRestartInTurn() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    AppendHistory append = commitRecords(writer, 1).getFirst();
    waitForValue(writer.deleteLog());

    // Twelve tombstone generations.
    for (int round = 0; round < 24; round++) {
      runMillis(5_000);
      getVoter(round % 3).crash();
      getVoter(round % 3).start();
    }

    assertThat(cluster.listNodes()).allMatch(node -> findReplica(node, append) == null);
  }

  /** Each node is down during some generation changes, and then copies its peers' tombstones. */
  @RepeatedTest(2)
  void restartsNeitherAccumulateTombstonesNorAdmitAPausedWriter() {
    startCluster(1);
    SimulatedWriter pausedWriter = openWriter();
    commitRecords(pausedWriter, 1);
    pausedWriter.getClient().getProcess().pause();
    SimulatedClient client = startClient();

    for (int round = 0; round < 30; round++) {
      SimulatedNode node = getVoter(round % 3);
      node.crash();
      SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
      commitRecords(writer, 1);
      waitForValue(writer.truncateLog(writer.getCommittedEndSequence()));
      runMillis(1000);
      node.start();
      runMillis(4000);
    }

    // A tombstone lasts for at most four generations, which are eight rounds.
    assertThat(cluster.listNodes()).allMatch(node -> countTombstones(node) <= 8);
    pausedWriter.getClient().getProcess().resume();
    AppendHistory append = pausedWriter.appendRecord(100);
    waitUntil(() -> pausedWriter.getPendingCount() == 0);
    assertThat(append == null || !append.isAcknowledged()).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void rebuildReplacesAStoredStamp() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    var backup = cluster.getMetadata().copyValues();
    AppendHistory append = commitRecords(writer, 1).getFirst();
    waitForValue(writer.deleteLog());
    runMillis(12_000);
    assertThat(cluster.listNodes())
        .noneMatch(node -> findReplica(node, append).getState().equals(ReplicaState.TOMBSTONE));

    cluster.restoreMetadata(backup);
    waitUntil(() -> cluster.isMetadataVerified() && cluster.hasAllVoters());
    long rebuiltGeneration = cluster.getState().tombstoneGeneration();
    waitUntil(
        () ->
            cluster.listNodes().stream()
                .anyMatch(node -> node.isUp() && countTombstones(node) == 0));

    assertThat(cluster.getState().tombstoneGeneration())
        .isGreaterThanOrEqualTo(rebuiltGeneration + 2);
  }

  @RepeatedTest(SEED_COUNT)
  void tombstoneExpiresAcrossAFailedLinkAndPausedWriterStaysFenced() {
    startCluster(1);
    SimulatedWriter pausedWriter = openWriter();
    AppendHistory append = commitRecords(pausedWriter, 1).getFirst();
    pausedWriter.getClient().getProcess().pause();
    disconnectVotersOfZonesAAndB();

    takeOverAndTruncate(startClient());
    waitUntil(
        () -> cluster.listNodes().stream().allMatch(node -> findReplica(node, append) == null));

    assertThat(cluster.getOperator().findHealthProblem()).contains("NOT_SYNCHRONIZED");
    pausedWriter.getClient().getProcess().resume();
    AppendHistory lateAppend = pausedWriter.appendRecord(100);
    waitUntil(() -> pausedWriter.getPendingCount() == 0);
    assertThat(lateAppend == null || !lateAppend.isAcknowledged()).isTrue();
  }

  /**
   * A client in zone A does not reach zone B either, whose voter therefore keeps lacking records.
   */
  @RepeatedTest(SEED_COUNT)
  void tombstoneExpiresWhileAWriterAppendsWithoutZoneB() {
    startCluster(1);
    AppendHistory append = commitRecords(openWriter(), 1).getFirst();
    SimulatedClient client = startClient();
    disconnectVotersOfZonesAAndB();
    disconnect(client, ZONE_B);

    SimulatedWriter writer = takeOverAndTruncate(client);
    // Six tombstone generations.
    for (int round = 0; round < 300; round++) {
      commitRecords(writer, 1);
      runMillis(200);
    }

    assertThat(cluster.listNodes()).allMatch(node -> findReplica(node, append) == null);
  }

  @RepeatedTest(SEED_COUNT)
  void tombstoneStaysWhileAForwardedGenerationQueryIsUnanswered() {
    startClusterWithoutPeerReports(createSettings(1));
    AppendHistory append = commitRecords(openWriter(), 1).getFirst();
    disconnectVotersOfZonesAAndB();
    Runnable resumeQueries =
        dropMessages(matchType(MessageType.GET_STATUS).and(matchReceiverZones(ZONE_B)));

    takeOverAndTruncate(startClient());
    runMillis(60_000);
    assertThat(findReplica(getVoter(ZONE_A), append).getState().isDeleted()).isTrue();

    resumeQueries.run();
    waitUntil(() -> findReplica(getVoter(ZONE_A), append) == null);
  }

  @RepeatedTest(SEED_COUNT)
  void tombstoneExpiresWhileOneVoterAnswersNoGenerationQuery() {
    startCluster(1);
    AppendHistory append = commitRecords(openWriter(), 1).getFirst();
    Runnable resumeQueries =
        dropMessages(matchType(MessageType.GET_STATUS).and(matchReceiverZones(ZONE_B)));

    takeOverAndTruncate(startClient());
    // Twelve tombstone generations.
    runMillis(120_000);
    boolean isExpired = findReplica(getVoter(ZONE_A), append) == null;
    resumeQueries.run();

    assertThat(isExpired).isTrue();
  }

  /** As with a wrong MTU, handshakes and pings pass until a connection carries a large message. */
  @RepeatedTest(SEED_COUNT)
  void tombstoneExpiresWhileDigestsStallTheConnectionsBetweenTwoZones() {
    startCluster(1);
    AppendHistory append = commitRecords(openWriter(), 1).getFirst();
    Set<Host> hosts = Set.of(getVoter(ZONE_A).getHost(), getVoter(ZONE_B).getHost());
    Set<SimulatedConnection> stalledConnections = new HashSet<>();
    dropMessages(
        delivery -> {
          if (delivery.getProtocolType() == MessageType.COMPARE_DIGESTS
              && hosts.contains(delivery.sender().getHost())
              && hosts.contains(delivery.receiver().getHost())) {
            stalledConnections.add(delivery.connection());
          }
          return stalledConnections.contains(delivery.connection());
        });

    takeOverAndTruncate(startClient());
    runMillis(25_000);
    assertThat(cluster.getOperator().findHealthProblem()).contains("NOT_SYNCHRONIZED");

    waitUntil(
        () -> cluster.listNodes().stream().allMatch(node -> findReplica(node, append) == null));
  }

  /** The voter of zone A misses the deletion, and answers every small request. */
  @RepeatedTest(SEED_COUNT)
  void tombstoneExpiresWhileAntiEntropyWithOneVoterFails() {
    checkExpiryWithoutZoneA(
        matchType(MessageType.COMPARE_DIGESTS).or(matchType(MessageType.SYNCHRONIZE)));
  }

  /** Small requests share packets with large ones, so the generation queries stall too. */
  @RepeatedTest(SEED_COUNT)
  void tombstoneExpiresWhileAllBulkConnectionsToOneVoterStall() {
    checkExpiryWithoutZoneA(
        delivery ->
            delivery.connection().getTrafficClass() == TrafficClass.BULK
                && delivery.requestId() != 0);
  }

  /**
   * The voter of zone A misses the takeover and the deletion of an empty segment, in which it alone
   * stores a fenced writer's truncation. If its peers forgot their tombstones, its relay would
   * recreate the segment and commit that truncation.
   */
  @RepeatedTest(SEED_COUNT)
  void fencedTruncationAtALaggingVoterRemovesNoRecord() {
    startClusterWithoutPeerReports(createSettings(1));
    List<AppendHistory> appends = commitRecords(openWriter(), 5);
    SimulatedWriter fencedWriter = openWriter();
    runMillis(3000);
    SimulatedNode laggingVoter = getVoter(ZONE_A);
    long memberId = getMember(ZONE_A).memberId();
    Predicate<Delivery> isFromLaggingVoter =
        delivery -> delivery.sender().getHost().equals(laggingVoter.getHost());
    dropMessages(
        matchReceiverZones(ZONE_A)
            .and(matchType(MessageType.COMPARE_DIGESTS).or(matchType(MessageType.SYNCHRONIZE))));
    // Otherwise laggingVoter would learn of the deletion from its own requests.
    dropMessages(
        isFromLaggingVoter.and(
            matchType(MessageType.SYNCHRONIZE).or(matchType(MessageType.GET_STATUS))));
    Runnable resumeRelays = dropMessages(isFromLaggingVoter.and(matchType(MessageType.RELAY)));
    disconnect(fencedWriter.getClient(), ZONE_B, ZONE_C);
    SimulatedClient client = startClient();
    disconnect(client, ZONE_A);

    commitRecords(waitForValue(client.openWriter(log, 0)), 3);
    fencedWriter.truncateLog(appends.size());
    waitUntil(
        () ->
            laggingVoter.getStore().listLogs().stream()
                .anyMatch(
                    stored ->
                        stored.getId().epoch() == fencedWriter.getEpoch()
                            && stored.getState().position().truncationIndex() == 0));
    killClient(fencedWriter.getClient());
    waitUntil(() -> countTombstones(getVoter(ZONE_B)) > 0);
    // Eight tombstone generations.
    runMillis(80_000);
    assertThat(getMember(ZONE_A).memberId()).isEqualTo(memberId);
    assertThat(countTombstones(laggingVoter)).isZero();

    resumeRelays.run();
    // One scan in nine selects zone A for both the metadata entry and the open segment.
    runMillis(60_000);

    for (SimulatedNode node : cluster.listNodes()) {
      assertThat(appends).allMatch(append -> storesRecord(node, append));
    }
    assertThat(waitForValue(client.readRecords(log, 0, appends.size(), 1 << 20)))
        .hasSameSizeAs(appends);
  }

  /**
   * Stalls each connection that carries a message matching {@code isLarge} from a node to the voter
   * of zone A. That voter keeps a deleted segment unsealed, with a record of a paused writer.
   */
  private void checkExpiryWithoutZoneA(Predicate<Delivery> isLarge) {
    startCluster(1);
    SimulatedWriter pausedWriter = openWriter();
    AppendHistory append = commitRecords(pausedWriter, 1).getFirst();
    long memberId = getMember(ZONE_A).memberId();
    Set<Host> peerHosts = Set.of(getVoter(ZONE_B).getHost(), getVoter(ZONE_C).getHost());
    Predicate<Delivery> isFromPeer =
        matchReceiverZones(ZONE_A).and(delivery -> peerHosts.contains(delivery.sender().getHost()));
    Set<SimulatedConnection> stalledConnections = new HashSet<>();
    Runnable stopStalls =
        dropMessages(
            delivery -> {
              if (isFromPeer.and(isLarge).test(delivery)) {
                stalledConnections.add(delivery.connection());
              }
              return stalledConnections.contains(delivery.connection());
            });
    // Otherwise the voter of zone A would learn of the deletion from its own requests.
    Runnable resumeRepair =
        dropMessages(
            matchType(MessageType.SYNCHRONIZE)
                .or(matchType(MessageType.GET_STATUS))
                .or(matchType(MessageType.RELAY))
                .or(matchType(MessageType.SEAL))
                .and(delivery -> delivery.sender().getHost().equals(getVoter(ZONE_A).getHost())));
    Runnable reconnect = disconnect(pausedWriter.getClient(), ZONE_B, ZONE_C);
    AppendHistory lateAppend = sendRecords(pausedWriter, 1).getFirst();
    waitUntil(() -> storesRecord(getVoter(ZONE_A), lateAppend));
    pausedWriter.getClient().getProcess().pause();
    SimulatedClient client = startClient();
    disconnect(client, ZONE_A);

    SimulatedWriter writer = takeOverAndTruncate(client);
    waitUntil(
        () ->
            findReplica(getVoter(ZONE_B), append) == null
                && findReplica(getVoter(ZONE_C), append) == null);
    assertThat(getMember(ZONE_A).memberId()).isEqualTo(memberId);
    assertThat(storesRecord(getVoter(ZONE_A), lateAppend)).isTrue();

    resumeRepair.run();
    reconnect.run();
    pausedWriter.getClient().getProcess().resume();
    waitUntil(() -> pausedWriter.getPendingCount() == 0);
    assertThat(lateAppend.isAcknowledged()).isFalse();
    commitRecords(writer, 1);
    stopStalls.run();
    waitUntil(
        () -> cluster.listNodes().stream().allMatch(node -> findReplica(node, append) == null));
    assertThat(replayLog()).isEqualTo(writer.getCommittedEndSequence());
  }

  private void disconnectVotersOfZonesAAndB() {
    Set<Host> hosts = Set.of(getVoter(ZONE_A).getHost(), getVoter(ZONE_B).getHost());
    network.addPartition(
        (source, destination) -> hosts.contains(source) && hosts.contains(destination));
  }

  /** Deletes the segments of all earlier writers. */
  private SimulatedWriter takeOverAndTruncate(SimulatedClient client) {
    SimulatedWriter writer = waitForValue(client.openWriter(log, 0));
    commitRecords(writer, 1);
    waitForValue(writer.truncateLog(writer.getCommittedEndSequence()));
    return writer;
  }

  private static long countTombstones(SimulatedNode node) {
    return node.getStore().listLogs().stream()
        .filter(stored -> stored.getState().isDeleted())
        .count();
  }
}

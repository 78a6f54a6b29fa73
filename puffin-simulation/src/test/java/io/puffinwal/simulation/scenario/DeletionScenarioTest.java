package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.AppendOutcome;
import io.puffinwal.client.FencedException;
import io.puffinwal.client.LogNotFoundException;
import io.puffinwal.client.LogRange;
import io.puffinwal.client.UnavailableException;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.RecordBatch;
import io.puffinwal.protocol.message.Append;
import io.puffinwal.protocol.message.CompleteTail;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.protocol.message.Relay;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoredLog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Processes and messages that outlive a segment, or even its tombstone (R14, R15). */
@Tag("slow")
class DeletionScenarioTest extends Scenario {
  @RepeatedTest(SEED_COUNT)
  void writerThatWakesAfterItsTombstoneHasExpiredIsFenced() {
    startClusterWithShortGenerations();
    SimulatedWriter oldWriter = openWriter();
    // Its next append has index 0, which a replica without the segment would accept.
    HeldMessages oldAppends =
        holdMessages(matchSender(oldWriter.getClient()).and(matchType(MessageType.APPEND)));
    AppendHistory append = sendRecords(oldWriter, 1).getFirst();
    runMillis(5);
    oldWriter.getClient().getProcess().pause();
    deleteEarlierSegmentsAndWaitForExpiry();

    oldAppends.release();
    oldWriter.getClient().getProcess().resume();
    waitUntil(oldWriter::isFenced);

    assertThat(append.getOutcome()).isEqualTo(AppendOutcome.ABSENT);
    assertThat(countPath(RarePath.REQUEST_AFTER_TOMBSTONE_EXPIRY)).isPositive();
    assertThat(countPath(RarePath.RESULT_EXPIRED_GENERATION)).isPositive();
  }

  @RepeatedTest(SEED_COUNT)
  void tombstonesExpireDuringAZoneOutageAndTheReturningZoneRevivesNoWriter() {
    startCluster(1);
    SimulatedWriter oldWriter = openWriter();
    AppendHistory deleted = commitRecords(oldWriter, 2).getLast();
    runMillis(200);
    oldWriter.getClient().getProcess().pause();
    Runnable reconnectZone = isolateZone(ZONE_C);
    dropMessages(
        matchType(MessageType.DELETE)
            .or(matchType(MessageType.TRIM))
            .and(matchReceiverZones(ZONE_C)));
    SimulatedWriter successor = openWriter();
    commitRecords(successor, 1);
    waitForValue(successor.truncateLog(3));

    waitUntil(() -> findReplica(getVoter(ZONE_A), deleted) == null);
    waitUntil(() -> findReplica(getVoter(ZONE_B), deleted) == null);
    assertThat(storesRecord(getVoter(ZONE_C), deleted)).isTrue();
    reconnectZone.run();
    waitUntil(cluster::hasAllVoters);
    waitUntil(() -> cluster.listNodes().stream().noneMatch(node -> storesRecord(node, deleted)));
    oldWriter.getClient().getProcess().resume();
    AppendHistory stale = sendRecords(oldWriter, 1).getFirst();

    waitUntil(oldWriter::isFenced);
    assertThat(stale.isAcknowledged()).isFalse();
  }

  @RepeatedTest(SEED_COUNT)
  void openerThatWakesAfterTheTombstoneHasExpiredIsFenced() {
    startClusterWithShortGenerations();
    commitRecords(openWriter(), 3);
    SimulatedClient opener =
        cluster.startClient(ZONE_A, builder -> builder.setOperationTimeout(Duration.ofHours(1)));
    HeldMessages seals =
        holdMessages(matchSender(opener).and(matchSegmentRequests(MessageType.SEAL)));
    Operation<SimulatedWriter> open = opener.openWriter(log, 0);
    waitUntil(() -> seals.getCount() == 3);
    opener.getProcess().pause();
    deleteEarlierSegmentsAndWaitForExpiry();

    seals.release();
    opener.getProcess().resume();
    waitUntil(open::isDone);

    assertThat(open.getFailure()).isInstanceOf(FencedException.class);
  }

  @RepeatedTest(SEED_COUNT)
  void readerThatWakesAfterTheTombstoneHasExpiredDoesNotReportAnEmptyLog() {
    startClusterWithShortGenerations();
    commitRecords(openWriter(), 3);
    SimulatedClient reader =
        cluster.startClient(ZONE_A, builder -> builder.setOperationTimeout(Duration.ofHours(1)));
    HeldMessages queries =
        holdMessages(matchSender(reader).and(matchSegmentRequests(MessageType.GET_STATUS)));
    Operation<LogRange> range = reader.getRange(log);
    waitUntil(() -> queries.getCount() == 3);
    reader.getProcess().pause();
    deleteEarlierSegmentsAndWaitForExpiry();

    queries.release();
    reader.getProcess().resume();

    assertThat(waitForValue(range).endSequenceExclusive()).isEqualTo(4);
  }

  @RepeatedTest(SEED_COUNT)
  void repairThatIsDelayedPastDeletionRecreatesNothing() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    dropMessages(
        matchSender(writer.getClient())
            .and(matchSegmentRequests(MessageType.APPEND))
            .and(matchReceiverZones(ZONE_C)));
    HeldMessages copies =
        holdMessages(matchType(MessageType.RECORDS).and(matchReceiverZones(ZONE_C)));
    HeldMessages summaries = recordMessages(matchType(MessageType.SYNCHRONIZE));
    AppendHistory append = commitRecords(writer, 5).getFirst();
    waitUntil(() -> copies.getCount() > 0);
    waitForValue(writer.deleteLog());
    waitUntil(() -> findReplica(getVoter(ZONE_C), append).getState().isDeleted());

    copies.release();
    summaries.release();

    assertThat(cluster.listNodes()).noneMatch(node -> storesRecord(node, append));
    Operation<LogRange> range = startClient().getRange(log);
    waitUntil(range::isDone);
    assertThat(range.getFailure()).isInstanceOf(LogNotFoundException.class);
  }

  @RepeatedTest(SEED_COUNT)
  void previousOwnersDelayedCleanupKeepsTheRecoveredRecords() {
    startCluster(1);
    commitRecords(openWriter(), 2);
    SimulatedWriter oldWriter = openWriter();
    commitRecords(oldWriter, 6);
    Predicate<Delivery> isFromOldWriter = matchSender(oldWriter.getClient());
    HeldMessages cleanup =
        holdMessages(
            isFromOldWriter.and(matchType(MessageType.TRIM).or(matchType(MessageType.DELETE))));
    waitForValue(oldWriter.truncateLog(4));
    waitUntil(() -> cleanup.getCount() > 0);
    HeldMessages deletion = holdMessages(isFromOldWriter.and(matchType(MessageType.APPEND)));
    Operation<Long> delete = oldWriter.deleteLog();
    runMillis(10);
    commitRecords(openWriter(), 2);

    cleanup.release();
    deletion.release();
    waitUntil(delete::isDone);

    assertThat(delete.getFailure()).isInstanceOf(FencedException.class);
    assertThat(waitForValue(startClient().getRange(log)).startSequenceInclusive()).isEqualTo(4);
    assertThat(replayLog()).isEqualTo(10);
  }

  @RepeatedTest(1)
  void failedDeletionDoesNotReportTheLogAsDeleted() {
    startCluster(1);
    SimulatedWriter writer = openWriter();
    commitRecords(writer, 1);
    disconnect(writer.getClient(), ZONE_A, ZONE_B, ZONE_C);
    Operation<Long> deletion = writer.deleteLog();
    waitUntil(deletion::isDone);

    Operation<?> truncation = writer.truncateLog(1);
    waitUntil(truncation::isDone);

    assertThat(deletion.getFailure()).isInstanceOf(UnavailableException.class);
    assertThat(truncation.getFailure())
        .message()
        .contains("deleteLog")
        .doesNotContain("has deleted");
  }

  @RepeatedTest(1)
  void resolvesAnEpochAboveTheGreatestRequestableOne() {
    startCluster(1);
    SimulatedClient client = startClient();
    waitForValue(client.openWriter(log, 1L << 62));
    AppendHistory append = commitRecords(waitForValue(client.openWriter(log, 0)), 1).getFirst();

    assertThat(waitForValue(client.resolveAppend(append))).isEqualTo(AppendOutcome.COMMITTED);
  }

  @RepeatedTest(SEED_COUNT)
  void segmentThatATrimRecreatesAfterTombstoneExpiryIsCollected() {
    startClusterWithShortGenerations();
    AppendHistory append = commitRecords(openWriter(), 4).getLast();
    SimulatedWriter writer = openWriter();
    HeldMessages trims =
        holdMessages(matchSender(writer.getClient()).and(matchType(MessageType.TRIM)));
    waitForValue(writer.truncateLog(2));
    waitUntil(() -> trims.getCount() == 3);
    writer.getClient().getProcess().pause();
    deleteEarlierSegmentsAndWaitForExpiry();

    trims.release();
    assertThat(cluster.listNodes()).anyMatch(node -> findReplica(node, append) != null);

    waitUntil(
        () -> cluster.listNodes().stream().allMatch(node -> findReplica(node, append) == null));
  }

  @RepeatedTest(SEED_COUNT)
  void formerMemberAdoptsTheStateOfSourcesThatHaveRecreatedTheSegment() {
    startCluster(2);
    SimulatedWriter oldWriter = openWriter();
    disconnect(oldWriter.getClient(), ZONE_A, ZONE_C);
    AppendHistory append = sendRecords(oldWriter, 3).getFirst();
    long relayTombstoneGeneration = cluster.getState().tombstoneGeneration() + 6;
    List<Runnable> lateRelay = captureRelayToZoneA(relayTombstoneGeneration);
    killClient(oldWriter.getClient());
    SimulatedNode formerMember = getVoter(ZONE_C);
    Position marker = new Position(oldWriter.getEpoch() + 1, 0);
    SimulatedClient opener = startClient();
    disconnect(opener, ZONE_B);
    dropMessages(
        matchSender(opener)
            .and(matchType(MessageType.APPEND))
            .and(delivery -> !delivery.isSegmentRequest()));
    opener.openWriter(log, 0);
    waitUntil(() -> marker.equals(findCommit(formerMember, append)));
    killClient(opener);
    // The former member neither learns of the deletion nor releases its history.
    dropMessages(
        matchType(MessageType.GET_STATUS)
            .or(matchType(MessageType.CHECK_RANGES))
            .and(delivery -> delivery.sender() == formerMember.getProcess()));
    cluster.moveVoter(0, getSpare(ZONE_C));
    waitUntil(() -> getVoter(ZONE_C) != formerMember);
    runMillis(100);
    openWriter();
    waitUntil(() -> cluster.getState().tombstoneGeneration() == relayTombstoneGeneration);
    // The nodes scan at the start of each second, and any scan may collect the segment.
    runMillis(1300 - scheduler.getNowNanos() / 1_000_000 % 1000);
    assertThat(findReplica(getVoter(ZONE_A), append)).isNull();

    lateRelay.forEach(Runnable::run);
    Position recreatedCommit = new Position(oldWriter.getEpoch(), 3);
    waitUntil(() -> recreatedCommit.equals(findCommit(getVoter(ZONE_A), append)));
    cluster.moveVoter(0, formerMember);
    waitUntil(() -> getVoter(ZONE_C) == formerMember);

    assertThat(findCommit(formerMember, append)).isEqualTo(recreatedCommit);
    network.heal();
    waitUntil(
        () -> cluster.listNodes().stream().allMatch(node -> findReplica(node, append) == null));
  }

  /**
   * Waits for a relay of a segment to zone A, and drops it. The returned tasks deliver it with
   * {@code tombstoneGeneration}, as a replica that has missed the seal and the tombstone sends it
   * then, and make the receiver commit it.
   */
  private List<Runnable> captureRelayToZoneA(long tombstoneGeneration) {
    List<Runnable> replays = new ArrayList<>();
    Runnable stopDropping =
        dropMessages(
            delivery -> {
              if (!(delivery.message() instanceof Relay relay)
                  || relay.append().id().isMetadataLog()) {
                return false;
              }
              if (matchReceiverZones(ZONE_A).test(delivery)) {
                replays.add(
                    delivery.captureReplay(
                        new Relay(
                            relay.nodeId(), tombstoneGeneration, addRecords(relay.append()))));
                replays.add(delivery.captureReplay(new CompleteTail(relay.append().id())));
              }
              return true;
            });
    waitUntil(() -> !replays.isEmpty());
    runMillis(10);
    stopDropping.run();
    return replays;
  }

  /**
   * Returns {@code relayed} as its receiver executes it after a fetch whose response was delayed.
   */
  private Append addRecords(Append relayed) {
    List<byte[]> payloads =
        log.listAcceptedAppends().stream()
            .map(
                append ->
                    ByteBuffer.allocate(append.getPayload().length + Long.BYTES)
                        .put(append.getPayload())
                        .putLong(append.getTimestampMillis())
                        .array())
            .toList();
    RecordBatch tail =
        RecordBatch.create(relayed.id(), 0, payloads)
            .slice(relayed.commit().end(), relayed.records().getEndIndex());
    return new Append(relayed.id(), relayed.epoch(), relayed.commit(), 0, tail);
  }

  private static Position findCommit(SimulatedNode node, AppendHistory append) {
    StoredLog replica = findReplica(node, append);
    return replica == null ? Position.ZERO : replica.getState().commit();
  }

  /** Tombstones then expire before the nodes close a paused client's connections. */
  private void startClusterWithShortGenerations() {
    startCluster(createSettings(1).withTombstoneGenerationInterval(Duration.ofMillis(1500)));
  }

  private void deleteEarlierSegmentsAndWaitForExpiry() {
    SimulatedWriter successor = openWriter();
    commitRecords(successor, 1);
    waitForValue(successor.truncateLog(successor.getCommittedEndSequence()));
    runMillis(9_000);
    assertThat(countPath(RarePath.TOMBSTONE_EXPIRED)).isGreaterThanOrEqualTo(3);
    assertThat(cluster.listNodes())
        .flatMap(node -> node.getStore().listLogs())
        .allMatch(
            stored ->
                stored.getId().isMetadataLog() || stored.getId().epoch() == successor.getEpoch());
  }
}

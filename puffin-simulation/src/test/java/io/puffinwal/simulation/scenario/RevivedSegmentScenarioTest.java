package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogRange;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.Position;
import io.puffinwal.protocol.ReplicaState;
import io.puffinwal.protocol.cluster.Membership;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.AppendHistory;
import io.puffinwal.simulation.runtime.Delivery;
import io.puffinwal.simulation.runtime.Host;
import io.puffinwal.simulation.workload.Operation;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoredLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;

/**
 * R14, R15: a relay recreates a deleted segment after its tombstones have expired, and commits a
 * fenced writer's truncation in it.
 */
class RevivedSegmentScenarioTest extends Scenario {
  private static final int RECORD_COUNT = 4;
  private static final Predicate<Delivery> IS_REPAIR =
      matchType(MessageType.COMPARE_DIGESTS)
          .or(matchType(MessageType.SYNCHRONIZE))
          .or(matchType(MessageType.RELAY));

  private int metadataPartition;
  private int segmentPartition;
  private SimulatedNode metadataVoter;
  private SimulatedNode segmentVoter;

  /** The voter of the metadata log that does not receive the successor's entry. */
  private SimulatedNode laggingVoter;

  private SimulatedWriter fencedWriter;
  private List<AppendHistory> appends;

  /**
   * Leaves an empty open segment in a partition whose voter in zone A differs from the metadata
   * log's.
   */
  private void createLog() {
    metadataPartition = cluster.getState().getMetadataLogId(LogName.of("ledger")).partition();
    segmentPartition = 1 - metadataPartition;
    metadataVoter = getVoter(metadataPartition, ZONE_A);
    segmentVoter = getVoter(segmentPartition, ZONE_A);
    laggingVoter = metadataVoter;
    assertThat(segmentVoter).isNotSameAs(metadataVoter);
    fencedWriter = openWriter();
    appends = commitRecords(fencedWriter, RECORD_COUNT);
    assertThat(appends.getFirst().getSegmentId().partition()).isEqualTo(metadataPartition);

    fencedWriter.rollSegment(segmentPartition);
    runMillis(200);
  }

  @RepeatedTest(SEED_COUNT)
  void staleEntryAppliesNoTruncationOfARevivedSegment() {
    startClusterWithoutPeerReports(createSettings(2).withPartitionCount(2));
    createLog();
    reviveSegmentWithTruncation();

    // Each scan selects one zone for the entry and one for the open segment.
    runMillis(60_000);

    for (int zoneIndex = ZONE_A; zoneIndex <= ZONE_C; zoneIndex++) {
      SimulatedNode node = getVoter(metadataPartition, zoneIndex);
      assertThat(appends).allMatch(append -> storesRecord(node, append));
    }
    network.heal();
    assertThat(waitForValue(startClient().readRecords(log, 0, RECORD_COUNT, 1 << 20)))
        .hasSize(RECORD_COUNT);
  }

  @RepeatedTest(SEED_COUNT)
  void pausedReaderReportsNoTruncationOfARevivedSegment() {
    startClusterWithoutPeerReports(createSettings(2).withPartitionCount(2));
    createLog();
    SimulatedClient reader =
        cluster.startClient(ZONE_A, builder -> builder.setOperationTimeout(Duration.ofHours(1)));
    HeldMessages queries =
        holdMessages(matchSender(reader).and(matchSegmentRequests(MessageType.GET_STATUS)));
    Operation<LogRange> range = reader.getRange(log);
    waitUntil(() -> queries.getCount() == 3);
    reader.getProcess().pause();
    reviveSegmentWithTruncation();

    queries.release();
    reader.getProcess().resume();

    assertThat(waitForValue(range).startSequenceInclusive()).isZero();
  }

  /**
   * R23: only {@code metadataVoter} stores a state that a restore of the metadata store then
   * removes. That state would count its stale entry together with a source of its substitute.
   */
  @RepeatedTest(SEED_COUNT)
  void unconfirmedStateConfirmsNoTruncationOfARevivedSegment() {
    startCluster(createSettings(3).withPartitionCount(2));
    createLog();
    laggingVoter = getVoter(metadataPartition, ZONE_B);
    forkMetadataVoter();
    SimulatedNode substitute =
        cluster.listZoneNodes(metadataVoter).stream()
            .filter(node -> node != metadataVoter && node != segmentVoter)
            .findFirst()
            .orElseThrow();
    cluster.moveVoter(metadataPartition, substitute);
    waitUntil(() -> getVoter(metadataPartition, ZONE_A) == substitute && cluster.hasAllVoters());
    reviveSegmentWithTruncation();

    runMillis(60_000);

    assertThat(appends).allMatch(append -> storesRecord(metadataVoter, append));
  }

  /** Afterwards {@code metadataVoter} exchanges only status requests with its peers. */
  private void forkMetadataVoter() {
    Host host = metadataVoter.getHost();
    Predicate<Delivery> isStatusExchange =
        Stream.of(
                MessageType.HELLO,
                MessageType.WELCOME,
                MessageType.PING,
                MessageType.STATE_NOTICE,
                MessageType.GET_STATUS,
                MessageType.STATUS_RESPONSE)
            .map(Scenario::matchType)
            .reduce(Predicate::or)
            .orElseThrow();
    dropMessages(
        matchReceiver(metadataVoter)
            .or(delivery -> delivery.sender().getHost().equals(host))
            .and(isStatusExchange.negate()));
    var backup = cluster.getMetadata().copyValues();
    Runnable endOutage = cluster.getMetadata().addOutage(other -> !other.equals(host));
    cluster.changeState(
        state -> {
          // R17 counts 256 changes as a join, so this generation follows the substitute's join.
          List<Membership> partitions = new ArrayList<>(state.partitions());
          partitions.set(metadataPartition, partitions.get(metadataPartition).withGeneration(1000));
          return state.withPartitions(partitions);
        });
    runMillis(20);
    cluster.getMetadata().addOutage(host::equals);
    cluster.restoreMetadata(backup);
    endOutage.run();
  }

  private void reviveSegmentWithTruncation() {
    Predicate<Delivery> isWriterAppend =
        matchSender(fencedWriter.getClient())
            .and(matchType(MessageType.BIND_SLOTS).or(matchType(MessageType.APPEND)));
    dropMessages(isWriterAppend.and(matchReceiver(segmentVoter).negate()));
    HeldMessages truncation = holdMessages(isWriterAppend.and(matchReceiver(segmentVoter)));
    fencedWriter.truncateLog(RECORD_COUNT - 1);
    waitUntil(() -> truncation.getCount() >= 2);
    fencedWriter.getClient().getProcess().pause();

    // Anti-entropy copies a tombstone only over a replica, so segmentVoter must have none.
    Runnable resumeRepair = dropMessages(matchReceiver(segmentVoter).and(IS_REPAIR));
    dropMessages(matchReceiver(laggingVoter).and(IS_REPAIR));
    SimulatedClient successor = startClient();
    for (SimulatedNode node : List.of(metadataVoter, laggingVoter, segmentVoter)) {
      Set<Host> hosts = Set.of(successor.getProcess().getHost(), node.getHost());
      network.addPartition(
          (source, destination) -> hosts.contains(source) && hosts.contains(destination));
    }
    waitForValue(successor.openWriter(log, 0));
    waitUntil(() -> getSegmentState(ZONE_B).isDeleted() && getSegmentState(ZONE_C).isDeleted());
    killClient(successor);
    resumeRepair.run();
    // The tombstones wait for a round of anti-entropy in generation 1, the last one of the lease.
    waitUntil(() -> cluster.getState().tombstoneGeneration() == 1);
    runMillis(5000);

    // Each of these requests would tell segmentVoter about the deletion.
    Predicate<Delivery> isFromSegmentVoter =
        delivery -> delivery.sender() == segmentVoter.getProcess();
    dropMessages(
        isFromSegmentVoter.and(
            matchType(MessageType.GET_STATUS).or(matchType(MessageType.SYNCHRONIZE))));
    Runnable resumeRelays = dropMessages(isFromSegmentVoter.and(matchType(MessageType.RELAY)));
    dropMessages(matchReceiver(segmentVoter).and(IS_REPAIR));
    truncation.release();
    killClient(fencedWriter.getClient());
    assertThat(getSegmentState(ZONE_A).position().truncationIndex()).isEqualTo(-1);
    waitUntil(() -> !getSegmentState(ZONE_B).isDeleted() && !getSegmentState(ZONE_C).isDeleted());
    assertThat(getSegmentState(ZONE_A).commit().truncationIndex())
        .isEqualTo(Position.NO_TRUNCATION);

    resumeRelays.run();
    waitUntil(() -> getSegmentState(ZONE_A).commit().truncationIndex() == -1);
  }

  private SimulatedNode getVoter(int partition, int zoneIndex) {
    return cluster.getNode(
        cluster.getState().getMembership(partition).members().get(zoneIndex).nodeId());
  }

  /** Returns the zone's state of the only segment in {@link #segmentPartition}. */
  private ReplicaState getSegmentState(int zoneIndex) {
    return getVoter(segmentPartition, zoneIndex).getStore().listLogs().stream()
        .filter(stored -> stored.getId().partition() == segmentPartition)
        .map(StoredLog::getState)
        .findFirst()
        .orElse(ReplicaState.EMPTY);
  }

  private static Predicate<Delivery> matchReceiver(SimulatedNode node) {
    return delivery -> delivery.receiver().getHost().equals(node.getHost());
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.protocol.cluster.Member;
import io.puffinwal.protocol.message.MessageType;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoreSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** Zones of two nodes fill up, and must have space again after a truncation. */
@Tag("slow")
class FullClusterScenarioTest extends Scenario {
  private static final int PARTITION_COUNT = 16;
  private static final long CAPACITY_BYTES = createSettings(2).store().capacityBytes();
  private static final int RECORD_BYTES = 16 << 10;

  @RepeatedTest(SEED_COUNT)
  void truncationFreesClusterWithUnequalPartitions() {
    startCluster(createSettings(2).withPartitionCount(PARTITION_COUNT));
    SimulatedWriter writer = openWriter();
    SimulatedNode first = getVoter(ZONE_A);
    List<Integer> ownPartitions = listPartitions(first);
    List<Integer> otherPartitions = listPartitions(getSpare(ZONE_A));
    fillPartition(writer, otherPartitions.get(0), 40);
    long startSequence = writer.getCommittedEndSequence();
    fillPartition(writer, otherPartitions.get(1), 35);
    fillPartition(writer, ownPartitions.get(0), 20);
    fillPartition(writer, ownPartitions.get(1), 50);
    fillAndKillClient(List.of(writer));

    waitForValue(openWriter().truncateLog(startSequence));

    assertClusterHasSpace(List.of(log));
  }

  @RepeatedTest(SEED_COUNT)
  void truncationFreesEvenlyFilledCluster() {
    startCluster(createSettings(2).withPartitionCount(PARTITION_COUNT));
    List<LogHistory> logs = listShards(32);
    fillAndKillClient(openAll(startClient(), logs));

    for (SimulatedWriter writer : openAll(startClient(), logs)) {
      waitForValue(writer.truncateLog(writer.getSettledEndSequence() * 3 / 10));
    }

    assertClusterHasSpace(logs);
  }

  /** The receiver fills with new records before it has copied those of the former member. */
  @RepeatedTest(SEED_COUNT)
  void truncationFreesFullFormerMember() {
    startCluster(
        createSettings(2)
            .withPartitionCount(PARTITION_COUNT)
            .withStore(StoreSettings.createDefault(15 << 20)));
    SimulatedNode former = getVoter(ZONE_A);
    SimulatedNode receiver = getSpare(ZONE_A);
    List.of(former, receiver).forEach(node -> node.getDisk().setVolumeBytes(CAPACITY_BYTES));
    List<Integer> receiverPartitions = listPartitions(receiver);
    SimulatedWriter writer = openWriter();
    Runnable resumeCopying = dropMessages(matchType(MessageType.READ));
    List<Integer> formerPartitions = listPartitions(former);
    SimulatedWriter truncated =
        openAll(startClient(), List.of(cluster.getOracle().getLog("truncated"))).getFirst();
    fillPartition(truncated, formerPartitions.getFirst(), 50);
    fillPartition(writer, formerPartitions.getLast(), 42);
    waitUntil(() -> listPartitions(receiver).size() > receiverPartitions.size());
    receiverPartitions.forEach(partition -> fillPartition(writer, partition, 11));
    resumeCopying.run();
    runMillis(15_000);
    if (!receiver.getStore().isFull()) {
      // Garbage made it full, and compaction has freed that since.
      fillPartition(writer, receiverPartitions.getLast(), 2);
      runMillis(15_000);
    }
    assertThat(List.of(former, receiver)).allMatch(node -> node.getStore().isFull());

    waitForValue(truncated.truncateLog(truncated.getCommittedEndSequence() - 10));

    assertClusterHasSpace(List.of(log));
  }

  @RepeatedTest(SEED_COUNT)
  void partitionsReturnFromFullSubstitute() {
    startCluster(createSettings(2).withPartitionCount(PARTITION_COUNT));
    SimulatedWriter writer = openWriter();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      fillPartition(writer, partition, 9);
    }
    SimulatedNode failed = getVoter(ZONE_A);
    SimulatedNode substitute = getSpare(ZONE_A);
    failed.crash();
    waitUntil(() -> substitute.getStore().isFull());
    runMillis(2000);

    failed.start();

    assertClusterHasSpace(List.of(log));
  }

  @RepeatedTest(SEED_COUNT)
  void balancingMovesNoPartitionThatWouldFillItsReceiver() {
    startCluster(createSettings(2).withPartitionCount(PARTITION_COUNT));
    SimulatedWriter writer = openWriter();
    SimulatedNode donor = getVoter(ZONE_A);
    SimulatedNode receiver = getSpare(ZONE_A);
    List<Integer> partitions = listPartitions(receiver);
    fillPartition(writer, 0, 50);
    fillPartition(writer, partitions.getFirst(), 50);

    cluster.moveVoter(partitions.getLast(), donor);

    assertThat(scheduler.runUntil(() -> getVoter(ZONE_A) != donor, Duration.ofSeconds(20)))
        .isFalse();
    assertThat(listPartitions(receiver)).hasSize(PARTITION_COUNT / 2);
  }

  /** With affinity, one partition has all records, and is too large to move. */
  @RepeatedTest(SEED_COUNT)
  void writersLeaveFullPartitionForAddedNodes() {
    startCluster(createSettings(1).withPartitionCount(PARTITION_COUNT));
    List<SimulatedWriter> writers = openAll(super.startClient(), listShards(8));
    appendUntilBlocked(writers);

    IntStream.of(ZONE_A, ZONE_B, ZONE_C).forEach(cluster::addNode);

    waitUntil(() -> writers.stream().allMatch(writer -> writer.getPendingCount() == 0));
    runMillis(1000);
    for (int round = 0; round < 10; round++) {
      writers.forEach(writer -> commitRecords(writer, 20));
    }
    writers.forEach(writer -> waitForValue(writer.truncateLog(writer.getCommittedEndSequence())));
  }

  private List<LogHistory> listShards(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> cluster.getOracle().getLog("s" + index))
        .toList();
  }

  /** With affinity, a writer would leave the partitions that the tests choose. */
  @Override
  SimulatedClient startClient() {
    return cluster.startClient(ZONE_A, builder -> builder.setPlacementPolicy(PlacementPolicy.HASH));
  }

  private List<Integer> listPartitions(SimulatedNode node) {
    return IntStream.range(0, PARTITION_COUNT)
        .filter(
            partition ->
                cluster.getState().getMembership(partition).members().stream()
                    .anyMatch(member -> member.targetNodeId().equals(node.getId())))
        .boxed()
        .toList();
  }

  /** Commits {@code percent} of a node's capacity to a new segment in {@code partition}. */
  private void fillPartition(SimulatedWriter writer, int partition, int percent) {
    writer.rollSegment(partition);
    runMillis(100);
    long sizeBytes = CAPACITY_BYTES * percent / 100;
    for (long count = 0; count < sizeBytes / RECORD_BYTES; count++) {
      writer.appendRecord(RECORD_BYTES);
      waitUntil(() -> writer.getPendingCount() == 0);
    }
  }

  private void fillAndKillClient(List<SimulatedWriter> writers) {
    appendUntilBlocked(writers);
    killClient(writers.getFirst().getClient());
  }

  /** Returns once none of {@code writers} has committed a record for 5 s. */
  private void appendUntilBlocked(List<SimulatedWriter> writers) {
    int roundCount = 0;
    do {
      // A segment's size limit exceeds the capacity of these nodes.
      if (writers.size() == 1 && roundCount++ % 20 == 0) {
        writers.getFirst().rollSegment(roundCount / 20 % PARTITION_COUNT);
      }
      writers.stream()
          .filter(writer -> writer.getPendingCount() == 0)
          .forEach(writer -> writer.appendRecord(RECORD_BYTES));
    } while (scheduler.runUntil(
        () -> writers.stream().anyMatch(writer -> writer.getPendingCount() == 0),
        Duration.ofSeconds(5)));
    assertThat(cluster.listNodes()).anyMatch(node -> node.getStore().isFull());
  }

  private void assertClusterHasSpace(List<LogHistory> logs) {
    runMillis(40_000);
    List<List<Member>> members = listMembers();
    runMillis(15_000);

    assertThat(cluster.listNodes()).noneMatch(node -> node.getStore().isFull());
    assertThat(listMembers()).isEqualTo(members);
    assertThat(cluster.getState().partitions())
        .allMatch(membership -> membership.formerNodeIds().isEmpty());
    openAll(startClient(), logs).forEach(writer -> commitRecords(writer, 1));
  }

  private List<List<Member>> listMembers() {
    return cluster.getState().partitions().stream()
        .map(membership -> membership.members())
        .toList();
  }
}

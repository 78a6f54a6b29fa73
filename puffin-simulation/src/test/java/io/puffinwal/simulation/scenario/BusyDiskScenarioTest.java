package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.protocol.cluster.NodeInfo;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoreSettings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/**
 * All disks have the same low bandwidth. On some nodes, group commits wait behind the large writes
 * of compaction or repair, while the other nodes' commits are fast.
 */
@Tag("slow")
class BusyDiskScenarioTest extends Scenario {
  private static final int DISK_BYTES_PER_SECOND = 20_000_000;
  private static final int FILLED_BYTES = 80 << 20;
  private static final int LOG_COUNT = 32;
  private static final int PAYLOAD_BYTES = 4096;
  private static final int MAX_RETENTION_SECONDS = 20;

  private List<SimulatedWriter> writers;

  @RepeatedTest(2)
  void compactionUnderOverloadMarksNoNodeAsSlow() {
    startWriters(16, PlacementPolicy.AFFINITY);
    limitDisks(DISK_BYTES_PER_SECOND);
    scheduleTask(Duration.ofMillis(1), this::appendToIdleLogs);
    writers.forEach(this::startTruncating);

    runMillis(30_000);

    assertThat(countPath(RarePath.NODE_MARKED_SLOW)).isZero();
  }

  @RepeatedTest(2)
  void compactionUnderLightLoadMarksNoNodeAsSlow() {
    startCompaction();

    runMillis(5000);

    assertThat(countPath(RarePath.NODE_MARKED_SLOW)).isZero();
  }

  @RepeatedTest(2)
  void repairMarksNoNodeAsSlow() {
    fillVotersAndStartLightLoad();
    SimulatedNode substitute = getSpare(ZONE_B);
    limitDisks(DISK_BYTES_PER_SECOND / 2);

    getVoter(ZONE_B).crash();
    waitUntil(() -> getLiveBytes(substitute) > FILLED_BYTES);

    assertThat(countPath(RarePath.NODE_MARKED_SLOW)).isZero();
  }

  @RepeatedTest(2)
  void diskWithAHighFixedLatencyIsReplacedAlthoughItCompacts() {
    SimulatedNode slowNode = startCompaction();

    slowNode.setDiskLatency(Duration.ofMillis(50));

    assertThat(scheduler.runUntil(() -> getVoter(ZONE_B) != slowNode, Duration.ofSeconds(6)))
        .isTrue();
  }

  @RepeatedTest(2)
  void diskWithAHighFixedLatencyIsMarkedAlthoughItIsBeingRepaired() {
    fillVotersAndStartLightLoad();
    SimulatedNode substitute = getSpare(ZONE_B);
    getVoter(ZONE_B).crash();
    waitUntil(() -> getLiveBytes(substitute) > 16 << 20);

    substitute.setDiskLatency(Duration.ofMillis(50));

    assertThat(scheduler.runUntil(() -> isSlow(substitute), Duration.ofSeconds(6))).isTrue();
    assertThat(getLiveBytes(substitute)).isLessThan(FILLED_BYTES);
  }

  /** The other nodes are almost idle, so only these faulty disks have a comparable load. */
  @RepeatedTest(2)
  void disksOfAllVotersWithAHighFixedLatencyAreMarked() {
    expectsProgress = false;
    startCluster(createLargeSettings(3).withPartitionCount(9));
    SimulatedWriter writer = openWriter();
    SimulatedClient lightClient =
        cluster.startClient(ZONE_A, builder -> builder.setPlacementPolicy(PlacementPolicy.HASH));
    List<SimulatedWriter> lightWriters =
        openAll(
            lightClient,
            IntStream.range(0, LOG_COUNT)
                .mapToObj(index -> cluster.getOracle().getLog("light" + index))
                .toList());
    lightClient
        .getProcess()
        .schedulePeriodically(
            Duration.ofMillis(200),
            () -> lightWriters.forEach(lightWriter -> lightWriter.appendRecord(16)));
    writer
        .getClient()
        .getProcess()
        .schedulePeriodically(Duration.ofMillis(10), () -> writer.appendRecord(PAYLOAD_BYTES));
    runMillis(5000);
    List<SimulatedNode> voters =
        cluster.listNodes().stream().filter(node -> getLiveBytes(node) > 1 << 20).toList();
    assertThat(voters).hasSize(3);

    voters.forEach(voter -> voter.setDiskLatency(Duration.ofMillis(100)));

    assertThat(
            scheduler.runUntil(
                () -> voters.stream().anyMatch(this::isSlow), Duration.ofSeconds(10)))
        .isTrue();
  }

  /** Truncates half of the records in each journal file, and returns a voter once it compacts. */
  private SimulatedNode startCompaction() {
    fillVotersAndStartLightLoad();
    List<SimulatedWriter> filledWriters = listWritersOfFirstPartition();
    filledWriters
        .subList(0, filledWriters.size() / 2)
        .forEach(writer -> writer.truncateLog(writer.getCommittedEndSequence()));
    SimulatedNode node = getVoter(ZONE_B);
    long startBytes = node.getStore().getStatistics().writtenBytes();
    // The light load would take longer than the timeout to write this.
    assertThat(
            scheduler.runUntil(
                () -> node.getStore().getStatistics().writtenBytes() > startBytes + (16 << 20),
                Duration.ofSeconds(15)))
        .isTrue();
    return node;
  }

  private void fillVotersAndStartLightLoad() {
    startWriters(2, PlacementPolicy.HASH);
    List<SimulatedWriter> filledWriters = listWritersOfFirstPartition();
    while (getLiveBytes(getVoter(ZONE_B)) < FILLED_BYTES) {
      filledWriters.forEach(writer -> writer.appendRecord(PAYLOAD_BYTES));
      runMillis(2);
    }
    limitDisks(DISK_BYTES_PER_SECOND);
    scheduleTask(
        Duration.ofMillis(5),
        () -> scheduler.getRandom().pickElement(writers).appendRecord(PAYLOAD_BYTES));
  }

  private List<SimulatedWriter> listWritersOfFirstPartition() {
    return IntStream.range(0, LOG_COUNT)
        .filter(index -> QuorumLogId.ofMetadataLog(LogName.of("shard" + index), 2).partition() == 0)
        .mapToObj(writers::get)
        .toList();
  }

  private void startWriters(int partitionCount, PlacementPolicy policy) {
    expectsProgress = false;
    startCluster(
        createSettings(2)
            .withPartitionCount(partitionCount)
            .withStore(StoreSettings.createDefault(128 << 20)));
    writers =
        openAll(
            cluster.startClient(ZONE_A, builder -> builder.setPlacementPolicy(policy)),
            IntStream.range(0, LOG_COUNT)
                .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
                .toList());
  }

  private void limitDisks(int bytesPerSecond) {
    cluster.listNodes().forEach(node -> node.getDisk().setBytesPerSecond(bytesPerSecond));
  }

  private void appendToIdleLogs() {
    writers.stream()
        .filter(writer -> writer.getPendingCount() == 0)
        .forEach(writer -> writer.appendRecord(PAYLOAD_BYTES));
  }

  /** The logs' retention periods differ, so no journal file becomes empty without compaction. */
  private void startTruncating(SimulatedWriter writer) {
    int retentionSeconds = 1 + scheduler.getRandom().nextInt(MAX_RETENTION_SECONDS);
    ArrayDeque<Long> endSequences = new ArrayDeque<>();
    scheduleTask(
        Duration.ofSeconds(1),
        () -> {
          endSequences.add(writer.getCommittedEndSequence());
          if (endSequences.size() > retentionSeconds) {
            writer.truncateLog(endSequences.remove());
          }
        });
  }

  private boolean isSlow(SimulatedNode node) {
    return cluster.getState().getNode(node.getId()).condition() == NodeInfo.Condition.SLOW;
  }

  private static long getLiveBytes(SimulatedNode node) {
    return node.getStore().getStatistics().liveBytes();
  }

  private void scheduleTask(Duration interval, Runnable task) {
    writers.getFirst().getClient().getProcess().schedulePeriodically(interval, task);
  }
}

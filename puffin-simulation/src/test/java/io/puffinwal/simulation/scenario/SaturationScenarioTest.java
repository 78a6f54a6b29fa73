package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.protocol.LogName;
import io.puffinwal.protocol.QuorumLogId;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.LogHistory;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoreSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/** One writer saturates the three nodes of a partition, while the other three are idle. */
@Tag("slow")
class SaturationScenarioTest extends Scenario {
  private static final int DISK_BYTES_PER_SECOND = 25_000_000;
  private static final int PAYLOAD_BYTES = 32 << 10;

  @RepeatedTest(1)
  void saturatedDisksKeepTheirVotersAndTheirThroughput() {
    Flood flood = startFlood(256 << 20, 32, 7);
    cluster.listNodes().forEach(node -> node.getDisk().setBytesPerSecond(DISK_BYTES_PER_SECOND));

    runMillis(6000);

    assertNoNodeWasMarked();
    assertThat(flood.sumCommittedBytes() / 6.0).isGreaterThan(0.9 * DISK_BYTES_PER_SECOND);
    openWriter();
  }

  @RepeatedTest(1)
  void diskWithAHighFixedLatencyIsReplacedUnderLoad() {
    startFlood(256 << 20, 8, 1);
    cluster.listNodes().forEach(node -> node.getDisk().setBytesPerSecond(DISK_BYTES_PER_SECOND));
    SimulatedNode slowNode = getVoter(ZONE_B);

    slowNode.setDiskLatency(Duration.ofMillis(200));

    assertThat(scheduler.runUntil(() -> getVoter(ZONE_B) != slowNode, Duration.ofSeconds(6)))
        .isTrue();
  }

  @RepeatedTest(1)
  void diskWithAFractionOfTheOthersBandwidthIsReplaced() {
    startFlood(256 << 20, 8, 1);
    cluster.listNodes().forEach(node -> node.getDisk().setBytesPerSecond(DISK_BYTES_PER_SECOND));
    SimulatedNode slowNode = getVoter(ZONE_B);

    slowNode.getDisk().setBytesPerSecond(DISK_BYTES_PER_SECOND / 10);

    assertThat(scheduler.runUntil(() -> getVoter(ZONE_B) != slowNode, Duration.ofSeconds(8)))
        .isTrue();
  }

  @RepeatedTest(1)
  void appendsThatOutrunCompactionWaitInsteadOfBeingRefused() {
    startFlood(32 << 20, 8, 1);
    cluster.listNodes().forEach(node -> node.getDisk().setBytesPerSecond(DISK_BYTES_PER_SECOND));
    // Its records keep every journal file until compaction has read them.
    SimulatedWriter untruncated =
        waitForValue(cluster.listClients().getFirst().openWriter(listLogs(9).getLast(), 0));
    cluster.listNodes().forEach(node -> node.getDisk().stallReads());
    for (int count = 0; count < 500; count++) {
      if (count == 450) {
        cluster.listNodes().forEach(node -> node.getDisk().resumeReads());
      }
      untruncated.appendRecord(100);
      runMillis(5);
    }

    waitUntil(() -> untruncated.getPendingCount() == 0);
    assertThat(countPath(RarePath.RESULT_FULL)).isZero();
  }

  @RepeatedTest(1)
  void floodOfDisksWithAHighLatencyIsNotRefused() {
    startFlood(32 << 20, 32, 7);
    cluster.listNodes().forEach(node -> node.setDiskLatency(Duration.ofMillis(80)));

    runMillis(6000);

    assertThat(countPath(RarePath.RESULT_FULL)).isZero();
  }

  private Flood startFlood(long capacityBytes, int logCount, int windowCount) {
    expectsProgress = false;
    startCluster(
        createSettings(2)
            .withPartitionCount(2)
            .withStore(StoreSettings.createDefault(capacityBytes)));
    List<LogHistory> logs = listLogs(logCount);
    log = logs.getFirst();
    var writers =
        openAll(
            cluster.startClient(
                ZONE_A, builder -> builder.setPlacementPolicy(PlacementPolicy.HASH)),
            logs);
    Flood flood = new Flood(scheduler, writers, windowCount, PAYLOAD_BYTES);
    flood.refillWindows();
    return flood;
  }

  /** Returns logs of partition 0. */
  private List<LogHistory> listLogs(int logCount) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "flood" + index)
        .filter(name -> QuorumLogId.ofMetadataLog(LogName.of(name), 2).partition() == 0)
        .limit(logCount)
        .map(cluster.getOracle()::getLog)
        .toList();
  }

  private void assertNoNodeWasMarked() {
    assertThat(
            List.of(RarePath.NODE_MARKED_SLOW, RarePath.NODE_MARKED_FULL, RarePath.VOTER_REPLACED))
        .allMatch(path -> countPath(path) == 0);
  }
}

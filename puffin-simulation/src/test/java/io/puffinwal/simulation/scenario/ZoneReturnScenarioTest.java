package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/**
 * Zone A returns and copies the records that it has missed, through the link that also carries its
 * appends. Zone C then fails, so that each commit needs that link.
 */
@Tag("slow")
class ZoneReturnScenarioTest extends Scenario {
  private static final int LINK_BYTES_PER_SECOND = 100_000_000;
  private static final int MISSED_BYTES = 128 << 20;
  private static final int PAYLOAD_BYTES = 16 << 10;
  private static final int LOG_COUNT = 64;

  @RepeatedTest(2)
  void repairUsesMostOfTheLinkWithoutDelayingCommits() {
    expectsProgress = false;
    startCluster(createLargeSettings(1));
    List<SimulatedWriter> writers =
        openAll(
            cluster.startClient(ZONE_B, _ -> {}),
            IntStream.range(0, LOG_COUNT)
                .mapToObj(index -> cluster.getOracle().getLog("shard" + index))
                .toList());
    SimulatedNode returningNode = getVoter(ZONE_A);
    returningNode.crash();
    runMillis(2000);
    while (getLiveBytes(getVoter(ZONE_B)) < MISSED_BYTES) {
      writers.forEach(writer -> writer.appendRecord(PAYLOAD_BYTES));
      runMillis(10);
    }
    SimulatedWriter liveWriter =
        waitForValue(cluster.startClient(ZONE_B, _ -> {}).openWriter(log, 0));
    network.limitIngress(returningNode.getHost(), LINK_BYTES_PER_SECOND);
    returningNode.start();
    waitUntil(() -> getLiveBytes(returningNode) > MISSED_BYTES / 8);
    disconnect(liveWriter.getClient(), ZONE_C);
    long startBytes = getLiveBytes(returningNode);

    List<Duration> latencies = new ArrayList<>();
    while (getLiveBytes(returningNode) < 0.9 * MISSED_BYTES) {
      latencies.add(measureDuration(() -> commitRecords(liveWriter, 1)));
    }

    double seconds = latencies.stream().mapToLong(Duration::toNanos).sum() / 1e9;
    latencies.sort(null);
    assertThat(latencies.get(latencies.size() / 2)).isLessThan(Duration.ofMillis(20));
    assertThat((getLiveBytes(returningNode) - startBytes) / seconds)
        .isGreaterThan(0.7 * LINK_BYTES_PER_SECOND);
  }

  private static long getLiveBytes(SimulatedNode node) {
    return node.getStore().getStatistics().liveBytes();
  }
}

package io.puffinwal.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.oracle.RarePath;
import io.puffinwal.simulation.runtime.CpuCost;
import io.puffinwal.simulation.runtime.RandomSource;
import io.puffinwal.simulation.workload.SimulatedClient;
import io.puffinwal.simulation.workload.SimulatedWriter;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;

/**
 * All nodes have the same processors, disks and links, so no substitute would do better than the
 * voter that it replaces. The seed chooses the limits, the placement and the writers' rates, which
 * load the nodes unevenly. No overload may change a node's condition.
 */
@Tag("slow")
class RandomOverloadScenarioTest extends AffinityScenario {
  private static final int MAX_PENDING_APPENDS_PER_LOG = 32;

  private static final int OVERLOAD_SECONDS = 8;

  /** Exceeds the time after which peer reports exclude a voter. */
  private static final int DELAY_SECONDS = 30;

  private boolean isOverloaded = true;

  @RepeatedTest(20)
  void overloadReplacesNoNode() {
    RandomSource random = scheduler.getRandom();
    int nodesPerZone = 2 + random.nextInt(2);
    int clientCount = 1 + random.nextInt(4);
    PlacementPolicy policy = random.pickElement(List.of(PlacementPolicy.values()));
    int bytesPerSecond = random.pickElement(List.of(2_000_000, 4_000_000, 8_000_000));
    int payloadBytes = random.pickElement(List.of(4 << 10, 16 << 10, 64 << 10));
    int cpuFactor = random.pickElement(List.of(1, 10, 20, 50));
    boolean isLinkLimited = random.drawChance(0.3);
    Duration bulkDelay = Duration.ofMillis(random.drawChance(0.3) ? random.nextInt(4500) : 0);
    CpuCost cost = CpuCost.ONE_CORE.multiplyBy(cpuFactor);
    expectsProgress = false;
    startCluster(
        createLargeSettings(nodesPerZone).withPartitionCount(nodesPerZone << random.nextInt(4)));
    addWriters(clientCount, policy);
    runMillis(5000);
    List<Long> expectedCounts = countVerdicts();

    for (SimulatedNode node : cluster.listNodes()) {
      node.getDisk().setBytesPerSecond(bytesPerSecond);
      node.getProcess().setCpuCost(cost);
      if (isLinkLimited) {
        network.limitAppendIngress(node.getHost(), bytesPerSecond);
      }
    }
    if (!bulkDelay.isZero()) {
      delayBulkMessages(random.nextInt(3), bulkDelay);
    }
    for (SimulatedClient client : clients) {
      long clientBytesPerSecond = (long) bytesPerSecond * (1 + random.nextInt(8)) / 2;
      startHeavyLoad(client, payloadBytes, clientBytesPerSecond);
    }
    runMillis(OVERLOAD_SECONDS * 1000);
    isOverloaded = false;
    runMillis((bulkDelay.isZero() ? OVERLOAD_SECONDS : DELAY_SECONDS) * 1000L);

    assertThat(countVerdicts())
        .as(
            "nodesPerZone=%d clientCount=%d policy=%s bytesPerSecond=%d payloadBytes=%d cpuFactor=%d isLinkLimited=%b bulkDelay=%s",
            nodesPerZone,
            clientCount,
            policy,
            bytesPerSecond,
            payloadBytes,
            cpuFactor,
            isLinkLimited,
            bulkDelay)
        .isEqualTo(expectedCounts);
  }

  private List<Long> countVerdicts() {
    return List.of(countPath(RarePath.NODE_MARKED_SLOW), countPath(RarePath.NODE_MARKED_DOWN));
  }

  private void startHeavyLoad(SimulatedClient client, int payloadBytes, long bytesPerSecond) {
    List<SimulatedWriter> writers = List.copyOf(client.listWriters());
    client
        .getProcess()
        .schedulePeriodically(
            Duration.ofSeconds(payloadBytes).dividedBy(bytesPerSecond),
            () -> {
              SimulatedWriter writer = scheduler.getRandom().pickElement(writers);
              if (isOverloaded && writer.getPendingCount() < MAX_PENDING_APPENDS_PER_LOG) {
                writer.appendRecord(payloadBytes);
              }
            });
    client
        .getProcess()
        .schedulePeriodically(
            Duration.ofSeconds(1 + scheduler.getRandom().nextInt(2 * OVERLOAD_SECONDS)),
            () -> writers.forEach(writer -> writer.truncateLog(writer.getCommittedEndSequence())));
  }
}

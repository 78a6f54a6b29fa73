package io.puffinwal.simulation.scenario;

import io.puffinwal.client.PlacementPolicy;
import io.puffinwal.simulation.cluster.SimulatedNode;
import io.puffinwal.simulation.workload.SimulatedWriter;
import io.puffinwal.storage.StoreStatistics;
import java.time.Duration;
import java.util.ArrayDeque;

/** Writers with a fixed retention period, on two nodes of 16 MiB per zone. */
abstract class OccupancyScenario extends AffinityScenario {
  /** Starts {@code clientCount} clients, and runs until their first records are truncated. */
  void fillNodes(int clientCount, int payloadBytes, int retentionSeconds) {
    capacityBytes = 16 << 20;
    recordBytes = payloadBytes;
    startWriters(2, clientCount, 64, PlacementPolicy.AFFINITY);
    clients.forEach(
        client ->
            client.listWriters().forEach(writer -> startTruncating(writer, retentionSeconds)));
    runMillis(retentionSeconds * 1000 + 5000);
  }

  static long getLivePercent(SimulatedNode node) {
    StoreStatistics statistics = node.getStore().getStatistics();
    return 100 * statistics.liveBytes() / statistics.capacityBytes();
  }

  private void startTruncating(SimulatedWriter writer, int retentionSeconds) {
    ArrayDeque<Long> endSequences = new ArrayDeque<>();
    writer
        .getClient()
        .getProcess()
        .schedulePeriodically(
            Duration.ofSeconds(1),
            () -> {
              endSequences.add(writer.getCommittedEndSequence());
              if (endSequences.size() > retentionSeconds) {
                writer.truncateLog(endSequences.remove());
              }
            });
  }
}

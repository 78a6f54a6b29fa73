package io.puffinwal.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.puffinwal.client.LogWriter;
import io.puffinwal.client.PuffinClient;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A record is in zones A and B only. Zone A loses it without a trace on its disks, and restarts
 * together with zone C while zone B is paused.
 */
class RollbackIT extends ClusterFixture {
  private static final String LOG = "payments";
  private static final int ZONE_A = 0;
  private static final int ZONE_B = 1;
  private static final int ZONE_C = 2;

  @Test
  void keepsRecordWhoseBatchIsCorruptedAfterCrash() throws Exception {
    startClusterWithOneRecord();
    cluster.killNodes(cluster.getZoneNodes(ZONE_C));
    LogWriter writer = client.openWriter(LOG).join();
    appendRecords(writer, 1, 2).getLast().join();

    cluster.killNodes(cluster.getZoneNodes(ZONE_A));
    client.close();
    DataDirectories.flipBitInLastBatch(cluster.getZoneNodes(ZONE_A).getFirst().dataDirectory());

    assertRestartWaitsForZoneB();
    assertRecordIsRepaired();
  }

  @Test
  void keepsRecordWhenZoneIsRolledBackWithItsZooKeeperServer() throws Exception {
    startClusterWithOneRecord();
    cluster.killZone(ZONE_C);
    Snapshot snapshot = Snapshot.saveZone(cluster, ZONE_A);
    appendRecords(client.openWriter(LOG).join(), 1, 2).getLast().join();

    cluster.killZone(ZONE_A);
    client.close();
    snapshot.restoreFiles();
    // The cluster state forks if it changed after the snapshot. Nodes then exit, and rebuild it
    // after their restart.
    cluster.getNodes().forEach(cluster::superviseNode);

    assertRestartWaitsForZoneB();
    assertRecordIsRepaired();
  }

  private void startClusterWithOneRecord() throws Exception {
    startCluster(1);
    try (LogWriter writer = client.openWriter(LOG).join()) {
      appendRecords(writer, 0, 1).getLast().join();
    }
    cluster.waitUntilHealthy();
  }

  private void assertRestartWaitsForZoneB() throws Exception {
    FaultCluster.pauseProcesses(cluster.getZoneProcesses(ZONE_B));
    cluster.startZone(ZONE_A);
    cluster.startZone(ZONE_C);
    try (PuffinClient earlyClient = createClient(Duration.ofSeconds(20))) {
      assertResultOrUnavailable(
          earlyClient.openWriter(LOG).thenApply(LogWriter::getSettledEndSequence), 2L);
    }
    FaultCluster.resumeProcesses(cluster.getZoneProcesses(ZONE_B));
  }

  private void assertRecordIsRepaired() throws Exception {
    cluster.waitUntilHealthy();
    // Health implies that zone B's copy is no longer needed.
    cluster.killNodes(cluster.getZoneNodes(ZONE_B));
    PuffinClient lateClient = createClient(OPERATION_TIMEOUT);
    LogWriter writer = lateClient.openWriter(LOG).join();
    assertThat(writer.getEpoch()).isGreaterThan(2);
    assertThat(readAllRecords(lateClient, LOG))
        .isEqualTo(
            Stream.concat(
                    createRecords(LOG, 1, 0, 1).stream(), createRecords(LOG, 2, 1, 2).stream())
                .toList());
  }
}
